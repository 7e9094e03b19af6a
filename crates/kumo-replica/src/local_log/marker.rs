//! The content of the boot marker, which shows whether the disk went back in time.

use std::io;

use kumo_confirm::{ChainSize, Marker};
use kumo_log::codec;
use kumo_store::{BootMarker, ChosenCheckpoint, RecordChange, Storage, StorageStamp};
use serde::{Deserialize, Serialize};

use crate::local_log::startup::get_chain_size;

/// The storage on which the last process ran.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct ExpectedStorage {
    stamp: StorageStamp,
    /// The nonce that a starting process is about to store. It answers and votes only once that is in `stamp`.
    next_nonce: Option<u64>,
}

impl ExpectedStorage {
    fn matches(&self, actual: StorageStamp) -> bool {
        actual.includes(&self.stamp) || self.is_next(actual)
    }

    fn is_next(&self, actual: StorageStamp) -> bool {
        self.next_nonce.is_some() && actual.storage_nonce == self.next_nonce
    }
}

/// The boot marker and a copy of its content.
#[derive(Debug)]
pub(crate) struct MarkerState {
    marker: Box<dyn BootMarker>,
    /// The confirmer's promise and accepted chain, while it is `current`.
    votes: Option<Marker>,
    /// The greatest confirmed length since boot, or in the growth record.
    confirmed_length: u64,
    /// Absent after a reboot, and in a marker of release 0.2.0 or earlier.
    expected_storage: Option<ExpectedStorage>,
    /// The new nonce and the records to store with it, while the disk refuses them.
    unsaved_nonce: Option<(u64, Vec<RecordChange>)>,
    /// The sizes that the chain has had since its last durable one.
    unsynced_sizes: Vec<ChainSize>,
    /// The epoch for which this process last began to write the growth record.
    pub growth_epoch: Option<u64>,
    /// Whether no earlier process has held a checkpoint since boot.
    pub is_first_since_boot: bool,
    /// Why the last write failed, if it did.
    write_error: Option<String>,
}

impl MarkerState {
    /// Reads `marker`. Generating a key writes it with empty content, which stands for zero values.
    pub fn read(marker: Box<dyn BootMarker>) -> Self {
        let content = marker.read_marker();
        let ((votes, confirmed_length), rest) = match content.as_deref() {
            Some([]) => ((Some(Marker::default()), 0), &[][..]),
            Some(content) => codec::decode_prefix("boot marker", content).unwrap_or_default(),
            None => Default::default(),
        };
        Self {
            confirmed_length: marker.read_growth_record().max(confirmed_length),
            is_first_since_boot: confirmed_length == 0,
            expected_storage: codec::decode("boot marker", rest).unwrap_or_default(),
            unsaved_nonce: None,
            unsynced_sizes: Vec::new(),
            growth_epoch: None,
            marker,
            votes,
            write_error: None,
        }
    }

    pub fn votes(&self) -> Option<Marker> {
        self.votes
    }

    pub fn confirmed_length(&self) -> u64 {
        self.confirmed_length
    }

    /// Raises the confirmed length that the next write stores to `length`.
    pub fn require_confirmed_length(&mut self, length: u64) {
        self.confirmed_length = self.confirmed_length.max(length);
    }

    /// Whether the key has neither voted nor held a checkpoint.
    pub fn is_unused_key(&self) -> bool {
        self.votes == Some(Marker::default()) && self.confirmed_length == 0
    }

    pub fn describe_problem(&self) -> Option<String> {
        let cause = self.write_error.as_ref()?;
        Some(format!(
            "cannot write the boot marker, without which a hub does not vote: {cause}"
        ))
    }

    /// Whether `storage` has all that the last process had synced, or `None` if the marker cannot tell.
    pub fn matches_storage(&self, storage: &Storage) -> Option<bool> {
        Some(self.expected_storage?.matches(storage.durable_stamp()))
    }

    /// Writes `votes`, and then gives `storage` the `storage_nonce` of this process, atomically with `changes`.
    ///
    /// The marker accepts the nonce before the storage has it, so a crash in between looks like no restore. Storage that
    /// did not match does so only together with `changes`, which record that.
    pub fn start_process(
        &mut self,
        storage: &mut Storage,
        votes: Option<Marker>,
        storage_nonce: u64,
        changes: Vec<RecordChange>,
    ) -> io::Result<()> {
        let actual = storage.durable_stamp();
        let unmatched = self
            .expected_storage
            .filter(|expected| !expected.matches(actual));
        self.expected_storage = Some(ExpectedStorage {
            stamp: unmatched.map_or(actual, |expected| expected.stamp),
            next_nonce: Some(storage_nonce),
        });
        // An absent marker vouches for nothing, so the node may start without it. A hub then does not vote.
        if let Err(error) = self.write_votes(votes) {
            use io::ErrorKind::{QuotaExceeded, StorageFull};
            if !matches!(error.kind(), StorageFull | QuotaExceeded)
                || self.marker.read_marker().is_some()
            {
                return Err(error);
            }
        }
        self.unsaved_nonce = Some((storage_nonce, changes));
        self.save_nonce(storage);
        Ok(())
    }

