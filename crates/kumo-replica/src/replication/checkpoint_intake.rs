//! Verifying and committing the certified checkpoints that peers send.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use kumo_chain::{Certificate, CertificateError, Checkpoint};
use kumo_confirm::HashedCheckpoint;
use kumo_log::{DecodeError, pack};
use kumo_order::TailSnapshot;
use kumo_store::StoreError;
use kumo_sync::{
    replication::{
        Access, ChainRelation, CheckpointItem, Message, Peers, Subscriptions,
        checkpoint_limits::load_bounded_slice,
        coded_fanout::{FanoutDecoder, FanoutIntake},
        decoder_load::DecoderLoad,
        early_checkpoints::EarlyCheckpoints,
        merged_checkpoints::is_placeholder,
        uncertified_chain::{MAX_UNCERTIFIED_BYTES, SuspendedChains, UncertifiedChain},
    },
    topology::LinkId,
};

use crate::{
    context::{Context, environment::Environment, event::Event, storage::ChainStorage},
    local_log::written_chain::find_lost_position,
};

/// The delay before checkpoints that storage refused are requested again.
const STORAGE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// For how long a source sends whole packs after a partial one has failed. They take ten times the bytes of merged
/// checkpoints, and a link can last for days.
const WHOLE_PACKS_DURATION: Duration = Duration::from_secs(300);

/// What has arrived from each source: a link, or `None` for a bundle.
#[derive(Default)]
pub(crate) struct CheckpointIntake {
    coded_stream: FanoutIntake,
    pub merged_stream: FanoutIntake,
    decoder_loads: BTreeMap<LinkId, DecoderLoad>,
    pub early: EarlyCheckpoints,
    is_fast_forwarding: bool,
    streams: BTreeMap<Option<LinkId>, Stream>,
    suspended: SuspendedChains,
}

impl CheckpointIntake {
    pub fn remove_link(&mut self, link: LinkId) {
        if let Some(stream) = self.streams.remove(&Some(link)) {
            self.suspended.suspend_download(stream.uncertified);
        }
        self.coded_stream.remove_link(link);
        self.merged_stream.remove_link(link);
        self.decoder_loads.remove(&link);
        self.early.remove_link(link);
    }

    /// The checkpoints from `link` that wait for their certificate.
    pub fn list_uncertified(&self, link: LinkId) -> Vec<HashedCheckpoint> {
        let stream = self.streams.get(&Some(link));
        let checkpoints = stream
            .into_iter()
            .flat_map(|stream| stream.uncertified.iter());
        checkpoints.cloned().collect()
    }

    fn count_uncertified(&self, link: LinkId) -> usize {
        (self.streams.get(&Some(link))).map_or(0, |stream| stream.uncertified.items.len())
    }

    pub fn coded_stream(&self) -> &FanoutIntake {
        &self.coded_stream
    }

    pub fn record_queued(
        &mut self,
        now: Duration,
        link: LinkId,
        byte_count: usize,
        is_first: bool,
    ) {
        match self.decoder_loads.get_mut(&link).filter(|_| !is_first) {
            Some(load) => load.record_received(byte_count),
            None => drop(self.decoder_loads.insert(link, DecoderLoad::new(now))),
        }
    }

    /// Keeps `decoder`, which has restored `pack_bytes`, and requests packs if those would be faster.
    pub fn store_decoder(
        &mut self,
        peers: &mut Peers,
        now: Duration,
        link: LinkId,
        decoder: FanoutDecoder,
        pack_bytes: usize,
    ) {
        if let (Some(load), Some(peer)) = (self.decoder_loads.get_mut(&link), peers.get(link)) {
            load.record_restored(pack_bytes);
            if load.is_slower_than_packs(now, peer.estimate.round_trip().unwrap_or_default()) {
                tracing::info!(
                    "decoding checkpoints is slower than the link, so packs are requested"
                );
                peers.send(link, &Message::PacksPreferred);
                self.decoder_loads.remove(&link);
            }
        }
        self.coded_stream.store_decoder(decoder);
    }

