//! Selects the operations that competed with a conflict.

use std::collections::BTreeSet;

use kumo_log::EntryId;
use kumo_view::{Application, KeyList, ViewError};

use crate::Ledger;
use crate::goods::GoodsMovement;
use crate::operation::{Malformed, Operation, visit_operations};
use crate::rows::Table;
use crate::rules::declare_keys;

/// Finds the operations that use a row that one given operation names.
pub struct CompetitorFilter {
    own_keys: BTreeSet<Vec<u8>>,
    other_keys: KeyList,
}

impl CompetitorFilter {
    /// Creates the filter for `operation`.
    pub fn new(operation: &[u8]) -> Self {
        let mut keys = KeyList::default();
        Ledger.declare_keys(operation, &mut keys);
        Self {
            own_keys: keys.iter().map(<[u8]>::to_vec).collect(),
            other_keys: keys,
        }
    }

    /// Whether `other_operation` uses one of the same rows. A correction uses those of its conflict, whose
    /// operation `load_operation` returns.
    pub fn is_competitor(
        &mut self,
        other_operation: &[u8],
        load_operation: impl Fn(EntryId) -> Result<Vec<u8>, ViewError>,
    ) -> Result<bool, ViewError> {
        let mut corrected_ids = Vec::new();
        let mut is_found = self.has_common_row(other_operation, &mut corrected_ids);
        for id in corrected_ids {
            is_found = is_found || self.has_common_row(&load_operation(id)?, &mut Vec::new());
        }
        Ok(is_found)
    }

    fn has_common_row(&mut self, bytes: &[u8], corrected_ids: &mut Vec<EntryId>) -> bool {
        self.other_keys.clear();
        let _ = visit_operations::<false, Malformed>(bytes, |operation, observed| {
            declare_keys(operation, &mut self.other_keys);
            if let Operation::CorrectConflict(id) = operation {
                corrected_ids.push(*id);
            } else if operation.is_handoff_end()
                && let Some(GoodsMovement {
                    credited: Some(stock),
                    ..
                }) = GoodsMovement::from_operation(operation, observed)
            {
                self.other_keys
                    .push(&Table::Stock.encode_key(&stock.names()));
            }
            Ok(())
        });
        self.other_keys
            .iter()
            .any(|key| self.own_keys.contains(key))
    }
}
