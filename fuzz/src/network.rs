//! Two confirmers and a device, or three confirmers, in one thread, on memory disks and with no delays.
//!
//! Unlike the simulator, it lets a target inject any bytes, and it does not model what is written.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use kumo_chain::{Change, Genesis, Member, Role};
use kumo_ledger::{Ledger, parse_recorded_operation};
use kumo_log::{DatabaseId, EntryId, Keypair};
use kumo_replica::{
    ChangeOptions, Input, OpenError, Output, ReplayLimits, Replica, ReplicaConfig, Reply, Request,
    RequestError, RequestId, SnapshotConfig, Time,
};
use kumo_store::{BootMarker, MemoryBootMarker, MemoryFileSystem, Storage, StorageConfig};
use kumo_sync::topology::{Lane, LinkId, LinkKind};
use kumo_view::{
    Application, Step, ViewConfig, ViewHandle, ViewKind, ViewStores, ViewWorker, open_view,
};

use crate::disk::{AGED_DISKS, create_disk};
use crate::seeds::{LATER_OPERATIONS, OPERATIONS, write_operations};

pub const NODE_COUNT: usize = 3;
/// The number of confirmers with which the last node is a device.
pub const DEFAULT_CONFIRMER_COUNT: usize = 2;
pub const DEVICE: usize = 2;
/// A writer with no node, whose key a target uses.
pub const STOLEN_WRITER: usize = 3;
/// A key that is no member's.
pub const UNKNOWN_PEER: usize = 4;

/// Small, so that a few entries rotate segments and spill the tail.
pub const STORAGE_CONFIG: StorageConfig = StorageConfig {
    wal_segment_bytes: 4096,
    history_segment_bytes: 4096,
    history_segment_checkpoints: 4,
    tail_memory_bytes: 1024,
    block_cache_bytes: 24 << 20,
};
const MAX_ROUNDS_PER_INSTANT: usize = 5000;
const CONVERGENCE_TIMEOUT_SECONDS: u32 = 300;
const OPERATOR_DELAY: Duration = Duration::from_secs(10);

pub fn get_keypair(member: usize) -> &'static Keypair {
    static KEYPAIRS: LazyLock<[Keypair; 5]> =
        LazyLock::new(|| [1, 2, 3, 4, 5].map(|seed| Keypair::from_seed([seed; 32])));
    &KEYPAIRS[member]
}

pub fn create_genesis(confirmer_count: usize) -> Genesis {
    let create_member = |member| {
        let roles = [Role::Writer, Role::Admin, Role::Confirmer];
        Member {
            name: format!("node-{member}"),
            key: get_keypair(member).public_key(),
            roles: roles
                .into_iter()
                .take(if member < confirmer_count { 3 } else { 1 })
                .collect(),
        }
    };
    Genesis {
        nonce: [0; 16],
        application: Ledger.name().into(),
        rules_version: Ledger.default_rules_version(),
        parameters: Default::default(),
        members: (0..=STOLEN_WRITER).map(create_member).collect(),
    }
}

pub struct Node {
    pub replica: Replica,
    pub view: ViewHandle,
    worker: ViewWorker,
}

/// On each node, the link to member `n` has the id `n`.
pub struct Network {
    pub database: DatabaseId,
    pub disks: [MemoryFileSystem; NODE_COUNT],
    pub nodes: BTreeMap<usize, Node>,
    /// Every message that a node has sent.
    pub sent_messages: Vec<Bytes>,
    confirmer_count: usize,
    replay_limits: ReplayLimits,
    saved_writes: Vec<EntryId>,
    markers: [MemoryBootMarker; NODE_COUNT],
    is_partitioned: bool,
    now: Duration,
    start_count: u8,
    reply: Option<Result<Reply, RequestError>>,
}

impl Network {
    /// Starts every node on an empty disk, and confirms a few writes.
    pub fn start(confirmer_count: usize) -> Self {
        let disks = [(); NODE_COUNT].map(|()| MemoryFileSystem::new());
        let mut network = Self::new(confirmer_count, disks, 0);
        for node in 0..NODE_COUNT {
            network.markers[node].write_marker(&[]).unwrap();
            network.start_node(node).unwrap();
        }
        network.assert_converges();
        network
    }

    /// Returns nodes that have passed several periods and generations of logs. The confirmers have compacted history
    /// and log archives, and the device has started from a snapshot, which lacks the retired logs.
    pub fn start_aged() -> Self {
        let mut network = Self::start(DEFAULT_CONFIRMER_COUNT);
        let changes = vec![
            Change::SetPeriodLength(32),
            Change::SetGenerationLogCount(2),
        ];
        let request = Request::ChangeMembership(changes, ChangeOptions::UNRESTRICTED);
        network.send_request(0, request);
        network.assert_converges();
        for operations in OPERATIONS.chunks(3).chain(LATER_OPERATIONS.chunks(3)) {
            network.start_node(DEVICE).unwrap();
            network.assert_converges();
            write_operations(&mut network, &operations.repeat(2));
        }
        network.assert_converges();
        network.saved_writes.clear();
        network.replay_limits = ReplayLimits {
            margin_bytes: 0,
            streaming_margin_bytes: 0,
        };
        network.disks[DEVICE] = MemoryFileSystem::new();
        (0..NODE_COUNT).for_each(|node| network.start_node(node).unwrap());
        network.assert_converges();
        network
    }