    /// Whether `message` from `link` waits in `early`.
    pub fn is_early(&self, storage: &ChainStorage, link: LinkId, message: &Message) -> bool {
        let next_index = storage.checkpoint_count() + self.count_uncertified(link) as u64;
        self.early.is_early(link, message, next_index)
    }

    /// Takes the next early message, unless it follows the fast-forward to the checkpoint count that
    /// `find_awaited_count` gives for its link.
    pub fn pop_early_message(
        &mut self,
        find_awaited_count: impl Fn(LinkId) -> Option<u64>,
    ) -> Option<(LinkId, Message)> {
        let is_waiting = |link, index| find_awaited_count(link).is_some_and(|count| index >= count);
        let (link, message) = self.early.pop_message(is_waiting)?;
        // It has not waited for the decoder.
        self.decoder_loads.remove(&link);
        Some((link, message))
    }

    /// An interrupted stream ignores gaps, so it may drop early checkpoints. It restarts when a fast-forward ends.
    pub fn set_fast_forwarding(&mut self, env: &mut Environment, is_fast_forwarding: bool) {
        if std::mem::replace(&mut self.is_fast_forwarding, is_fast_forwarding)
            && !is_fast_forwarding
        {
            let streams = self.streams.values_mut();
            (streams.filter(|stream| stream.is_interrupted))
                .for_each(|stream| stream.restart_at = Some(env.now()));
            env.wake_now();
        }
    }

    pub fn handle_checkpoints(
        &mut self,
        context: &mut Context,
        subscriptions: &mut Subscriptions,
        link: LinkId,
        items: Vec<CheckpointItem>,
    ) {
        if !record_received(&mut context.peers, subscriptions, link, &items) {
            return;
        }
        if contradicts_choice(&context.storage, &context.peers, link, &items) {
            context.env.wake_now();
            return context
                .peers
                .set_chain_relation(link, ChainRelation::Refused);
        }
        let chain = context.storage.chain();
        let is_other_chain = items.iter().any(|CheckpointItem { checkpoint, .. }| {
            (checkpoint.index == chain.checkpoint_count() && checkpoint.parent != chain.last_hash())
                || contradicts_lost_position(&context.storage, &context.env, checkpoint)
        });
        // The link stays open, so that its peer can be told the cause.
        if is_other_chain {
            context
                .peers
                .set_chain_relation(link, ChainRelation::Diverged);
        }
        let uncertified_count = self.count_uncertified(link);
        let result = self.receive_checkpoints(context, Some(link), items);
        let is_member = (context.peers.get(link)).is_some_and(|peer| peer.access == Access::Member);
        if is_member && self.count_uncertified(link) > uncertified_count {
            subscriptions.record_uncertified_progress(context.env.now(), link);
        }
        if let Err(IntakeError::Certificate(CertificateError::Takeover(_, code))) = result {
            context
                .env
                .emit_event(Event::TakeoverRefused(Some(link), code));
        }
        let is_incomplete = matches!(result, Err(IntakeError::Incomplete(_)));
        let delay = match result {
            Ok(()) => return,
            Err(IntakeError::Gap { .. } | IntakeError::Incomplete(_)) => Duration::ZERO,
            Err(IntakeError::Store(error)) => {
                tracing::warn!("cannot store checkpoints: {error}");
                STORAGE_RETRY_DELAY
            }
            Err(_)
                if context
                    .peers
                    .get(link)
                    .is_some_and(|peer| peer.is_diverged()) =>
            {
                return context
                    .peers
                    .set_chain_relation(link, ChainRelation::Refused);
            }
            Err(error) => return context.env.close_link(link, &error),
        };
        self.interrupt_stream(link, context.env.now() + delay, is_incomplete);
    }

