//! Applies a [`Transition`] to the confirmed view, below the overlay.

use std::collections::BTreeMap;

use super::ViewWorker;
use crate::{
    AdditiveHash, RowVisitor, RowWriter, Rows, ViewError,
    execution::RowChanges,
    rows::RowStack,
    transition::{Transition, migrate_rows},
};

/// Written rows are sorted in batches of about this size.
const MAX_BUFFERED_BYTES: usize = 8 << 20;
const BUFFERED_ROW_OVERHEAD_BYTES: usize = 96;

type RowBuffer = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

impl ViewWorker {
    pub(super) fn apply_transition(&mut self, transition: &Transition) -> Result<(), ViewError> {
        if transition.changes_context {
            self.overlay.discard_executions(&self.confirmed)?;
        }
        let application = self.shared.application.clone();
        if let Some(raise) = transition.raise {
            self.rewrite_rows(raise.old_version, |rows, write_row| {
                migrate_rows(&*application, raise, rows, write_row)
            })?;
        }
        self.rewrite_rows(transition.rules_version, |rows, write_row| {
            transition.sweep_rows(&*application, rows, write_row)
        })
    }

    /// Passes the confirmed rows to `rewrite`, and applies what it writes.
    fn rewrite_rows(
        &mut self,
        rules_version: u32,
        rewrite: impl FnOnce(&dyn Rows, &mut RowWriter<'_>) -> Result<(), ViewError>,
    ) -> Result<(), ViewError> {
        let rows = ViewRows {
            stack: self.confirmed.build_stack(),
            rules_version,
        };
        let (mut buffer, mut byte_count, mut result) = (RowBuffer::new(), 0, Ok(()));
        rewrite(&rows, &mut |key, value| {
            if result.is_ok() {
                buffer.insert(key.to_vec(), value.map(<[u8]>::to_vec));
                byte_count +=
                    BUFFERED_ROW_OVERHEAD_BYTES + key.len() + value.map_or(0, <[u8]>::len);
            }
            if byte_count > MAX_BUFFERED_BYTES {
                (result, byte_count) = (self.apply_writes(&std::mem::take(&mut buffer)), 0);
            }
        })?;
        result?;
        self.apply_writes(&buffer)
    }

    fn apply_writes(&mut self, buffer: &RowBuffer) -> Result<(), ViewError> {
        let keys = Vec::from_iter(buffer.keys().map(Vec::as_slice));
        let mut old_hashes = vec![None; keys.len()];
        self.confirmed
            .build_stack()
            .get_sorted(&keys, |index, value| {
                old_hashes[index] = Some(AdditiveHash::from_row(keys[index], value));
            })?;
        let mut changes = RowChanges::default();
        for ((key, value), old_hash) in buffer.iter().zip(old_hashes) {
            if value.is_some() || old_hash.is_some() {
                changes.layer.push(key, value.as_deref());
                changes.hash_change += AdditiveHash::from_change(key, None, value.as_deref())
                    - old_hash.unwrap_or_default();
            }
        }
        (self.overlay).replace_confirmed_rows(&changes.layer, &self.confirmed)?;
        self.confirmed.adopt_changes(changes);
        Ok(())
    }
}

/// Hides the rows of `stack` that are local to this node.
struct ViewRows {
    stack: RowStack,
    rules_version: u32,
}

impl Rows for ViewRows {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        self.stack.get_view_row(key)
    }

    fn scan(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut RowVisitor<'_>,
    ) -> Result<(), ViewError> {
        self.stack.scan_view_rows(start, end, visit)
    }

    fn find_rules_version(&self) -> Option<u32> {
        Some(self.rules_version)
    }
}
