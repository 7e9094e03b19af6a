//! Resolves the keys of later entries, and reads their rows, while the worker executes earlier ones.

use kumo_log::{PublicKey, Slice};
use kumo_order::EntryLocation;

use super::{CHUNK_ENTRY_COUNT, DeclaredKeys, DeclaredSlots, SlotId, SlotTable};
use crate::{Application, digest::EntryHash, rows::RowStack};

/// What executing consecutive entries needs besides a [`SlotTable`] with their rows.
#[derive(Default)]
pub(crate) struct ResolvedEntries {
    /// The position of the first entry.
    pub start: u64,
    pub slots: DeclaredSlots,
    pub hashes: Vec<EntryHash>,
    /// Those slots in key order.
    pub sorted_slots: Vec<SlotId>,
}

impl ResolvedEntries {
    /// Returns the offset of the entry at `position`, if it and the next `count - 1` are resolved.
    pub fn find_offset(&self, position: u64, count: usize) -> Option<usize> {
        let offset = usize::try_from(position.checked_sub(self.start)?).ok()?;
        (offset.checked_add(count)? <= self.hashes.len()).then_some(offset)
    }
}

/// A table with the declared rows of some entries, as an earlier state of the view has them.
pub(crate) struct PreloadedRows {
    pub table: SlotTable,
    pub entries: ResolvedEntries,
}

impl PreloadedRows {
    /// Has room for `entry_count` entries, of which the first has position `start`.
    pub fn new(start: u64, entry_count: usize) -> Self {
        let mut table = SlotTable::default();
        table.reserve_slots(entry_count * 2 / 3);
        let entries = ResolvedEntries {
            start,
            slots: DeclaredSlots::with_capacity(entry_count),
            hashes: Vec::with_capacity(entry_count),
            sorted_slots: Vec::new(),
        };
        Self { table, entries }
    }

    /// Appends the entries of `slices` in `order`. `writers` has the key of each slice.
    pub fn push_entries(
        &mut self,
        application: &dyn Application,
        (slices, writers): (&[Slice], &[PublicKey]),
        order: &[EntryLocation],
    ) {
        let mut keys = DeclaredKeys::default();
        for chunk in order.chunks(CHUNK_ENTRY_COUNT) {
            let payloads = chunk.iter().map(|&EntryLocation { slice, offset }| {
                let (writer, slice) = (&writers[slice as usize], &slices[slice as usize]);
                let (id, entries) = (slice.get_id(offset as usize), &slice.entries);
                let hash = EntryHash::new(id, entries.get_bytes(offset as usize));
                self.entries.hashes.push(hash);
                (writer, id.log, entries.get_payload(offset as usize))
            });
            keys.declare_keys(application, payloads);
            keys.intern_keys(&mut self.table, &mut self.entries.slots);
        }
    }

    /// Reads the rows from `base`. Returns `None` if that fails, or their values exceed `max_bytes`.
    pub fn load_rows(mut self, base: &RowStack, max_bytes: usize) -> Option<Self> {
        self.entries.sorted_slots = self.table.load_new_slots(base, max_bytes, false).ok()??;
        Some(self)
    }
}