    /// Has checkpoints that arrived before the genesis record requested again.
    pub fn refuse_checkpoints(
        &mut self,
        peers: &mut Peers,
        subscriptions: &mut Subscriptions,
        env: &Environment,
        link: LinkId,
        items: &[CheckpointItem],
    ) {
        if record_received(peers, subscriptions, link, items) {
            self.interrupt_stream(link, env.now() + STORAGE_RETRY_DELAY, false);
        }
    }

    fn interrupt_stream(&mut self, link: LinkId, restart_at: Duration, is_incomplete: bool) {
        let stream = self.streams.entry(Some(link)).or_default();
        if is_incomplete {
            stream.whole_packs_until = Some(restart_at + WHOLE_PACKS_DURATION);
        }
        if !std::mem::replace(&mut stream.is_interrupted, true) {
            stream.restart_at = Some(restart_at);
        }
    }

    /// Handles a coded checkpoint that got no job. Unless its entries are stored, it is requested as a pack.
    pub fn discard_coded_checkpoint(
        &mut self,
        context: &mut Context,
        subscriptions: &mut Subscriptions,
        link: LinkId,
        item: Option<Box<CheckpointItem>>,
    ) {
        let Some(mut item) = item else {
            return self.coded_stream.remove_link(link);
        };
        (item.pack, item.is_partial) = (pack::encode(&[]).bytes, true);
        self.handle_checkpoints(context, subscriptions, link, vec![*item]);
    }

    /// Verifies `items`, and commits them up to the last one with a certificate.
    pub fn receive_checkpoints(
        &mut self,
        context: &mut Context,
        source: Option<LinkId>,
        items: Vec<CheckpointItem>,
    ) -> Result<(), IntakeError> {
        let mut stream = self.streams.remove(&source).unwrap_or_default();
        let resumed = items.first().and_then(|item| match source {
            Some(_) if !stream.uncertified.items.is_empty() => None,
            Some(_) => self.suspended.resume_download(&item.checkpoint),
            None => self.suspended.resume_import(&item.checkpoint),
        });
        stream.uncertified = resumed.unwrap_or(stream.uncertified);
        // A non-member may relay certified checkpoints, but not make this node encode packs.
        let is_unknown = |link| {
            context
                .peers
                .get(link)
                .is_some_and(|peer| peer.access == Access::Unknown)
        };
        let allows_partial_packs = !source.is_some_and(is_unknown);
        let result = items.into_iter().try_for_each(|item| {
            receive_item(
                &mut context.storage,
                &mut context.env,
                &mut stream,
                item,
                allows_partial_packs,
            )
        });
        let result = if stream.uncertified.memory_bytes > MAX_UNCERTIFIED_BYTES {
            Err(IntakeError::Uncertified)
        } else {
            result
        };
        if let Err(IntakeError::Gap { index, .. }) = result {
            stream.dropped_index =
                Some(stream.dropped_index.map_or(index, |other| other.min(index)));
        }
        if result.is_err() {
            stream.uncertified = UncertifiedChain::default();
        }
        match source {
            Some(_) => drop(self.streams.insert(source, stream)),
            None => self.suspended.suspend_import(stream.uncertified),
        }
        result
    }

    /// Chooses the sources of checkpoints, and restarts those whose stream was interrupted.
    pub fn advance(
        &mut self,
        peers: &mut Peers,
        subscriptions: &mut Subscriptions,
        env: &mut Environment,
        checkpoint_count: u64,
    ) {
        self.suspended.discard_committed(checkpoint_count);
        subscriptions.set_resume_message(self.suspended.build_resume_message());
        let mut deadline = subscriptions.advance(env.now(), peers);
        let now = env.now();
        self.streams.retain(|source, stream| {
            let Some(link) = *source else { return true };
            let is_source = subscriptions.is_source(link);
            // The source has skipped a gap that was filled another way, and counts the later checkpoints as sent.
            stream
                .dropped_index
                .take_if(|_| !stream.is_interrupted || stream.restart_at.is_some());
            if stream
                .dropped_index
                .take_if(|index| *index <= checkpoint_count)
                .is_some()
            {
                stream.restart_at = Some(now);
            }
            if (stream.whole_packs_until.take_if(|time| *time <= now)).is_some() {
                stream.restart_at.get_or_insert(now);
            }
            if stream
                .restart_at
                .take_if(|restart_at| *restart_at <= now)
                .is_some()
                && is_source
            {
                subscriptions.restart_source(
                    peers,
                    link,
                    checkpoint_count,
                    stream.whole_packs_until.is_none(),
                );
            }
            deadline = deadline.min(stream.restart_at.unwrap_or(Duration::MAX));
            if !is_source {
                (self.suspended).suspend_download(std::mem::take(&mut stream.uncertified));
            }
            is_source
        });
        env.wake_at(deadline);
    }
}

