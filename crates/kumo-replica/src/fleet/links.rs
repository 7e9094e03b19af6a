//! The status that a node reports on its links, and what it concludes from them.

use std::{collections::BTreeSet, time::Duration};

use kumo_chain::Genesis;
use kumo_log::codec;
use kumo_sync::{
    replication::{Access, Peers, Probe, Status, Subscriptions},
    topology::{LinkId, ObservedKeys},
};

use crate::{
    confirmation::partition_merge::compute_reported_weight,
    context::{
        Context,
        confirmers::{ConfirmerRole, has_confirmer_link},
        environment::Environment,
        event::Event,
        records::RecordKind,
        storage::ChainStorage,
    },
    fleet::upstream_watchdog::UpstreamWatchdog,
    local_log::readiness::Readiness,
    snapshots::pruning::{get_durable_epoch, is_history_replicated},
};

/// How long a peer that is not known as a member may stay without supplying a checkpoint.
const UNKNOWN_PEER_TIMEOUT: Duration = Duration::from_secs(60);
/// The error of the stored time of the last hub contact after a crash.
const CONTACT_RECORD_INTERVAL: Duration = Duration::from_secs(60);
/// How long a confirmer reports a quorum after its last evidence of one. Its election timeout is no measure of
/// that, since failed leaderships raise it to 24 s.
const QUORUM_EVIDENCE_LIFETIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct LinkMonitor {
    observed_keys: ObservedKeys,
    watchdog: UpstreamWatchdog,
    /// When the time of the current contact with a hub was last stored.
    hub_contact_recorded_at: Option<Duration>,
    /// Since when this process has had no contact with a hub.
    hub_contact_lost_at: Option<Duration>,
}

fn store_hub_contact(context: &mut Context) {
    let key = RecordKind::HubContact.build_key(&[]);
    if let Err(error) = context
        .storage
        .put_record(&key, codec::encode(&context.env.time().wall_clock_ms))
    {
        tracing::debug!("cannot store the time of the last hub contact: {error}");
    }
}

impl LinkMonitor {
    pub fn set_observed_keys(&mut self, keys: ObservedKeys) {
        self.observed_keys = keys;
    }

    /// The members whose last connection was refused because of their release.
    pub fn outdated_keys(&self) -> &BTreeSet<kumo_log::PublicKey> {
        &self.observed_keys.outdated
    }

    /// Whether two processes have recently used `key`.
    pub fn is_cloned(&self, key: &kumo_log::PublicKey) -> bool {
        self.observed_keys.cloned.contains(key)
    }

    /// Whether this node's route ends at confirmers that are no majority.
    pub fn reaches_minority(&self) -> bool {
        self.observed_keys.minority_confirmer.is_some()
    }

    /// Reports this node's status, and supplies the genesis record to members that lack it.
    pub fn advance(
        &mut self,
        role: ConfirmerRole,
        context: &mut Context,
        subscriptions: &Subscriptions,
        readiness: &Readiness,
    ) {
        let has_majority = role.is_confirming
            && !lacks_compatible_majority(&context.storage, &context.peers)
            && has_quorum_evidence(role, &context.peers, &mut context.env);
        let first_checkpoint_index = context.storage.history().get_first_index();
        let complete_history_epoch = get_durable_epoch(&context.storage, &context.env)
            .filter(|_| context.storage.history().find_missing_range(0).is_none());
        let local = Status {
            needs_genesis: false,
            is_catching_up: !readiness.is_readable(),
            checkpoint_count: context.storage.checkpoint_count(),
            first_checkpoint_index,
            anchor_weight: compute_reported_weight(role, &context.storage),
            quorum_distance: has_majority.then_some(0),
            leader: role.leader.filter(|_| has_majority),
            has_leader_link: has_majority
                && role
                    .leader
                    .is_some_and(|leader| context.peers.find_link(&leader).is_some()),
            is_receiver_removed: false,
            complete_history_epoch,
            is_history_replicated: complete_history_epoch.is_some()
                && is_history_replicated(&context.storage, &context.peers),
        };
        let deadline = context.peers.advance(context.env.now(), local);
        context.env.wake_at(deadline);
        context
            .peers
            .supply_genesis(context.storage.chain().genesis());
        self.record_hub_contact(context);
        self.watchdog.check_upstream(context, readiness);
        close_idle_unknown_links(context, subscriptions, readiness);
    }

    /// Whether this node has a route to a confirmer.
    pub fn is_in_hub_contact(&self, storage: &ChainStorage, peers: &Peers) -> bool {
        peers.local_status().quorum_distance.is_some()
            || has_confirmer_link(storage, peers)
            || self.observed_keys.has_hub_route
    }

    /// Limits `stored_ms` by the running time without contact, since the wall clock may have been set back.
    pub fn limit_hub_contact_ms(&self, stored_ms: i64, env: &Environment) -> i64 {
        let elapsed = self
            .hub_contact_lost_at
            .map_or(Duration::ZERO, |lost_at| env.now().saturating_sub(lost_at));
        stored_ms.min(
            env.time()
                .wall_clock_ms
                .saturating_sub(elapsed.as_millis() as i64),
        )
    }

