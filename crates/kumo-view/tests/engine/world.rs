//! Two sides of a partition, each with a graph, and a view that follows the near one.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
    time::Duration,
};

use kumo_chain::{ChainState, Change, Checkpoint, Genesis, Member, Role};
use kumo_log::{
    EntriesBuilder, EntryFields, EntryId, Head, Keypair, LogHeader, LogWriter, Payload, Run, Slice,
    batch::Batch, codec, pack,
};
use kumo_order::{BatchId, Graph, ProposalLimits};
use kumo_store::{MemoryFileSystem, view_store::DiskViewStore};
use kumo_view::{
    CheckpointSource, Outcome, Step, ViewConfig, ViewError, ViewHandle, ViewKind, ViewReader,
    ViewStores, ViewWorker, open_view,
};
use tempfile::TempDir;

use crate::application::Accounts;

pub const NEAR: usize = 0;
pub const FAR: usize = 1;
/// Members 0 and 1 are the admins and confirmers of the two sides. Member `n` writes on side `n % 2`.
pub const MEMBER_COUNT: usize = 8;
/// The member whose writes go through the view.
pub const LOCAL_MEMBER: usize = 6;

#[derive(Default)]
pub struct HistoryState {
    pub checkpoints: Vec<(Checkpoint, Vec<Slice>)>,
    pub chains: Vec<ChainState>,
    pub first_index: u64,
    pub unsynced_count: u64,
}

#[derive(Clone, Default)]
pub struct History(pub Arc<Mutex<HistoryState>>);

impl CheckpointSource for History {
    fn load_checkpoint(&self, index: u64) -> Result<(Checkpoint, Vec<Slice>), ViewError> {
        let state = self.0.lock().unwrap();
        let checkpoint = state
            .checkpoints
            .get(index as usize)
            .filter(|_| index >= state.first_index);
        checkpoint
            .cloned()
            .ok_or(ViewError::Pruned(format!("checkpoint {index}")))
    }

    fn find_checkpoint(&self, position: u64) -> Result<Option<u64>, ViewError> {
        let checkpoints = &self.0.lock().unwrap().checkpoints;
        let index =
            checkpoints.partition_point(|(checkpoint, _)| checkpoint.confirmed_length <= position);
        Ok(Some(index as u64))
    }

    fn load_chain(&self, checkpoint_count: u64) -> Result<ChainState, ViewError> {
        Ok(self.0.lock().unwrap().chains[checkpoint_count as usize].clone())
    }

    fn first_index(&self) -> u64 {
        self.0.lock().unwrap().first_index
    }

    fn durable_count(&self) -> u64 {
        let state = self.0.lock().unwrap();
        state.checkpoints.len() as u64 - state.unsynced_count
    }
}

pub struct World {
    pub graphs: [Graph; 2],
    pub history: History,
    pub handle: ViewHandle,
    pub worker: ViewWorker,
    pub now: Duration,
    /// How far each execution of an entry advances `now`.
    pub apply_cost: Duration,
    /// The worker's jobs, which run once it is idle.
    pub jobs: Arc<Mutex<Vec<kumo_view::StoreJob>>>,
    pub writers: Vec<LogWriter>,
    pub directory: TempDir,
    pub file_system: MemoryFileSystem,
    /// The difference between the timestamps of consecutive entries of one append.
    pub timestamp_step_ms: i64,
    /// The requests of the next operations. Later ones have none.
    pub requests: VecDeque<kumo_log::Request>,
    /// The runs that each side has not received yet.
    undelivered: [VecDeque<Vec<Run>>; 2],
    batch_count: u64,
    pub config: ViewConfig,
}

pub fn create_keypair(member: usize) -> Keypair {
    Keypair::from_seed([member as u8 + 1; 32])
}

pub fn create_backlog_filter(max_timestamp_ms: Option<i64>) -> kumo_view::BacklogFilter {
    kumo_view::BacklogFilter {
        own_key: create_keypair(LOCAL_MEMBER).public_key(),
        max_timestamp_ms,
    }
}

