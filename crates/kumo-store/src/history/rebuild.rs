//! Rebuilds damaged packs from the entries that the WAL still holds. No peer may have them.

use std::ops::Range;

use kumo_log::batch::{self, Batch, RunInfo};
use kumo_log::{Entries, LogId, Slice, pack};

use super::{History, HistoryRecord};
use crate::error::StoreError;
use crate::wal::Wal;

impl History {
    /// Backfills the checkpoints that opening found damaged, newest first, until `wal` lacks the
    /// entries of one. It must run before the confirmed batches of `wal` are released.
    pub fn rebuild_damaged_packs(&mut self, wal: &Wal) -> Result<(), StoreError> {
        let damaged_indexes = self.reader.catalog.lock().damaged_indexes.clone();
        for index in damaged_indexes.into_iter().rev() {
            let Some(record) = self.rebuild_record(wal, index)? else {
                break;
            };
            // The backfill verifies the pack against the checkpoint's `pack_hash`.
            let result = self.begin_backfill(&[record])?.run();
            self.finish_backfill(result)?;
            tracing::warn!("checkpoint {index} was damaged, and has been rebuilt from the WAL");
        }
        Ok(())
    }

    fn rebuild_record(&self, wal: &Wal, index: u64) -> Result<Option<HistoryRecord>, StoreError> {
        let (checkpoint, certificate) = self.reader.read_header(index)?;
        let base = self.reader.read_chain_state(index)?;
        let ranges: Vec<_> = (checkpoint.logs.iter())
            .map(|update| (update.log, base.get_log_length(&update.log)..update.length))
            .collect();
        let is_required = |run: &RunInfo| {
            (ranges.iter()).any(|(log, range)| {
                *log == run.log && run.start < range.end && range.start < run.end
            })
        };
        let mut stored_slices = Vec::new();
        for stored in wal.iter_batches() {
            let (_, bytes) = stored.read_content()?;
            if batch::read_directory(&bytes)?.iter().any(is_required) {
                let (_, runs) = Batch::decode(bytes)?.into_parts();
                stored_slices.extend(runs.into_iter().map(|run| run.slice));
            }
        }
        stored_slices.sort_by_key(|slice| slice.start);
        let slices: Option<Vec<_>> = (ranges.into_iter())
            .map(|(log, range)| join_slices(&stored_slices, log, range))
            .collect();
        Ok(slices.map(|slices| HistoryRecord {
            checkpoint,
            pack: pack::encode(&slices).bytes,
            certificate,
            audit_signatures: Vec::new(),
        }))
    }
}

/// Returns the entries of `log` in `range`, if `slices`, which are sorted by start index, cover it.
fn join_slices(slices: &[Slice], log: LogId, range: Range<u64>) -> Option<Slice> {
    let (mut parts, mut next_index) = (Vec::new(), range.start);
    for slice in slices.iter().filter(|slice| slice.log == log) {
        if (slice.start..slice.end().min(range.end)).contains(&next_index) {
            let part = slice.intersect(next_index..range.end);
            next_index = part.end();
            parts.push(part.entries);
        }
    }
    (next_index == range.end && !parts.is_empty()).then(|| Slice {
        log,
        start: range.start,
        entries: Entries::concatenate(&parts),
    })
}
