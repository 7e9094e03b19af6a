//! Relates each slot of the window to the rows below it and to the rows that readers see.

use crate::{
    AdditiveHash,
    execution::{Access, ChangeTracker, RowChanges, SlotId, SlotTable, Value, build_layer},
    rows::{Layer, LayerList},
};

#[derive(Clone, Copy)]
struct SlotState {
    /// The value before the window's first entry.
    base: Value,
    /// The value at the last publication, or the first `base`.
    published: Value,
    /// Whether `layers` has a row for the slot. Otherwise readers see `base`.
    is_in_layers: bool,
}

#[derive(Default)]
pub(in crate::overlay) struct WindowSlots {
    states: Vec<SlotState>,
    /// Includes every slot whose value or base changed since the last publication.
    touched: Vec<SlotId>,
    /// Whether `touched` has stopped growing, so that any slot may have changed.
    has_overflowed: bool,
    base_changes: ChangeTracker,
    layers: LayerList,
    /// The hash of the published values, less that of the base values.
    hash_change: AdditiveHash,
}

impl WindowSlots {
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.states[..]) + self.layers.memory_bytes()
    }

    /// Registers the table's new slots, which no entry has written yet.
    #[inline]
    pub fn add_loaded_slots(&mut self, table: &SlotTable) {
        for slot in self.states.len()..table.slot_count() {
            self.push_state(table.get_value(slot as SlotId));
        }
    }

    /// Registers the slot of `access` if the access created it.
    #[inline]
    pub fn add_accessed_slot(&mut self, access: &Access) {
        if access.slot as usize == self.states.len() {
            self.push_state(access.before);
        }
    }

    /// Records that the slot's value changed.
    #[inline]
    pub fn touch_slot(&mut self, slot: SlotId) {
        if !self.has_overflowed {
            self.touched.push(slot);
            self.has_overflowed = self.touched.len() > self.states.len();
        }
    }

    /// Gives every slot its base value.
    pub fn reset_values(&mut self, table: &mut SlotTable) {
        for (slot, state) in (0..).zip(&self.states) {
            table.set_value(slot, state.base);
        }
        self.has_overflowed = true;
    }

    /// Moves a write of the window's first entry into the base.
    #[inline]
    pub fn advance_base(&mut self, slot: SlotId, value: Value) {
        let before = std::mem::replace(&mut self.states[slot as usize].base, value);
        self.base_changes.record_change(slot, before);
        self.touch_slot(slot);
    }

    /// Returns the result of the calls to [`advance_base`](Self::advance_base).
    pub fn take_base_changes(&mut self, table: &SlotTable) -> RowChanges {
        let get_base = |slot| self.states[slot as usize].base;
        let changes = self.base_changes.take_changes(table, Vec::new(), get_base);
        self.hash_change = self.hash_change - changes.hash_change;
        changes
    }

    /// Sets the base and the value of the slots whose rows `layer` changes.
    pub fn replace_base_rows(&mut self, table: &mut SlotTable, layer: &Layer) {
        if is_search_cheaper(table, layer) {
            for slot in 0..table.slot_count() as SlotId {
                if let Ok(index) = layer.search(table.get_key(slot)) {
                    self.replace_base(table, slot, layer.get_value(index));
                }
            }
        } else {
            for (key, value) in layer.iter() {
                if let Some(slot) = table.find_slot(key) {
                    self.replace_base(table, slot, value);
                }
            }
        }
    }

    /// Adds a layer with the rows that readers would otherwise see with another value than the table's.
    pub fn publish_rows(&mut self, table: &SlotTable) -> (&LayerList, AdditiveHash) {
        if table.has_uncached_values() {
            self.expose_uncached_rows(table);
        }
        if std::mem::take(&mut self.has_overflowed) {
            self.touched.clear();
            self.touched.extend(0..self.states.len() as SlotId);
        }
        self.touched.retain(|&slot| {
            let (state, value) = (&mut self.states[slot as usize], table.get_value(slot));
            let is_changed = !table.are_equal(state.published, value);
            if is_changed {
                self.hash_change += table.hash_change(slot, state.published, value);
                state.published = value;
            }
            let needs_row = match state.is_in_layers {
                true => is_changed,
                false => !table.are_equal(state.base, value),
            };
            state.is_in_layers |= needs_row;
            needs_row
        });
        table.sort_slots(&mut self.touched);
        let get_value = |slot| table.get_value(slot);
        self.layers
            .push(build_layer(table, [&self.touched, &[]], get_value));
        self.touched.clear();
        (&self.layers, self.hash_change)
    }

    /// Discards the layers if they hide a row whose value is uncached again after an undo. Only the base has it.
    #[cold]
    fn expose_uncached_rows(&mut self, table: &SlotTable) {
        let mut slots = (0..).zip(&self.states);
        if slots.any(|(slot, state)| state.is_in_layers && table.get_value(slot).is_uncached()) {
            self.layers = LayerList::default();
            self.states
                .iter_mut()
                .for_each(|state| state.is_in_layers = false);
            self.has_overflowed = true;
        }
    }

    #[inline]
    fn push_state(&mut self, base: Value) {
        self.states.push(SlotState {
            base,
            published: base,
            is_in_layers: false,
        });
    }

    fn replace_base(&mut self, table: &mut SlotTable, slot: SlotId, bytes: Option<&[u8]>) {
        let value = table.store_value(bytes);
        table.set_value(slot, value);
        let before = std::mem::replace(&mut self.states[slot as usize].base, value);
        self.hash_change = self.hash_change - table.hash_change(slot, before, value);
        self.touch_slot(slot);
    }
}

/// Whether searching `layer` for each slot of `table` costs less than looking up each row. A binary search costs about as
/// much as eight hash lookups.
pub(super) fn is_search_cheaper(table: &SlotTable, layer: &Layer) -> bool {
    8 * table.slot_count() < layer.row_count()
}
