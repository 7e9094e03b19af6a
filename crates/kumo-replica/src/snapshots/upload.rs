//! Offering snapshots, sending their chunks and rows, and keeping the bases of row streams.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use kumo_log::{Hash, PublicKey, codec};
use kumo_store::StoreError;
use kumo_sync::{
    replication::{Access, EntryExchange, Message, Peer, Peers, Subscriptions},
    snapshot::{
        BaseReport, Bases, Forecast, GrowthMeter, Inventory, PendingRowStream, ReplayLimits,
        RowPiece, RowRequest, SharedSnapshot, SnapshotMessage, Uploads,
        rows::{EncodingJob, IdleLink, RowSender},
        send_message,
    },
    topology::{Lane, LinkId, LinkKind},
};

use super::get_count;

use crate::{
    SnapshotConfig,
    context::{Context, environment::Environment, storage::ChainStorage},
    snapshots::{SnapshotJobOutput, catalog::Catalog, member_updates::MemberUpdates},
};

/// The snapshots that a node may offer. See [`Inventory`].
pub(crate) struct Offers {
    pub newest: Option<SharedSnapshot>,
    pub available: Option<SharedSnapshot>,
    pub fast_forward_target: Option<SharedSnapshot>,
}

/// How often the delivery to a withheld subscriber is decided again while nothing else happens.
const WITHHELD_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct Uploader {
    config: SnapshotConfig,
    growth_meter: GrowthMeter,
    uploads: Uploads,
    row_sender: RowSender,
    bases: Bases,
    /// The confirmed length of the first snapshot that was recommended on each slow link.
    first_snapshot_lengths: BTreeMap<LinkId, u64>,
}

impl Uploader {
    pub fn open(catalog: &Catalog, config: SnapshotConfig) -> Self {
        let bases = catalog.store().read_bases().unwrap_or_else(|error| {
            tracing::warn!("cannot read the list of base snapshots: {error}");
            None
        });
        Self {
            config,
            growth_meter: GrowthMeter::default(),
            uploads: Uploads::default(),
            row_sender: RowSender::default(),
            bases: bases.unwrap_or_default(),
            first_snapshot_lengths: BTreeMap::new(),
        }
    }

    pub fn set_config(&mut self, config: SnapshotConfig) {
        self.config = config;
    }

    pub fn uploads(&self) -> &Uploads {
        &self.uploads
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.uploads.remove_link(link);
        self.first_snapshot_lengths.remove(&link);
        self.row_sender.stop_stream(link);
    }

    /// The checkpoint count of the snapshot that is recommended on `link`, if that is slow and waits for no chunk, unless its
    /// peer gets a newer snapshot instead of the checkpoints from there.
    pub fn select_early_index(
        &mut self,
        context: &Context,
        (subscriptions, exchange): (&Subscriptions, &EntryExchange),
        catalog: &Catalog,
        link: LinkId,
    ) -> Option<u64> {
        let peer = (context.peers.get(link))
            .filter(|peer| is_slow_link(peer) && !self.row_sender.has_stream(link))?;
        let offered = self.uploads.find_idle_recommendation(link, peer)?.clone();
        let first_length =
            *(self.first_snapshot_lengths.entry(link)).or_insert(offered.manifest.confirmed_length);
        let has_next_snapshot = catalog.get_intact().is_some_and(|newer| {
            let next_index = get_count(&offered).max(subscriptions.get_next_index(link));
            let indexes = next_index.min(get_count(newer))..get_count(newer);
            let history_bytes = context.storage.history().estimate_byte_count(indexes);
            let missing_share =
                estimate_missing_share(&context.storage, exchange, link, first_length);
            let replay_bytes = (history_bytes as f64 * missing_share) as u64;
            (self.uploads).recommend_next_snapshot(
                link,
                newer,
                replay_bytes,
                self.config.replay_limits,
            )
        });
        (!has_next_snapshot).then(|| get_count(&offered))
    }

    /// Keeps a replaced snapshot for the peers that still download it.
    pub fn retain_snapshot(&mut self, now: Duration, snapshot: SharedSnapshot) {
        self.uploads.retain_snapshot(now, snapshot);
    }