    /// Starts the nodes on copies of the disks of [`Self::start_aged`], which is faster.
    pub fn resume_aged() -> Self {
        let disks = AGED_DISKS.each_ref().map(create_disk);
        let mut network = Self::new(DEFAULT_CONFIRMER_COUNT, disks, 100);
        (0..NODE_COUNT).for_each(|node| network.start_node(node).unwrap());
        network.assert_converges();
        network
    }

    /// Starts no node, and has no boot markers. `start_count` must exceed that of any earlier network
    /// on `disks`, so that no log nonce is used twice.
    pub fn new(
        confirmer_count: usize,
        disks: [MemoryFileSystem; NODE_COUNT],
        start_count: u8,
    ) -> Self {
        Self {
            database: create_genesis(confirmer_count).compute_id(),
            disks,
            nodes: BTreeMap::new(),
            sent_messages: Vec::new(),
            confirmer_count,
            replay_limits: SnapshotConfig::default().replay_limits,
            saved_writes: Vec::new(),
            markers: [(); NODE_COUNT].map(|()| MemoryBootMarker::new()),
            is_partitioned: false,
            now: Duration::ZERO,
            start_count,
            reply: None,
        }
    }

    /// Starts or restarts `node`. Its view is rebuilt from its history or snapshot.
    pub fn start_node(&mut self, node: usize) -> Result<(), OpenError> {
        self.nodes.remove(&node);
        self.start_count += 1;
        let storage = Storage::open(Arc::new(self.disks[node].clone()), STORAGE_CONFIG)?;
        let history = storage.history().clone();
        let (view, worker) = open_view(
            ViewConfig::default(),
            Arc::new(Ledger),
            ViewStores::in_memory(),
            history,
        );
        let config = ReplicaConfig {
            keypair: get_keypair(node).clone(),
            database: self.database,
            genesis: Some(create_genesis(self.confirmer_count)),
            accepted_takeovers: Vec::new(),
            is_data_copied: false,
            planned_confirmer_count: Some(1),
            seed: [self.start_count; 32],
        };
        let marker = Box::new(self.markers[node].clone());
        let mut replica = Replica::open(config, storage, marker, view.clone(), self.get_time())?;
        replica.set_snapshot_config(SnapshotConfig {
            interval: 8,
            device_delay: Duration::from_secs(1),
            retained_entry_count: 4,
            replay_limits: self.replay_limits,
            ..SnapshotConfig::default()
        });
        self.nodes.insert(
            node,
            Node {
                replica,
                view,
                worker,
            },
        );
        (0..=UNKNOWN_PEER).for_each(|peer| self.reset_link(node, peer));
        Ok(())
    }

    /// Separates the confirmers from each other, so that nothing is confirmed.
    pub fn set_partitioned(&mut self, is_partitioned: bool) {
        if std::mem::replace(&mut self.is_partitioned, is_partitioned) != is_partitioned {
            self.reset_link(0, 1);
        }
    }

    /// Closes the link between two members, and opens it again if they can reach each other.
    fn reset_link(&mut self, node: usize, peer: usize) {
        let is_running = |member| member >= NODE_COUNT || self.nodes.contains_key(&member);
        let is_mesh = node != peer && node.max(peer) < self.confirmer_count;
        let is_reachable = is_running(node)
            && is_running(peer)
            && match (node.min(peer), node.max(peer)) {
                _ if is_mesh => !self.is_partitioned,
                (0, DEVICE) => true,
                (_, other) => other >= NODE_COUNT,
            };
        for (local, remote) in [(node, peer), (peer, node)] {
            let link = LinkId(remote as u64);
            self.handle_input(local, Input::LinkDown { link });
            let kind = match (local, remote) {
                _ if is_mesh => LinkKind::Mesh,
                (DEVICE, 0) => LinkKind::Upstream,
                _ => LinkKind::Downstream,
            };
            if is_reachable {
                let peer = get_keypair(remote).public_key();
                self.handle_input(local, Input::LinkUp { link, peer, kind });
            }
        }
    }

    pub fn deliver_message(&mut self, sender: usize, node: usize, bytes: Bytes) {
        let link = LinkId(sender as u64);
        self.handle_input(node, Input::Message { link, bytes });
    }

    fn handle_input(&mut self, node: usize, input: Input) {
        let time = self.get_time();
        if let Some(node) = self.nodes.get_mut(&node) {
            let job = match &input {
                Input::Message { link, bytes } => node.replica.prepare_message(*link, bytes, true),
                _ => None,
            };
            let input = job.map_or(input, |job| Input::JobFinished(job.run()));
            node.replica.handle(time, input);
        }
    }

