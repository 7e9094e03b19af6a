//! Links, and the dispatch of their messages by what each peer may do.

use std::time::Duration;

use kumo_chain::Genesis;
use kumo_log::{PublicKey, codec};
use kumo_sync::{
    replication::{Access, Message, Status},
    topology::{LinkId, LinkKind},
};

use crate::admission::Deferred;
use crate::checkpoint_limits::check_message_limits;
use crate::{Output, Replica, local_logs::StoredLogs, records::RecordKind};

/// How long a peer that is not known as a member may stay without supplying a checkpoint.
const UNKNOWN_PEER_TIMEOUT: Duration = Duration::from_secs(60);
/// The error of the stored time of the last hub contact after a crash.
const CONTACT_RECORD_INTERVAL: Duration = Duration::from_secs(300);

impl Replica {
    pub(crate) fn add_link(
        &mut self,
        link: LinkId,
        key: PublicKey,
        kind: LinkKind,
        protocol_version: u8,
    ) {
        let access = self.member_updates.get_access(self.storage.chain(), &key);
        self.peers
            .insert(self.now(), link, key, kind, access, protocol_version);
        if kind == LinkKind::Upstream && self.is_confirmer_key(&key) {
            self.exchange.add_uplink(link);
        }
    }

    pub(crate) fn remove_link(&mut self, link: LinkId) {
        self.peers.remove(link);
        self.subscriptions.remove_link(link);
        self.exchange.remove_link(link);
        self.entry_intake.coded_streams.remove_link(link);
        self.recovery.remove_link(link);
        self.checkpoint_intake.remove_link(link);
        self.checkpoint_supply.fanout.remove_link(link);
        self.snapshots.remove_link(link);
        self.member_updates.remove_link(link);
    }

    /// Closes a link whose peer broke the protocol or exhausted its quota.
    pub(crate) fn close_link(&mut self, link: LinkId, cause: &dyn std::fmt::Display) {
        if let Some(peer) = self.peers.get(link) {
            tracing::warn!(peer = %peer.key, "closing the link: {cause}");
            self.counters.closed_link_count += 1;
            self.remove_link(link);
            self.outputs.push_back(Output::Close { link });
        }
    }

    pub(crate) fn handle_message(&mut self, link: LinkId, bytes: &[u8]) {
        let Some((key, access)) = self.peers.get(link).map(|peer| (peer.key, peer.access)) else {
            return;
        };
        let message = match Message::decode(bytes) {
            Ok(message) => message,
            Err(error) => return self.close_link(link, &error),
        };
        let now = self.now();
        let logs = StoredLogs::open(&mut self.storage, &self.own_logs.durable_lengths);
        match (message, access, logs) {
            // Any peer may supply what verifies itself. A subscription is served to members only.
            (Message::Status(status), ..) => self.peers.handle_status(link, status),
            (Message::Genesis(genesis), ..) => self.handle_genesis(link, genesis),
            (
                Message::Subscribe {
                    first_index,
                    allows_partial_packs,
                },
                ..,
            ) => {
                self.checkpoint_supply.fanout.handle_subscribe(link);
                self.subscriptions.handle_subscribe(
                    &mut self.peers,
                    link,
                    first_index,
                    allows_partial_packs,
                );
            }
            (Message::Unsubscribe, ..) => {
                self.subscriptions.handle_unsubscribe(&mut self.peers, link)
            }
            (Message::Checkpoints(items), ..) => match check_message_limits(&items) {
                Ok(()) => self.handle_checkpoints(link, items),
                Err(error) => self.close_link(link, &error),
            },
            // An offer is recorded now and taken up once the peer is known.
            (Message::Have(ranges), ..) => {
                self.exchange.handle_have(now, &self.peers, link, ranges)
            }
            (Message::Snapshot(message), ..) => {
                self.handle_snapshot_message(link, key, access, message)
            }
            (Message::Batch(bytes), ..) => self.handle_batch(link, bytes, None),
            (Message::CodedBatch { index, bytes }, ..) => {
                self.discard_coded_batch(link, index, &bytes)
            }
            (Message::CodedCheckpoint { item, .. }, ..) => {
                self.discard_coded_checkpoint(link, item)
            }
            (Message::StreamRefused, _, Some(logs)) => {
                (self.exchange).handle_stream_refused(now, &mut self.peers, link, &logs)
            }
            (Message::WantCompleted { sequence, ranges }, ..)
                if self.entry_intake.admission.has_link(link) =>
            {
                let item = Deferred::WantCompleted { sequence, ranges };
                self.entry_intake.admission.push_item(link, item, &[]);
            }
            (Message::WantCompleted { sequence, ranges }, _, Some(logs)) => {
                self.exchange
                    .handle_want_completed(now, link, sequence, ranges, &logs);
            }
            (Message::Want { sequence, ranges }, Access::Member, Some(logs)) => {
                self.exchange.handle_want(link, sequence, ranges, &logs);
            }
            (Message::Want { sequence, .. }, ..) => {
                self.peers.send(
                    link,
                    &Message::WantCompleted {
                        sequence,
                        ranges: Vec::new(),
                    },
                );
            }
            (Message::Confirmer(envelope), Access::Member, _) => {
                self.handle_envelope(key, envelope)
            }
            (Message::PackRequest(hash), Access::Member, _) => self.handle_pack_request(link, hash),
            (Message::Pack(pack), Access::Member, _) => self.handle_pack(pack),
            (Message::HistoryRequest(indexes), Access::Member, _) => {
                self.handle_history_request(link, indexes)
            }
            (Message::History(items), Access::Member, _) => self.handle_history(link, items),
            (Message::Recovery(bytes), ..) => self.handle_recovery(link, bytes),
            (Message::UpstreamCheckpointCount(count), Access::Member, _) => {
                self.peers.handle_upstream_count(link, count)
            }
            (Message::Probe(probe), Access::Member, _) => self.handle_probe(Some(link), probe),
            (Message::ProbeReply(reply), Access::Member, _) => self.handle_probe_reply(reply),
            _ => {}
        }
    }

