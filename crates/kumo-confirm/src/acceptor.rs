//! A node's promise and accepted chain, and the order in which they become durable.
//!
//! A change goes to memory, then to disk, then to the boot marker. Only then is it **published**, and
//! may a vote depend on it.

use std::collections::{BTreeMap, BTreeSet};

use kumo_chain::{Ballot, Certificate, ChainState};
use kumo_log::Hash;

use crate::{
    BodyStatus, ChainSize, DiskState, HashedCheckpoint, Host, Marker, Position, Startup,
    VoteRecord, vote_state::VoteState,
};

/// The voting state of one node.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Acceptor {
    state: VoteState,
    /// The checkpoints of `state.hashes`.
    uncertified: Vec<HashedCheckpoint>,
    stored_bodies: BTreeSet<Hash>,
    last_synced: VoteState,
    published: Option<Marker>,
    write: Option<Write>,
    is_dirty: bool,
    disk_state: DiskState,
    /// Whether the node becomes `current` once `state` is published.
    is_recovered: bool,
    must_clear_marker: bool,
}

/// A state on its way to disk and to the marker.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Write {
    state: VoteState,
    is_recovered: bool,
    is_synced: bool,
}

impl Acceptor {
    /// Restores the newest state that the disk has completely, and compares it with the marker.
    pub(crate) fn restore(startup: Startup, chain: &ChainState) -> Self {
        let bodies: BTreeMap<_, _> = startup
            .stored_bodies
            .into_iter()
            .map(|body| (body.hash(), body))
            .collect();
        let load = |state: VoteState| {
            let certified_count = chain
                .checkpoint_count()
                .checked_sub(state.checkpoint_count)?;
            let hashes = state.hashes.iter().skip(certified_count as usize);
            let uncertified = hashes.map(|hash| bodies.get(hash).cloned());
            Some((uncertified.collect::<Option<Vec<_>>>()?, state))
        };
        let states = startup
            .record
            .into_iter()
            .flat_map(|record| [record.newest, record.last_synced]);
        let (uncertified, state) = states.filter_map(load).next().unwrap_or_default();
        let mut acceptor = Self {
            last_synced: state.clone(),
            state,
            uncertified,
            stored_bodies: bodies.into_keys().collect(),
            published: None,
            write: None,
            is_dirty: false,
            disk_state: DiskState::Unverified,
            is_recovered: false,
            must_clear_marker: false,
        };
        acceptor.follow_chain(chain);
        let values = acceptor.state.values;
        acceptor.disk_state = match startup.marker {
            Some(marker) if values.is_behind(&marker) => DiskState::Lost,
            Some(_) => DiskState::Current,
            None if startup.has_lost_data => DiskState::Lost,
            None => DiskState::Unverified,
        };
        acceptor.must_clear_marker = !acceptor.is_current() && startup.marker.is_some();
        acceptor
    }

    pub(crate) fn promise(&self) -> Ballot {
        self.state.values.promise
    }

    pub(crate) fn accepted(&self) -> Position {
        self.state.values.accepted
    }

    /// The accepted checkpoints after the certified chain.
    pub(crate) fn uncertified(&self) -> &[HashedCheckpoint] {
        &self.uncertified
    }

    /// The size of the certified `chain` together with the accepted checkpoints after it.
    pub(crate) fn get_accepted_size(&self, chain: &ChainState) -> ChainSize {
        let last = self.uncertified.last();
        ChainSize {
            checkpoint_count: last.map_or(chain.checkpoint_count(), |last| last.index + 1),
            confirmed_length: last.map_or(chain.confirmed_length(), |last| last.confirmed_length),
        }
    }

    pub(crate) fn is_current(&self) -> bool {
        self.disk_state == DiskState::Current
    }

    pub(crate) fn disk_state(&self) -> DiskState {
        self.disk_state
    }

    /// Whether the outstanding write makes the node `current`.
    pub(crate) fn is_ending_recovery(&self) -> bool {
        self.write.as_ref().is_some_and(|write| write.is_recovered)
    }

    /// Makes the node [`DiskState::Lost`], and deletes its values from the marker.
    pub(crate) fn record_loss(&mut self) {
        self.disk_state = DiskState::Lost;
        self.is_recovered = false;
        self.must_clear_marker = true;
        if let Some(write) = &mut self.write {
            write.is_recovered = false;
        }
    }

    /// Whether the node is `recovering`, and no outstanding write will end that.
    pub(crate) fn needs_recovery(&self) -> bool {
        !self.is_current() && !self.is_recovered
    }

    /// The values that votes may depend on, if any were published in this epoch.
    pub(crate) fn published(&self) -> Option<Marker> {
        self.published
            .filter(|values| values.epoch == self.state.values.epoch)
    }

    /// Whether no write is outstanding.
    pub(crate) fn is_idle(&self) -> bool {
        self.write.is_none() && !self.must_clear_marker
    }

    /// Whether a failed write of the marker must be repeated.
    pub(crate) fn is_marker_pending(&self) -> bool {
        self.must_clear_marker || self.write.as_ref().is_some_and(|write| write.is_synced)
    }

    /// Raises the promise to at least `ballot`, and makes sure that it gets published.
    pub(crate) fn raise_promise(&mut self, ballot: Ballot) {
        let is_unpublished = self.published().is_none() && self.write.is_none();
        self.is_dirty |= ballot > self.promise() || is_unpublished;
        self.state.values.promise = self.promise().max(ballot);
    }