pub fn describe_member(member: usize, roles: &[Role]) -> Member {
    Member {
        name: format!("member-{member}"),
        key: create_keypair(member).public_key(),
        roles: roles.iter().copied().collect(),
    }
}

fn open_stores(directory: &TempDir, file_system: &MemoryFileSystem) -> ViewStores {
    // Small pages keep the metadata apart from the first rows.
    let open_store = |name| {
        Box::new(DiskViewStore::open_with_page_size(&directory.path().join(name), 256).unwrap())
    };
    ViewStores {
        confirmed: open_store("confirmed"),
        overlay: open_store("overlay"),
        file_system: Arc::new(file_system.clone()),
    }
}

impl World {
    pub fn new(config: ViewConfig) -> Self {
        Self::with_period_length(config, kumo_chain::DEFAULT_PERIOD_LENGTH)
    }

    pub fn with_period_length(config: ViewConfig, period_length: u64) -> Self {
        let parameters = kumo_chain::Parameters {
            period_length,
            ..Default::default()
        };
        Self::with_parameters(config, parameters)
    }

    pub fn with_parameters(config: ViewConfig, parameters: kumo_chain::Parameters) -> Self {
        let get_roles = |member| match member {
            0 | 1 => &[Role::Admin, Role::Confirmer, Role::Writer][..],
            _ => &[Role::Writer],
        };
        let genesis = Genesis {
            nonce: [0; 16],
            application: "accounts".into(),
            rules_version: 1,
            parameters,
            members: (0..MEMBER_COUNT)
                .map(|member| describe_member(member, get_roles(member)))
                .collect(),
        };
        let chain = ChainState::new(genesis).unwrap();
        let history = History::default();
        history.0.lock().unwrap().chains.push(chain.clone());
        let (directory, file_system) = (TempDir::new().unwrap(), MemoryFileSystem::new());
        let stores = open_stores(&directory, &file_system);
        let (handle, worker) = open_view(config, Arc::new(Accounts), stores, history.clone());
        let open_log = |member| LogWriter::new(create_keypair(member), *chain.database(), [0; 16]);
        let mut world = Self {
            graphs: [Graph::new(&chain), Graph::new(&chain)],
            writers: (0..MEMBER_COUNT).map(open_log).collect(),
            history,
            handle,
            worker,
            now: Duration::ZERO,
            apply_cost: Duration::ZERO,
            jobs: Arc::default(),
            directory,
            file_system,
            timestamp_step_ms: 1,
            requests: VecDeque::new(),
            undelivered: Default::default(),
            batch_count: 0,
            config,
        };
        world.queue_jobs();
        world.run_until_published();
        world
    }

    fn queue_jobs(&mut self) {
        let jobs = self.jobs.clone();
        self.worker
            .set_job_runner(move |job| jobs.lock().unwrap().push(job));
        // Every third load is too late, so batches mix both kinds of checkpoints.
        let load_count = std::cell::Cell::new(0);
        self.worker.set_load_runner(move |job| {
            if load_count.replace(load_count.get() + 1) % 3 != 2 {
                job.run();
            }
        });
    }

    pub fn chain(&self) -> &ChainState {
        self.graphs[NEAR].chain()
    }

    pub fn read(&self, kind: ViewKind) -> ViewReader {
        self.handle.read(kind).unwrap()
    }

    pub fn get_outcome(&self, id: EntryId) -> Outcome {
        let receipt = self.read(ViewKind::Latest).get_receipt(id);
        receipt.unwrap().unwrap().outcome
    }

    /// Drops the view without a flush, calls `while_closed`, and opens the view again.
    pub fn restart_view(&mut self, while_closed: impl FnOnce(&mut Self)) {
        let open = |stores, world: &Self| {
            open_view(
                world.config,
                Arc::new(Accounts),
                stores,
                world.history.clone(),
            )
        };
        (self.handle, self.worker) = open(ViewStores::in_memory(), self);
        self.jobs.lock().unwrap().clear();
        while_closed(self);
        (self.handle, self.worker) = open(open_stores(&self.directory, &self.file_system), self);
        self.queue_jobs();
    }