#[derive(Debug, Default)]
struct Stream {
    uncertified: UncertifiedChain,
    /// Set from a failure until the source repeats what was lost.
    is_interrupted: bool,
    /// Set once a partial pack could not be completed.
    whole_packs_until: Option<Duration>,
    /// The least checkpoint index that was dropped behind a gap since the last restart.
    dropped_index: Option<u64>,
    restart_at: Option<Duration>,
}

/// Why a checkpoint was not committed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum IntakeError {
    #[error("checkpoint {index} does not follow the {checkpoint_count} checkpoints of this node")]
    Gap { index: u64, checkpoint_count: u64 },
    #[error("the stored entries do not complete the partial pack of checkpoint {0}")]
    Incomplete(u64),
    #[error("checkpoint {0} does not match its pack, its parent or its certificate")]
    Mismatch(u64),
    #[error("more than {MAX_UNCERTIFIED_BYTES} bytes of checkpoints have no certificate")]
    Uncertified,
    #[error("certified checkpoint {0} contradicts the confirmed chain")]
    Conflict(u64),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Returns whether this node has subscribed to `link`.
pub(crate) fn record_received(
    peers: &mut Peers,
    subscriptions: &mut Subscriptions,
    link: LinkId,
    items: &[CheckpointItem],
) -> bool {
    let is_source = subscriptions.is_source(link);
    if is_source {
        let end = items
            .last()
            .map_or(0, |item| item.checkpoint.index.saturating_add(1));
        subscriptions.record_received(peers, link, end);
    }
    is_source
}

/// Whether `items` are of a chain that this hub's operator has abandoned. A hub with a majority outdates that choice.
fn contradicts_choice(
    storage: &ChainStorage,
    peers: &Peers,
    link: LinkId,
    items: &[CheckpointItem],
) -> bool {
    storage.find_missing_choice().is_some_and(|chosen| {
        peers
            .get(link)
            .and_then(|peer| peer.status?.quorum_distance)
            != Some(0)
            && (items.iter()).any(|CheckpointItem { checkpoint, .. }| {
                !is_placeholder(checkpoint) && chosen.contradicts_checkpoint(checkpoint)
            })
    })
}

/// Whether `checkpoint` differs from a lost one that this node's stored entries follow.
fn contradicts_lost_position(
    storage: &ChainStorage,
    env: &Environment,
    checkpoint: &Checkpoint,
) -> bool {
    find_lost_position(storage, &env.key()).is_some_and(|position| {
        checkpoint.index == position.checkpoint_count - 1
            && !is_placeholder(checkpoint)
            && checkpoint.compute_hash() != position.last_hash
    })
}