    /// Accepts the certified chain followed by `uncertified` in `ballot`, if that outranks the accepted
    /// chain.
    pub(crate) fn accept(&mut self, ballot: Ballot, uncertified: &[HashedCheckpoint]) {
        let length = self.state.checkpoint_count + uncertified.len() as u64;
        let position = Position { ballot, length };
        if position > self.accepted() {
            self.raise_promise(ballot);
            self.state.values.accepted = position;
            self.set_uncertified(uncertified.to_vec());
            self.is_dirty = true;
        }
    }

    /// Accepts the certified chain in the ballot of its last `certificate`.
    pub(crate) fn accept_certified(&mut self, certificate: &Certificate) {
        if certificate.vote.epoch == self.state.values.epoch {
            self.accept(certificate.vote.ballot, &[]);
        }
    }

    /// Makes the node `current` once the present state is published.
    pub(crate) fn recover(&mut self) {
        if self.needs_recovery() {
            self.is_recovered = true;
            self.is_dirty = true;
        }
    }

    /// Drops the accepted checkpoints that `chain` contains or contradicts. The accepted rank stays.
    pub(crate) fn follow_chain(&mut self, chain: &ChainState) {
        let epoch = chain.confirmers().epoch;
        let mut uncertified = std::mem::take(&mut self.uncertified);
        if epoch != self.state.values.epoch {
            self.state.values = Marker {
                epoch,
                ..Marker::default()
            };
            uncertified.clear();
        }
        retain_extension(&mut uncertified, chain);
        self.state.checkpoint_count = chain.checkpoint_count();
        self.set_uncertified(uncertified);
    }

    fn set_uncertified(&mut self, uncertified: Vec<HashedCheckpoint>) {
        self.state.hashes = uncertified.iter().map(HashedCheckpoint::hash).collect();
        self.uncertified = uncertified;
    }

    pub(crate) fn has_body(&self, checkpoint: &HashedCheckpoint) -> bool {
        self.stored_bodies.contains(&checkpoint.hash())
    }

    pub(crate) fn add_body(&mut self, checkpoint: &HashedCheckpoint) {
        self.stored_bodies.insert(checkpoint.hash());
    }

    /// Has the host check and store the body of `chain[index]`, whose predecessors are stored.
    pub(crate) fn check_body(
        &mut self,
        chain: &[HashedCheckpoint],
        index: usize,
        host: &mut impl Host,
    ) -> BodyStatus {
        let status = host.check_body(&chain[..index], &chain[index]);
        if status == BodyStatus::Ready {
            self.add_body(&chain[index]);
        }
        status
    }

    /// Releases the bodies that no state in memory or on disk refers to, except those `in_use`.
    pub(crate) fn release_bodies(&mut self, in_use: impl Fn(&Hash) -> bool, host: &mut impl Host) {
        let written = self.write.as_ref().map(|write| &write.state);
        let states = [Some(&self.state), Some(&self.last_synced), written];
        self.stored_bodies.retain(|hash| {
            let is_needed = in_use(hash)
                || states
                    .iter()
                    .flatten()
                    .any(|state| state.hashes.contains(hash));
            if !is_needed {
                host.release_body(hash);
            }
            is_needed
        });
    }

    /// Returns the record to persist, if the state changed and no write is outstanding.
    pub(crate) fn begin_write(&mut self) -> Option<VoteRecord> {
        if !self.is_dirty || !self.is_idle() {
            return None;
        }
        self.is_dirty = false;
        let (state, is_recovered) = (self.state.clone(), self.is_recovered);
        self.write = Some(Write {
            state,
            is_recovered,
            is_synced: false,
        });
        Some(VoteRecord {
            newest: self.state.clone(),
            last_synced: self.last_synced.clone(),
        })
    }

    pub(crate) fn on_persisted(&mut self) {
        if let Some(write) = &mut self.write {
            write.is_synced = true;
        }
    }

    /// Updates the marker, and publishes the state of a synced write.
    pub(crate) fn finish_write(&mut self, host: &mut impl Host) {
        if self.must_clear_marker {
            self.must_clear_marker = !host.write_marker(None);
        }
        let Some(write) = self.write.take_if(|write| write.is_synced) else {
            return;
        };
        let is_current = self.is_current() || write.is_recovered;
        if is_current && !host.write_marker(Some(write.state.values)) {
            self.write = Some(write);
            return;
        }
        if is_current {
            self.disk_state = DiskState::Current;
        }
        assert!(
            !write.state.values.is_behind(&self.last_synced.values),
            "votes went back from {:?} to {:?}",
            self.last_synced.values,
            write.state.values
        );
        self.published = Some(write.state.values);
        self.last_synced = write.state;
    }
}

/// Keeps the part of the consecutive `checkpoints` that extends `chain`.
pub(crate) fn retain_extension(checkpoints: &mut Vec<HashedCheckpoint>, chain: &ChainState) {
    checkpoints.retain(|checkpoint| checkpoint.index >= chain.checkpoint_count());
    if checkpoints
        .first()
        .is_some_and(|first| first.parent != chain.last_hash())
    {
        checkpoints.clear();
    }
}
