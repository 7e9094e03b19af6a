//! Row streams: the row chunks of a snapshot, sent over a slow link as modelled rows.
//!
//! A stream is a sequence of pieces that share one adaptive model. Each has consecutive rows of one chunk,
//! coded against a base snapshot if both nodes store one. The receiver rebuilds each chunk and verifies its
//! hash, so that everything after that step is the same as for a plain chunk.

mod decoder;
mod encoder;
mod receiver;
mod sender;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use kumo_log::PublicKey;
use kumo_store::StoreError;
use kumo_sync::{
    replication::{Access, Peer},
    snapshot::{BaseReport, RowPiece, RowRequest, SharedSnapshot, SnapshotMessage, send_message},
    topology::{LinkId, LinkKind},
};

use self::{receiver::DecodingJob, sender::EncodingJob};
pub(super) use self::{receiver::RowReceiver, sender::RowSender};
use super::get_count;
use crate::{Job, Output, Replica};

/// A sender encodes no further piece while this many bytes are not known to be decoded.
const WINDOW_BYTES: u64 = 1 << 20;

/// The share of the window that `piece` takes, its header included.
fn count_window_bytes(piece: &RowPiece) -> u64 {
    piece.bytes.len() as u64 + 80
}

impl Replica {
    /// Treats `request` as one for plain chunks, and moves its row chunks to a stream if the link is slow.
    pub(super) fn handle_row_request(&mut self, link: LinkId, request: RowRequest) {
        // Hubs are far apart but usually have fast links, so their round trip shows nothing.
        let is_slow = self.peers.get(link).is_some_and(|peer| {
            peer.estimate.is_slow()
                && (peer.kind != LinkKind::Mesh || peer.estimate.send_rate().is_some())
        });
        if !self.handle_chunk_request(link, request.hashes.clone()) || !is_slow {
            return;
        }
        let version = self.member_updates.get_version(self.storage.chain());
        let snapshots = &mut self.snapshots;
        let is_stored_at = |snapshot: &SharedSnapshot, checkpoint_count| {
            get_count(snapshot) == checkpoint_count && snapshots.has_chunks(snapshot)
        };
        let snapshot = (snapshots.iter_disclosable(link, version))
            .find(|snapshot| is_stored_at(snapshot, request.checkpoint_count));
        let Some(snapshot) = snapshot.cloned() else {
            return;
        };
        let base = (snapshots.bases.retained().iter())
            .chain(snapshots.iter_disclosable(link, version))
            .find(|base| is_stored_at(base, request.base_count))
            .cloned();
        let has_base = base.is_some();
        let chunks =
            (snapshots.row_sender).start_stream(link, &snapshots.store, &request, snapshot, base);
        if !chunks.is_empty() {
            let (chunk_count, base_count) = (chunks.len(), request.base_count);
            tracing::info!(chunk_count, base_count, has_base, "sending a row stream");
            snapshots.uploads.remove_requested(link, &chunks);
        }
    }

    pub(super) fn handle_row_piece(&mut self, link: LinkId, piece: RowPiece) {
        let snapshots = &mut self.snapshots;
        let is_missing = snapshots.downloads.is_missing(&piece.rows.chunk);
        match snapshots.row_receiver.handle_piece(link, piece) {
            Ok(true) if is_missing => snapshots.downloads.record_progress(self.time.monotonic),
            Ok(_) => {}
            Err(error) => self.close_link(link, &error),
        }
    }

    pub(super) fn advance_row_streams(&mut self) {
        let (snapshots, peers) = (&mut self.snapshots, &self.peers);
        let sender = &mut snapshots.row_sender;
        let is_member = |peer: &Peer| peer.access == Access::Member;
        sender.retain_streams(|link| peers.get(link).is_some_and(is_member));
        if let Some((link, hash)) =
            sender.poll_plain_chunk(|link| peers.get(link).is_some_and(Peer::is_drained))
        {
            snapshots.uploads.add_requested(link, vec![hash]);
        }
        if let Some(mut job) =
            sender.poll_job(|link| peers.get(link).is_some_and(Peer::has_bulk_capacity))
        {
            let job = Job::new(move || (job.run(), job), Self::finish_encoding);
            self.outputs.push_back(Output::Compute(job));
        }
        if !snapshots.downloads.is_unfinished() {
            snapshots.row_receiver.discard_state();
        }
        if let Some(mut job) = snapshots.row_receiver.poll_job(&snapshots.store) {
            let job = Job::new(move || (job.run(), job), Self::finish_decoding);
            self.outputs.push_back(Output::Compute(job));
        }
    }

