//! Choosing a snapshot to download, and storing its chunks.

use std::time::Duration;

use bytes::Bytes;
use kumo_log::{Hash, codec};
use kumo_store::{
    Storage, StoreError,
    snapshot::{Chunk, SnapshotStore},
};
use kumo_sync::{
    replication::Peers,
    snapshot::{
        Downloads, RowPiece, SharedSnapshot, SnapshotMessage, Supply,
        rows::{DecodingJob, RowReceiver},
        send_message,
    },
    topology::{LinkId, LinkKind},
};
use kumo_view::ViewHandle;

use super::get_count;

use crate::{
    SnapshotProgress,
    context::{Context, environment::Environment, records::RecordKind, storage::ChainStorage},
    snapshots::{SnapshotJobOutput, candidates::Candidates, catalog::Catalog},
};

/// The rows of an incomplete chunk are stored at most this often, so a fast download stores none.
const PARTIAL_CHUNK_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct Downloader {
    /// The target of the last download, until the node has it or has passed it. Its chunks are kept.
    stored_target: Option<SharedSnapshot>,
    downloads: Downloads,
    row_receiver: RowReceiver,
    /// When the download last started, or stored rows.
    rows_stored_at: Duration,
    /// Whether the store may have a partial chunk.
    has_partial_chunk: bool,
    /// Whether this node accepts steps, and so builds a base only once a snapshot is recommended.
    pub expects_steps: bool,
}

impl Downloader {
    /// Continues the download of an earlier process, once a peer can supply it.
    pub fn open(storage: &Storage, store: &SnapshotStore) -> Self {
        let stored_target: Option<SharedSnapshot> = RecordKind::DownloadTarget.read(storage, &[]);
        Self {
            downloads: Downloads::new(stored_target.clone()),
            row_receiver: (stored_target.as_ref())
                .map_or_else(RowReceiver::default, |_| RowReceiver::resume(store)),
            rows_stored_at: Duration::ZERO,
            has_partial_chunk: stored_target.is_some(),
            stored_target,
            expects_steps: false,
        }
    }

    pub fn stored_target(&self) -> Option<&SharedSnapshot> {
        self.stored_target.as_ref()
    }

    fn store_target(&mut self, storage: &mut Storage, target: Option<SharedSnapshot>) {
        if target == self.stored_target {
            return;
        }
        let key = RecordKind::DownloadTarget.build_key(&[]);
        let result = match &target {
            Some(target) => storage.put_record(&key, codec::encode(target)),
            None => storage.delete_record(&key),
        };
        if let Err(error) = result {
            tracing::warn!("cannot store the target of the snapshot download: {error}");
        }
        self.stored_target = target;
    }

    pub fn target(&self) -> Option<&SharedSnapshot> {
        self.downloads.target()
    }

    pub fn find_recommended_count(&self, link: LinkId, checkpoint_count: u64) -> Option<u64> {
        self.downloads
            .find_recommended_count(link, checkpoint_count)
    }

    pub fn is_unfinished(&self) -> bool {
        self.downloads.is_unfinished()
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.downloads.remove_link(link);
    }

    /// Records the offer of a verified snapshot, which may be taken up from `usable_at`.
    pub fn add_offer(
        &mut self,
        link: LinkId,
        snapshot: SharedSnapshot,
        supply: Supply,
        usable_at: Duration,
    ) {
        self.downloads
            .handle_offer(link, snapshot, supply, usable_at);
    }

    pub fn cancel_download(&mut self, peers: &mut Peers) {
        self.downloads.stop(peers);
    }

    pub fn handle_refusal(&mut self, now: Duration, link: LinkId) {
        self.downloads.handle_refusal(now, link);
    }

    pub fn get_progress(&self) -> Option<SnapshotProgress> {
        let target = self.downloads.target()?;
        let chunk_count = target.manifest.iter_chunks().count() as u64;
        Some(SnapshotProgress {
            confirmed_length: target.manifest.confirmed_length,
            byte_count: target.byte_count,
            chunk_count,
            stored_chunk_count: chunk_count - self.downloads.count_missing() as u64,
        })
    }

    /// The snapshot that is being downloaded or committed in order to pass the chain.
    pub fn get_fast_forward_target(
        &self,
        storage: &ChainStorage,
        catalog: &Catalog,
    ) -> Option<SharedSnapshot> {
        let targets = [self.target(), catalog.pending(), catalog.get_intact()];
        let is_ahead = |target: &&SharedSnapshot| get_count(target) > storage.checkpoint_count();
        targets.into_iter().flatten().find(is_ahead).cloned()
    }

