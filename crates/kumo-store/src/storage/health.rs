//! What an operator must know about the disk: lost data, and a lack of space.

use kumo_log::batch::{Batch, split_runs};
use kumo_log::{Hash, LogId, PublicKey, Run, codec};
use serde::{Deserialize, Serialize};

use super::Storage;
use crate::error::{IoContext, StoreError};
use crate::synced_end::PATH as SYNCED_END_PATH;
use crate::wal::RecordChange;
use crate::{BackfillJob, HistoryRecord};

/// The record that holds the [`Losses`].
pub(super) const LOSSES_KEY: &[u8] = b"\0losses";
/// The record that holds [`Losses::repairs`].
const REPAIRS_KEY: &[u8] = b"\0repairs";
/// Present from the first write after a loss until the caller has acted on that loss.
const UNHANDLED_LOSS_KEY: &[u8] = b"\0unhandled-loss";
/// Further losses are not listed.
const MAX_LOSS_COUNT: usize = 16;
const UNVERIFIED_END_DESCRIPTION: &str = "the disk lost synced history, and may also have lost the last \
     writes that this node saved before it stopped";
const PROBE_PATH: &str = "wal/space-probe.tmp";

/// The synced data that this or an earlier process found missing.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Losses {
    /// Describes the WAL damage that nobody has acknowledged.
    descriptions: Vec<String>,
    /// The same for damage that took no own write, because the mirror was intact.
    #[serde(skip)]
    repairs: Vec<String>,
    /// Only release 0.2.0 and its preview set this.
    _unused_flag: bool,
    /// The greatest checkpoint count that the history had before a loss.
    checkpoint_count: u64,
    /// Whether [`UNHANDLED_LOSS_KEY`] is saved together with this record.
    #[serde(skip)]
    is_unhandled: bool,
}

fn add_description(descriptions: &mut Vec<String>, description: String) {
    if !descriptions.contains(&description) && descriptions.len() < MAX_LOSS_COUNT {
        descriptions.push(description);
    }
}

impl Storage {
    /// Tells the just opened storage that the machine may have lost power, and with it the record of the last
    /// syncs. If the history is damaged, a truncated WAL then cannot be ruled out, and is listed as a loss.
    pub fn record_power_loss(&mut self) {
        let report = &self.report;
        if report.lost_checkpoint_count > 0
            && report.wal_damage.is_empty()
            && !report.is_mirror_intact
        {
            add_description(
                &mut self.losses.descriptions,
                UNVERIFIED_END_DESCRIPTION.to_owned(),
            );
            self.has_unsaved_losses = true;
            if let Err(error) = self.save_losses() {
                tracing::warn!("cannot record the possible loss yet: {error}");
            }
        }
    }

    /// Describes each loss of synced WAL data that this or an earlier process found, and that nobody
    /// has acknowledged.
    pub fn list_losses(&self) -> &[String] {
        &self.losses.descriptions
    }

    /// Describes each unacknowledged damage to the WAL or the mirror that took none of this node's own writes.
    pub fn list_repairs(&self) -> &[String] {
        &self.losses.repairs
    }

    /// Whether the chain is shorter than it was before damage to the history.
    pub fn lacks_lost_checkpoints(&self) -> bool {
        self.history().checkpoint_count() < self.losses.checkpoint_count
    }

    /// Whether this or an earlier open found a loss that no process has acted on. The writes of an open that
    /// is followed by a failed start can hide the loss from the next recovery report.
    pub fn has_unhandled_loss(&self) -> bool {
        self.report.has_lost_state() || self.get_record(UNHANDLED_LOSS_KEY).is_some()
    }

    /// Ends [`has_unhandled_loss`](Self::has_unhandled_loss) for later processes.
    pub fn mark_loss_handled(&mut self) -> Result<(), StoreError> {
        self.losses.is_unhandled = false;
        self.delete_record(UNHANDLED_LOSS_KEY)
    }

    /// Adds the unacknowledged losses of `source`, which this storage replaces.
    pub fn copy_losses(&mut self, source: &Self) -> Result<(), StoreError> {
        for description in source.list_losses() {
            add_description(&mut self.losses.descriptions, description.clone());
            self.has_unsaved_losses = true;
        }
        for description in source.list_repairs() {
            add_description(&mut self.losses.repairs, description.clone());
            self.has_unsaved_losses = true;
        }
        self.save_losses()
    }

    /// Empties [`list_losses`](Self::list_losses) and [`list_repairs`](Self::list_repairs).
    pub fn acknowledge_losses(&mut self) -> Result<(), StoreError> {
        let losses = Losses {
            descriptions: Vec::new(),
            repairs: Vec::new(),
            ..self.losses
        };
        self.change_records(vec![
            RecordChange::put(LOSSES_KEY, codec::encode(&losses)),
            RecordChange::delete(REPAIRS_KEY),
        ])?;
        (self.losses, self.has_unsaved_losses) = (losses, false);
        Ok(())
    }

    /// The end of the stored entries of `log` that follow a lost one.
    pub fn find_detached_end(&self, log: &LogId) -> Option<u64> {
        self.tail.as_ref()?.find_detached_end(log)
    }

