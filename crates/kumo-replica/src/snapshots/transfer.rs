//! Snapshot messages, and the storage behind uploads and downloads.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use kumo_log::{Hash, PublicKey};
use kumo_store::{StoreError, snapshot::Chunk};
use kumo_sync::{
    replication::{Access, Message, Peers},
    snapshot::{Inventory, SharedSnapshot, SnapshotMessage, Supply, send_message},
    topology::{Lane, LinkId, LinkKind},
};

use super::{Snapshots, get_count};
use crate::Replica;

impl Snapshots {
    /// The snapshot that is being downloaded or committed in order to pass `checkpoint_count`.
    pub(super) fn get_jump_target(&self, checkpoint_count: u64) -> Option<&SharedSnapshot> {
        let mut targets = self
            .downloads
            .target()
            .into_iter()
            .chain(&self.pending)
            .chain(self.get_intact());
        targets.find(|target| get_count(target) > checkpoint_count)
    }

    /// Sends the requested chunks that the links have room for. A relay's peers wait for the same ones, so
    /// they share each message.
    fn send_chunks(&mut self, peers: &mut Peers) {
        let mut messages = BTreeMap::<Hash, Bytes>::new();
        while let Some((link, hash)) = self.uploads.poll_chunk(peers, &self.stored_chunks) {
            let message = messages.get(&hash).cloned();
            match message.map_or_else(|| self.read_chunk_message(hash), Ok) {
                Ok(message) => {
                    messages.insert(hash, message.clone());
                    peers.send_encoded(link, Lane::Bulk, message);
                }
                Err(error) => {
                    tracing::warn!("cannot read a snapshot chunk: {error}");
                    self.list_chunks();
                    self.stored_chunks.remove(&hash);
                    send_message(peers, link, SnapshotMessage::ChunksRefused);
                }
            }
        }
    }

    /// A peer that rejects a chunk asks for it again, and may have no other source. The second read therefore
    /// verifies the hash, which the file's checksum does not if the bytes were bad when they were written.
    fn read_chunk_message(&mut self, hash: Hash) -> Result<Bytes, StoreError> {
        let read_count = self.chunk_read_counts.entry(hash).or_default();
        *read_count = read_count.saturating_add(1);
        if *read_count == 2 {
            self.store.read_chunk(&hash)?;
        }
        let bytes = self.store.read_compressed(&hash)?;
        Ok(Message::Snapshot(SnapshotMessage::Chunk { hash, bytes }).encode())
    }

    /// The copy target, if this node has the view to build it from.
    pub(super) fn get_buildable(&self) -> Option<&SharedSnapshot> {
        self.copy_target
            .as_ref()
            .filter(|target| self.candidates.find(get_count(target)).is_some())
    }
}

impl Replica {
    /// Any peer may supply what verifies itself. Requests are served to members only.
    pub(crate) fn handle_snapshot_message(
        &mut self,
        link: LinkId,
        key: PublicKey,
        access: Access,
        message: SnapshotMessage,
    ) {
        let is_member = access == Access::Member;
        match message {
            SnapshotMessage::Offer { snapshot, supply } => {
                self.handle_offer(link, snapshot, supply)
            }
            SnapshotMessage::Chunk { hash, bytes } => self.handle_chunk(link, hash, &bytes),
            SnapshotMessage::ChunksRefused => self
                .snapshots
                .downloads
                .handle_refusal(self.time.monotonic, link),
            SnapshotMessage::ChunkRequest(hashes) if is_member => {
                self.handle_chunk_request(link, hashes);
            }
            SnapshotMessage::RowRequest(request) if is_member => {
                self.handle_row_request(link, request)
            }
            SnapshotMessage::Rows(piece) => self.handle_row_piece(link, piece),
            SnapshotMessage::RowsDecoded {
                stream_id,
                byte_count,
            } => (self.snapshots.row_sender).handle_acknowledgment(link, stream_id, byte_count),
            SnapshotMessage::BaseReports(reports) if is_member => {
                self.handle_base_reports(link, reports)
            }
            SnapshotMessage::Members(update) => self.handle_member_update(link, key, update),
            SnapshotMessage::Signature(signature) => self.handle_manifest_signature(key, signature),
            SnapshotMessage::OutcomeRequest {
                return_path,
                ranges,
            } if is_member => {
                self.handle_outcome_request(link, return_path, ranges);
            }
            message @ SnapshotMessage::OutcomeReply { .. } if is_member => {
                self.handle_outcome_reply(message)
            }
            _ => {}
        }
    }

