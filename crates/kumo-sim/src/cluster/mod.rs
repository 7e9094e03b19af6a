//! Nodes, a network and a clock in one thread.

mod bandwidth;
mod budgets;
mod bulk_jobs;
mod clients;
mod convergence;
mod damage;
mod dialing;
mod events;
mod hidden_entries;
mod late_retries;
mod lifecycle;
mod lost_entries;
mod network;
mod node;
mod operator;
mod shown;
mod stalls;
mod threads;
mod topology;
mod usage;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use kumo_chain::{ChainState, Genesis, Member, Role};
use kumo_log::{DatabaseId, Keypair};
use kumo_replica::{Reply, RequestError, RequestId, Status};
use kumo_store::Storage;
use kumo_sync::replication::Message;
use kumo_sync::topology::MemberSet;
use kumo_view::ViewHandle;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::checker::Checker;
use crate::custom_application::CustomApplication;
use crate::divergent_ledger::DivergentLedger;
use crate::{ClusterConfig, Defect, Violation};
use events::Event;
pub use lifecycle::Backup;
use network::Network;
use node::{Node, Process};
pub(crate) use usage::{NodeUsage, Usage};

/// The index of a node. A clone of a node gets the next free one.
pub type NodeId = usize;

/// What happened in a run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// The number of simulator events.
    pub event_count: u64,
    /// The number of views that were compared with a replay.
    pub checked_view_count: u64,
    /// The bytes of all messages.
    pub message_bytes: u64,
    /// The bytes of those on the bulk lane.
    pub bulk_message_bytes: u64,
    /// The bytes of those that are merged checkpoints.
    pub merged_checkpoint_bytes: u64,
    /// A hash of every message and its time, which is equal in equal runs.
    pub trace_hash: u64,
    /// How often each fault was injected and each notable state was reached.
    pub counts: BTreeMap<&'static str, u64>,
}

impl Statistics {
    pub(crate) fn count_event(&mut self, name: &'static str) {
        *self.counts.entry(name).or_default() += 1;
    }

    fn record_message(&mut self, now: Duration, bytes: &[u8]) {
        self.message_bytes += bytes.len() as u64;
        let message = Message::decode(bytes);
        if (message.as_ref()).is_ok_and(|message| message.lane() == kumo_sync::topology::Lane::Bulk)
        {
            self.bulk_message_bytes += bytes.len() as u64;
        }
        match message {
            Ok(Message::CodedBatch { .. }) => self.count_event("coded batch"),
            Ok(Message::CodedCheckpoint { .. }) => self.count_event("coded checkpoint"),
            Ok(Message::MergedCheckpoints(_)) => self.merged_checkpoint_bytes += bytes.len() as u64,
            Ok(Message::Topic { topic, .. }) if topic == kumo_sync::replication::Topic::RPC => {
                self.count_event("request or response");
            }
            Ok(Message::StreamRefused) => self.count_event("stream refused"),
            _ => {}
        }
        self.trace_hash = xxh3_64_with_seed(bytes, self.trace_hash ^ now.as_nanos() as u64);
    }
}

/// A simulated cluster. Every method that lets a node run checks the promises.
pub struct Cluster {
    pub(crate) config: ClusterConfig,
    pub(crate) nodes: Vec<Node>,
    pub(crate) checker: Checker,
    pub(crate) statistics: Statistics,
    pub(crate) usage: Usage,
    /// In a cluster with resources, when a published view is next compared with a replay.
    next_replay_at: Duration,
    /// Whether the run ends with `confirm_blocked_writes`.
    pub(crate) ends_with_waivers: bool,
    database: DatabaseId,
    network: Network,
    topology_seed: u64,
    /// A node with a slow disk, and the additional duration of each of its syncs.
    sync_delay: Option<(NodeId, Duration)>,
    random: ChaCha8Rng,
    now: Duration,
    queue: BTreeMap<(Duration, u64), Event>,
    /// Orders events of equal time, and numbers processes and requests.
    event_number: u64,
    command_reply: Option<Result<Reply, RequestError>>,
    /// The requests of [`Self::start_command`], with their replies.
    started_commands: BTreeMap<RequestId, Option<Result<Reply, RequestError>>>,
    last_promotion_error: Option<RequestError>,
}

