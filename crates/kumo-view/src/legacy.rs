//! Rows that only the 0.2.0 preview wrote under rules version 1, and that version 2 reads.
//!
//! History does not say which release applied an entry, so these **legacy rows** are a second input of the view. No
//! rule of version 1 reads them, so a view has none under it. If version 2 follows, they are inserted at its start.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{ControlFlow, Range},
    sync::Arc,
};

use kumo_chain::{ChainState, FIRST_PROTOCOL_VERSION};
use kumo_log::{EntryId, Payload};

use crate::{
    AdditiveHash, CheckpointSource, Conflict, Rows, ViewError, ViewReader,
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
    /// Those that the preview stored, and those that it would write in a replay.
    Preview,
    /// The view stops there, until the rows are set or a later snapshot is installed.
    Unknown,
}

impl Default for LegacyInput {
    fn default() -> Self {
        Self::Rows(Arc::default())
    }
}

/// The checkpoint count at which rules version 2 replaced version 1, if it has while the preview could take part.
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
    let protocol_version = chain.membership().get_parameters_at(low).protocol_version;
    (get_version(low) == 2 && protocol_version == FIRST_PROTOCOL_VERSION).then_some(low)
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
            // If the decision of a conflict was rejected, its row is from a later one.
            let is_open = match (self.decode_conflict_id)(key) {
                Some(id) => rows.get(&Conflict::encode_key(id))?.is_some(),
                None => false,
            };
            let new = expected
                .get(key)
                .and_then(Option::as_deref)
                .filter(|_| !is_open);
            if old != new {
                layer.push(key, new);
                hash_change += AdditiveHash::from_change(key, old, new);
            }
        }
        Ok(RowChanges {
            layer,
            hash_change,
            ..RowChanges::default()
        })
    }

    /// Lists the keys that the operations in the checkpoints at `indexes` may have written.
    pub fn scan_history(
        &self,
        history: &dyn CheckpointSource,
        indexes: Range<u64>,
    ) -> Result<Vec<Vec<u8>>, ViewError> {
        let mut keys = Vec::new();
        for index in indexes.clone() {
            for slice in history.load_checkpoint(index)?.1 {
                for offset in 0..slice.entries.len() {
                    if let Payload::Operation { bytes, .. } = slice.entries.get_payload(offset) {
                        keys.extend((self.list_keys)(bytes));
                    }
                }
            }
        }
        let chain = history.load_chain(indexes.end)?;
        keys.retain(|key| {
            (self.decode_conflict_id)(key)
                .is_some_and(|id| id.index < chain.get_log_length(&id.log))
        });
        Ok(keys)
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
}
