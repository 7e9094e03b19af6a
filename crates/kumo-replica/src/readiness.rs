//! When a node that has just started may serve reads, accept writes, and vote alone.

use std::time::Duration;

use kumo_store::Storage;
use kumo_sync::replication::Access;
use kumo_view::ViewKind;

use crate::{Output, Replica, ReplicaConfig, marker::MarkerState, records::RecordKind};

/// How long a node looks for a peer that is ahead before it settles for its own data.
const PEER_SEARCH_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(crate) struct Readiness {
    started_at: Duration,
    /// Whether the node has ever caught up with this data directory. If so, it accepts writes.
    has_view: bool,
    is_readable: bool,
    /// Whether the node was created with the genesis record, and has not run since.
    is_founder: bool,
    /// Whether the node started with no data, although its key may have been in use.
    is_wiped: bool,
    /// Whether the boot marker shows how far the node had come.
    has_marker: bool,
    /// Whether the node may vote as the only confirmer.
    may_vote_alone: bool,
    /// Whether checkpoints came from a bundle, which stands in for a peer.
    has_imported: bool,
    /// The confirmed length that the node had reached since boot, before this process.
    previous_confirmed_length: u64,
    /// The checkpoint count of the first peer that was not catching up itself.
    target_count: Option<u64>,
}

impl Readiness {
    pub fn new(
        now: Duration,
        config: &ReplicaConfig,
        storage: &Storage,
        marker: &MarkerState,
    ) -> Self {
        let is_unused_key =
            marker.votes() == Some(Default::default()) && marker.confirmed_length() == 0;
        let stored_length = storage.chain().map_or(0, |chain| chain.confirmed_length());
        Self {
            started_at: now,
            has_view: storage.chain().is_some()
                && storage
                    .get_record(&RecordKind::HasView.build_key(&[]))
                    .is_some(),
            is_readable: false,
            is_founder: config.genesis.is_some() && is_unused_key,
            previous_confirmed_length: marker.confirmed_length().max(stored_length),
            is_wiped: storage.chain().is_none() && !is_unused_key,
            has_marker: marker.votes().is_some() || marker.confirmed_length() > 0,
            may_vote_alone: is_unused_key,
            has_imported: false,
            target_count: None,
        }
    }

    pub fn has_view(&self) -> bool {
        self.has_view
    }

    pub fn record_import(&mut self) {
        self.has_imported = true;
    }

    pub fn is_readable(&self) -> bool {
        self.is_readable
    }
}

impl Replica {
    pub(crate) fn advance_readiness(&mut self) {
        if self.readiness.is_readable {
            return;
        }
        let Some(view) = self.view.read(ViewKind::Confirmed) else {
            return;
        };
        let checkpoint_count = self.get_checkpoint_count();
        let is_search_over = self.is_due(self.readiness.started_at + PEER_SEARCH_TIMEOUT);
        let is_alone = is_search_over
            && self
                .peers
                .iter()
                .all(|(_, peer)| peer.checkpoint_count() <= checkpoint_count)
            && view.chain().checkpoint_count() == checkpoint_count;
        let is_regained = view.confirmed_length() >= self.readiness.previous_confirmed_length;
        if !self.readiness.has_view {
            let is_member = view.chain().membership().get_member(&self.key).is_some();
            if !is_member
                || !self.has_caught_up(view.chain().checkpoint_count(), is_alone, is_regained)
            {
                return;
            }
            if let Err(error) = self
                .storage
                .put_record(&RecordKind::HasView.build_key(&[]), Vec::new())
            {
                tracing::warn!("cannot record that the node has a view: {error}");
            }
            self.readiness.has_view = true;
        }
        // A device must work offline, so it serves its old view if no peer can supply a newer one.
        if is_regained || (is_alone && !self.is_confirmer_key(&self.key)) {
            self.readiness.is_readable = true;
            self.outputs.push_back(Output::Readable(true));
            self.wake_at(self.now());
        }
    }

    /// Whether this node is the only confirmer of its chain, and must catch up before it votes.
    ///
    /// Such a node is a majority by itself, so no other confirmer keeps it from certifying over what it
    /// lost. That includes the founder of a larger database, whose wiped chain is back at the first epoch.
    pub(crate) fn must_delay_voting(&self) -> bool {
        !self.readiness.may_vote_alone && self.is_only_confirmer()
    }

    pub(crate) fn update_voting_permission(&mut self) {
        if !self.must_delay_voting() {
            return;
        }
        let is_search_over = self.readiness.has_marker
            || self.is_due(self.readiness.started_at + PEER_SEARCH_TIMEOUT);
        // A power loss can take the newest checkpoints from the history, but not their accepted copies.
        let accepted = self
            .confirmation
            .bodies
            .values()
            .map(|(checkpoint, _)| checkpoint.index + 1);
        let checkpoint_count = accepted.fold(self.get_checkpoint_count(), u64::max);
        let is_peer_ahead = self
            .peers
            .iter()
            .any(|(_, peer)| peer.checkpoint_count() > checkpoint_count);
        self.readiness.may_vote_alone =
            self.readiness.is_readable && is_search_over && !is_peer_ahead;
    }

    /// Lets the only confirmer continue from the data that it has, on the operator's word.
    pub(crate) fn accept_own_data(&mut self) {
        let Some(chain) = self.storage.chain().filter(|_| self.must_delay_voting()) else {
            return;
        };
        if let Err(error) = self.marker.reset_confirmed_length(chain.confirmed_length()) {
            tracing::warn!("cannot write the boot marker: {error}");
        }
        self.readiness.previous_confirmed_length = chain.confirmed_length();
        (self.readiness.is_founder, self.readiness.may_vote_alone) = (true, true);
    }

    fn is_only_confirmer(&self) -> bool {
        self.storage
            .chain()
            .is_some_and(|chain| chain.confirmers().keys == [self.key])
    }

    /// Whether a node that began with no data has what its peers had when it met them.
    fn has_caught_up(&mut self, view_count: u64, is_alone: bool, is_regained: bool) -> bool {
        let members = self
            .peers
            .iter()
            .filter(|(_, peer)| peer.access == Access::Member);
        let statuses = members.filter_map(|(_, peer)| peer.status);
        let peer_count = statuses
            .filter(|s| !s.is_catching_up)
            .map(|s| s.checkpoint_count)
            .max();
        let target = &mut self.readiness.target_count;
        *target = peer_count.map(|count| count.min(target.unwrap_or(u64::MAX)));
        let target = *target;
        let is_only_member = self
            .storage
            .chain()
            .is_some_and(|chain| chain.membership().member_count() == 1);
        let is_recreated = self.config.genesis.is_some()
            && is_regained
            && (is_alone || is_only_member)
            && !(self.readiness.is_wiped && self.is_only_confirmer());
        let is_imported = self.readiness.has_imported
            && self
                .storage
                .chain()
                .is_some_and(|chain| chain.checkpoint_count() == view_count);
        self.readiness.is_founder
            || is_imported
            || target.map_or(is_recreated, |count| view_count >= count)
    }
}
