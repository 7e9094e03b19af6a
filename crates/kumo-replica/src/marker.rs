//! The content of the boot marker, which shows whether the disk went back in time.

use std::io;

use kumo_confirm::Marker;
use kumo_log::codec;
use kumo_store::BootMarker;

/// The boot marker and a copy of its content.
#[derive(Debug)]
pub(crate) struct MarkerState {
    marker: Box<dyn BootMarker>,
    /// The confirmer's promise and accepted chain, while it is `current`.
    votes: Option<Marker>,
    /// The greatest confirmed length since boot, or in the growth record.
    confirmed_length: u64,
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

    pub fn raise_confirmed_length(&mut self, confirmed_length: u64) -> io::Result<()> {
        if confirmed_length <= self.confirmed_length {
            return Ok(());
        }
        self.confirmed_length = confirmed_length;
        self.write_votes(self.votes)
    }

    /// The record only adds evidence of a restore, so a hub works without it.
    pub fn write_growth_record(&mut self, confirmed_length: u64) {
        if let Err(error) = self.marker.write_growth_record(confirmed_length) {
            tracing::warn!("cannot write the growth record under XDG_STATE_HOME: {error}");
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
