//! Nodes, their logs and the confirmed order, without a network. It knows nothing about goods.

mod clocks;
mod hubs;
mod writes;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use kumo_clock::EvidenceSchedule;
use kumo_ledger::reconcile::StockReconciler;
use kumo_log::{EntryId, LogId, PublicKey, Slice};
use kumo_view::reference::Replay;
use kumo_view::{Outcome, Periods, Raise, Writer};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::clocks::MachineClock;
pub use self::writes::{Key, Precheck};
use crate::faults::{Fault, select_application};

/// The first nodes are hubs and admins.
pub const HUB_COUNT: usize = 2;
pub use kumo_ledger::{FIRST_PERIOD_RULES_VERSION, RULES_VERSION};
pub const MINUTE_MS: i64 = 60_000;
pub const HOUR_MS: i64 = 60 * MINUTE_MS;
pub const START_MS: i64 = 1_800_000_000_000;

/// A set of entries, as the length of each log.
#[derive(Clone, Default, PartialEq)]
pub struct Cut(Vec<usize>);

impl Cut {
    fn get_length(&self, log: usize) -> usize {
        self.0.get(log).copied().unwrap_or(0)
    }

    fn extend_log(&mut self, log: usize, length: usize) {
        self.0.resize(self.0.len().max(log + 1), 0);
        self.0[log] = self.0[log].max(length);
    }

    fn merge_cut(&mut self, other: &Self) {
        for (log, &length) in other.0.iter().enumerate().rev() {
            self.extend_log(log, length);
        }
    }
}

struct SignedEntry {
    slice: Slice,
    /// The entries that its writer had.
    dependencies: Cut,
}

#[derive(Clone)]
struct Log {
    node: usize,
    /// The entries of which a copy exists.
    entries: Vec<Rc<SignedEntry>>,
}

/// What the chain says about the entries that follow a checkpoint.
#[derive(Clone)]
struct Chain {
    rules_version: u32,
    period_starts: Vec<u64>,
    gap_end: u64,
    removed_nodes: BTreeSet<usize>,
    length: u64,
}

#[derive(Clone)]
struct Checkpoint {
    cut: Cut,
    outcomes: Vec<(EntryId, Outcome)>,
    view: Replay<'static>,
    chain: Chain,
}

/// What a backup of a node contains.
#[derive(Clone, Default, PartialEq)]
pub struct Disk {
    checkpoint_count: usize,
    held: Cut,
}

#[derive(Clone)]
pub struct Node {
    pub name: String,
    pub clock: MachineClock,
    pub disk: Disk,
    /// The latest view, unless `disk` has changed since it was computed.
    view: Option<Replay<'static>>,
    log: usize,
    next_sequence: u64,
    evidence_schedule: EvidenceSchedule,
    pub reconciler: StockReconciler,
}

#[derive(Clone)]
pub struct Fleet {
    pub nodes: Vec<Node>,
    /// The physical time.
    pub now_ms: i64,
    pub random: ChaCha8Rng,
    pub period_length: u64,
    pub max_checkpoint_length: usize,
    /// The version after a raise.
    pub max_rules_version: u32,
    pub fault: Option<Fault>,
    /// The events so far, if they are recorded.
    pub trace: Option<Vec<String>>,
    /// The equal parts that the confirmed view listed at the start of a period, which may end their question.
    earlier_equal_parts: Vec<kumo_ledger::query::EqualPartItem>,
    /// The entries of history that were read.
    pub read_entry_count: Cell<usize>,
    /// The plans that reconcilers have started.
    pub plan_count: usize,
    /// The directory in which reconcilers look for the posting index.
    pub data_directory: Rc<tempfile::TempDir>,
    logs: Vec<Log>,
    /// The state after each number of checkpoints.
    checkpoints: Vec<Rc<Checkpoint>>,
}

