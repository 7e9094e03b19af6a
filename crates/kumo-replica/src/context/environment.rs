//! What a component has instead of an operating system: an identity, a clock, randomness and output queues.

use std::{collections::VecDeque, time::Duration};

use kumo_log::{DatabaseId, Hash, Keypair, PublicKey};
use kumo_store::{RemovedFiles, Storage};
use kumo_sync::topology::LinkId;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::{
    Job, Output, ReplicaConfig, Reply, RequestError, RequestId, Time,
    context::{event::Event, group_commit::Waiter, jobs::JobOutput},
};

/// Work on fewer entries takes about a millisecond or less, which is not worth a hand-over to a job.
const DEFAULT_MIN_JOB_ENTRIES: u64 = 4096;

/// It holds no protocol state. A component only appends to its queues, and the replica drains them.
pub(crate) struct Environment {
    keypair: Keypair,
    key: PublicKey,
    database: DatabaseId,
    accepted_takeovers: Vec<Hash>,
    min_job_entries: u64,
    /// Divides the entries of the largest checkpoint.
    pub checkpoint_divisor: usize,
    time: Time,
    deadline: Duration,
    random: ChaCha20Rng,
    counters: Counters,
    events: VecDeque<Event>,
    outputs: VecDeque<Output>,
}

impl Environment {
    pub fn new(config: &ReplicaConfig, time: Time) -> Self {
        Self {
            keypair: config.keypair.clone(),
            key: config.keypair.public_key(),
            database: config.database,
            accepted_takeovers: config.accepted_takeovers.clone(),
            min_job_entries: DEFAULT_MIN_JOB_ENTRIES,
            checkpoint_divisor: 1,
            time,
            deadline: time.monotonic,
            random: ChaCha20Rng::from_seed(config.seed),
            counters: Counters::default(),
            events: VecDeque::new(),
            outputs: VecDeque::new(),
        }
    }

    pub fn keypair(&self) -> &Keypair {
        &self.keypair
    }

    pub fn key(&self) -> PublicKey {
        self.key
    }

    pub fn database(&self) -> DatabaseId {
        self.database
    }

    pub fn accepted_takeovers(&self) -> &[Hash] {
        &self.accepted_takeovers
    }

    /// The fewest entries that are verified or packed in a job.
    pub fn min_job_entries(&self) -> u64 {
        self.min_job_entries
    }

    pub fn set_min_job_entries(&mut self, entry_count: u64) {
        self.min_job_entries = entry_count;
    }

    pub fn random(&mut self) -> &mut ChaCha20Rng {
        &mut self.random
    }

    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    pub fn counters_mut(&mut self) -> &mut Counters {
        &mut self.counters
    }

    pub fn time(&self) -> Time {
        self.time
    }

    pub fn now(&self) -> Duration {
        self.time.monotonic
    }

    pub fn deadline(&self) -> Duration {
        self.deadline
    }

    /// Sets the clock, and replaces the deadline.
    pub fn set_time(&mut self, time: Time, deadline: Duration) {
        (self.time, self.deadline) = (time, deadline);
    }

    /// Has the replica advanced no later than `deadline`.
    pub fn wake_at(&mut self, deadline: Duration) {
        self.deadline = self.deadline.min(deadline);
    }

    /// Has the replica advanced again without delay.
    pub fn wake_now(&mut self) {
        self.wake_at(self.now());
    }

    /// Whether `deadline` has passed. If not, the replica is advanced when it does.
    pub fn is_due(&mut self, deadline: Duration) -> bool {
        let is_due = deadline <= self.now();
        if !is_due {
            self.wake_at(deadline);
        }
        is_due
    }

    /// Queues `event`. The replica routes it as soon as the calling component returns.
    pub fn emit_event(&mut self, event: Event) {
        self.events.push_back(event);
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn push_output(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        assert!(
            self.events.is_empty(),
            "an output is polled before every event is routed"
        );
        self.outputs.pop_front()
    }

    pub fn send_reply(&mut self, id: RequestId, reply: Result<Reply, RequestError>) {
        self.push_output(Output::Reply { id, reply });
    }

    /// Has `waiter` released once every change of `storage` so far is durable.
    pub fn defer_until_durable(&mut self, storage: &Storage, waiter: Waiter) {
        let sequence = storage.sequence();
        self.emit_event(Event::SyncRequired { sequence, waiter });
        self.wake_now();
    }

    /// Has a link closed whose peer broke the protocol or exhausted its quota.
    pub fn close_link(&mut self, link: LinkId, cause: &dyn std::fmt::Display) {
        let cause = cause.to_string();
        self.emit_event(Event::LinkFailed { link, cause });
    }

    /// Runs `work` on a background thread of low priority.
    pub fn start_job(&mut self, work: impl FnOnce() -> JobOutput + Send + 'static) {
        self.push_output(Output::Job(Job::new(work)));
    }

    /// Runs `work` at once, in parallel with other jobs.
    pub fn start_urgent_job(&mut self, work: impl FnOnce() -> JobOutput + Send + 'static) {
        self.push_output(Output::Compute(Job::new(work)));
    }

    /// Like [`Self::start_urgent_job`], for a [bulk job](Job::is_bulk).
    pub fn start_bulk_job(&mut self, work: impl FnOnce() -> JobOutput + Send + 'static) {
        self.push_output(Output::Compute(Job::new(work).into_bulk()));
    }

    /// Drops `value` on another thread, because freeing the blocks of its files can wait for the disk.
    pub fn drop_in_job(&mut self, value: impl Send + 'static) {
        self.start_job(move || {
            drop(value);
            JobOutput::Dropped
        });
    }

    pub fn close_removed_files(&mut self, files: RemovedFiles) {
        if !files.is_empty() {
            self.drop_in_job(files);
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Counters {
    pub acknowledgment_count: u64,
    pub anchor_count: u64,
    pub bulletin_bytes: u64,
    pub closed_link_count: u64,
    pub received_entry_count: u64,
    pub sync_count: u64,
    pub uplink_message_bytes: u64,
    pub written_entry_count: u64,
}