    fn finish_encoding(&mut self, (result, job): (Result<RowPiece, StoreError>, EncodingJob)) {
        let (snapshots, link) = (&mut self.snapshots, job.link);
        if !snapshots.row_sender.finish_job(job, result.as_ref().ok()) {
            return;
        }
        let is_member = (self.peers.get(link)).is_some_and(|peer| peer.access == Access::Member);
        match result {
            Ok(_) if !is_member => drop(snapshots.row_sender.stop_stream(link)),
            Ok(piece) => send_message(&mut self.peers, link, SnapshotMessage::Rows(piece)),
            Err(error) => {
                tracing::warn!("cannot encode snapshot rows, so plain chunks are sent: {error}");
                let chunks = snapshots.row_sender.stop_stream(link);
                snapshots.uploads.add_requested(link, chunks);
                snapshots.list_chunks();
            }
        }
    }

    fn finish_decoding(&mut self, (result, job): (Result<Option<Bytes>, StoreError>, DecodingJob)) {
        let (snapshots, hash) = (&mut self.snapshots, job.piece.rows.chunk);
        if !snapshots.row_receiver.finish_job(job) {
            return;
        }
        if let Some((link, message)) = snapshots.row_receiver.poll_acknowledgment() {
            send_message(&mut self.peers, link, message);
        }
        match result {
            Ok(Some(bytes)) if !snapshots.stored_chunks.contains(&hash) => {
                self.store_chunk(hash, &bytes)
            }
            // A build of this node may have stored the chunk since the download began.
            Ok(Some(_)) => snapshots.downloads.record_chunk(self.time.monotonic, &hash),
            Ok(None) => {}
            // The cause may be this node's base, or rows from an earlier source, so the link stays open.
            Err(error) => {
                tracing::warn!("cannot decode snapshot rows, so they are requested again: {error}");
                snapshots.row_receiver.record_failure();
                snapshots.downloads.cancel_request(&mut self.peers);
                snapshots.list_chunks();
            }
        }
    }

    /// Records the reports of members that name a snapshot which can exist.
    pub(super) fn handle_base_reports(
        &mut self,
        link: LinkId,
        reports: Vec<(PublicKey, BaseReport)>,
    ) {
        let max_count = (self.get_checkpoint_count()).max(self.snapshots.get_newest_count());
        let kind = self.peers.get(link).map(|peer| peer.kind);
        for (key, report) in reports {
            let access = self.member_updates.get_access(self.storage.chain(), &key);
            if access == Access::Member && report.next_count <= max_count {
                self.snapshots.bases.record_report(key, report, kind);
            }
        }
    }

    /// A device reports its snapshots, and a confirmer keeps the reported ones.
    pub(super) fn advance_bases(&mut self) {
        if !self.is_confirmer_key(&self.key) {
            let snapshots = &mut self.snapshots;
            if !snapshots.bases.retained().is_empty() {
                // This node was a confirmer.
                snapshots.bases = Default::default();
            }
            let stored_count = snapshots.get_intact_count();
            let report = BaseReport {
                next_count: snapshots.get_buildable().map_or(stored_count, get_count),
                stored_count,
            };
            snapshots.bases.record_report(self.key, report, None);
        } else if self.snapshots.bases.needs_selection() {
            self.select_bases();
        }
        (self.snapshots.bases).send_reports(&mut self.peers, &self.key);
    }

    pub(super) fn select_bases(&mut self) {
        let (snapshots, chain) = (&mut self.snapshots, self.storage.chain());
        let candidates = (snapshots.committed.iter()).chain(snapshots.uploads.iter_leases());
        snapshots.bases.select_retained(candidates, |key| {
            self.member_updates.get_access(chain, key) == Access::Member
        });
    }
}
