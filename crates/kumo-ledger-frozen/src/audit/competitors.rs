//! Selects the operations that competed with a conflict.

use std::collections::BTreeSet;

use kumo_log::{EntryId, codec};
use kumo_view::{KeyList, Rows, ViewError};

use crate::entry_keys::list_entry_keys;
use crate::goods::GoodsMovement;
use crate::operation::{Malformed, Operation, visit_operations};
use crate::query::waybills::find_cancelled_sources;
use crate::rows::Table;
use crate::rules::{Tombstone, declare_keys};

/// Finds the operations that use a row that one given operation names.
pub struct CompetitorFilter {
    own_keys: BTreeSet<Vec<u8>>,
    other_keys: KeyList,
    pruned_error: Option<ViewError>,
}

impl CompetitorFilter {
    /// Creates the filter for `operation`.
    pub fn new(operation: &[u8]) -> Self {
        let keys = list_entry_keys(operation);
        Self {
            own_keys: keys.iter().map(<[u8]>::to_vec).collect(),
            other_keys: keys,
            pruned_error: None,
        }
    }

    /// Whether `other_operation` uses one of the same rows. A correction uses those of its conflict, whose
    /// operation `load_operation` returns. If that is pruned, the conflict's tombstone in `rows` has its stock rows.
    pub fn is_competitor(
        &mut self,
        other_operation: &[u8],
        rows: &dyn Rows,
        load_operation: impl Fn(EntryId) -> Result<Vec<u8>, ViewError>,
    ) -> Result<bool, ViewError> {
        let mut corrected_ids = Vec::new();
        let mut is_found = self.has_common_row(other_operation, rows, &mut corrected_ids)?;
        for id in corrected_ids {
            is_found = is_found
                || match load_operation(id) {
                    Err(error @ ViewError::Pruned(_)) => {
                        self.pruned_error = Some(error);
                        self.has_common_stock(rows, id)?
                    }
                    operation => self.has_common_row(&operation?, rows, &mut Vec::new())?,
                };
        }
        Ok(is_found)
    }

    /// Fails if the correction of a pruned conflict may have used a row that is not stock.
    pub fn check_completeness(self) -> Result<(), ViewError> {
        let has_other_rows = self.own_keys.iter().any(|key| key[0] != Table::Stock as u8);
        self.pruned_error
            .filter(|_| has_other_rows)
            .map_or(Ok(()), Err)
    }

    fn has_common_stock(&self, rows: &dyn Rows, conflict_id: EntryId) -> Result<bool, ViewError> {
        let key = Table::ConflictTombstone.encode_key(&[conflict_id.to_string().as_bytes()]);
        let Some(row) = rows.get(&key)? else {
            return Ok(false);
        };
        let tombstone: Tombstone = codec::decode("tombstone", &row)?;
        Ok(!tombstone.stock_keys.is_disjoint(&self.own_keys))
    }

    fn has_common_row(
        &mut self,
        bytes: &[u8],
        rows: &dyn Rows,
        corrected_ids: &mut Vec<EntryId>,
    ) -> Result<bool, ViewError> {
        self.other_keys.clear();
        let mut acceptances = Vec::new();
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
                if let Operation::AcceptHandoff(name, acceptance) = *operation {
                    let route = acceptance.route.or_else(|| observed.handoff?.get_route());
                    acceptances.push((name, stock, route.map(|route| route.source.site)));
                }
            }
            Ok(())
        });
        for (name, destination, source_site) in acceptances {
            for key in find_cancelled_sources(rows, name, destination, source_site)? {
                self.other_keys.push(&key);
            }
        }
        Ok(self
            .other_keys
            .iter()
            .any(|key| self.own_keys.contains(key)))
    }
}
