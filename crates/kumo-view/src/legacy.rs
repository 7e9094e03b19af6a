//! Rows that only the 0.2.0 preview wrote under rules version 1, and that version 2 reads.
//!
//! History does not say which release applied an entry, so these **legacy rows** are a second input of the view. No
//! rule of version 1 reads them, so a view has none under it. If version 2 follows, they are inserted at its start.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{ControlFlow, Range},
    sync::Arc,
};

use kumo_chain::ChainState;
use kumo_log::{Payload, Slice};

use crate::{
    AdditiveHash, Rows, ViewError, ViewReader,
    execution::RowChanges,
    rows::{Layer, RowStack},
};

/// The [`Context::rules_version`](crate::Context::rules_version) of an entry that is replayed as the preview applied it
/// under version 1. Only an application with a [`LegacyTable`] gets it.
pub const PREVIEW_RULES_VERSION: u32 = 0;

/// The table of an application that may have legacy rows. No rule may delete one of its rows.
#[derive(Clone, Copy, Debug)]
pub struct LegacyTable {
    /// The first byte of its keys.
    pub key_prefix: u8,
    /// Returns the keys that an operation reads. The preview may have written them if it was applied.
    pub list_keys: fn(&[u8]) -> Vec<Vec<u8>>,
    /// Returns a row's value as it was first written.
    pub reset_value: fn(&[u8]) -> Option<Vec<u8>>,
}

/// Each key that the preview may have written, with the row's first value if it exists.
pub type LegacyRows = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// Which legacy rows a view has at the start of rules version 2.
#[derive(Clone, Debug)]
pub enum LegacyInput {
    /// Exactly these.
    Rows(Arc<LegacyRows>),
    /// Those that the release which last ran on this node's data would have.
    Inherited {
        /// Whether that is the preview, which also writes them in a replay.
        is_preview: bool,
    },
}

impl Default for LegacyInput {
    fn default() -> Self {
        Self::Rows(Arc::default())
    }
}

/// Whether a view that depends on legacy rows may be shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LegacyState {
    /// It may.
    #[default]
    Usable,
    /// It may differ from the hubs' view, and their answer is expected.
    Pending,
    /// It may differ from the hubs' view, and they cannot tell yet.
    Unverified,
}

/// The checkpoint count at which rules version 2 replaced version 1, if it has.
pub fn find_legacy_end(chain: &ChainState) -> Option<u64> {
    if chain.genesis().rules_version != 1 || chain.rules_version() == 1 {
        return None;
    }
    let get_version = |count| chain.membership().get_rules_version_at(count);
    let (mut low, mut high) = (0, chain.checkpoint_count());
    while low < high {
        let middle = u64::midpoint(low, high);
        match get_version(middle) {
            1 => low = middle + 1,
            _ => high = middle,
        }
    }
    (get_version(low) == 2).then_some(low)
}

/// The progress of [`ViewReader::find_legacy_dependency`].
#[derive(Clone, Copy, Default)]
pub(crate) struct DependencyScan {
    /// No earlier checkpoint reads a missing row.
    next_index: u64,
    /// The first position of the checkpoint at `next_index`, if that may read one.
    position: Option<u64>,
}

impl DependencyScan {
    pub fn find_dependency(&mut self, view: &ViewReader) -> Result<Option<u64>, ViewError> {
        let (Some(table), Some(end_index)) = (
            view.application().get_legacy_table(),
            find_legacy_end(view.chain()),
        ) else {
            return Ok(None);
        };
        self.next_index = self.next_index.max(end_index);
        while self.position.is_none() && self.next_index < view.chain().checkpoint_count() {
            let (checkpoint, slices) = match view.history().load_checkpoint(self.next_index) {
                // Only a certified snapshot replaces history, and it has the legacy rows.
                Err(ViewError::Pruned(_)) => return Ok(None),
                result => result?,
            };
            // No rule deletes a row, so a later view still has each row that an entry found or created.
            let rows = table.read_rows(view, table.list_named_keys(&slices))?;
            if rows.values().any(Option::is_none) {
                let entry_count: usize = slices.iter().map(|slice| slice.entries.len()).sum();
                self.position = Some(checkpoint.confirmed_length - entry_count as u64);
            } else {
                self.next_index += 1;
            }
        }
        Ok(self
            .position
            .filter(|position| *position < view.confirmed_length()))
    }
}

impl LegacyTable {
    fn list_named_keys(&self, slices: &[Slice]) -> Vec<Vec<u8>> {
        let entries = slices.iter().flat_map(|slice| slice.entries.iter());
        Vec::from_iter(entries.flat_map(|entry| match entry.payload {
            Payload::Operation { bytes, .. } => (self.list_keys)(bytes),
            _ => Vec::new(),
        }))
    }

    /// Returns the changes that leave exactly `expected` in this table of `rows`.
    pub(crate) fn compute_changes(
        &self,
        rows: &RowStack,
        expected: &LegacyRows,
    ) -> Result<RowChanges, ViewError> {
        let mut actual = BTreeMap::new();
        let (start, end) = ([self.key_prefix], [self.key_prefix + 1]);
        rows.scan(&start, Some(&end), &mut |key, value| {
            actual.insert(key.to_vec(), value.to_vec());
            ControlFlow::Continue(())
        })?;
        let (mut layer, mut hash_change) = (Layer::default(), AdditiveHash::default());
        for key in BTreeSet::from_iter(actual.keys().chain(expected.keys())) {
            let old = actual.get(key).map(Vec::as_slice);
            let new = expected.get(key).and_then(Option::as_deref);
            if old != new {
                layer.push(key, new);
                hash_change += AdditiveHash::from_change(key, old, new);
            }
        }
        Ok(RowChanges { layer, hash_change })
    }

    /// Lists the keys of the operations that the checkpoints at `indexes` applied in `view`.
    pub fn scan_history(
        &self,
        view: &ViewReader,
        indexes: Range<u64>,
    ) -> Result<Vec<Vec<u8>>, ViewError> {
        let mut applied_keys = Vec::new();
        for index in indexes {
            for slice in view.history().load_checkpoint(index)?.1 {
                for offset in 0..slice.entries.len() {
                    let Payload::Operation { bytes, .. } = slice.entries.get_payload(offset) else {
                        continue;
                    };
                    let keys = (self.list_keys)(bytes);
                    if !keys.is_empty()
                        && (view.get_receipt(slice.get_id(offset))?)
                            .is_some_and(|receipt| receipt.outcome.reason().is_none())
                    {
                        applied_keys.extend(keys);
                    }
                }
            }
        }
        Ok(applied_keys)
    }

    /// Reads the first value of every row of this table in `view`.
    pub fn read_all_rows(&self, view: &ViewReader) -> Result<LegacyRows, ViewError> {
        let mut rows = LegacyRows::new();
        view.scan(
            &[self.key_prefix],
            Some(&[self.key_prefix + 1]),
            &mut |key, value| {
                rows.insert(key.to_vec(), (self.reset_value)(value));
                ControlFlow::Continue(())
            },
        )?;
        Ok(rows)
    }

    /// Reads the legacy rows that `view` has for `keys`.
    pub fn read_rows(
        &self,
        view: &ViewReader,
        keys: Vec<Vec<u8>>,
    ) -> Result<LegacyRows, ViewError> {
        let read_row = |key: Vec<u8>| {
            let value = view.get(&key)?;
            Ok((key, value.as_deref().and_then(self.reset_value)))
        };
        keys.into_iter().map(read_row).collect()
    }
}
