//! The content of the boot marker, which shows whether the disk went back in time.

use std::io;

use kumo_confirm::{ChainSize, Marker};
use kumo_log::codec;
use kumo_store::{BootMarker, Storage};

use crate::{context::chosen_checkpoint::ChosenCheckpoint, local_log::startup::get_chain_size};

/// The boot marker and a copy of its content.
#[derive(Debug)]
pub(crate) struct MarkerState {
    marker: Box<dyn BootMarker>,
    /// The confirmer's promise and accepted chain, while it is `current`.
    votes: Option<Marker>,
    /// The greatest confirmed length since boot, or in the growth record.
    confirmed_length: u64,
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
        let (votes, confirmed_length) = match marker.read_marker().as_deref() {
            Some([]) => (Some(Marker::default()), 0),
            Some(content) => codec::decode("boot marker", content).unwrap_or_default(),
            None => (None, 0),
        };
        Self {
            confirmed_length: marker.read_growth_record().max(confirmed_length),
            is_first_since_boot: confirmed_length == 0,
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

    pub fn write_votes(&mut self, votes: Option<Marker>) -> io::Result<()> {
        let content = codec::encode(&(votes, self.confirmed_length));
        let result = self.marker.write_marker(&content);
        self.write_error = result.as_ref().err().map(io::Error::to_string);
        result?;
        self.votes = votes;
        Ok(())
    }

    /// Raises the marker's votes, if it has any, to the durable `stored_votes`.
    pub fn raise_votes(&mut self, stored_votes: Marker) {
        if (self.votes)
            .is_some_and(|votes| votes != stored_votes && !stored_votes.is_behind(&votes))
            && let Err(error) = self.write_votes(Some(stored_votes))
        {
            tracing::warn!("cannot write the boot marker: {error}");
        }
    }

    /// Notes the chain of `storage`, whose length the marker gets once it is durable.
    pub fn record_chain(&mut self, storage: &Storage) {
        self.unsynced_sizes
            .extend(storage.chain().map(get_chain_size));
        self.raise_confirmed_length(storage);
    }

    /// Writes the durable confirmed length. With a greater one, a durable marker would take a power loss
    /// for a restore.
    pub fn raise_confirmed_length(&mut self, storage: &Storage) {
        let durable_count = storage.history().durable_checkpoint_count();
        let sizes =
            (self.unsynced_sizes).extract_if(.., |size| size.checkpoint_count <= durable_count);
        let length = sizes.map(|size| size.confirmed_length).max();
        if let Some(length) = length.filter(|length| *length > self.confirmed_length) {
            self.confirmed_length = length;
            if let Err(error) = self.write_votes(self.votes) {
                tracing::warn!("cannot write the boot marker: {error}");
            }
        }
    }

    /// The record only adds evidence of a restore, so a hub works without it.
    pub fn write_growth_record(&mut self, confirmed_length: u64) {
        if let Err(error) = self.marker.write_growth_record(confirmed_length) {
            tracing::warn!("cannot write the growth record under XDG_STATE_HOME: {error}");
        }
    }

    pub fn read_chosen_checkpoint(&self) -> Option<ChosenCheckpoint> {
        codec::decode("choice record", &self.marker.read_choice_record()?).ok()?
    }

    pub fn write_chosen_checkpoint(&mut self, checkpoint: &Option<ChosenCheckpoint>) {
        if let Err(error) = self.marker.write_choice_record(&codec::encode(checkpoint)) {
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