impl Fleet {
    pub fn new(seed: u64, device_count: usize, rules_version: u32, fault: Option<Fault>) -> Self {
        let node_indexes = 0..HUB_COUNT + device_count;
        let build_node = |node: usize| Node {
            name: format!("{}-{node}", if node < HUB_COUNT { "hub" } else { "device" }),
            clock: MachineClock::default(),
            disk: Disk::default(),
            view: None,
            log: 0,
            next_sequence: 0,
            evidence_schedule: EvidenceSchedule::default(),
            reconciler: StockReconciler::default(),
        };
        let genesis = Checkpoint {
            cut: Cut::default(),
            outcomes: Vec::new(),
            view: Replay::new(select_application(fault)).with_rules_version(rules_version),
            chain: Chain {
                rules_version,
                period_starts: vec![0],
                gap_end: 0,
                removed_nodes: BTreeSet::new(),
                length: 0,
            },
        };
        let mut fleet = Self {
            nodes: node_indexes.clone().map(build_node).collect(),
            now_ms: START_MS,
            random: ChaCha8Rng::seed_from_u64(seed),
            period_length: u64::MAX,
            max_checkpoint_length: 8,
            max_rules_version: RULES_VERSION,
            fault,
            trace: None,
            earlier_equal_parts: Vec::new(),
            data_directory: Rc::new(tempfile::tempdir().unwrap()),
            read_entry_count: Cell::default(),
            plan_count: 0,
            logs: Vec::new(),
            checkpoints: vec![Rc::new(genesis)],
        };
        node_indexes.for_each(|node| fleet.restart_process(node));
        fleet
    }

    pub fn trace_event(&mut self, describe: impl FnOnce() -> String) {
        if let Some(trace) = &mut self.trace {
            trace.push(format!("{} {}", self.now_ms / 1000, describe()));
        }
    }

