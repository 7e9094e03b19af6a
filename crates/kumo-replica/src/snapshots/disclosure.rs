//! Which snapshots a node may pass on: only those at whose checkpoint count it knows the members.
//!
//! A node learns of snapshots, and stores their chunks, before its chain reaches them. A checkpoint in
//! between may have removed any of its peers.

use std::collections::BTreeSet;

use kumo_log::Hash;
use kumo_sync::{
    snapshot::{SharedSnapshot, SnapshotMessage, Supply, send_message},
    topology::LinkId,
};

use super::{Snapshots, get_count};
use crate::{Replica, member_updates::MembershipVersion};

impl Snapshots {
    /// The checkpoint count of the newest certified snapshot, or 0.
    pub fn get_newest_count(&self) -> u64 {
        self.newest.as_ref().map_or(0, get_count)
    }

    /// The checkpoint count of the snapshot that the peer of `link` was told to download, or 0.
    pub fn get_recommended_count(&self, link: LinkId) -> u64 {
        match self.uploads.get_offer(link) {
            Some((snapshot, Supply::Recommended)) => get_count(snapshot),
            _ => 0,
        }
    }

    /// The snapshots that may be passed on to the member on `link`.
    pub(super) fn iter_disclosable(
        &self,
        link: LinkId,
        version: MembershipVersion,
    ) -> impl Iterator<Item = &SharedSnapshot> {
        let known = [
            &self.committed,
            &self.pending,
            &self.copy_target,
            &self.newest,
        ];
        let offered = self.uploads.get_offer(link).map(|(snapshot, _)| snapshot);
        let mut seen_counts = BTreeSet::new();
        (known.into_iter().flatten())
            .chain(self.downloads.target())
            .chain(offered)
            .chain(self.uploads.iter_leases())
            .filter(move |snapshot| {
                version.covers(snapshot) && seen_counts.insert(get_count(snapshot))
            })
    }
}

impl Replica {
    /// Queues the requested chunks if all may be passed on, and refuses the request otherwise. Returns
    /// whether they may.
    pub(super) fn handle_chunk_request(&mut self, link: LinkId, mut hashes: Vec<Hash>) -> bool {
        self.snapshots.row_sender.stop_stream(link);
        let version = self.member_updates.get_version(self.storage.chain());
        let snapshots = self.snapshots.iter_disclosable(link, version);
        let chunks: BTreeSet<_> = snapshots
            .flat_map(|snapshot| snapshot.manifest.iter_chunks())
            .collect();
        let is_allowed = hashes.iter().all(|hash| chunks.contains(hash));
        if !is_allowed {
            hashes.clear();
            send_message(&mut self.peers, link, SnapshotMessage::ChunksRefused);
        }
        (self.snapshots.uploads).handle_request(self.time.monotonic, link, hashes);
        is_allowed
    }
}