    pub fn set_quorum(&self, has_quorum: bool) {
        self.handle.set_replication_state(match has_quorum {
            true => kumo_view::ReplicationState::Confirming,
            false => kumo_view::ReplicationState::NoQuorum,
        });
        (self.handle).set_backlog_filter(has_quorum.then(|| create_backlog_filter(None)));
    }

    pub fn set_target(&self) {
        self.handle.set_target(self.graphs[NEAR].snapshot());
    }

    pub fn run_step(&mut self) -> Step {
        let previous_count = self.handle.get_status().entries_applied;
        let step = self.worker.step(self.now);
        self.now +=
            self.apply_cost * (self.handle.get_status().entries_applied - previous_count) as u32;
        step
    }

    /// Steps until the worker is idle, and returns its deadline.
    pub fn run_until_idle(&mut self) -> Option<Duration> {
        loop {
            if let Step::Idle { deadline } = self.run_step() {
                match self.jobs.lock().unwrap().pop() {
                    Some(job) => job.run(),
                    None => return deadline,
                }
            }
        }
    }

    /// Sets the target, and steps through any deferral.
    pub fn run_until_published(&mut self) {
        self.set_quorum(false);
        self.now += Duration::from_millis(100);
        self.set_target();
        while let Some(deadline) = self.run_until_idle()
            && self.handle.get_status().is_reorder_deferred
        {
            self.now = deadline;
        }
        assert_eq!(self.handle.get_status().last_error, None);
    }

