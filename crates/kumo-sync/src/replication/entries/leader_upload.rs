//! Decides when a follower sends its entries only to the leader, which then pushes them to the other confirmers.
//!
//! The leader's proposal takes that same path, so the detour delays no confirmation. A follower therefore needs no
//! proof that its uplink is slow: it sends a copy to every confirmer only while all copies fit into a budget.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::LogId;

use super::{LocalLogs, mesh_upload::is_usable, session::Session};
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
    /// The link to the leader, while it is the only receiver.
    receiver: Option<LinkId>,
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
    pub fn receiver(&self) -> Option<LinkId> {
        self.receiver
    }

    /// Records a batch that was sent to a confirmer.
    pub fn record_batch(&mut self, now: Duration, peers: &Peers, byte_count: usize) {
        let copy_count = self.receiver.map_or(1, |_| count_mesh_links(peers));
        let duration = compute_copy_duration(peers, (byte_count * copy_count) as u64);
        self.budget_used_until =
            (self.budget_used_until.max(now) + duration).min(now + 2 * BURST_DURATION);
    }

    /// Starts, moves or ends the upload, and tells the leader. Returns when to call again.
    pub fn update_receiver(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        sessions: &BTreeMap<LinkId, Session>,
        local: &impl LocalLogs,
    ) -> Duration {
        let leader = find_leader_link(peers)
            .filter(|_| now >= self.suspended_until && count_mesh_links(peers) > 1);
        let receiver = leader.filter(|_| self.check_demand(now, peers, sessions, local));
        let previous = std::mem::replace(&mut self.receiver, receiver);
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
        if self.receiver.is_none() {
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