    fn handle_offer(&mut self, link: LinkId, snapshot: SharedSnapshot, supply: Supply) {
        let Some(chain) = self.storage.chain() else {
            return;
        };
        let mut verified = self
            .snapshots
            .newest
            .iter()
            .chain(&self.snapshots.committed);
        let snapshot = match verified.find(|known| known.manifest == snapshot.manifest) {
            Some(known) => known.clone(),
            None => match snapshot.verify(chain.genesis(), chain.database()) {
                Ok(()) => snapshot,
                Err(error) => return self.close_link(link, &error),
            },
        };
        self.learn_snapshot(&snapshot);
        let usable_at = self.member_updates.get_download_time(link);
        self.snapshots
            .downloads
            .handle_offer(link, snapshot, supply, usable_at);
    }

    fn handle_chunk(&mut self, link: LinkId, hash: Hash, bytes: &Bytes) {
        if !self.snapshots.downloads.is_missing(&hash) {
            return;
        }
        if let Err(error) = Chunk::decompress(bytes, &hash) {
            return self.close_link(link, &error);
        }
        self.store_chunk(hash, bytes);
    }

    /// Stores a downloaded chunk whose content has `hash`.
    pub(super) fn store_chunk(&mut self, hash: Hash, bytes: &[u8]) {
        let result = self.snapshots.store.write_compressed(&hash, bytes);
        self.download_backoff.record_download(self.now(), &result);
        if let Err(error) = result {
            self.snapshots.downloads.stop(&mut self.peers);
            return self.postpone_snapshots(&error);
        }
        self.snapshots.stored_chunks.insert(hash);
        self.snapshots
            .downloads
            .record_chunk(self.time.monotonic, &hash);
    }

    pub(super) fn advance_download(&mut self) {
        let min_count = self.get_required_snapshot_count();
        let checkpoint_count = self.get_checkpoint_count();
        if self
            .snapshots
            .downloads
            .report_passed_offers(&mut self.peers, checkpoint_count)
        {
            self.wake_at(self.now());
        }
        let snapshots = &mut self.snapshots;
        let is_useful = |target: &SharedSnapshot| {
            let count = get_count(target);
            count > snapshots.get_intact_count()
                && (count > checkpoint_count || min_count.is_some_and(|min| count >= min))
        };
        if snapshots
            .downloads
            .target()
            .is_some_and(|target| !is_useful(target))
        {
            snapshots.downloads.stop(&mut self.peers);
        }
        if snapshots.downloads.target().is_none()
            && !snapshots.is_job_running
            && !self.needs_base()
            && !self.peers.is_download_paused()
        {
            self.start_download(min_count);
        }
        let Some(chain) = self
            .storage
            .chain()
            .filter(|_| self.snapshots.downloads.target().is_some())
        else {
            return;
        };
        let confirmer_links = self
            .peers
            .iter()
            .filter(|(_, peer)| chain.confirmers().find_index(&peer.key).is_some());
        let confirmer_links: Vec<_> = confirmer_links.map(|(link, _)| link).collect();
        let base_count = self.snapshots.get_intact_count();
        let (downloads, receiver) = (
            &mut self.snapshots.downloads,
            &mut self.snapshots.row_receiver,
        );
        let deadline = downloads.advance(
            self.time.monotonic,
            &mut self.peers,
            |link| confirmer_links.contains(&link),
            |link, count, hashes| receiver.build_request(link, count, base_count, hashes),
        );
        if downloads.count_missing() == 0
            && !self.snapshots.is_job_running
            && let Some(snapshot) = downloads.stop(&mut self.peers)
        {
            self.commit_snapshot(snapshot);
        }
        self.wake_at(deadline);
    }

