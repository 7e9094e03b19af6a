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
use kumo_log::{EntryId, Payload};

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
    /// Returns the conflict that the row with a key belongs to.
    pub decode_conflict_id: fn(&[u8]) -> Option<EntryId>,
    /// Whether the preview may have written a row when it closed a conflict with this operation.
    pub may_have_row: fn(&[u8]) -> bool,
    /// Returns the keys that the preview may have written when it applied an operation.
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

impl LegacyTable {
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