    /// A node starts even on a full disk, and tries again later.
    fn save_nonce(&mut self, storage: &mut Storage) {
        if let Some((storage_nonce, changes)) = self.unsaved_nonce.clone() {
            match storage.set_nonce(storage_nonce, changes) {
                Ok(()) => self.unsaved_nonce = None,
                Err(error) => tracing::debug!("cannot store the storage nonce yet: {error}"),
            }
        }
    }

    pub fn write_votes(&mut self, votes: Option<Marker>) -> io::Result<()> {
        let result = self.marker.write_marker(&self.encode_content(votes));
        self.write_error = result.as_ref().err().map(io::Error::to_string);
        result?;
        self.votes = votes;
        Ok(())
    }

    fn encode_content(&self, votes: Option<Marker>) -> Vec<u8> {
        codec::encode(&(votes, self.confirmed_length, self.expected_storage))
    }

    /// Notes the chain of `storage`, whose length the marker gets once it is durable.
    pub fn record_chain(&mut self, storage: &Storage) {
        self.unsynced_sizes
            .extend(storage.chain().map(get_chain_size));
        self.write_durable_state(storage);
    }

    /// Call it after each sync, before anything that the sync covers is shown or sent.
    pub fn handle_sync(&mut self, storage: &mut Storage) {
        self.write_durable_state(storage);
        self.save_nonce(storage);
    }

    /// Writes the durable stamp and confirmed length. With later ones, a durable marker would take a power loss
    /// for a restore.
    fn write_durable_state(&mut self, storage: &Storage) {
        let durable_count = storage.history().durable_checkpoint_count();
        let sizes =
            (self.unsynced_sizes).extract_if(.., |size| size.checkpoint_count <= durable_count);
        let length = sizes.map(|size| size.confirmed_length).max().unwrap_or(0);
        let mut needs_durable_write = length > self.confirmed_length;
        self.require_confirmed_length(length);
        let (previous, actual) = (self.expected_storage, storage.durable_stamp());
        if let Some(expected) =
            (self.expected_storage.as_mut()).filter(|expected| expected.matches(actual))
        {
            if expected.is_next(actual) {
                (expected.next_nonce, needs_durable_write) = (None, true);
            }
            expected.stamp = actual;
        }
        // A position is a lower bound, so a durable marker gets it only with the next vote or checkpoint.
        let result = if needs_durable_write {
            self.write_votes(self.votes)
        } else if self.expected_storage != previous {
            (self.marker).write_volatile_marker(&self.encode_content(self.votes))
        } else {
            Ok(())
        };
        if let Err(error) = result {
            tracing::warn!("cannot write the boot marker: {error}");
        }
    }

    /// The record only adds evidence of a restore, so a hub works without it.
    pub fn write_growth_record(&mut self, confirmed_length: u64) {
        if let Err(error) = self.marker.write_growth_record(confirmed_length) {
            tracing::warn!("cannot write the growth record under XDG_STATE_HOME: {error}");
        }
    }

    pub fn read_chosen_checkpoint(&self) -> Option<ChosenCheckpoint> {
        ChosenCheckpoint::decode_record(&self.marker.read_choice_record()?)
    }

    pub fn write_chosen_checkpoint(&mut self, checkpoint: &Option<ChosenCheckpoint>) {
        if let Err(error) = self.marker.write_choice_record(&codec::encode(
            checkpoint.as_ref().unwrap_or(&ChosenCheckpoint::Absent),
        )) {
            tracing::warn!("cannot write the choice record under XDG_STATE_HOME: {error}");
        }
    }

    pub fn reset_confirmed_length(&mut self, confirmed_length: u64) -> io::Result<()> {
        if self.marker.read_growth_record() > confirmed_length {
            self.write_growth_record(0);
        }
        self.confirmed_length = confirmed_length;
        self.write_votes(self.votes)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kumo_store::{MemoryFileSystem, StorageConfig};

    use super::*;

    /// A marker with this content on a full disk.
    #[derive(Debug)]
    struct UnwritableMarker(Option<Vec<u8>>);

    impl BootMarker for UnwritableMarker {
        fn read_marker(&self) -> Option<Vec<u8>> {
            self.0.clone()
        }

        fn write_marker(&mut self, _: &[u8]) -> io::Result<()> {
            Err(io::ErrorKind::StorageFull.into())
        }
    }

    #[test]
    fn a_full_disk_prevents_a_start_only_if_it_would_leave_an_outdated_marker() {
        for content in [None, Some(Vec::new())] {
            let file_system = Arc::new(MemoryFileSystem::new());
            let mut storage = Storage::open(file_system, StorageConfig::default()).unwrap();
            let mut state = MarkerState::read(Box::new(UnwritableMarker(content.clone())));
            let result = state.start_process(&mut storage, None, 1, Vec::new());
            assert_eq!(result.is_ok(), content.is_none());
            assert!(state.describe_problem().is_some());
        }
    }
}
