//! Keeps a confirmer on a slow uplink from sending one backlog to every other confirmer while no leader forwards it.
//!
//! The backlog goes to one receiver first. The others follow once that link has proved fast or has drained. If
//! this node's uplink is the bottleneck, it withdraws its offers to the others, which then fetch from the receiver.

use std::time::Duration;

use super::{
    EntryExchange, LocalLogs,
    mesh_uplink::{MAX_SLOW_RATE, MIN_SLOW_ROUND_TRIP, UplinkSpeed, is_usable},
};
use crate::{
    replication::{Peer, Peers},
    topology::{LinkId, LinkKind},
};

/// The pending entries that make a backlog if every mesh link is slow.
const MIN_SLOW_BACKLOG_ENTRIES: u64 = 256;
/// The same if some link may be fast. A batch of a merge has fewer, and so reaches all confirmers without delay.
const MIN_BACKLOG_ENTRIES: u64 = 16_384;
/// After this time another receiver is selected, since this one may neither store nor forward the entries.
const MAX_UPLOAD_DURATION: Duration = Duration::from_secs(30);

/// The transfer of a backlog to one confirmer.
#[derive(Clone, Copy, Debug)]
pub(super) struct MeshUpload {
    pub receiver: LinkId,
    /// Whether this node's uplink is the bottleneck, so that no other confirmer is offered entries.
    pub is_exclusive: bool,
    /// Whether another link has proved slow. One slow link may be due to the receiver's uplink.
    has_other_slow_link: bool,
    started_at: Duration,
}

/// What a confirmer gets from this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum MeshAccess {
    Served,
    /// Offers, but no batches yet.
    Waiting,
    /// Neither offers nor batches.
    Excluded,
}

fn is_slow(peer: &Peer) -> bool {
    match peer.estimate.send_rate() {
        Some(rate) => rate < MAX_SLOW_RATE,
        None => peer.estimate.round_trip() >= Some(MIN_SLOW_ROUND_TRIP),
    }
}

impl Peers {
    /// Whether several confirmers are behind this node's uplink, and no measurement has shown that to be fast.
    pub fn may_share_slow_uplink(&self) -> bool {
        let iter_mesh = || self.iter().filter(|(_, peer)| is_usable(peer));
        iter_mesh().count() > 1
            && iter_mesh().all(|(_, peer)| peer.estimate.send_rate() < Some(MAX_SLOW_RATE))
    }
}

impl EntryExchange {
    /// Starts, continues or ends the upload to one confirmer. Returns when to call again.
    pub(super) fn update_mesh_upload(
        &mut self,
        now: Duration,
        peers: &Peers,
        local: &impl LocalLogs,
    ) -> Duration {
        let is_exclusive =
            |upload: Option<MeshUpload>| upload.is_some_and(|upload| upload.is_exclusive);
        let was_exclusive = is_exclusive(self.mesh_upload);
        self.mesh_upload = match self.mesh_upload {
            _ if self.leader_upload.receiver().is_some()
                || self.mesh_uplink.get_speed(peers) == UplinkSpeed::Fast
                || !peers.may_share_slow_uplink() =>
            {
                None
            }
            Some(upload) => self.continue_upload(now, peers, local, upload),
            None => self.start_upload(now, peers, None),
        };
        if is_exclusive(self.mesh_upload) != was_exclusive {
            // The offers to the other confirmers must be withdrawn or renewed.
            return now;
        }
        self.mesh_upload.map_or(Duration::MAX, |upload| {
            upload.started_at + MAX_UPLOAD_DURATION
        })
    }

    /// How the peer on `link` is affected by an upload to another confirmer.
    pub(super) fn get_mesh_access(&self, peers: &Peers, link: LinkId) -> MeshAccess {
        let upload = self.mesh_upload.filter(|upload| upload.receiver != link);
        match (self.leader_upload.receiver(), upload) {
            _ if peers
                .get(link)
                .is_none_or(|peer| peer.kind != LinkKind::Mesh) =>
            {
                MeshAccess::Served
            }
            (Some(receiver), _) if receiver != link => match self.leader_upload.get_forwarder() {
                Some(_) => MeshAccess::Excluded,
                None => MeshAccess::Waiting,
            },
            (_, Some(upload)) if upload.is_exclusive => MeshAccess::Excluded,
            (_, Some(_)) => MeshAccess::Waiting,
            (_, None) => MeshAccess::Served,
        }
    }

    /// Selects the nearest confirmer, other than `previous`, that has a backlog pending.
    fn start_upload(
        &self,
        now: Duration,
        peers: &Peers,
        previous: Option<LinkId>,
    ) -> Option<MeshUpload> {
        let iter_mesh = || peers.iter().filter(|(_, peer)| is_usable(peer));
        let are_all_slow = iter_mesh().all(|(_, peer)| is_slow(peer));
        let candidates = iter_mesh().filter(|(link, peer)| {
            let pending = self
                .sessions
                .get(link)
                .into_iter()
                .flat_map(|session| session.pending.values());
            let entry_count: u64 = pending.map(|indexes| indexes.end - indexes.start).sum();
            Some(*link) != previous
                && match are_all_slow {
                    true => entry_count >= MIN_SLOW_BACKLOG_ENTRIES,
                    false => entry_count >= MIN_BACKLOG_ENTRIES && !is_slow(peer),
                }
        });
        let (receiver, _) = candidates.min_by_key(|(_, peer)| peer.estimate.round_trip())?;
        Some(MeshUpload {
            receiver,
            is_exclusive: are_all_slow,
            has_other_slow_link: are_all_slow || previous.is_some(),
            started_at: now,
        })
    }

    fn continue_upload(
        &self,
        now: Duration,
        peers: &Peers,
        local: &impl LocalLogs,
        mut upload: MeshUpload,
    ) -> Option<MeshUpload> {
        let peer = peers.get(upload.receiver).filter(|peer| is_usable(peer));
        let Some((peer, session)) = peer.zip(self.sessions.get(&upload.receiver)) else {
            return self.start_upload(now, peers, None);
        };
        if now >= upload.started_at + MAX_UPLOAD_DURATION
            || (is_slow(peer) && !upload.has_other_slow_link)
        {
            return self.start_upload(now, peers, Some(upload.receiver));
        }
        upload.is_exclusive = is_slow(peer);
        // An earlier offer would make the others fetch the end of the backlog over this uplink.
        let is_unconfirmed = || {
            let ranges = local
                .list_logs()
                .into_iter()
                .map(|log| local.get_available(&log));
            ranges
                .map(|indexes| indexes.end.saturating_sub(indexes.start))
                .sum::<u64>()
                >= MIN_SLOW_BACKLOG_ENTRIES
        };
        (session.is_sending(peer) || (upload.is_exclusive && is_unconfirmed())).then_some(upload)
    }
}