    /// For each log of `writer`, the runs that began below its confirmed length in the WAL at the start: the earlier
    /// ones by ascending end, and the last one. It omits a log if one of them ends with its confirmed hash.
    pub fn take_uncompared_runs(
        &mut self,
        writer: PublicKey,
    ) -> Result<Vec<(Vec<kumo_log::batch::RunInfo>, Run)>, StoreError> {
        let tail = self.tail.as_mut().ok_or(StoreError::NoGenesis)?;
        tail.take_uncompared_runs(writer)
    }

    /// The writer of `log`, if a stored entry of it follows a lost one.
    pub fn find_detached_writer(&self, log: &LogId) -> Option<PublicKey> {
        self.tail.as_ref()?.detached_writers.get(log).copied()
    }

    /// Stores `runs` that this node has signed for recovered entries.
    /// [`take_reattached_ranges`](Self::take_reattached_ranges) lists them.
    pub fn append_recovered_runs(&mut self, runs: &[Run]) -> Result<(), StoreError> {
        for runs in split_runs(runs) {
            let insertion = self.append_batch(Batch::encode(runs), Vec::new())?;
            let tail = self.tail.as_mut().ok_or(StoreError::NoGenesis)?;
            tail.reattached_ranges.extend(insertion.stored);
        }
        Ok(())
    }

    /// Whether a stored entry follows a lost entry of its log.
    pub fn has_detached_entries(&self) -> bool {
        (self.tail.as_ref()).is_some_and(|tail| tail.has_detached_entries())
    }

    /// The ranges of the stored entries that follow a lost entry of their log.
    pub fn list_detached_ranges(&self) -> Vec<(LogId, std::ops::Range<u64>)> {
        (self.tail.as_ref()).map_or_else(Vec::new, |tail| tail.list_detached_ranges())
    }

    /// Loads the runs of `writer` that follow a lost entry of their log, by ascending log and start.
    pub fn load_detached_runs(&self, writer: PublicKey) -> Result<Vec<Run>, StoreError> {
        let tail = self.tail.as_ref().ok_or(StoreError::NoGenesis)?;
        tail.load_detached_runs(&self.wal, writer)
    }

    /// Like [`begin_backfill`](Self::begin_backfill), but `records` may end before lost history if the last one
    /// has `last_hash`, which the caller has authenticated.
    pub fn begin_backfill_with_hash(
        &mut self,
        records: &[HistoryRecord],
        last_hash: Option<Hash>,
    ) -> Result<BackfillJob, StoreError> {
        self.run_write(|storage| storage.history.begin_backfill_with_hash(records, last_hash))
    }

    /// Writes the newest history file again if it was deleted. Call it regularly.
    pub fn restore_active_history_file(&mut self) -> Result<(), StoreError> {
        self.run_write(|storage| storage.history.restore_active_file())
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

    /// Adds the recovery report to the stored losses.
    pub(super) fn record_losses(&mut self) {
        let stored = self
            .recover_record(LOSSES_KEY)
            .and_then(|bytes| codec::decode("losses", bytes).ok());
        self.losses = stored.unwrap_or_default();
        let repairs = self
            .get_record(REPAIRS_KEY)
            .and_then(|bytes| codec::decode("repairs", bytes).ok());
        let losses = &mut self.losses;
        losses.repairs = repairs.unwrap_or_default();
        for damage in self.report.describe_wal_damage() {
            match self.report.is_mirror_intact {
                true => add_description(&mut losses.repairs, damage),
                false => add_description(&mut losses.descriptions, damage),
            }
        }
        let mirror_damage_offset =
            (self.synced_end.lock().mirror_damage_offset).filter(|_| !self.report.has_lost_state());
        if let Some(offset) = mirror_damage_offset {
            add_description(
                &mut losses.repairs,
                format!(
                    "{SYNCED_END_PATH} is damaged at offset {offset}: this node's own writes are complete, since the WAL has them"
                ),
            );
        }
        if self.report.is_synced_end_lost {
            add_description(
                &mut losses.descriptions,
                format!(
                    "{SYNCED_END_PATH} is damaged or missing, so a loss of the last writes that this node \
                 saved before it stopped cannot be ruled out"
                ),
            );
        }
        let previous_count = self.durable.checkpoint_count + self.report.lost_checkpoint_count;
        losses.checkpoint_count = losses.checkpoint_count.max(previous_count);
        // The sync of this record also ends the report of the same damage at each start.
        losses.is_unhandled = self.report.has_lost_state();
        self.has_unsaved_losses = losses.is_unhandled || mirror_damage_offset.is_some();
        if let Err(error) = self.save_losses() {
            tracing::warn!("cannot record the loss yet: {error}");
        }
        if !self.report.is_synced_end_lost && self.synced_end.lock().get_end() == Default::default()
        {
            self.record_power_loss();
        }
    }

    pub(super) fn save_losses(&mut self) -> Result<(), StoreError> {
        if self.has_unsaved_losses {
            let mut changes = vec![
                RecordChange::put(LOSSES_KEY, codec::encode(&self.losses)),
                RecordChange::put(REPAIRS_KEY, codec::encode(&self.losses.repairs)),
            ];
            if self.losses.is_unhandled {
                changes.push(RecordChange::put(UNHANDLED_LOSS_KEY, Vec::new()));
            }
            let loss_changes = self.select_loss_changes(&changes);
            self.run_write(|storage| storage.wal.change_records(changes))?;
            self.mirror_loss_changes(loss_changes);
            self.sequence += 1;
            self.has_unsaved_losses = false;
        }
        Ok(())
    }
}
