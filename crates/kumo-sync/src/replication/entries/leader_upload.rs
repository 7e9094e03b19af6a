//! Decides when a follower sends its entries only to the leader, which then pushes them to the other confirmers.
//!
//! The leader's uplink cannot carry every confirmer's copies, so only a follower whose own uplink has proved slow does
//! that, once its copies exceed a budget. Until its uplink is measured, a follower sends a backlog to the leader first.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::LogId;

use super::{
    LocalLogs,
    mesh_uplink::{UplinkSpeed, is_usable},
    session::{Session, is_fresh_range},
};
use crate::{
    replication::{Message, Peers},
    topology::LinkId,
};

/// The bytes per second of copies, unless half of a measured rate is more. It is a third of 512 kbit/s.
const MIN_COPY_RATE: u64 = 21_000;
/// For how long an unused budget is saved up.
const BURST_DURATION: Duration = Duration::from_secs(2);
/// The estimated size of a pending entry in a batch.
const ENTRY_BYTES: u64 = 10;
/// If the leader confirms none of the entries for this long, the other confirmers get them directly for as long.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub(super) struct LeaderUpload {
    /// The link to the leader, while that forwards the entries.
    forwarder: Option<LinkId>,
    /// The link to the leader, while a backlog on it measures the uplink.
    probed_link: Option<LinkId>,
    /// When the budget has paid for all copies, including those that the leader has sent instead.
    budget_used_until: Duration,
    /// The ends of the unconfirmed entries that only the leader was to get.
    log_ends: BTreeMap<LogId, u64>,
    unconfirmed_count: u64,
    progress_at: Duration,
    suspended_until: Duration,
}

fn compute_copy_duration(peers: &Peers, byte_count: u64) -> Duration {
    let mesh = peers.iter().filter(|(_, peer)| is_usable(peer));
    let measured_rate = mesh.filter_map(|(_, peer)| peer.estimate.send_rate()).max();
    let rate = MIN_COPY_RATE.max(measured_rate.unwrap_or(0) / 2);
    Duration::from_micros(byte_count.saturating_mul(1_000_000) / rate)
}

fn count_mesh_links(peers: &Peers) -> usize {
    peers.iter().filter(|(_, peer)| is_usable(peer)).count()
}

/// A link to a confirmer that reports itself as the leader of a majority.
fn find_leader_link(peers: &Peers) -> Option<LinkId> {
    let mut leaders = peers.iter().filter(|(_, peer)| {
        is_usable(peer)
            && peer
                .status
                .is_some_and(|status| status.leader == Some(peer.key))
            && peers
                .local_status()
                .leader
                .is_none_or(|key| key == peer.key)
    });
    leaders.next_back().map(|(link, _)| link)
}

impl LeaderUpload {
    /// The link to the leader, while no other confirmer gets batches.
    pub fn receiver(&self) -> Option<LinkId> {
        self.forwarder.or(self.probed_link)
    }

    /// The link to the leader, while no other confirmer is offered entries.
    pub fn get_forwarder(&self) -> Option<LinkId> {
        self.forwarder
    }

    /// Records a batch that was sent to a confirmer.
    pub fn record_batch(&mut self, now: Duration, peers: &Peers, byte_count: usize) {
        let copy_count = self.forwarder.map_or(1, |_| count_mesh_links(peers));
        let duration = compute_copy_duration(peers, (byte_count * copy_count) as u64);
        self.budget_used_until =
            (self.budget_used_until.max(now) + duration).min(now + 2 * BURST_DURATION);
    }

    /// Starts, moves or ends the upload, and tells the leader. Returns when to call again.
    pub fn update_receiver(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        speed: UplinkSpeed,
        sessions: &BTreeMap<LinkId, Session>,
        local: &impl LocalLogs,
    ) -> Duration {
        let leader = find_leader_link(peers)
            .filter(|_| now >= self.suspended_until && count_mesh_links(peers) > 1);
        self.probed_link = leader.filter(|link| {
            let Some((peer, session)) = peers.get(*link).zip(sessions.get(link)) else {
                return false;
            };
            let pending_count = session
                .pending
                .values()
                .map(|range| range.end - range.start);
            speed == UplinkSpeed::Unknown
                && match self.probed_link == Some(*link) {
                    true => session.is_sending(peer),
                    false => !is_fresh_range(&(0..pending_count.sum())),
                }
        });
        let receiver = leader.filter(|_| {
            speed == UplinkSpeed::Slow && self.check_demand(now, peers, sessions, local)
        });
        let previous = std::mem::replace(&mut self.forwarder, receiver);
        for (link, is_enabled) in [(previous, false), (receiver, true)] {
            if let Some(link) = link.filter(|_| previous != receiver) {
                peers.send(link, &Message::ForwardBatches(is_enabled));
            }
        }
        if receiver.is_none() {
            (self.log_ends, self.unconfirmed_count) = Default::default();
        }
        match receiver {
            // The offers to the other confirmers must be withdrawn or renewed.
            _ if previous != receiver => now,
            Some(_) if now < self.budget_used_until => self.budget_used_until,
            Some(_) => self.progress_at + STALL_TIMEOUT,
            None => Duration::MAX,
        }
    }

    /// Tracks the pending entries, and returns whether only the leader is to get them.
    fn check_demand(
        &mut self,
        now: Duration,
        peers: &Peers,
        sessions: &BTreeMap<LinkId, Session>,
        local: &impl LocalLogs,
    ) -> bool {
        if self.unconfirmed_count == 0 || self.remove_confirmed(local) < self.unconfirmed_count {
            self.progress_at = now;
        }
        let mesh = sessions
            .iter()
            .filter(|(link, _)| peers.get(**link).is_some_and(is_usable));
        let mut pending_count = 0;
        for (log, indexes) in mesh.flat_map(|(_, session)| &session.pending) {
            pending_count += indexes.end - indexes.start;
            let end = self.log_ends.entry(*log).or_default();
            *end = indexes.end.max(*end);
        }
        self.unconfirmed_count = self.remove_confirmed(local);
        if self.forwarder.is_none() {
            let duration = compute_copy_duration(peers, pending_count * ENTRY_BYTES);
            return self.budget_used_until.max(now) + duration > now + BURST_DURATION;
        }
        if now >= self.progress_at + STALL_TIMEOUT {
            self.suspended_until = now + STALL_TIMEOUT;
            return false;
        }
        // An earlier end would make the others fetch the last entries over this uplink.
        self.unconfirmed_count > 0 || now < self.budget_used_until
    }

    /// Forgets the confirmed logs, and returns the number of the other tracked entries.
    fn remove_confirmed(&mut self, local: &impl LocalLogs) -> u64 {
        let mut total_count = 0;
        self.log_ends.retain(|log, end| {
            let available = local.get_available(log);
            let count = available.end.min(*end).saturating_sub(available.start);
            total_count += count;
            count > 0
        });
        total_count
    }
}
