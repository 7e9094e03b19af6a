//! What an operator must know about the disk: lost data, and a lack of space.

use kumo_log::codec;

use super::Storage;
use crate::error::{IoContext, StoreError};

/// The record that describes each loss of synced WAL data, until an operator acknowledges it.
const LOSSES_KEY: &[u8] = b"\0losses";
/// Further losses are not listed.
const MAX_LOSS_COUNT: usize = 16;
const PROBE_PATH: &str = "wal/space-probe.tmp";

impl Storage {
    /// Describes each loss of synced WAL data that this or an earlier process found, and that nobody
    /// has acknowledged.
    pub fn list_losses(&self) -> &[String] {
        &self.losses
    }

    /// Empties [`list_losses`](Self::list_losses).
    pub fn acknowledge_losses(&mut self) -> Result<(), StoreError> {
        self.save_losses()?;
        self.delete_record(LOSSES_KEY)?;
        self.losses.clear();
        Ok(())
    }

    /// Writes and removes a file of `byte_count` bytes, to find out whether the disk takes that many.
    pub fn probe_free_space(&self, byte_count: usize) -> Result<(), StoreError> {
        // A file system may compress zeros, or store them as a hole.
        let words = (0..byte_count as u64 / 8)
            .map(|index| xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes()));
        let content: Vec<u8> = words.flat_map(u64::to_le_bytes).collect();
        let result =
            (self.file_system.create_file(PROBE_PATH)).and_then(|file| file.write_at(0, &content));
        let removal = self.file_system.remove_file(PROBE_PATH);
        result.and(removal).context("write", PROBE_PATH)
    }

    /// Adds the WAL damage in the recovery report to the stored losses.
    pub(super) fn record_losses(&mut self) {
        let stored = self
            .get_record(LOSSES_KEY)
            .and_then(|bytes| codec::decode("losses", bytes).ok());
        self.losses = stored.unwrap_or_default();
        for loss in self.report.describe_wal_damage() {
            if !self.losses.contains(&loss) && self.losses.len() < MAX_LOSS_COUNT {
                self.losses.push(loss);
            }
        }
        // The sync of this record also ends the report of the same damage at each start.
        self.has_unsaved_losses = self.report.has_lost_state();
        if let Err(error) = self.save_losses() {
            tracing::warn!("cannot record the loss yet: {error}");
        }
    }

    pub(super) fn save_losses(&mut self) -> Result<(), StoreError> {
        if self.has_unsaved_losses {
            self.put_record(LOSSES_KEY, codec::encode(&self.losses))?;
            self.has_unsaved_losses = false;
        }
        Ok(())
    }

    /// Copies what is durable to the file outside the WAL, unless that is the only evidence of a loss.
    pub(super) fn write_synced_end(&mut self, must_sync: bool) {
        let end = (
            self.wal.get_durable_position(),
            self.durable.checkpoint_count,
        );
        if !self.has_unsaved_losses
            && let Err(error) = self
                .synced_end
                .write_end(&*self.file_system, end, must_sync)
        {
            tracing::warn!("cannot record the synced end of the WAL: {error}");
        }
    }
}