fn receive_item(
    storage: &mut ChainStorage,
    env: &mut Environment,
    stream: &mut Stream,
    item: CheckpointItem,
    allows_partial_packs: bool,
) -> Result<(), IntakeError> {
    let CheckpointItem {
        checkpoint,
        pack,
        is_partial,
        certificate,
    } = item;
    let (index, checkpoint_count) = (checkpoint.index, storage.checkpoint_count());
    let uncertified = &mut stream.uncertified;
    uncertified.retain_range(checkpoint_count..index);
    if index > checkpoint_count + uncertified.items.len() as u64 {
        return Err(IntakeError::Gap {
            index,
            checkpoint_count,
        });
    }
    stream.is_interrupted = false;
    if index < checkpoint_count {
        // The placeholder of a merged message that was not decoded also stands for later checkpoints.
        return match is_placeholder(&checkpoint) {
            true => Err(IntakeError::Incomplete(index)),
            false => Ok(()),
        };
    }
    if contradicts_lost_position(storage, env, &checkpoint) {
        return Err(IntakeError::Conflict(index));
    }
    let pack = if is_partial && !allows_partial_packs {
        return Err(IntakeError::Incomplete(index));
    } else if is_partial {
        let tail = storage.graph().snapshot();
        let earlier = uncertified.iter().map(|checkpoint| &**checkpoint);
        complete_pack(&tail, earlier, &checkpoint, &pack)?
    } else if pack::compute_hash(&pack)? == checkpoint.pack_hash {
        pack
    } else {
        return Err(IntakeError::Mismatch(index));
    };
    let previous = uncertified.iter().next_back();
    if previous.is_some_and(|previous| previous.hash() != checkpoint.parent) {
        return Err(IntakeError::Mismatch(index));
    }
    let checkpoint = HashedCheckpoint::from(checkpoint);
    if let Some(certificate) = &certificate {
        let first = uncertified.iter().next().unwrap_or(&checkpoint);
        verify_certificate(storage, env, first, &checkpoint, certificate)?;
    }
    uncertified.push(checkpoint, pack);
    if let Some(certificate) = certificate {
        storage.commit_records(env, uncertified.take_records(certificate))?;
    }
    Ok(())
}

/// Checks that `certificate` confirms the linked checkpoints from `first` to `last`, and that they
/// extend the chain.
fn verify_certificate(
    storage: &ChainStorage,
    env: &mut Environment,
    first: &Checkpoint,
    last: &HashedCheckpoint,
    certificate: &Certificate,
) -> Result<(), IntakeError> {
    let chain = storage.chain();
    if (certificate.vote.index, certificate.vote.hash) != (last.index, last.hash()) {
        return Err(IntakeError::Mismatch(last.index));
    }
    certificate.verify_with_takeovers(
        chain.database(),
        chain.confirmers(),
        env.accepted_takeovers(),
    )?;
    if first.parent != chain.last_hash() {
        env.emit_event(Event::CertificateConflicted(certificate.clone()));
        return Err(IntakeError::Conflict(last.index));
    }
    Ok(())
}

