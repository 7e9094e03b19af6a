//! Nodes that run the ledger's precheck, planner and rules, without a network. It knows nothing about goods.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::LazyLock;

use kumo_chain::{Change, Member, Membership, Role, Roles};
use kumo_ledger::{Ledger, format_operation, parse_operation};
use kumo_log::{EntryId, Keypair, LogId};
use kumo_view::reference::Replay;
use kumo_view::{
    Application, Context, OrderedOperation, Outcome, Periods, PlanCache, PlanInput, RowVisitor,
    Rows, Shortage, ViewError, Writer, WriterView,
};
use serde_json::Value;

/// The first nodes are admins and hubs.
pub const HUB_COUNT: usize = 2;
pub const NODE_COUNT: usize = 7;
/// It is no member until it replaces [`REPLACED_DEVICE`], whose name it gets.
pub const SPARE_DEVICE: usize = 6;
pub const REPLACED_DEVICE: usize = 4;
/// It works at `south`, which has no limited member.
pub const UNLIMITED_DEVICE: usize = 5;
/// With this many further unlimited members, which never run, [`UNLIMITED_DEVICE`] must request its shares.
const IDLE_MEMBER_COUNT: usize = 65;
/// The hub that confirms entries.
pub const LEADER: usize = 0;
const START_MS: i64 = 1_800_000_000_000;
/// Entries are further apart than the margin within which a count and a movement have an unknown order.
const ENTRY_INTERVAL_MS: i64 = 20 * 60_000;
const MAX_ROUND_COUNT: usize = 15;

/// Indexes into [`Fleet::entries`], which is in physical order.
pub type EntrySet = BTreeSet<usize>;

pub struct Entry {
    pub writer: usize,
    pub json: Value,
    /// The entries that its writer had.
    pub dependencies: EntrySet,
    bytes: Vec<u8>,
    pub checkpoint_count: usize,
}

/// The state after some checkpoints, or a node's latest view.
#[derive(Clone)]
pub struct State {
    pub rows: Replay<'static>,
    pub entries: EntrySet,
    pub membership: Membership,
    pub outcomes: Vec<(usize, Outcome)>,
    rules_version: u32,
    period_starts: Vec<u64>,
}

struct ViewRows<'a> {
    latest: &'a dyn Rows,
    confirmed: &'a dyn Rows,
}

impl Rows for ViewRows<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        self.latest.get(key)
    }

    fn get_confirmed(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        self.confirmed.get(key)
    }

    fn scan(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut RowVisitor<'_>,
    ) -> Result<(), ViewError> {
        self.latest.scan(start, end, visit)
    }
}

#[derive(Clone, Default, PartialEq)]
pub struct Disk {
    pub entries: EntrySet,
    pub checkpoint_count: usize,
    /// Whether the node has detected a restore, and has not reached a hub since.
    pub is_suspended: bool,
    loss_checkpoint_count: u64,
}