    /// The snapshots whose chunks uploads may read.
    pub fn iter_retained(&self) -> impl Iterator<Item = &SharedSnapshot> {
        self.uploads
            .iter_leases()
            .chain(self.row_sender.iter_snapshots())
            .chain(self.bases.retained())
    }

    pub fn encode_bases(&self) -> Vec<u8> {
        codec::encode(&self.bases)
    }

    pub fn compute_forecast(&mut self, context: &Context) -> Forecast {
        let (chain, history) = (context.storage.chain(), context.storage.history());
        let (entry_rate, byte_rate) = self.growth_meter.measure_rates(
            context.env.now(),
            chain.checkpoint_count(),
            chain.confirmed_length(),
            |indexes| history.estimate_byte_count(indexes),
        );
        Forecast {
            checkpoint_count: chain.checkpoint_count(),
            confirmed_length: chain.confirmed_length(),
            backlog_count: context.peers.get_fleet_backlog(),
            entry_rate,
            byte_rate,
            snapshot_interval: self.config.interval,
        }
    }

    pub fn advance(
        &mut self,
        context: &mut Context,
        (subscriptions, exchange): (&Subscriptions, &EntryExchange),
        catalog: &mut Catalog,
        offers: Offers,
        (forecast, step_links): (Option<Forecast>, &BTreeMap<LinkId, bool>),
    ) {
        let expiry_time = self.uploads.release_expired(context.env.now());
        context.env.wake_at(expiry_time);
        let is_confirmer = context.storage.is_confirmer(&context.env.key());
        let history = context.storage.history();
        let inventory = Inventory {
            newest: offers.newest.as_ref(),
            available: offers.available.as_ref(),
            fast_forward_target: offers.fast_forward_target.as_ref(),
            bases: Some(&self.bases),
            forecast: forecast.as_ref(),
            step_links: Some(step_links),
        };
        let estimate_bytes = |indexes: Range<u64>| {
            (indexes.start >= history.get_first_index())
                .then(|| history.estimate_byte_count(indexes))
        };
        // Only a confirmer that is past a snapshot can supply the outcomes and the retired logs that it skips.
        let count = offers.available.as_ref().map_or(0, get_count);
        let has_outcome_source = is_confirmer
            || context.peers.local_status().quorum_distance.is_some()
            || context.peers.iter().any(|(_, peer)| {
                !peer.is_silent
                    && context.storage.is_confirmer(&peer.key)
                    && peer.checkpoint_count() >= count
            });
        let limits = match has_outcome_source {
            true => self.config.replay_limits,
            false => ReplayLimits {
                margin_bytes: u64::MAX,
                streaming_margin_bytes: u64::MAX,
            },
        };
        let count_stored_entries =
            |link| exchange.count_awaited_entries(link, context.storage.chain());
        self.uploads.advance(
            context.env.now(),
            &mut context.peers,
            (subscriptions, count_stored_entries),
            inventory,
            limits,
            estimate_bytes,
        );
        if self.uploads.iter_withheld_links().next().is_some() {
            (context.env).wake_at(context.env.now() + WITHHELD_POLL_INTERVAL);
        }
        self.start_row_streams(catalog, offers.available.as_ref());
        self.send_rows(&mut context.peers, &mut context.env);
        self.send_chunks(&mut context.peers, catalog);
        let expected = [
            offers.available,
            offers.fast_forward_target,
            catalog.pending().cloned(),
        ];
        self.uploads.refuse_requests(&mut context.peers, |hash| {
            let mut chunks = expected
                .iter()
                .flatten()
                .flat_map(|snapshot| snapshot.manifest.iter_chunks());
            catalog.stored_chunks().contains(hash) || chunks.any(|other| other == hash)
        });
    }