    pub fn describe_listener_problem(&self) -> Option<String> {
        let address = self.observed_keys.unassigned_listen_address?;
        Some(format!(
            "no network interface has the IP of the listen address {address}, so peers cannot dial this node; connect that interface, or change `--listen`"
        ))
    }

    /// The problems that name the members whose key two processes use.
    pub fn describe_clones(&self, storage: &ChainStorage) -> impl Iterator<Item = String> {
        self.observed_keys.cloned.iter().map(|key| {
            let name = storage.find_name(key).unwrap_or_else(|| key.to_string());
            format!("member {name:?} is cloned: two processes use its key and displace each other's links; stop one copy once its writes are confirmed, and enrol it with a new key")
        })
    }

    /// Stores the time when contact begins and ends, and now and then while it lasts.
    fn record_hub_contact(&mut self, context: &mut Context) {
        let (now, is_in_contact) = (
            context.env.now(),
            self.is_in_hub_contact(&context.storage, &context.peers),
        );
        self.hub_contact_lost_at =
            (!is_in_contact).then(|| self.hub_contact_lost_at.unwrap_or(now));
        let is_due = match self.hub_contact_recorded_at {
            Some(recorded_at) => !is_in_contact || now >= recorded_at + CONTACT_RECORD_INTERVAL,
            None => is_in_contact,
        };
        if is_due {
            self.hub_contact_recorded_at = is_in_contact.then_some(now);
            store_hub_contact(context);
        }
    }

    /// Stores the time of a contact that ends because the node stops.
    pub fn end_hub_contact(&self, context: &mut Context) {
        if self.hub_contact_recorded_at.is_some() {
            store_hub_contact(context);
        }
    }

    /// A probe reaches no non-member, so the peers of such a candidate report that it is connected.
    pub fn check_candidate_link(&mut self, peers: &Peers, env: &mut Environment, probe: Probe) {
        let is_connected = probe.candidate.is_some_and(|key| {
            self.observed_keys.non_members.contains(&key)
                || (peers.iter()).any(|(_, peer)| peer.key == key && peer.access != Access::Member)
        });
        if is_connected {
            env.emit_event(Event::ProbeSucceeded(probe));
        }
    }
}

/// Whether this confirmer has recently heard a majority, or a leader that reports one. A leader that has lost its
/// majority sends heartbeats until its own timeout, so they alone show none.
fn has_quorum_evidence(role: ConfirmerRole, peers: &Peers, env: &mut Environment) -> bool {
    let is_recent =
        (role.quorum_seen_at).is_some_and(|time| !env.is_due(time + QUORUM_EVIDENCE_LIFETIME));
    // Without a link to the leader, the report of a confirmer with one counts. Two others would confirm each other.
    let leader_link = role.leader.and_then(|leader| peers.find_link(&leader));
    let is_reported = || {
        peers.iter().any(|(link, peer)| {
            peer.status.is_some_and(|status| {
                status.quorum_distance == Some(0)
                    && leader_link.map_or(status.has_leader_link, |expected| link == expected)
            })
        })
    };
    is_recent && (role.is_leader || is_reported())
}

/// Whether too many confirmers have another chain. They answer heartbeats, but vote for no checkpoint of this one.
fn lacks_compatible_majority(storage: &ChainStorage, peers: &Peers) -> bool {
    let confirmers = storage.chain().confirmers();
    let diverged =
        (peers.iter()).filter(|(_, peer)| peer.is_diverged() && storage.is_confirmer(&peer.key));
    let diverged_count = BTreeSet::from_iter(diverged.map(|(_, peer)| peer.key)).len();
    confirmers.keys.len() < confirmers.majority() + diverged_count
}

/// A node that is no member itself keeps its links, since it waits to be enrolled. The link of an unfinished
/// import must stay, because it stops an election.
fn close_idle_unknown_links(
    context: &mut Context,
    subscriptions: &Subscriptions,
    readiness: &Readiness,
) {
    if context.storage.get_roles(&context.env.key()).is_empty() {
        return;
    }
    let unknown = context.peers.iter().filter(|(_, peer)| {
        peer.access == Access::Unknown && readiness.importing_hub != Some(peer.key)
    });
    for (link, idle_since) in unknown
        .map(|(link, peer)| (link, peer.opened_at.max(peer.bulk_progress_at)))
        .collect::<Vec<_>>()
    {
        let is_supplying = subscriptions.is_source(link);
        let timeout = UNKNOWN_PEER_TIMEOUT * if is_supplying { 30 } else { 1 };
        if context.env.is_due(idle_since + timeout) {
            context.env.close_link(link, &"the peer is not a member");
        }
    }
}

/// Reports the status of a node that has no chain, to which a peer answers with the genesis record.
pub(crate) fn request_genesis(peers: &mut Peers, env: &mut Environment) {
    let local = Status {
        needs_genesis: true,
        is_catching_up: true,
        ..Status::default()
    };
    env.wake_at(peers.advance(env.now(), local));
}

pub(crate) fn handle_genesis(
    storage: &mut ChainStorage,
    env: &mut Environment,
    link: LinkId,
    genesis: Genesis,
) {
    if genesis.compute_id() != env.database() {
        env.close_link(link, &"the genesis record is of another database");
    } else if let Err(error) = storage.start_chain(env, genesis) {
        env.close_link(link, &error);
    }
}