pub struct Fleet {
    pub entries: Vec<Entry>,
    pub disks: [Disk; NODE_COUNT],
    /// What each node's planner adds to the time.
    pub clock_errors_ms: [i64; NODE_COUNT],
    /// The planners' clock. It is constant during a step, since an entry's interval exceeds the lifetime of a demand.
    pub plan_time_ms: i64,
    pub site_settings: [Option<&'static str>; NODE_COUNT],
    /// The operation whose shortages each node lists at its next plan.
    pub waiting_operations: [Option<Value>; NODE_COUNT],
    pub shortages: [Vec<Shortage>; NODE_COUNT],
    caches: [PlanCache; NODE_COUNT],
    /// The state after each number of checkpoints.
    pub checkpoints: Vec<Rc<State>>,
    pub trace: Vec<String>,
    /// What each node stores outside its disk.
    restrictions: [Vec<kumo_view::Restriction>; NODE_COUNT],
    views: [Option<(Disk, Rc<State>)>; NODE_COUNT],
}

pub fn format_name(node: usize) -> String {
    format!(
        "node-{}",
        if node == SPARE_DEVICE {
            REPLACED_DEVICE
        } else {
            node
        }
    )
}

/// The nodes, and then the idle members.
static MEMBERS: LazyLock<Vec<Member>> = LazyLock::new(|| {
    Vec::from_iter((0..NODE_COUNT + IDLE_MEMBER_COUNT).map(|node| Member {
        name: format_name(node),
        key: Keypair::from_seed([node as u8 + 1; 32]).public_key(),
        roles: match node < HUB_COUNT {
            true => [Role::Writer, Role::Admin, Role::Confirmer].into(),
            false => [Role::Writer].into(),
        },
    }))
});

/// The first membership without the idle members, and with them.
static MEMBERSHIPS: LazyLock<[Membership; 2]> = LazyLock::new(|| {
    [NODE_COUNT, MEMBERS.len()].map(|node_count| {
        let nodes = (0..node_count).filter(|&node| node != SPARE_DEVICE);
        let changes = Vec::from_iter(nodes.map(|node| Change::Put(MEMBERS[node].clone())));
        Membership::default().apply(&changes, 0).unwrap()
    })
});

impl State {
    pub fn get_roles(&self, node: usize) -> Roles {
        self.membership.get_roles(&MEMBERS[node].key)
    }
}

pub fn build_id(index: usize) -> EntryId {
    EntryId {
        log: LogId([1; 16]),
        index: index as u64,
    }
}

impl Fleet {
    pub fn new(rules_version: u32, has_idle_members: bool) -> Self {
        let genesis = State {
            rows: Replay::new(&Ledger).with_rules_version(rules_version),
            entries: EntrySet::new(),
            membership: MEMBERSHIPS[usize::from(has_idle_members)].clone(),
            outcomes: Vec::new(),
            rules_version,
            period_starts: vec![0],
        };
        Self {
            entries: Vec::new(),
            disks: Default::default(),
            clock_errors_ms: [0; _],
            plan_time_ms: START_MS,
            site_settings: std::array::from_fn(|node| {
                (node == UNLIMITED_DEVICE).then_some("south")
            }),
            waiting_operations: Default::default(),
            shortages: Default::default(),
            caches: Default::default(),
            checkpoints: vec![Rc::new(genesis)],
            trace: Vec::new(),
            restrictions: Default::default(),
            views: Default::default(),
        }
    }

    /// The time of the next entry.
    pub fn get_time_ms(&self) -> i64 {
        compute_time_ms(self.entries.len())
    }

    /// Returns the nodes that have the writer role.
    pub fn list_writers(&self) -> Vec<usize> {
        let state = self.checkpoints.last().unwrap();
        Vec::from_iter((0..NODE_COUNT).filter(|&node| state.get_roles(node).contains(Role::Writer)))
    }

    fn build_writer(&self, node: usize, state: &State) -> Writer {
        let Member { name, key, .. } = &MEMBERS[node];
        Writer {
            is_admin: node < HUB_COUNT,
            is_confirmer: node < HUB_COUNT,
            is_revoked: !state.get_roles(node).contains(Role::Writer),
            periods: Periods::from_starts(state.period_starts.iter().copied()),
            ..Writer::new(*key, name, state.rules_version)
        }
    }

    fn get_role_start(&self, node: usize, state: &State) -> u64 {
        let key = &MEMBERS[node].key;
        (state
            .membership
            .find_role_start(key, Role::Writer, u64::MAX)
            .unwrap_or(0))
        .max(self.disks[node].loss_checkpoint_count)
    }

    /// Returns the unconfirmed entries of `node`, in a causal order that is not the physical one.
    fn list_tail(&self, node: usize) -> Vec<usize> {
        let disk = &self.disks[node];
        let confirmed = &self.checkpoints[disk.checkpoint_count].entries;
        let mut tail = Vec::from_iter(disk.entries.difference(confirmed).copied());
        tail.sort_by_key(|&index| {
            (
                self.entries[index].dependencies.len(),
                self.entries[index].writer,
            )
        });
        tail
    }

    /// Returns the latest view of `node`.
    pub fn read_view(&mut self, node: usize) -> Rc<State> {
        let disk = &self.disks[node];
        if let Some((_, view)) = self.views[node].as_ref().filter(|(old, _)| old == disk) {
            return view.clone();
        }
        let mut state = State::clone(&self.checkpoints[disk.checkpoint_count]);
        for index in self.list_tail(node) {
            let entry = &self.entries[index];
            let writer = self.build_writer(entry.writer, &state);
            let context = build_context(index, &writer, entry.checkpoint_count);
            let outcome = state.rows.apply_operation(&context, &entry.bytes, true);
            state.outcomes.push((index, outcome));
            state.entries.insert(index);
        }
        self.views[node]
            .insert((disk.clone(), Rc::new(state)))
            .1
            .clone()
    }