impl Cluster {
    /// Creates a database and starts every node.
    pub fn start(config: ClusterConfig) -> Result<Self, Violation> {
        let mut random = ChaCha8Rng::seed_from_u64(config.seed);
        let node_count = config.hub_count + config.device_count + config.spare_count;
        let create_node =
            |node| Node::new(format!("node-{node}"), Keypair::from_seed(random.random()));
        let mut nodes: Vec<_> = (0..node_count).map(create_node).collect();
        let genesis = build_genesis(&config, &nodes);
        let founder_count = if config.is_genesis_preinstalled {
            node_count
        } else {
            1
        };
        for node in &mut nodes[..founder_count] {
            node.genesis = Some(genesis.clone());
        }
        if config.has_custom_application {
            nodes
                .iter_mut()
                .for_each(|node| node.application = Arc::new(CustomApplication));
        }
        let chain = ChainState::new(genesis).expect("the members are valid");
        match config.defect {
            Some(Defect::IgnoredFsync) => nodes[config.hub_count..]
                .iter()
                .for_each(|node| node.disk.ignore_syncs()),
            Some(Defect::DivergentApplication) => nodes[0].application = Arc::new(DivergentLedger),
            _ => {}
        }
        let mut cluster = Self {
            database: *chain.database(),
            checker: Checker::new(chain, config.application()),
            config,
            nodes,
            statistics: Statistics::default(),
            usage: Usage::new(node_count),
            next_replay_at: Duration::ZERO,
            ends_with_waivers: false,
            network: Network::default(),
            topology_seed: random.random(),
            sync_delay: None,
            random,
            now: Duration::ZERO,
            queue: BTreeMap::new(),
            event_number: 0,
            command_reply: None,
            started_commands: BTreeMap::new(),
            last_promotion_error: None,
        };
        cluster.schedule_at(Duration::ZERO, Event::UpdateTopology);
        (0..node_count).try_for_each(|node| cluster.start_node(node))?;
        Ok(cluster)
    }

    /// The simulated time since the start.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// The longest chain that any node has held.
    pub fn chain(&self) -> &ChainState {
        self.checker.chain()
    }

    /// What has happened so far.
    pub fn statistics(&self) -> &Statistics {
        &self.statistics
    }

    /// How many writes to the history of `node` have failed for lack of space.
    pub fn count_refused_commits(&self, node: NodeId) -> u64 {
        self.nodes[node].disk.count_refused_writes("history/")
    }

    /// The key of `node`, with which a test can sign what no honest node would.
    pub fn get_keypair(&self, node: NodeId) -> &Keypair {
        &self.nodes[node].keypair
    }

    /// The status of `node`, if it runs.
    pub fn get_status(&self, node: NodeId) -> Option<Status> {
        let replica = &self.nodes[node].process.as_ref()?.replica;
        catch_unwind(AssertUnwindSafe(|| replica.get_status()))
            .map_err(|payload| self.resume_unexplained_panic(node, payload))
            .ok()
    }

    /// The view of `node`, if it runs and serves reads.
    pub fn get_view(&self, node: NodeId) -> Option<&ViewHandle> {
        let process = self.nodes[node].process.as_ref();
        process
            .filter(|process| process.is_readable)
            .map(|process| &process.view)
    }

    /// The members that `node` knows, if it runs and knows any.
    pub fn get_members(&self, node: NodeId) -> Option<&MemberSet> {
        self.nodes[node].process.as_ref()?.members.as_ref()
    }

    /// The last reply to a membership change that had added a reader and did not complete.
    pub fn last_promotion_error(&self) -> Option<&RequestError> {
        self.last_promotion_error.as_ref()
    }

    /// The storage of `node`, if it runs.
    pub fn get_storage(&self, node: NodeId) -> Option<&Storage> {
        Some(self.nodes[node].process.as_ref()?.replica.storage())
    }

    /// Whether the running `hub` stores the first checkpoints in a compacted segment.
    pub fn has_compacted_history(&self, hub: NodeId) -> bool {
        (self.nodes[hub].disk.list_files().iter()).any(|(path, _)| {
            path.starts_with("history/0000000000000000-") && path.ends_with(".compacted")
        })
    }

    /// The confirmers of the longest chain.
    pub(crate) fn list_confirmers(&self) -> Vec<NodeId> {
        let keys = &self.chain().confirmers().keys;
        let hubs = 0..self.config.hub_count;
        hubs.filter(|hub| keys.contains(&self.nodes[*hub].key))
            .collect()
    }

    /// Whether another machine has the key of `node`.
    fn has_clone(&self, node: NodeId) -> bool {
        let key = self.nodes[node].key;
        self.nodes.iter().filter(|other| other.key == key).count() > 1
    }

    fn get_process(&mut self, node: NodeId) -> &mut Process {
        let process = self.nodes[node].process.as_mut();
        process.unwrap_or_else(|| panic!("node {node} does not run"))
    }
}

fn build_genesis(config: &ClusterConfig, nodes: &[Node]) -> Genesis {
    let build_member = |(index, node): (usize, &Node)| {
        let roles = [
            Some(Role::Writer),
            (index < config.hub_count).then_some(Role::Admin),
            (index < config.confirmer_count).then_some(Role::Confirmer),
        ];
        Member {
            name: node.name.clone(),
            key: node.key,
            roles: roles.into_iter().flatten().collect(),
        }
    };
    let member_count = match config.has_single_founder {
        true => 1,
        false => config.hub_count + config.device_count,
    };
    let members = nodes.iter().enumerate().take(member_count);
    Genesis {
        nonce: [0; 16],
        application: config.application().name().into(),
        rules_version: config
            .rules_version
            .unwrap_or(config.application().default_rules_version()),
        parameters: config.parameters,
        members: members.map(build_member).collect(),
    }
}