    /// Sends the requested chunks that the links have room for. A relay's peers wait for the same ones, so
    /// they share each message.
    fn send_chunks(&mut self, peers: &mut Peers, catalog: &mut Catalog) {
        let mut messages = BTreeMap::<Hash, Bytes>::new();
        while let Some((link, hash)) = self.uploads.poll_chunk(peers, catalog.stored_chunks()) {
            let encode_message =
                |bytes| Message::Snapshot(SnapshotMessage::Chunk { hash, bytes }).encode();
            let message = messages.get(&hash).cloned();
            match message.map_or_else(|| catalog.read_chunk(hash).map(encode_message), Ok) {
                Ok(message) => {
                    messages.insert(hash, message.clone());
                    peers.send_encoded(link, Lane::Bulk, message);
                }
                Err(error) => {
                    tracing::warn!("cannot read a snapshot chunk: {error}");
                    send_message(peers, link, SnapshotMessage::ChunksRefused);
                }
            }
        }
    }

    fn send_rows(&mut self, peers: &mut Peers, env: &mut Environment) {
        let sender = &mut self.row_sender;
        let is_member = |peer: &Peer| peer.access == Access::Member;
        sender.retain_streams(|link| peers.get(link).is_some_and(is_member));
        let has_capacity =
            |peers: &Peers, link| peers.get(link).is_some_and(Peer::has_bulk_capacity);
        while let Some((link, piece)) = sender.poll_piece(|link| has_capacity(peers, link)) {
            send_message(peers, link, SnapshotMessage::Rows(piece));
        }
        let find_idle_link = |link| {
            let estimate = peers.get(link).filter(|peer| peer.is_drained())?.estimate;
            Some(IdleLink {
                round_trip: estimate.round_trip().unwrap_or(Duration::MAX),
                send_rate: estimate.send_rate(),
            })
        };
        if let Some((link, hash)) = sender.poll_plain_chunk(find_idle_link) {
            self.uploads.add_requested(link, vec![hash]);
        }
        while let Some(mut job) = sender.poll_job(|link| has_capacity(peers, link)) {
            env.start_bulk_job(move || SnapshotJobOutput::EncodedRows(job.run(), job).into());
        }
    }

    /// Queues the requested chunks if all may be passed on, and refuses the request otherwise. Returns
    /// whether they may.
    pub fn handle_chunk_request(
        &mut self,
        peers: &mut Peers,
        env: &Environment,
        link: LinkId,
        mut hashes: Vec<Hash>,
        disclosable: &[SharedSnapshot],
    ) -> bool {
        self.row_sender.stop_stream(link);
        let chunks: BTreeSet<_> = disclosable
            .iter()
            .flat_map(|snapshot| snapshot.manifest.iter_chunks())
            .collect();
        let is_allowed = hashes.iter().all(|hash| chunks.contains(hash));
        if !is_allowed {
            hashes.clear();
            send_message(peers, link, SnapshotMessage::ChunksRefused);
        }
        self.uploads.handle_request(env.now(), link, hashes);
        is_allowed
    }

    pub fn handle_row_acknowledgment(&mut self, link: LinkId, stream_id: u32, byte_count: u64) {
        self.row_sender
            .handle_acknowledgment(link, stream_id, byte_count);
    }

    /// Treats `request` as one for plain chunks, and has its row chunks moved to a stream if the link is slow.
    pub fn handle_row_request(
        &mut self,
        peers: &mut Peers,
        env: &Environment,
        link: LinkId,
        request: RowRequest,
        disclosable: &[SharedSnapshot],
    ) {
        if !self.handle_chunk_request(peers, env, link, request.hashes.clone(), disclosable)
            || !peers.get(link).is_some_and(is_slow_link)
        {
            return;
        }

        let find_snapshot = |checkpoint_count| {
            let mut snapshots = disclosable.iter();
            snapshots
                .find(|snapshot| get_count(snapshot) == checkpoint_count)
                .cloned()
        };
        if let Some(snapshot) = find_snapshot(request.checkpoint_count) {
            let base = find_snapshot(request.base_count);
            let stream = PendingRowStream {
                request,
                snapshot,
                base,
            };
            self.uploads.defer_row_stream(link, stream);
        }
    }