    /// Applies `operation` to `rows`, which start as the `view` of `node`, and returns its prepared form. Returns `None`
    /// and changes nothing if the precheck refuses it.
    pub fn evaluate_operation(
        &self,
        node: usize,
        view: &State,
        rows: &mut Replay<'_>,
        operation: &[u8],
    ) -> Option<Vec<u8>> {
        let bytes = self.prepare_operation(node, view, rows, operation)?;
        let writer = self.build_writer(node, view);
        let context = build_context(
            self.entries.len(),
            &writer,
            self.disks[node].checkpoint_count,
        );
        let outcome = rows.apply_operation(&context, &bytes, false);
        assert!(
            outcome.is_applied(),
            "{outcome:?}: {}",
            format_operation(&bytes)
        );
        Some(bytes)
    }

    /// Like [`Self::evaluate_operation`], but applies nothing.
    pub fn prepare_operation(
        &self,
        node: usize,
        view: &State,
        rows: &Replay<'_>,
        operation: &[u8],
    ) -> Option<Vec<u8>> {
        let (disk, writer) = (&self.disks[node], self.build_writer(node, view));
        let read_operation = |id: EntryId| {
            let found = view
                .outcomes
                .iter()
                .find(|(index, _)| build_id(*index) == id);
            Ok(found.map(|&(index, outcome)| OrderedOperation {
                bytes: self.entries[index].bytes.clone(),
                writer: MEMBERS[self.entries[index].writer].key,
                checkpoint_count: self.entries[index].checkpoint_count as u64,
                timestamp_ms: compute_time_ms(index),
                outcome,
            }))
        };
        let writer_view = WriterView {
            has_precheck: true,
            clock_offset_ms: 0,
            membership: &view.membership,
            can_write: &|name| view.membership.can_write(name),
            lost_attempt_time_ms: None,
            lost_attempt_checkpoint_count: 0,
            corrected_time_ms: None,
            has_ambiguous_dates: false,
            clock_error_ms: 0,
            may_lack_own_writes: disk.is_suspended,
            restrictions: match disk.is_suspended {
                true => &self.restrictions[node],
                false => &[],
            },
            writer_role_start: self.get_role_start(node, view),
            has_unconfirmed_clock: false,
            latest: rows,
            confirmed: &self.checkpoints[disk.checkpoint_count].rows,
            read_operation: &read_operation,
        };
        let context = build_context(self.entries.len(), &writer, disk.checkpoint_count);
        let preparation = rows
            .prepare_entry(&context, operation, writer_view)
            .unwrap();
        (preparation.operation).filter(|_| preparation.refusal.is_none() && !writer.is_revoked)
    }

    /// Saves `operation` on `node` and returns its index, unless the precheck refuses it.
    pub fn write_operation(&mut self, node: usize, operation: &Value) -> Option<usize> {
        self.write_bytes(
            node,
            &parse_operation(operation.to_string().as_bytes()).unwrap(),
        )
    }

    fn write_bytes(&mut self, node: usize, operation: &[u8]) -> Option<usize> {
        let view = self.read_view(node);
        let bytes = self.evaluate_operation(node, &view, &mut view.rows.clone(), operation)?;
        let (index, disk, json) = (
            self.entries.len(),
            &mut self.disks[node],
            format_operation(&bytes),
        );
        self.trace
            .push(format!("node {node} writes {index}: {json}"));
        self.entries.push(Entry {
            writer: node,
            json: serde_json::from_str(json.get()).unwrap(),
            dependencies: disk.entries.clone(),
            bytes,
            checkpoint_count: disk.checkpoint_count,
        });
        disk.entries.insert(index);
        Some(index)
    }