    pub fn decode_rows(&mut self, peers: &mut Peers, catalog: &Catalog, env: &mut Environment) {
        if !self.downloads.is_unfinished() {
            self.row_receiver.discard_state();
            self.remove_partial_chunk(catalog);
        }
        if let Some(mut job) = self.row_receiver.poll_job(catalog.store()) {
            job.stores_partial_chunk = !job.piece.is_chunk_end
                && env.now() >= self.rows_stored_at + PARTIAL_CHUNK_INTERVAL;
            if job.stores_partial_chunk || job.piece.is_chunk_end {
                self.rows_stored_at = env.now();
            }
            env.start_urgent_job(move || SnapshotJobOutput::DecodedRows(job.run(), job).into());
        }
        self.request_undecoded_chunks(peers, env);
    }

    fn remove_partial_chunk(&mut self, catalog: &Catalog) {
        if std::mem::take(&mut self.has_partial_chunk)
            && let Err(error) = catalog.store().remove_partial_chunk()
        {
            tracing::debug!("cannot remove a partial snapshot chunk: {error}");
        }
    }

    /// Once the link is idle and the download waits only for a slow decoder, asks for the remaining chunks
    /// plain, from the other end.
    fn request_undecoded_chunks(&mut self, peers: &mut Peers, env: &mut Environment) {
        let queued = self.row_receiver.iter_queued_chunks();
        let hashes = Vec::from_iter(queued.filter(|hash| self.downloads.is_missing(hash)));
        if (1..=hashes.len()).contains(&self.downloads.count_missing())
            && env.is_due(self.row_receiver.record_stream_end(env.now()))
            && let Some(link) = self.row_receiver.poll_idle_link()
        {
            tracing::info!(
                chunk_count = hashes.len(),
                "requesting undecoded rows as plain chunks"
            );
            send_message(peers, link, SnapshotMessage::ChunkRequest(hashes));
        }
    }

    pub fn handle_chunk(
        &mut self,
        context: &mut Context,
        catalog: &mut Catalog,
        hash: Hash,
        bytes: &Bytes,
    ) -> Result<(), kumo_log::DecodeError> {
        if self.downloads.is_missing(&hash) {
            Chunk::decompress(bytes, &hash)?;
            self.store_chunk(context, catalog, hash, bytes);
        }
        Ok(())
    }

    /// Stores a downloaded chunk whose content has `hash`.
    fn store_chunk(
        &mut self,
        context: &mut Context,
        catalog: &mut Catalog,
        hash: Hash,
        bytes: &[u8],
    ) {
        let result = catalog.store().write_compressed(&hash, bytes);
        context
            .storage
            .download_backoff_mut()
            .record_download(context.env.now(), &result);
        if let Err(error) = result {
            self.downloads.stop(&mut context.peers);
            return catalog.postpone_snapshots(&mut context.env, &error);
        }
        catalog.add_chunks(&[hash]);
        self.downloads.record_chunk(context.env.now(), &hash);
    }

    pub fn advance(
        &mut self,
        context: &mut Context,
        view: &ViewHandle,
        catalog: &mut Catalog,
        candidates: &Candidates,
    ) {
        let min_count =
            get_required_snapshot_count(&context.storage, view, catalog, candidates, &context.env);
        let checkpoint_count = context.storage.checkpoint_count();
        if self
            .downloads
            .report_passed_offers(&mut context.peers, checkpoint_count)
        {
            context.env.wake_now();
        }
        let is_useful = |target: &SharedSnapshot| {
            let count = get_count(target);
            count > catalog.get_intact_count()
                && (count > checkpoint_count || min_count.is_some_and(|min| count >= min))
        };
        if self
            .downloads
            .target()
            .is_some_and(|target| !is_useful(target))
        {
            self.downloads.stop(&mut context.peers);
        }
        let stored_target = self.stored_target.clone().filter(is_useful);
        self.store_target(&mut context.storage, stored_target);
        for (link, peer) in context.peers.iter() {
            if peer.kind == LinkKind::Upstream && context.storage.is_confirmer(&peer.key) {
                self.downloads.presume_offer(link);
            }
        }
        if self.downloads.target().is_none()
            && !catalog.is_job_running()
            && !self.needs_base(&context.storage, &context.peers, candidates)
            && !context.peers.is_download_paused()
        {
            self.start_download(context, catalog, min_count);
        }
        if self.downloads.target().is_none() {
            return;
        }
        let chain = context.storage.chain();
        let confirmer_links = context
            .peers
            .iter()
            .filter(|(_, peer)| chain.confirmers().find_index(&peer.key).is_some());
        let confirmer_links: Vec<_> = confirmer_links.map(|(link, _)| link).collect();
        let base_count = catalog.get_intact_count();
        let (downloads, receiver) = (&mut self.downloads, &mut self.row_receiver);
        let deadline = downloads.advance(
            context.env.now(),
            &mut context.peers,
            |link| confirmer_links.contains(&link),
            |link, count, hashes| receiver.build_request(link, count, base_count, hashes),
        );
        if downloads.count_missing() == 0
            && !catalog.is_job_running()
            && let Some(snapshot) = downloads.stop(&mut context.peers)
        {
            match catalog.compare_with_chain(&context.storage, &snapshot) {
                true => catalog.commit_snapshot(&context.storage, &mut context.env, snapshot),
                false => context.env.wake_now(),
            }
        }
        context.env.wake_at(deadline);
    }

