//! When a node that has just started may serve reads, accept writes, and help to elect a leader.

use std::time::Duration;

use kumo_confirm::ChainSize;
use kumo_store::{Storage, StoreError};
use kumo_sync::replication::Access;
use kumo_view::ViewKind;

use crate::{Replica, ReplicaConfig, marker::MarkerState, records::RecordKind};

/// How long a node looks for a peer that is ahead before it settles for its own data.
const PEER_SEARCH_TIMEOUT: Duration = Duration::from_secs(5);
/// The same for a `recovering` confirmer that has reached no other member.
const ISOLATED_SEARCH_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the chain may stay unchanged before a non-member's report of a longer one is ignored.
const UNKNOWN_REPORT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub(crate) struct Readiness {
    started_at: Duration,
    /// When the certified chain last grew.
    pub chain_changed_at: Duration,
    /// Whether the node has ever caught up with this data directory. If so, it accepts writes.
    has_view: bool,
    is_readable: bool,
    /// Whether the node was created with the genesis record, and has not run since.
    is_founder: bool,
    /// Whether the node started with no data, although its key may have been in use.
    is_wiped: bool,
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
        storage: &mut Storage,
        marker: &MarkerState,
    ) -> Self {
        let is_unused_key =
            marker.votes() == Some(Default::default()) && marker.confirmed_length() == 0;
        let stored_length = storage.chain().map_or(0, |chain| chain.confirmed_length());
        let wiped_key = RecordKind::Wiped.build_key(&[]);
        let is_empty = storage.chain().is_none() && !is_unused_key;
        if is_empty && let Err(error) = storage.put_record(&wiped_key, Vec::new()) {
            tracing::warn!("cannot record that the node was wiped: {error}");
        }
        Self {
            started_at: now,
            chain_changed_at: now,
            has_view: storage.chain().is_some()
                && storage
                    .get_record(&RecordKind::HasView.build_key(&[]))
                    .is_some(),
            is_readable: false,
            is_founder: config.genesis.is_some() && is_unused_key,
            previous_confirmed_length: marker.confirmed_length().max(stored_length),
            is_wiped: is_empty || storage.get_record(&wiped_key).is_some(),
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
    /// Makes a new confirmer's genesis record durable, or a power loss would look like a wipe.
    pub(crate) fn sync_founder_genesis(&mut self) -> Result<(), StoreError> {
        if self.readiness.is_founder && self.is_confirmer_key(&self.key) {
            self.storage.sync_now()?;
        }
        Ok(())
    }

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
            self.report_members();
        }
        // A device must work offline, so it serves its old view if no peer can supply a newer one.
        if is_regained || (is_alone && !self.is_confirmer_key(&self.key)) {
            self.readiness.is_readable = true;
            self.wait_for_sync(crate::durability::Waiter::Readable);
        }
    }

    /// Whether a chain of `size` covers all that the boot marker and the peers show to be certified.
    /// A reboot clears the marker, so the answer is no until the peers have had time to connect.
    pub(crate) fn covers_known_checkpoints(&self, size: ChainSize) -> bool {
        let (now, readiness) = (self.now(), &self.readiness);
        let peers = || self.peers.iter().map(|(_, peer)| peer);
        let has_reached_member =
            peers().any(|peer| peer.access == Access::Member && peer.status.is_some());
        let search_timeout = match has_reached_member || self.is_only_member() {
            true => PEER_SEARCH_TIMEOUT,
            false => ISOLATED_SEARCH_TIMEOUT,
        };
        // A peer that was enrolled in a lost checkpoint is a member only once it has supplied that.
        let counts_non_members = now < readiness.chain_changed_at + UNKNOWN_REPORT_TIMEOUT;
        let is_peer_ahead = peers()
            .filter(|peer| peer.access == Access::Member || counts_non_members)
            .any(|peer| peer.checkpoint_count() > size.checkpoint_count);
        readiness.has_view
            && now >= readiness.started_at + search_timeout
            && size.confirmed_length >= readiness.previous_confirmed_length
            && !is_peer_ahead
    }

    /// Lets a confirmer that is catching up continue from the data that it has, on the operator's word.
    pub(crate) fn accept_own_data(&mut self) {
        let is_waiting = !self.readiness.is_readable && self.is_confirmer_key(&self.key);
        let Some(chain) = self.storage.chain().filter(|_| is_waiting) else {
            return;
        };
        if let Err(error) = self.marker.reset_confirmed_length(chain.confirmed_length()) {
            tracing::warn!("cannot write the boot marker: {error}");
        }
        self.readiness.previous_confirmed_length = chain.confirmed_length();
        self.readiness.is_founder = true;
    }

    fn is_only_member(&self) -> bool {
        self.storage
            .chain()
            .is_some_and(|chain| chain.membership().member_count() == 1)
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
        let is_recreated = self.config.genesis.is_some()
            && is_regained
            && (is_alone || self.is_only_member())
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