    /// Reports this node's status, and supplies the genesis record to members that lack it.
    pub(crate) fn advance_links(&mut self) {
        let has_majority = self.is_confirming();
        let first_checkpoint_index = self.storage.history().get_first_index();
        let complete_history_epoch = self
            .get_durable_epoch()
            .filter(|_| first_checkpoint_index == 0);
        let local = Status {
            needs_genesis: self.storage.chain().is_none(),
            is_catching_up: !self.readiness.is_readable(),
            checkpoint_count: self.get_checkpoint_count(),
            first_checkpoint_index,
            anchor_weight: self.compute_reported_weight(),
            quorum_distance: has_majority.then_some(0),
            leader: self.confirmation.get_leader().filter(|_| has_majority),
            is_receiver_removed: false,
            complete_history_epoch,
            is_history_replicated: complete_history_epoch.is_some() && self.is_history_replicated(),
        };
        let deadline = self.peers.advance(self.now(), local);
        self.wake_at(deadline);
        if let Some(chain) = self.storage.chain() {
            self.peers.supply_genesis(chain.genesis());
        }
        self.send_member_updates();
        self.record_hub_contact();
        self.close_idle_unknown_links();
    }

    /// The problems that name the members whose key two processes use.
    pub(crate) fn describe_clones(&self) -> impl Iterator<Item = String> {
        self.observed_keys.cloned.iter().map(|key| {
            let name = self.find_name(key).unwrap_or_else(|| key.to_string());
            format!("member {name:?} is cloned: two processes use its key and displace each other's links; stop one copy once its writes are confirmed, and enrol it with a new key")
        })
    }

    /// Whether this node has a route to a confirmer.
    pub(crate) fn is_in_hub_contact(&self) -> bool {
        self.peers.local_status().quorum_distance.is_some() || self.has_confirmer_link()
    }

    /// Stores the time when contact begins and ends, and now and then while it lasts.
    fn record_hub_contact(&mut self) {
        let (now, is_in_contact) = (self.now(), self.is_in_hub_contact());
        let is_due = match self.counters.hub_contact_recorded_at {
            Some(recorded_at) => !is_in_contact || now >= recorded_at + CONTACT_RECORD_INTERVAL,
            None => is_in_contact,
        };
        if is_due {
            self.counters.hub_contact_recorded_at = is_in_contact.then_some(now);
            let key = RecordKind::HubContact.build_key(&[]);
            if let Err(error) = self
                .storage
                .put_record(&key, codec::encode(&self.time.wall_clock_ms))
            {
                tracing::debug!("cannot store the time of the last hub contact: {error}");
            }
        }
    }

    pub(crate) fn has_confirmer_link(&self) -> bool {
        self.storage.chain().is_some_and(|chain| {
            self.peers
                .iter()
                .any(|(_, peer)| chain.confirmers().find_index(&peer.key).is_some())
        })
    }

    /// A node that is no member itself keeps its links, since it waits to be enrolled.
    fn close_idle_unknown_links(&mut self) {
        if self.get_own_roles().is_empty() {
            return;
        }
        let unknown = self
            .peers
            .iter()
            .filter(|(_, peer)| peer.access == Access::Unknown);
        for (link, opened_at) in unknown
            .map(|(link, peer)| (link, peer.opened_at))
            .collect::<Vec<_>>()
        {
            let is_supplying = self.subscriptions.is_source(link);
            let timeout = UNKNOWN_PEER_TIMEOUT * if is_supplying { 30 } else { 1 };
            if self.is_due(opened_at + timeout) {
                self.close_link(link, &"the peer is not a member");
            }
        }
    }

    fn handle_genesis(&mut self, link: LinkId, genesis: Genesis) {
        if genesis.compute_id() != self.config.database {
            return self.close_link(link, &"the genesis record is of another database");
        }
        if let Err(error) = self.install_genesis(genesis) {
            self.close_link(link, &error);
        }
    }
}