    fn start_download(&mut self, context: &mut Context, catalog: &Catalog, min_count: Option<u64>) {
        let now = context.env.now();
        let own_count = context
            .storage
            .checkpoint_count()
            .max(catalog.get_intact_count());
        let downloads = &mut self.downloads;
        let (recommended, mut deadline) =
            downloads.select_fast_forward(now, &context.peers, own_count);
        let target = recommended.or_else(|| downloads.find_offered(now, min_count?).cloned());
        if let Some(target) = target {
            tracing::info!(
                confirmed_length = target.manifest.confirmed_length,
                byte_count = target.byte_count,
                "downloading a snapshot"
            );
            downloads.start(target.clone(), catalog.stored_chunks());
            self.rows_stored_at = now;
            self.store_target(&mut context.storage, Some(target));
        } else if min_count.is_some() {
            deadline = deadline.min(now + super::RETRY_DELAY);
        }
        context.env.wake_at(deadline);
    }

    pub fn handle_row_piece(&mut self, env: &mut Environment, link: LinkId, piece: RowPiece) {
        let is_missing = self.downloads.is_missing(&piece.rows.chunk);
        match self.row_receiver.handle_piece(link, piece) {
            Ok(true) if is_missing => self.downloads.record_progress(env.now()),
            Ok(_) => {}
            Err(error) => env.close_link(link, &error),
        }
    }

    pub fn finish_decoding(
        &mut self,
        context: &mut Context,
        catalog: &mut Catalog,
        result: Result<Option<Bytes>, StoreError>,
        job: DecodingJob,
    ) {
        let hash = job.piece.rows.chunk;
        self.has_partial_chunk |= job.stores_partial_chunk;
        if !self.row_receiver.finish_job(job) {
            return;
        }
        if let Some((link, message)) = self.row_receiver.poll_acknowledgment() {
            send_message(&mut context.peers, link, message);
        }
        match result {
            Ok(Some(bytes)) if !catalog.stored_chunks().contains(&hash) => {
                self.store_chunk(context, catalog, hash, &bytes)
            }
            // A build of this node may have stored the chunk since the download began.
            Ok(Some(_)) => self.downloads.record_chunk(context.env.now(), &hash),
            Ok(None) => {}
            // The cause may be this node's base, or rows from an earlier source, so the link stays open.
            Err(error) => {
                tracing::warn!("cannot decode snapshot rows, so they are requested again: {error}");
                self.row_receiver.record_failure();
                self.remove_partial_chunk(catalog);
                self.downloads.cancel_request(&mut context.peers);
                catalog.list_chunks();
            }
        }
    }

    /// Whether a device should build its copy target before it starts or resumes a download, as the base of a row stream.
    pub fn needs_base(
        &self,
        storage: &ChainStorage,
        peers: &Peers,
        candidates: &Candidates,
    ) -> bool {
        let checkpoint_count = storage.checkpoint_count();
        (candidates.get_buildable()).is_some_and(|base| get_count(base) <= checkpoint_count)
            && !candidates.needs_repair()
            && self.downloads.target().is_none()
            && !self.row_receiver.has_pieces()
            && self
                .downloads
                .is_row_stream_expected(peers, checkpoint_count, |key| {
                    !self.expects_steps && storage.is_confirmer(key)
                })
    }
}

/// The least checkpoint count of a snapshot that this node needs and cannot build, if it needs one.
///
/// Every node needs one from which its history is complete, and a confirmer needs the newest.
fn get_required_snapshot_count(
    storage: &ChainStorage,
    view: &ViewHandle,
    catalog: &Catalog,
    candidates: &Candidates,
    env: &Environment,
) -> Option<u64> {
    let newest_count = get_count(catalog.newest()?);
    let intact_count = catalog.get_intact_count();
    let is_buildable = (candidates.get_buildable())
        .is_some_and(|target| get_count(target) >= catalog.step_count());
    if newest_count <= intact_count || is_buildable {
        return None;
    }
    let view = view.get_status();
    let has_passed_newest =
        view.applied_checkpoint_count >= newest_count && !candidates.has_uncollected();
    let has_missed_newest = storage.is_confirmer(&env.key()) && has_passed_newest;
    // After a step, the view reaches the next certified snapshot by itself.
    let will_build = newest_count < catalog.step_count()
        || (intact_count < catalog.step_count() && !has_passed_newest);
    if will_build && !view.needs_snapshot && !candidates.needs_repair() {
        return None;
    }
    let counts = [
        storage.history().get_first_index(),
        catalog.committed().map_or(0, get_count),
        candidates.get_repair_count().unwrap_or(0),
        if has_missed_newest { newest_count } else { 0 },
    ];
    counts
        .into_iter()
        .max()
        .filter(|count| *count > intact_count)
}