    fn start_download(&mut self, min_count: Option<u64>) {
        for (link, peer) in self.peers.iter() {
            if peer.kind == LinkKind::Upstream && self.is_confirmer_key(&peer.key) {
                self.snapshots.downloads.presume_offer(link);
            }
        }
        let now = self.now();
        let own_count = self
            .get_checkpoint_count()
            .max(self.snapshots.get_intact_count());
        let downloads = &mut self.snapshots.downloads;
        let (jump, mut deadline) = downloads.select_jump(now, &self.peers, own_count);
        let target = jump.or_else(|| downloads.find_offered(now, min_count?).cloned());
        if let Some(target) = target {
            tracing::info!(
                confirmed_length = target.manifest.confirmed_length,
                byte_count = target.byte_count,
                "downloading a snapshot"
            );
            downloads.start(target, &self.snapshots.stored_chunks);
        } else if min_count.is_some() {
            deadline = deadline.min(now + super::RETRY_DELAY);
        }
        self.wake_at(deadline);
    }

    /// The least checkpoint count of a snapshot that this node needs and cannot build, if it needs one.
    ///
    /// Every node needs one from which its history is complete, and a confirmer needs the newest.
    fn get_required_snapshot_count(&self) -> Option<u64> {
        let snapshots = &self.snapshots;
        let newest_count = get_count(snapshots.newest.as_ref()?);
        let intact_count = snapshots.get_intact_count();
        if newest_count <= intact_count || snapshots.get_buildable().is_some() {
            return None;
        }
        let has_missed_newest = self.is_confirmer_key(&self.key)
            && self.view.get_status().applied_checkpoint_count >= newest_count
            && !snapshots.candidates.has_uncollected();
        let counts = [
            self.storage.history().get_first_index(),
            snapshots.committed.as_ref().map_or(0, get_count),
            snapshots
                .diverged_count
                .filter(|_| snapshots.needs_repair)
                .unwrap_or(0),
            if has_missed_newest { newest_count } else { 0 },
        ];
        counts
            .into_iter()
            .max()
            .filter(|count| *count > intact_count)
    }

    pub(super) fn advance_uploads(&mut self) {
        let expiry_time = self.snapshots.uploads.release_expired(self.time.monotonic);
        self.wake_at(expiry_time);
        let checkpoint_count = self.get_checkpoint_count();
        let history = self.storage.history();
        let snapshots = &mut self.snapshots;
        let available = snapshots.get_buildable().or(snapshots.get_intact());
        let available = available
            .filter(|snapshot| get_count(snapshot) <= checkpoint_count)
            .cloned();
        let version = self.member_updates.get_version(self.storage.chain());
        let is_covered = |snapshot: &&SharedSnapshot| version.covers(snapshot);
        let jump_target = snapshots
            .get_jump_target(checkpoint_count)
            .filter(is_covered)
            .cloned();
        let inventory = Inventory {
            newest: snapshots.newest.as_ref().filter(is_covered),
            available: available.as_ref(),
            jump_target: jump_target.as_ref(),
        };
        let estimate_bytes = |indexes: Range<u64>| {
            (indexes.start >= history.get_first_index())
                .then(|| history.estimate_byte_count(indexes))
        };
        let limits = snapshots.config.replay_limits;
        snapshots.uploads.advance(
            &mut self.peers,
            &self.subscriptions,
            inventory,
            limits,
            estimate_bytes,
        );
        snapshots.send_chunks(&mut self.peers);
        let expected = [available, jump_target, snapshots.pending.clone()];
        snapshots.uploads.refuse_requests(&mut self.peers, |hash| {
            let mut chunks = expected
                .iter()
                .flatten()
                .flat_map(|snapshot| snapshot.manifest.iter_chunks());
            snapshots.stored_chunks.contains(hash) || chunks.any(|other| other == hash)
        });
        // A relay forwards the snapshot that it was just offered only once it has the members at it.
        self.send_member_updates();
    }
}
