//! Asks the peers towards the confirmers for steps, and decides which of the arriving ones to keep.

use std::{collections::BTreeMap, fmt::Display, time::Duration};

use bytes::Bytes;
use kumo_store::{FrameList, Storage, StoreError};
use kumo_sync::{
    fetch::Backoff,
    replication::{Access, Peer, Subscriptions, TopicMessage},
    steps::{Encoding, StepDecoder, StepHeader, StepId, StepMessage, StepRequest},
    topology::LinkId,
};
use kumo_view::{ViewError, ViewHandle};

use super::store::{PendingStep, StepStore};
use crate::{
    SnapshotConfig, SnapshotProgress,
    context::{Context, environment::Environment},
};

/// For how long steps are refused after one has failed.
const REFUSAL_DURATION: Backoff = Backoff::new(Duration::from_secs(10), Duration::from_secs(3600));
/// How long a step waits for the checkpoints before its start, after the last one of them.
const START_TIMEOUT: Duration = Duration::from_secs(10);
/// The most steps that wait for their installation.
const MAX_PENDING_COUNT: usize = 8;
/// A view that lags its chain by this many snapshot intervals for the delay counts as overloaded for the duration.
const OVERLOAD_INTERVAL_COUNT: u64 = 3;
const OVERLOAD_DELAY: Duration = Duration::from_secs(1);
const OVERLOAD_DURATION: Duration = Duration::from_secs(30);
const OVERLOAD_REPORT_INTERVAL: Duration = Duration::from_secs(2);

/// What one peer has been told.
#[derive(Default)]
struct Supplier {
    sequence: u32,
    request: Option<StepRequest>,
    /// Whether it must be sent a request, because it has sent what this node does not have.
    is_outdated: bool,
    is_source: bool,
    /// The last report of an overload, and when its count may be updated.
    overload: (Option<u64>, Duration),
}

pub(crate) struct StepReceiver {
    view: ViewHandle,
    store: StepStore,
    suppliers: BTreeMap<LinkId, Supplier>,
    /// The link that has sent the last frame, unless it has stopped.
    sending_link: Option<LinkId>,
    /// The end of the step that is never dropped.
    protected_count: Option<u64>,
    is_accepting: bool,
    /// The steps that this process has installed, and those that have failed.
    counts: [u64; 2],
    failure_count: u32,
    refused_until: Duration,
    lagging_since: Option<Duration>,
    overloaded_until: Duration,
    /// The end of the last step that the chain has passed.
    step_count: u64,
    /// The checkpoint count while the first step waits for its start, and when the chain reached that.
    waiting_since: Option<(u64, Duration)>,
}

impl StepReceiver {
    pub fn open(storage: &Storage, view: &ViewHandle) -> Self {
        Self {
            view: view.clone(),
            store: StepStore::open(storage),
            suppliers: BTreeMap::new(),
            sending_link: None,
            protected_count: None,
            is_accepting: false,
            counts: [0; 2],
            failure_count: 0,
            refused_until: Duration::ZERO,
            lagging_since: None,
            overloaded_until: Duration::ZERO,
            step_count: 0,
            waiting_since: None,
        }
    }

    pub fn store(&self) -> &StepStore {
        &self.store
    }

    pub fn counts(&self) -> [u64; 2] {
        self.counts
    }

    pub fn is_accepting(&self) -> bool {
        self.is_accepting
    }

    pub fn set_protected_count(&mut self, end_count: Option<u64>) {
        self.protected_count = end_count;
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.suppliers.remove(&link);
        self.sending_link.take_if(|other| *other == link);
    }

    /// The pending steps that have arrived or are arriving.
    pub fn iter_active(&self) -> impl DoubleEndedIterator<Item = &PendingStep> {
        (self.store.pending().iter()).filter(|step| step.is_received || self.sending_link.is_some())
    }