    /// Saves the automatic entries of `node`.
    pub fn run_planner(&mut self, node: usize) {
        if self.disks[node].is_suspended {
            return;
        }
        let view = self.read_view(node);
        let (writer, role_start) = (
            self.build_writer(node, &view),
            self.get_role_start(node, &view),
        );
        let rows = ViewRows {
            latest: &view.rows,
            confirmed: &self.checkpoints[self.disks[node].checkpoint_count].rows,
        };
        self.restrictions[node] = Ledger.list_restrictions(&view.rows).unwrap();
        let now_ms = self.plan_time_ms + self.clock_errors_ms[node];
        let plan =
            Ledger.plan_automatic_writes(&rows, &view.membership, &writer, role_start, now_ms);
        let site = self.site_settings[node];
        let requests = Ledger.plan_requests(&view.rows, &view.membership, &writer, site, &[]);
        for operation in [requests.unwrap(), plan.unwrap()].concat() {
            self.write_bytes(node, &operation);
        }
        self.run_incremental_planner(node);
    }

    /// Saves the entries of the incremental plan of `node`, which has its [`Self::waiting_operations`].
    pub fn run_incremental_planner(&mut self, node: usize) {
        let view = self.read_view(node);
        let writer = self.build_writer(node, &view);
        if self.disks[node].is_suspended || writer.is_revoked {
            return;
        }
        let input = PlanInput {
            rows: &ViewRows {
                latest: &view.rows,
                confirmed: &self.checkpoints[self.disks[node].checkpoint_count].rows,
            },
            membership: &view.membership,
            writer: &writer,
            writer_role_start: self.get_role_start(node, &view),
            now_ms: self.plan_time_ms + self.clock_errors_ms[node],
            site: self.site_settings[node],
        };
        self.restrictions[node] = Ledger.list_restrictions(&view.rows).unwrap();
        if let Some(operation) = self.waiting_operations[node].take() {
            let operation = parse_operation(operation.to_string().as_bytes()).unwrap();
            self.shortages[node] = Ledger.list_shortages(&input, &[operation]).unwrap();
        }
        let plan =
            Ledger.plan_incremental_writes(&input, &self.shortages[node], &mut self.caches[node]);
        for operation in plan.unwrap() {
            self.write_bytes(node, &operation);
        }
    }

    /// Gives `destination` the checkpoints of `source`, and its first `tail_length` unconfirmed entries.
    pub fn send_entries(&mut self, source: usize, destination: usize, tail_length: usize) {
        let (tail, count) = (self.list_tail(source), self.disks[source].checkpoint_count);
        let (disk, old_disk) = (
            &mut self.disks[destination].clone(),
            &self.disks[destination],
        );
        disk.entries.extend(
            self.checkpoints[count]
                .entries
                .iter()
                .chain(tail.iter().take(tail_length)),
        );
        disk.checkpoint_count = disk.checkpoint_count.max(count);
        if disk != old_disk {
            let indexes = Vec::from_iter(disk.entries.difference(&old_disk.entries));
            self.trace.push(format!(
                "node {destination} gets {indexes:?} and {count} checkpoints"
            ));
            std::mem::swap(&mut self.disks[destination], disk);
        }
    }

    /// Appends a checkpoint with the leader's entries, after `change` has edited it and got the new checkpoint count.
    fn append_checkpoint(&mut self, change: impl FnOnce(&Self, &mut State, u64)) {
        let (mut state, count) = (
            State::clone(&self.read_view(LEADER)),
            self.checkpoints.len(),
        );
        change(self, &mut state, count as u64);
        self.trace.push(format!(
            "checkpoint {count} has {:?}",
            self.list_tail(LEADER)
        ));
        self.checkpoints.push(Rc::new(state));
        self.disks[LEADER].checkpoint_count = count;
    }

    pub fn confirm_entries(&mut self) {
        if !self.list_tail(LEADER).is_empty() {
            self.append_checkpoint(|_, _, _| {});
        }
    }

    pub fn start_period(&mut self) {
        self.trace.push("a period starts".into());
        self.append_checkpoint(|fleet, state, count| {
            state.period_starts.push(count);
            state
                .rows
                .collect_garbage(&fleet.build_writer(LEADER, state));
        });
    }

    pub fn raise_rules(&mut self, rules_version: u32) {
        self.append_checkpoint(|_, state, count| {
            state.rules_version = rules_version;
            let changes = [Change::SetRulesVersion(rules_version)];
            state.membership = state.membership.apply(&changes, count).unwrap();
        });
    }