    /// Appends entries to the log of `member`, which has seen all that its side holds.
    pub fn append_entries(
        &mut self,
        member: usize,
        timestamp_ms: i64,
        payloads: &[Payload<'_>],
    ) -> EntryId {
        let (snapshot, head) = (
            self.graphs[member % 2].snapshot(),
            self.writers[member].head(),
        );
        let heads = snapshot.compute_heads(Some(head.log));
        self.sign_entries(
            member,
            timestamp_ms,
            snapshot.chain().checkpoint_count(),
            &heads,
            payloads,
        );
        EntryId {
            log: head.log,
            index: head.length,
        }
    }

    /// Appends operations that their writer saw applied.
    pub fn append_operations(
        &mut self,
        member: usize,
        timestamp_ms: i64,
        operations: &[impl AsRef<[u8]>],
    ) -> EntryId {
        let payloads = operations.iter().map(|bytes| Payload::Operation {
            bytes: bytes.as_ref(),
            writer_applied: true,
            request: self.requests.pop_front(),
        });
        let payloads = Vec::from_iter(payloads);
        self.append_entries(member, timestamp_ms, &payloads)
    }

    pub fn append_changes(&mut self, side: usize, changes: &[Change]) -> EntryId {
        let entry = kumo_chain::MembershipEntry::new(&Default::default(), changes.to_vec());
        self.append_entries(side, 0, &[Payload::Membership(&entry.encode())])
    }

    pub fn append_anchor(&mut self, side: usize, timestamp_ms: i64) {
        if let Some((anchor, heads)) = self.graphs[side].build_anchor(self.writers[side].head().log)
        {
            let (body, count) = (codec::encode(&anchor), self.chain().checkpoint_count());
            self.sign_entries(side, timestamp_ms, count, &heads, &[Payload::Anchor(&body)]);
        }
    }

    /// Writes through the view as the replica does. Returns the first id and the outcomes.
    pub fn write_locally(
        &mut self,
        timestamp_ms: i64,
        operations: &[impl AsRef<[u8]>],
    ) -> Option<(EntryId, Vec<Outcome>)> {
        let (handle, head) = (self.handle.clone(), self.writers[LOCAL_MEMBER].head());
        let header = LogHeader {
            writer: create_keypair(LOCAL_MEMBER).public_key(),
            nonce: [0; 16],
        };
        let mut guard = handle.begin_write(header, head.length)?;
        guard
            .prefetch(operations.iter().skip(1).map(AsRef::as_ref))
            .unwrap();
        let evaluate = |(offset, bytes): (usize, &_)| {
            guard.set_timestamp_ms(timestamp_ms + offset as i64 * self.timestamp_step_ms);
            guard
                .evaluate_request(AsRef::as_ref(bytes), self.requests.get(offset).copied())
                .unwrap()
        };
        let evaluations: Vec<_> = operations.iter().enumerate().map(evaluate).collect();
        let payloads = operations
            .iter()
            .zip(&evaluations)
            .map(|(bytes, evaluation)| Payload::Operation {
                bytes: evaluation.prepared.as_deref().unwrap_or(bytes.as_ref()),
                writer_applied: evaluation.outcome.is_applied(),
                request: self.requests.pop_front().and(evaluation.request),
            });
        let payloads = Vec::from_iter(payloads);
        let (count, heads) = (guard.checkpoint_count(), guard.compute_heads());
        let slice = self.sign_entries(LOCAL_MEMBER, timestamp_ms, count, &heads, &payloads);
        let id = slice.get_id(0);
        guard.commit(slice);
        Some((
            id,
            evaluations
                .iter()
                .map(|evaluation| evaluation.outcome)
                .collect(),
        ))
    }

    /// Gives `side` the next `count` appends of the other side.
    pub fn deliver_runs(&mut self, side: usize, count: usize) {
        for _ in 0..count.min(self.undelivered[side].len()) {
            let runs = self.undelivered[side].pop_front().unwrap();
            self.insert_runs(side, runs);
        }
    }

    /// Confirms up to `max_entries` of the order of `side`, on both sides. Returns whether it had any.
    pub fn confirm_entries(&mut self, side: usize, max_entries: usize) -> bool {
        let limits = ProposalLimits {
            max_entries,
            ..ProposalLimits::default()
        };
        let chain = self.chain().clone();
        let Some(proposal) = self.graphs[side].propose(&chain, &limits).unwrap() else {
            return false;
        };
        let (checkpoint, bytes) = (proposal.checkpoint, proposal.pack.bytes);
        let chain = chain.apply(&checkpoint).unwrap();
        for graph in &mut self.graphs {
            graph.apply_checkpoint(&checkpoint, &bytes, &chain).unwrap();
        }
        let mut history = self.history.0.lock().unwrap();
        history
            .checkpoints
            .push((checkpoint, pack::decode(&bytes).unwrap()));
        history.chains.push(chain);
        true
    }

    pub fn confirm_everything(&mut self) {
        self.deliver_runs(NEAR, usize::MAX);
        while self.confirm_entries(NEAR, 100_000) {}
    }

    pub fn insert_runs(&mut self, side: usize, runs: Vec<Run>) {
        self.batch_count += 1;
        self.graphs[side]
            .insert(Batch::encode(runs), BatchId(self.batch_count))
            .unwrap();
    }

    pub fn sign_entries(
        &mut self,
        member: usize,
        timestamp_ms: i64,
        checkpoint_count: u64,
        mut heads: &[Head],
        payloads: &[Payload<'_>],
    ) -> Slice {
        let mut builder = EntriesBuilder::default();
        for (&payload, offset) in payloads.iter().zip(0..) {
            let heads = std::mem::take(&mut heads);
            builder.push(&EntryFields {
                timestamp_ms: timestamp_ms + offset * self.timestamp_step_ms,
                checkpoint_count,
                heads,
                payload,
            });
        }
        let (entries, head) = (builder.finish(), self.writers[member].head());
        let runs = self.writers[member].append(&entries);
        self.undelivered[1 - member % 2].push_back(runs.clone());
        self.insert_runs(member % 2, runs);
        Slice {
            log: head.log,
            start: head.length,
            entries,
        }
    }
}