    /// The steps that may be passed on to `peer`, with their plain frames so far.
    pub fn iter_forwardable<'a>(
        &'a self,
        peer: &'a Peer,
    ) -> impl Iterator<Item = (StepId, &'a FrameList)> {
        let is_disclosable = |step: &&PendingStep| {
            (step.chain.as_ref()).is_some_and(|chain| {
                Access::of(Some(chain.membership()), &peer.key) == Access::Member
            })
        };
        let pending = self.iter_active().take_while(is_disclosable);
        let installed = self
            .store
            .iter_installed()
            .map(|(id, frames)| (*id, frames));
        installed.chain(pending.map(|step| (step.id(), &step.plain_frames)))
    }

    pub fn get_progress(&self) -> Option<SnapshotProgress> {
        let step = self.iter_active().next_back()?;
        let [chunk_count, byte_count] = step.estimate_size();
        Some(SnapshotProgress {
            confirmed_length: step.point.digest.length,
            byte_count,
            chunk_count,
            stored_chunk_count: step.describe_part().frame_count.into(),
        })
    }

    /// Tells the peers towards the confirmers what has changed. `is_able` says whether this node could install a step, and
    /// `site_count` is the least checkpoint count of an overloaded view behind it.
    pub fn send_requests(
        &mut self,
        context: &mut Context,
        subscriptions: &Subscriptions,
        config: SnapshotConfig,
        (is_able, site_count): (bool, Option<u64>),
    ) {
        let now = context.env.now();
        self.is_accepting = is_able && context.env.is_due(self.refused_until);
        let view = self.view.get_status();
        let lag = (context.storage.chain().confirmed_length()).saturating_sub(view.applied_length);
        // A view that has not been published yet replays the checkpoints of an earlier process.
        let is_lagging = lag > OVERLOAD_INTERVAL_COUNT * config.interval
            && self.view.get_store_generation().is_some();
        self.lagging_since = is_lagging.then(|| self.lagging_since.unwrap_or(now));
        if (self.lagging_since).is_some_and(|since| context.env.is_due(since + OVERLOAD_DELAY)) {
            self.overloaded_until = now + OVERLOAD_DURATION;
        }
        let own_count = (now < self.overloaded_until).then_some(view.applied_checkpoint_count);
        // A view that is behind this node's steps follows by those, whichever confirmer has sent them.
        let view_count = (own_count.into_iter().chain(site_count).min())
            .filter(|_| self.is_accepting)
            .map(|count| {
                count
                    .max(self.step_count)
                    .max(self.store.build_request().end_count)
            });
        let (peers, request) = (
            &mut context.peers,
            self.is_accepting.then(|| self.store.build_request()),
        );
        let upward = (peers.iter())
            .filter(|(link, peer)| peers.is_upward(*link) && peer.access == Access::Member);
        let upward_links = Vec::from_iter(upward.map(|(link, _)| link));
        for &link in upward_links.iter().filter(|_| request.is_some()) {
            self.suppliers.entry(link).or_default();
        }
        for (&link, supplier) in &mut self.suppliers {
            let request = request.filter(|_| upward_links.contains(&link));
            let was_source =
                std::mem::replace(&mut supplier.is_source, subscriptions.is_source(link));
            let is_new_source =
                supplier.is_source && !was_source && self.sending_link != Some(link);
            if std::mem::take(&mut supplier.is_outdated)
                || request.is_some() != supplier.request.is_some()
                || (is_new_source && request != supplier.request)
            {
                (supplier.sequence, supplier.request) =
                    (supplier.sequence.wrapping_add(1), request);
                self.sending_link.take_if(|other| *other == link);
                peers.send(
                    link,
                    &StepMessage::Request {
                        sequence: supplier.sequence,
                        request,
                    }
                    .to_message(),
                );
            }
            // A former relay would otherwise report this node's overload back to it, and neither report would end.
            let view_count = view_count.filter(|_| request.is_some());
            let (reported_count, update_at) = supplier.overload;
            if view_count.is_some() != reported_count.is_some()
                || (view_count != reported_count && now >= update_at)
            {
                supplier.overload = (view_count, now + OVERLOAD_REPORT_INTERVAL);
                peers.send(link, &StepMessage::Overloaded(view_count).to_message());
            }
        }
    }

    pub fn handle_cancel(&mut self, link: LinkId) {
        self.sending_link.take_if(|other| *other == link);
    }

    /// Stores a frame that answers the last request on `link`. One that does not fit causes a new request.
    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        (link, sequence): (LinkId, u32),
        (id, encoding, index): (StepId, Encoding, u32),
        bytes: &Bytes,
        reserved_bytes: u64,
    ) {
        let is_current = |supplier: &Supplier| {
            supplier.sequence == sequence && supplier.request.is_some() && !supplier.is_outdated
        };
        if !self.suppliers.get(&link).is_some_and(is_current) {
            return;
        }
        match self.store_frame(context, (id, encoding, index), bytes, reserved_bytes) {
            Ok(true) => {
                // What another supplier has sent, or is sending, no longer describes this node.
                if let Some(previous) = self
                    .sending_link
                    .replace(link)
                    .filter(|other| *other != link)
                {
                    self.suppliers.entry(previous).or_default().is_outdated = true;
                }
            }
            Ok(false) => self.suppliers.entry(link).or_default().is_outdated = true,
            Err(error) => self.record_failure(&mut context.env, &error),
        }
    }

    /// Returns whether the frame fits.
    fn store_frame(
        &mut self,
        context: &mut Context,
        (id, encoding, index): (StepId, Encoding, u32),
        bytes: &[u8],
        reserved_bytes: u64,
    ) -> Result<bool, StoreError> {
        if encoding == Encoding::Modeled && index > 0 {
            self.store.continue_modeled(id, index)?;
        }
        let StepRequest { end_count, partial } = self.store.build_request();
        if let Some(partial) =
            partial.filter(|partial| (partial.id, partial.encoding) == (id, encoding))
        {
            if let Some(step) = self
                .store
                .get_partial_mut()
                .filter(|_| index == partial.frame_count)
            {
                step.append_frame(bytes, reserved_bytes)?;
            }
            return Ok(index <= partial.frame_count);
        }
        let checkpoint_count = context.storage.checkpoint_count().max(end_count);
        let received_count = self.store.pending().len() - usize::from(partial.is_some());
        if index > 0
            || !id.applies_to(checkpoint_count.max(id.first_start_count))
            || received_count >= MAX_PENDING_COUNT
        {
            return Ok(false);
        }
        let header = StepHeader::verify_frame(bytes, context.storage.chain())?;
        if header.id != id {
            return Err(kumo_log::DecodeError::Invalid("id of a step").into());
        }
        tracing::info!(?id, ?encoding, header.estimated_bytes, "downloading a step");
        self.store
            .truncate_pending(&mut context.env, received_count);
        self.store
            .create_step(header, encoding, bytes)
            .map(|()| true)
    }

    /// Drops the steps that cannot be installed, and prepares the first one.
    pub fn advance(&mut self, context: &mut Context, config: SnapshotConfig) {
        let (chain, env) = (context.storage.chain(), &mut context.env);
        let checkpoint_count = chain.checkpoint_count();
        self.store.pass_steps(checkpoint_count);
        if let Some((id, _)) = self.store.iter_installed().next_back() {
            self.step_count = id.end_count;
        }
        let Some(id) = self.store.pending().front().map(PendingStep::id) else {
            return self.waiting_since = None;
        };
        let is_early = checkpoint_count < id.first_start_count;
        (self.waiting_since).take_if(|(count, _)| !is_early || *count != checkpoint_count);
        let is_abandoned = is_early && {
            let (_, since) = *self
                .waiting_since
                .get_or_insert((checkpoint_count, env.now()));
            self.sending_link.is_none() || env.is_due(since + START_TIMEOUT)
        };
        let is_passed = checkpoint_count > id.last_start_count && self.protected_count.is_none();
        if is_abandoned || is_passed || !self.is_accepting {
            self.discard_steps(env);
        }
        if let Err(error) = self.store.compute_chains(chain) {
            return self.record_failure(env, &error);
        }
        let supported_version = self.view.application().rules_version();
        let chains = self.store.pending().iter().flat_map(|step| &step.chain);
        if chains
            .into_iter()
            .any(|chain| chain.rules_version() > supported_version)
        {
            return self
                .record_failure(env, &"it follows a raise to rules that this program lacks");
        }
        if let Some(step) = self.store.get_first_mut().filter(|_| !is_early) {
            step.decode_frames(env, &self.view, config.reserved_bytes);
        }
    }

    pub fn finish_decoding(
        &mut self,
        env: &mut Environment,
        serial: u64,
        result: Result<Option<Box<StepDecoder>>, ViewError>,
    ) {
        if let Err(error) = self.store.finish_decoding(env, serial, result) {
            self.record_failure(env, &error);
        }
    }

    /// Drops the pending steps but a protected one, and tells the suppliers.
    fn discard_steps(&mut self, env: &mut Environment) {
        let first_count = (self.store.pending().front()).map(|step| step.id().end_count);
        let kept_count = usize::from(first_count.is_some() && first_count == self.protected_count);
        if kept_count < self.store.pending().len() {
            self.store.truncate_pending(env, kept_count);
            (self.suppliers.values_mut()).for_each(|supplier| supplier.is_outdated = true);
            env.wake_now();
        }
    }

    /// Gives up the pending steps. Checkpoints or a snapshot advance the node instead.
    pub fn record_failure(&mut self, env: &mut Environment, error: &dyn Display) {
        tracing::warn!("cannot use a step, so checkpoints or a snapshot replace it: {error}");
        self.counts[1] += 1;
        self.refuse_steps(env);
        self.discard_steps(env);
    }

    /// Refuses steps for a time that doubles with each call since the last installation.
    pub fn refuse_steps(&mut self, env: &mut Environment) {
        self.refused_until = env.now() + REFUSAL_DURATION.compute_delay(self.failure_count);
        (self.failure_count, self.is_accepting) = (self.failure_count.saturating_add(1), false);
        env.wake_now();
    }

    pub fn record_installation(&mut self) {
        (self.failure_count, self.counts[0]) = (0, self.counts[0] + 1);
    }

    /// See [`StepStore::remove_steps`].
    pub fn remove_steps(
        &mut self,
        env: &mut Environment,
        unneeded_count: u64,
        snapshot_count: u64,
    ) {
        self.store.remove_steps(env, unneeded_count, snapshot_count);
    }
}