    pub fn confirmed_view(&self) -> &Replay<'static> {
        &self.last_checkpoint().view
    }

    pub fn get_rules_version(&self, node: usize) -> u32 {
        self.checkpoints[self.nodes[node].disk.checkpoint_count]
            .chain
            .rules_version
    }

    pub fn is_raised(&self) -> bool {
        self.last_checkpoint().chain.rules_version >= FIRST_PERIOD_RULES_VERSION
    }

    pub fn has_max_rules_version(&self) -> bool {
        self.last_checkpoint().chain.rules_version == self.max_rules_version
    }

    pub fn is_held(&self, node: usize, id: EntryId) -> bool {
        !self.is_lost(id)
            && (id.index as usize) < self.nodes[node].disk.held.get_length(get_log_index(id))
    }

    pub fn is_lost(&self, id: EntryId) -> bool {
        id.index as usize >= self.logs[get_log_index(id)].entries.len()
    }

    pub fn find_confirmed_outcome(&self, id: EntryId) -> Option<Outcome> {
        let lacks_entry = |checkpoint: &Rc<Checkpoint>| {
            checkpoint.cut.get_length(get_log_index(id)) <= id.index as usize
        };
        let checkpoint = self
            .checkpoints
            .get(self.checkpoints.partition_point(lacks_entry))?;
        Some(
            checkpoint
                .outcomes
                .iter()
                .find(|(other, _)| *other == id)?
                .1,
        )
    }

    pub fn find_confirmed_position(&self, id: EntryId) -> Option<usize> {
        (self
            .checkpoints
            .iter()
            .flat_map(|checkpoint| &checkpoint.outcomes))
        .position(|(other, _)| *other == id)
    }

    /// Returns the view after each checkpoint, from the one that confirms the entry `id`.
    pub fn iter_views_with_entry(&self, id: EntryId) -> impl Iterator<Item = &Replay<'static>> {
        (self.checkpoints.iter())
            .filter(move |checkpoint| {
                checkpoint.cut.get_length(get_log_index(id)) > id.index as usize
            })
            .map(|checkpoint| &checkpoint.view)
    }

    pub fn iter_confirmed_outcomes(&self) -> impl Iterator<Item = Outcome> {
        self.checkpoints
            .iter()
            .flat_map(|checkpoint| &checkpoint.outcomes)
            .map(|(_, outcome)| *outcome)
    }

    /// Returns the latest view of `node`.
    pub fn read_view(&mut self, node: usize) -> &Replay<'static> {
        let view = self.take_view(node);
        self.nodes[node].view.insert(view)
    }

    fn take_view(&mut self, node: usize) -> Replay<'static> {
        self.nodes[node]
            .view
            .take()
            .unwrap_or_else(|| self.replay_tail(node).view)
    }

    /// Applies the unconfirmed entries of `node`, in the order of the ordering rule.
    fn replay_tail(&self, node: usize) -> Checkpoint {
        let disk = &self.nodes[node].disk;
        let mut state = self.start_checkpoint(disk.checkpoint_count);
        let get_timestamp = |id: &EntryId| self.get_entry(*id).slice.entries.get(0).timestamp_ms;
        while let Some(id) = self
            .list_ready_entries(&state.cut, &disk.held)
            .into_iter()
            .min_by_key(get_timestamp)
        {
            self.apply_entry(&mut state, id);
        }
        state
    }

    /// The entries of `target` that can follow `cut`. A dependency that was lost counts as satisfied.
    fn list_ready_entries(&self, cut: &Cut, target: &Cut) -> Vec<EntryId> {
        let has_more = |log: usize, other: &Cut| {
            cut.get_length(log) < other.get_length(log).min(self.logs[log].entries.len())
        };
        (0..self.logs.len())
            .filter(|&log| has_more(log, target))
            .map(|log| &self.logs[log].entries[cut.get_length(log)])
            .filter(|entry| !(0..self.logs.len()).any(|log| has_more(log, &entry.dependencies)))
            .map(|entry| entry.slice.get_id(0))
            .collect()
    }

    fn apply_entry(&self, state: &mut Checkpoint, id: EntryId) {
        let log = get_log_index(id);
        let writer = self.build_writer(self.logs[log].node, &state.chain);
        let outcome =
            state
                .view
                .apply_entry(id, &writer, self.get_entry(id).slice.entries.get_bytes(0));
        state.outcomes.push((id, outcome.unwrap()));
        state.cut.extend_log(log, id.index as usize + 1);
    }

    fn build_writer(&self, node: usize, chain: &Chain) -> Writer {
        Writer {
            is_admin: node < HUB_COUNT,
            is_confirmer: node < HUB_COUNT,
            is_revoked: chain.removed_nodes.contains(&node),
            periods: Periods::from_starts(chain.period_starts.iter().copied())
                .with_gap(chain.gap_end),
            ..Writer::new(
                get_node_key(node),
                self.nodes[node].name.clone(),
                chain.rules_version,
            )
        }
    }

    fn get_entry(&self, id: EntryId) -> &SignedEntry {
        &self.logs[get_log_index(id)].entries[id.index as usize]
    }

    fn last_checkpoint(&self) -> &Checkpoint {
        &self.checkpoints[self.checkpoints.len() - 1]
    }

    fn start_checkpoint(&self, checkpoint_count: usize) -> Checkpoint {
        let Checkpoint {
            cut, view, chain, ..
        } = &*self.checkpoints[checkpoint_count];
        Checkpoint {
            cut: cut.clone(),
            outcomes: Vec::new(),
            view: view.clone(),
            chain: chain.clone(),
        }
    }

    /// Appends a checkpoint without entries, after `change` has edited it and got the new checkpoint count.
    fn change_chain(&mut self, change: impl FnOnce(&Self, &mut Checkpoint, u64)) {
        let mut state = self.start_checkpoint(self.checkpoints.len() - 1);
        change(self, &mut state, self.checkpoints.len() as u64);
        self.checkpoints.push(Rc::new(state));
    }

    /// Confirms the entries of `target` in a random causal order.
    fn confirm_cut(&mut self, target: &Cut) {
        while !self
            .list_ready_entries(&self.last_checkpoint().cut, target)
            .is_empty()
        {
            let mut state = self.start_checkpoint(self.checkpoints.len() - 1);
            for _ in 0..self.random.random_range(1..=self.max_checkpoint_length) {
                let Some(&id) = self
                    .list_ready_entries(&state.cut, target)
                    .choose(&mut self.random)
                else {
                    break;
                };
                self.apply_entry(&mut state, id);
            }
            for &(id, outcome) in &state.outcomes {
                self.trace_event(|| {
                    format!(
                        "confirm {}: {}",
                        format_id(id),
                        outcome.reason().map_or("applied", |reason| reason.name())
                    )
                });
            }
            let old_length = state.chain.length;
            state.chain.length += state.outcomes.len() as u64;
            let starts_period =
                state.chain.length / self.period_length > old_length / self.period_length;
            self.checkpoints.push(Rc::new(state));
            if starts_period {
                self.start_period();
            }
        }
    }

    /// Confirms every entry of which a copy exists, also those that no node has after a restore.
    pub fn confirm_all_entries(&mut self) {
        self.confirm_cut(&Cut(self
            .logs
            .iter()
            .map(|log| log.entries.len())
            .collect()));
    }

    /// Confirms the entries of `node`, which learns nothing in return.
    pub fn upload_entries(&mut self, node: usize) {
        self.confirm_cut(&self.nodes[node].disk.held.clone());
    }

    /// Gives `node` every checkpoint.
    pub fn download_checkpoints(&mut self, node: usize) {
        let mut disk = Disk {
            checkpoint_count: self.checkpoints.len() - 1,
            held: self.last_checkpoint().cut.clone(),
        };
        disk.held.merge_cut(&self.nodes[node].disk.held);
        self.replace_disk(node, disk);
    }

    /// Connects `node` to a hub that has a quorum, until they have the same entries.
    pub fn synchronize_with_hub(&mut self, node: usize) {
        self.sample_hub_clock(node);
        self.upload_entries(node);
        self.download_checkpoints(node);
    }

    /// Connects two nodes, without a quorum.
    pub fn exchange_entries(&mut self, first: usize, second: usize) {
        let mut disk = self.nodes[first].disk.clone();
        disk.checkpoint_count = disk
            .checkpoint_count
            .max(self.nodes[second].disk.checkpoint_count);
        disk.held.merge_cut(&self.nodes[second].disk.held);
        self.replace_disk(first, disk.clone());
        self.replace_disk(second, disk);
    }

    pub fn replace_disk(&mut self, node: usize, disk: Disk) {
        if self.nodes[node].disk != disk {
            (self.nodes[node].disk, self.nodes[node].view) = (disk, None);
        }
    }

    pub fn restart_process(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        (node.log, node.next_sequence) = (self.logs.len(), 0);
        node.reconciler = StockReconciler::default();
        node.clock.start_process(self.random.random());
        self.logs.push(Log {
            node: index,
            entries: Vec::new(),
        });
    }

    /// Returns the equal parts that a clerk has been asked about.
    pub fn list_equal_parts(&self) -> Vec<kumo_ledger::query::EqualPartItem> {
        let request = kumo_ledger::query::PageRequest {
            after: None,
            limit: 1000,
        };
        let page = kumo_ledger::query::list_equal_parts(self.confirmed_view(), None, request);
        [self.earlier_equal_parts.clone(), page.unwrap().items].concat()
    }

    pub fn start_period(&mut self) {
        self.earlier_equal_parts = self.list_equal_parts();
        self.trace_event(|| "start a period".into());
        self.change_chain(|fleet, state, checkpoint_count| {
            state.chain.period_starts.push(checkpoint_count);
            state
                .view
                .collect_garbage(&fleet.build_writer(0, &state.chain));
        });
    }

    pub fn raise_rules(&mut self) {
        let new_version = self.max_rules_version;
        if self.has_max_rules_version() {
            return;
        }
        self.trace_event(|| "raise the rules".into());
        self.change_chain(|_, Checkpoint { view, chain, .. }, checkpoint_count| {
            let last_period = chain.period_starts.len() as i64 - 1;
            view.migrate_rows(Raise {
                old_version: chain.rules_version,
                new_version,
                last_period,
            });
            if std::mem::replace(&mut chain.rules_version, new_version) < FIRST_PERIOD_RULES_VERSION
            {
                chain.period_starts = vec![checkpoint_count];
            }
        });
    }

    pub fn remove_member(&mut self, node: usize) {
        self.trace_event(|| format!("remove node {node}"));
        self.change_chain(|_, state, _| _ = state.chain.removed_nodes.insert(node));
    }

    /// Drops the last unconfirmed entries of the log of `node`, as a waiver or a fork proof does. Other nodes'
    /// entries that depend on them stay.
    pub fn drop_log_suffix(&mut self, node: usize) {
        let log = self.nodes[node].log;
        let lengths = self.last_checkpoint().cut.get_length(log)..self.logs[log].entries.len();
        if lengths.is_empty() {
            return;
        }
        let length = self.random.random_range(lengths);
        self.trace_event(|| format!("lose log {log} from index {length}"));
        self.logs[log].entries.truncate(length);
        if self.fault != Some(Fault::GapsAreIgnored) {
            self.change_chain(|_, state, checkpoint_count| state.chain.gap_end = checkpoint_count);
        }
        self.nodes.iter_mut().for_each(|node| node.view = None);
        self.restart_process(node);
    }
}

fn get_node_key(node: usize) -> PublicKey {
    PublicKey([node as u8 + 1; 32])
}

fn get_log_id(log: usize) -> LogId {
    LogId((log as u128).to_le_bytes())
}

fn get_log_index(id: EntryId) -> usize {
    u128::from_le_bytes(id.log.0) as usize
}

fn format_id(id: EntryId) -> String {
    format!("{}:{}", get_log_index(id), id.index)
}