    /// Starts the requested streams whose snapshot is stored. A request for the `available` one waits until this node has built
    /// it, and any other gets its chunks plain as they arrive.
    fn start_row_streams(&mut self, catalog: &Catalog, available: Option<&SharedSnapshot>) {
        let is_due = |snapshot: &SharedSnapshot| {
            let mut built = available.into_iter().chain(catalog.pending());
            catalog.has_chunks(snapshot)
                || !built.any(|other| get_count(other) == get_count(snapshot))
        };
        for (link, stream) in self.uploads.take_row_streams(is_due) {
            if !catalog.has_chunks(&stream.snapshot) {
                continue;
            }
            let base = stream.base.filter(|base| catalog.has_chunks(base));
            let (request, has_base) = (stream.request, base.is_some());
            let chunks = (self.row_sender).start_stream(
                link,
                catalog.store(),
                &request,
                stream.snapshot,
                base,
            );
            if !chunks.is_empty() {
                let (chunk_count, base_count) = (chunks.len(), request.base_count);
                tracing::info!(chunk_count, base_count, has_base, "sending a row stream");
                self.uploads.remove_requested(link, &chunks);
            }
        }
    }

    pub fn finish_encoding(
        &mut self,
        catalog: &mut Catalog,
        result: Result<RowPiece, StoreError>,
        job: EncodingJob,
    ) {
        if let Err(error) = &result {
            tracing::warn!("cannot encode snapshot rows, so plain chunks are sent: {error}");
            catalog.list_chunks();
        }
        for (link, chunks) in self.row_sender.finish_job(job, result.ok()) {
            self.uploads.add_requested(link, chunks);
        }
    }

    /// Records the reports of members that name a snapshot which can exist.
    pub fn handle_base_reports(
        &mut self,
        storage: &ChainStorage,
        peers: &Peers,
        member_updates: &MemberUpdates,
        catalog: &Catalog,
        link: LinkId,
        reports: Vec<(PublicKey, BaseReport)>,
    ) {
        let max_count = (storage.checkpoint_count()).max(catalog.get_newest_count());
        let kind = peers.get(link).map(|peer| peer.kind);
        for (key, report) in reports {
            let access = member_updates.get_access(Some(storage.chain()), &key);
            if access == Access::Member && report.next_count <= max_count {
                self.bases.record_report(key, report, kind);
            }
        }
    }

    /// A device reports its stored snapshot and `next_snapshot`, and a confirmer keeps the reported ones.
    pub fn advance_bases(
        &mut self,
        context: &mut Context,
        member_updates: &MemberUpdates,
        catalog: &Catalog,
        next_snapshot: Option<&SharedSnapshot>,
    ) {
        if !context.storage.is_confirmer(&context.env.key()) {
            if !self.bases.retained().is_empty() {
                // This node was a confirmer.
                self.bases = Default::default();
            }
            let stored_count = catalog.get_intact_count();
            let report = BaseReport {
                next_count: next_snapshot.map_or(stored_count, get_count),
                stored_count,
            };
            self.bases.record_report(context.env.key(), report, None);
        } else if self.bases.needs_selection() {
            self.select_bases(&context.storage, member_updates, catalog);
        }
        self.bases
            .send_reports(&mut context.peers, &context.env.key());
    }

    pub fn select_bases(
        &mut self,
        storage: &ChainStorage,
        member_updates: &MemberUpdates,
        catalog: &Catalog,
    ) {
        let chain = Some(storage.chain());
        let candidates = (catalog.committed().into_iter()).chain(self.uploads.iter_leases());
        self.bases.select_retained(candidates, |key| {
            member_updates.get_access(chain, key) == Access::Member
        });
    }
}

/// Hubs are far apart but usually have fast links, so their round trip shows nothing.
fn is_slow_link(peer: &Peer) -> bool {
    peer.estimate.is_slow() && (peer.kind != LinkKind::Mesh || peer.estimate.send_rate().is_some())
}

/// The share of the confirmed entries from `first_position` on that the peer of `link` has not uploaded.
fn estimate_missing_share(
    storage: &ChainStorage,
    exchange: &EntryExchange,
    link: LinkId,
    first_position: u64,
) -> f64 {
    let chain = storage.chain();
    let uploaded_count = exchange.count_awaited_entries(link, chain).confirmed_count;
    let entry_count = chain.confirmed_length().saturating_sub(first_position);
    entry_count.saturating_sub(uploaded_count) as f64 / entry_count.max(1) as f64
}