    pub fn set_writer_role(&mut self, node: usize, is_writer: bool) {
        self.trace
            .push(format!("node {node} is a writer: {is_writer}"));
        let mut member = MEMBERS[node].clone();
        if !is_writer {
            member.roles = [Role::Reader].into();
        }
        self.append_checkpoint(|_, state, count| {
            state.membership = state
                .membership
                .apply(&[Change::Put(member)], count)
                .unwrap();
        });
    }

    /// Saves the `limit` of an invitation on `admin`, for a join of `node` that has not ended yet.
    pub fn start_join(&mut self, admin: usize, node: usize, limit: &Value) {
        let operations = vec![parse_operation(limit.to_string().as_bytes()).unwrap()];
        let view = self.read_view(admin);
        for operation in
            (Ledger.prepare_enrolment(operations, &MEMBERS[node], false, &view.rows)).unwrap()
        {
            self.write_bytes(admin, &operation);
        }
    }

    /// Removes [`REPLACED_DEVICE`], and enrols [`SPARE_DEVICE`] with `limit`.
    pub fn replace_device(&mut self, limit: &Value) {
        self.trace
            .push("the spare device replaces its namesake".into());
        let changes = [
            Change::Remove(format_name(REPLACED_DEVICE)),
            Change::Put(MEMBERS[SPARE_DEVICE].clone()),
        ];
        for change in changes {
            if matches!(change, Change::Put(_)) {
                self.start_join(LEADER, SPARE_DEVICE, limit);
            }
            self.append_checkpoint(|_, state, count| {
                state.membership = state.membership.apply(&[change], count).unwrap();
            });
        }
    }

    /// Returns the disk of a wiped node that has got only the checkpoints of `source`.
    pub fn copy_confirmed_view(&self, source: usize) -> Disk {
        let checkpoint_count = self.disks[source].checkpoint_count;
        Disk {
            entries: self.checkpoints[checkpoint_count].entries.clone(),
            checkpoint_count,
            ..Disk::default()
        }
    }

    pub fn restore_disk(&mut self, node: usize, backup: Disk) {
        self.trace
            .push(format!("node {node} is restored to {:?}", backup.entries));
        self.caches[node].clear();
        self.disks[node] = Disk {
            is_suspended: true,
            ..backup
        };
    }

    /// Confirms the entries of `nodes`, and gives them all checkpoints.
    pub fn connect_nodes(&mut self, nodes: &[usize]) {
        for &node in nodes {
            self.send_entries(node, LEADER, usize::MAX);
        }
        match nodes.iter().any(|&node| self.disks[node].is_suspended) {
            // A restored node has an empty entry confirmed.
            true => self.append_checkpoint(|_, _, _| {}),
            false => self.confirm_entries(),
        }
        for &node in nodes {
            self.send_entries(LEADER, node, usize::MAX);
            let disk = &mut self.disks[node];
            if std::mem::take(&mut disk.is_suspended) {
                disk.loss_checkpoint_count = disk.checkpoint_count as u64;
            }
        }
    }

    /// Connects all writers, and runs their planners concurrently until none writes.
    pub fn run_until_idle(&mut self) -> Result<(), String> {
        for _ in 0..MAX_ROUND_COUNT {
            let (writers, entry_count) = (self.list_writers(), self.entries.len());
            // A waiting write would renew its demand after each advance.
            if self.shortages.iter().all(Vec::is_empty) {
                self.plan_time_ms = self.get_time_ms();
            }
            self.connect_nodes(&writers);
            writers.iter().for_each(|&node| self.run_planner(node));
            if self.entries.len() == entry_count {
                return Ok(());
            }
        }
        Err(format!(
            "the planners still write after {MAX_ROUND_COUNT} rounds"
        ))
    }
}

fn compute_time_ms(index: usize) -> i64 {
    START_MS + index as i64 * ENTRY_INTERVAL_MS
}

fn build_context(index: usize, writer: &Writer, checkpoint_count: usize) -> Context<'_> {
    Context {
        timestamp_ms: compute_time_ms(index),
        checkpoint_count: checkpoint_count as u64,
        ..Context::new(build_id(index), writer)
    }
}