    /// Returns the reply, if it needs no time to pass.
    pub fn send_request(
        &mut self,
        node: usize,
        request: Request,
    ) -> Option<Result<Reply, RequestError>> {
        self.handle_input(
            node,
            Input::Request {
                id: RequestId(0),
                request,
            },
        );
        self.run_for(Duration::ZERO);
        self.reply.take()
    }

    pub fn write_operation(&mut self, node: usize, json: &str) -> Option<EntryId> {
        let request = Request::Write {
            operations: vec![parse_recorded_operation(json.as_bytes()).unwrap()],
            precheck: false,
            idempotency: None,
        };
        match self.send_request(node, request) {
            Some(Ok(Reply::Written { first, .. })) => {
                self.saved_writes.push(first);
                Some(first)
            }
            _ => None,
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let (end, mut round_count) = (self.now + duration, 0);
        loop {
            let deadlines = (0..NODE_COUNT).map(|node| self.step_node(node)).min();
            let replica_deadlines = self.nodes.values().map(|node| node.replica.next_deadline());
            let deadline = replica_deadlines.chain(deadlines).min().unwrap();
            round_count = if deadline <= self.now {
                round_count + 1
            } else {
                0
            };
            assert!(
                round_count < MAX_ROUNDS_PER_INSTANT,
                "a node spins at {:?}",
                self.now
            );
            self.now = deadline.clamp(self.now, end);
            if deadline > end {
                return;
            }
        }
    }

    /// Runs the replica and the view worker of `node` once, and returns when the worker has work.
    fn step_node(&mut self, index: usize) -> Duration {
        let time = self.get_time();
        let Some(node) = self.nodes.get_mut(&index) else {
            return Duration::MAX;
        };
        node.replica.advance(time);
        let get_lengths = |view: &ViewHandle| {
            view.read(ViewKind::Latest)
                .map(|reader| (reader.length(), reader.confirmed_length()))
        };
        let (lengths, step) = (get_lengths(&node.view), node.worker.step(time.monotonic));
        let deadline = match step {
            Step::Idle { deadline } if lengths == get_lengths(&node.view) => {
                deadline.unwrap_or(Duration::MAX)
            }
            _ => time.monotonic,
        };
        let outputs: Vec<_> = std::iter::from_fn(|| node.replica.poll_output()).collect();
        outputs
            .into_iter()
            .for_each(|output| self.handle_output(index, output));
        deadline
    }

    fn handle_output(&mut self, node: usize, output: Output) {
        match output {
            Output::Send { link, lane, bytes } => {
                if lane == Lane::Bulk {
                    let byte_count = bytes.len();
                    self.handle_input(node, Input::BulkDrained { link, byte_count });
                }
                self.sent_messages.push(bytes.clone());
                self.deliver_message(node, link.0 as usize, bytes);
            }
            Output::Close { link } => self.reset_link(node, link.0 as usize),
            Output::Sync(job) => self.handle_input(node, Input::Synced(job.run())),
            Output::Job(job) | Output::Compute(job) => {
                self.handle_input(node, Input::JobFinished(job.run()))
            }
            Output::Reply { reply, .. } => self.reply = Some(reply),
            _ => {}
        }
    }

    /// Waits for `OPERATOR_DELAY`, and runs `trust-disk` on each confirmer whose status then asks for it.
    pub fn trust_disks_on_request(&mut self) {
        self.run_for(OPERATOR_DELAY);
        for node in 0..self.confirmer_count {
            let wait = self.nodes[&node].replica.get_status().confirmation_wait;
            if wait.is_some_and(|text| text.contains("trust-disk")) {
                self.send_request(
                    node,
                    Request::TrustDisk {
                        accepts_data_loss: true,
                    },
                );
            }
        }
    }

    /// Requires that every saved write and a new one of the device are confirmed, with equal views.
    pub fn assert_converges(&mut self) {
        self.set_partitioned(false);
        let mut write = None;
        for _ in 0..CONVERGENCE_TIMEOUT_SECONDS {
            self.run_for(Duration::from_secs(1));
            write = write.or_else(|| {
                self.write_operation(DEVICE, r#"{"type":"kv.put","key":"k","value":1}"#)
            });
            let digests: Vec<_> = (self.nodes.values())
                .filter_map(|node| node.view.read(ViewKind::Confirmed))
                .filter(|reader| {
                    write.is_some()
                        && self
                            .saved_writes
                            .iter()
                            .all(|id| reader.get_log_length(&id.log) > id.index)
                })
                .map(|reader| reader.digest())
                .collect();
            if digests.len() == NODE_COUNT && digests.iter().all(|digest| *digest == digests[0]) {
                return;
            }
        }
        let statuses: Vec<_> = (self.nodes.values())
            .map(|node| (node.replica.get_status(), node.view.get_status()))
            .collect();
        panic!("no convergence on {:?}: {statuses:?}", self.saved_writes);
    }

    fn get_time(&self) -> Time {
        Time {
            monotonic: self.now,
            wall_clock_ms: self.now.as_millis() as i64,
            clock: None,
        }
    }
}