/// Adds the stored entries of the logs that `partial_pack` omits.
///
/// `earlier` has the checkpoints between the chain of `tail` and `checkpoint`.
pub(crate) fn complete_pack<'a>(
    tail: &TailSnapshot,
    earlier: impl DoubleEndedIterator<Item = &'a Checkpoint> + Clone,
    checkpoint: &Checkpoint,
    partial_pack: &[u8],
) -> Result<Bytes, IntakeError> {
    let mut received = pack::decode(partial_pack)?.into_iter().peekable();
    let (mut slices, mut entry_count, mut byte_count) = (Vec::new(), 0, 0);
    for update in &checkpoint.logs {
        let slice = received
            .next_if(|slice| slice.log == update.log)
            .or_else(|| {
                let previous = earlier
                    .clone()
                    .rev()
                    .find_map(|other| other.find_log(&update.log));
                let start = previous.map_or(tail.chain().get_log_length(&update.log), |p| p.length);
                load_bounded_slice(tail, &update.log, start..update.length)
            });
        let slice = slice.filter(|slice| !slice.entries.is_empty());
        let slice = slice.ok_or(IntakeError::Incomplete(checkpoint.index))?;
        entry_count += slice.entries.len();
        byte_count += slice.entries.byte_count();
        if entry_count > pack::MAX_PACK_ENTRIES || byte_count > pack::MAX_PACK_BYTES {
            return Err(IntakeError::Incomplete(checkpoint.index));
        }
        slices.push(slice);
    }
    let pack = pack::encode(&slices);
    let is_equal = pack.hash == checkpoint.pack_hash;
    is_equal
        .then_some(pack.bytes)
        .ok_or(IntakeError::Incomplete(checkpoint.index))
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    };

    use kumo_chain::LogUpdate;
    use kumo_log::{Hash, batch::Batch};
    use kumo_order::{BatchId, BatchLoader};

    use super::*;
    use kumo_sync::replication::uncertified_chain::RECORD_OVERHEAD_BYTES;
    use kumo_sync::test_support::{STOLEN, append_run, create_graph, open_log};

    fn create_checkpoint(index: u64, logs: Vec<LogUpdate>) -> Checkpoint {
        Checkpoint {
            index,
            parent: Hash::default(),
            confirmed_length: 0,
            logs,
            inner_cuts: Vec::new(),
            pack_hash: Hash::default(),
            effects: Vec::new(),
        }
    }

    #[test]
    fn the_memory_of_waiting_checkpoints_follows_those_that_are_dropped() {
        let mut chain = UncertifiedChain::default();
        for index in 10..20 {
            chain.push(create_checkpoint(index, Vec::new()).into(), "pack".into());
        }
        for (start, end, expected) in [(0, 30, 10..20), (12, 18, 12..18), (16, 14, 0..0)] {
            chain.retain_range(start..end);
            assert!(
                chain
                    .iter()
                    .map(|checkpoint| checkpoint.index)
                    .eq(expected.clone())
            );
            assert_eq!(
                chain.memory_bytes,
                expected.count() * (RECORD_OVERHEAD_BYTES + 4)
            );
        }
    }

    struct CountingLoader(Bytes, Arc<AtomicUsize>);

    impl BatchLoader for CountingLoader {
        fn load(&self) -> std::io::Result<Bytes> {
            self.1.fetch_add(1, Ordering::Relaxed);
            Ok(self.0.clone())
        }

        fn write_pages(&self, bytes: Bytes) -> std::io::Result<Box<dyn kumo_order::PageReader>> {
            Ok(Box::new(bytes))
        }
    }

    #[test]
    fn a_partial_pack_that_names_more_than_a_pack_loads_no_stored_entry() {
        let (mut graph, load_count) = (create_graph(), Arc::<AtomicUsize>::default());
        let mut log = open_log(&graph, STOLEN, 0);
        let runs: Vec<_> = (0..20)
            .map(|_| append_run(&mut log, &[], &vec![0; 1_000_000]))
            .collect();
        for (id, run) in (0..).zip(&runs) {
            graph
                .insert(Batch::encode(vec![run.clone()]), BatchId(id))
                .unwrap();
        }
        while let Some(plan) = graph.plan_spill(0) {
            let block = plan.encode();
            let loader = CountingLoader(block.bytes.clone(), load_count.clone());
            graph.finish_spill(&block, Arc::new(loader));
        }
        let complete_prefix = |length, pack_hash| {
            let update = LogUpdate {
                log: log.head().log,
                length,
                hash: Hash::default(),
                header: None,
            };
            let checkpoint = Checkpoint {
                pack_hash,
                ..create_checkpoint(0, vec![update])
            };
            complete_pack(
                &graph.snapshot(),
                [].iter(),
                &checkpoint,
                &pack::encode(&[]).bytes,
            )
            .ok()
        };
        assert_eq!(complete_prefix(20, Hash::default()), None);
        assert_eq!(load_count.load(Ordering::Relaxed), 0);

        let expected = pack::encode(&[kumo_log::Run::concatenate(&runs[..16]).slice]);
        assert_eq!(complete_prefix(16, expected.hash), Some(expected.bytes));
        assert_ne!(load_count.load(Ordering::Relaxed), 0);
    }
}
