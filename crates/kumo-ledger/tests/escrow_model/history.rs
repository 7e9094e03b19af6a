//! One random history: the work of clerks and admins, faults, and a final stocktake.

use kumo_ledger::{FIRST_PERIOD_RULES_VERSION, RULES_VERSION_6, query};
use kumo_view::Conflict;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::fleet::{
    Disk, EntrySet, Fleet, HUB_COUNT, LEADER, NODE_COUNT, REPLACED_DEVICE, SPARE_DEVICE,
    UNLIMITED_DEVICE, build_id, format_name,
};
use crate::shelves::{ITEM, ROWS, Shelves, build_operation, list_named_reservations};

const STEP_COUNT: usize = 90;
/// A demand, the offers, their acceptance, the grants and their arrival take one round each at most.
const DEMAND_ROUND_COUNT: usize = 5;
const DAY_MS: i64 = 86_400_000;
const NORTH_DEVICES: [usize; 4] = [2, 3, REPLACED_DEVICE, SPARE_DEVICE];
/// With at least this quantity on its shelf, each device of a site must have a part.
const MIN_DIVIDED_QUANTITY: u64 = 12;

#[derive(Clone, Copy, Debug)]
enum Action {
    Send,
    Connect,
    Synchronize,
    Confirm,
    Plan,
    Receive,
    Issue,
    Count,
    Reserve,
    Release,
    Decide,
    BackUp,
    Mistype,
    Steal,
    Override,
    Dispatch,
    ToggleHold,
    SetOwner,
    ToggleSite,
    ToggleRole,
    Restore,
    Wipe,
    ToggleClock,
    StartPeriod,
    Replace,
    FailJoin,
    Raise,
    Demand,
    Withdraw,
    JoinLan,
    ToggleLan,
}

#[rustfmt::skip]
const COMMON_ACTIONS: [(Action, u32); 16] = [
    (Action::Send, 22), (Action::Connect, 12), (Action::Synchronize, 4), (Action::Confirm, 3), (Action::Plan, 20),
    (Action::Receive, 6), (Action::Issue, 15), (Action::Count, 8), (Action::Reserve, 2), (Action::Release, 2),
    (Action::Decide, 4), (Action::BackUp, 2), (Action::Raise, 4), (Action::Demand, 5), (Action::Withdraw, 2),
    (Action::JoinLan, 3),
];
/// Each history has about a third of these.
#[rustfmt::skip]
const OPTIONAL_ACTIONS: [(Action, u32); 15] = [
    (Action::Mistype, 3), (Action::Steal, 2), (Action::Override, 2), (Action::Dispatch, 4), (Action::ToggleHold, 4),
    (Action::SetOwner, 3), (Action::ToggleSite, 3), (Action::ToggleRole, 2), (Action::Restore, 3),
    (Action::ToggleClock, 2), (Action::StartPeriod, 1), (Action::Replace, 2), (Action::FailJoin, 1),
    (Action::ToggleLan, 2), (Action::Wipe, 3),
];

/// A receipt that records `error` more than `quantity`.
#[derive(Clone, Copy)]
struct MistypedReceipt {
    index: usize,
    row: usize,
    quantity: u64,
    error: u64,
}

pub struct History {
    pub fleet: Fleet,
    shelves: Shelves,
    has_rules_6: bool,
    has_idle_members: bool,
    /// Whether the protection's admin saw no stock, so that only later receipts make a site wait.
    has_unseen_stock: bool,
    random: ChaCha8Rng,
    backups: [Disk; NODE_COUNT],
    mistyped_receipts: Vec<MistypedReceipt>,
    /// The receipt of each shipment that is on its way to `north`, and its quantity.
    deliveries: Vec<(Value, u64)>,
    /// The checkpoint count after each node's last demotion.
    demotion_counts: [usize; NODE_COUNT],
    /// The entries that a restored node lacked, and that no hub had.
    forgotten_entries: EntrySet,
    /// The version to which the history has yet to raise its rules.
    next_rules_version: Option<u32>,
    /// The version to which it raises them after that, with every fault allowed meanwhile.
    last_rules_version: Option<u32>,
    /// The checkpoint count after the first raise.
    raise_count: usize,
    /// The entry that has protected existing stock, until every writer has it, and each entry without it, as confirmed.
    pending_protection: Option<usize>,
}

/// Whether a protection waits for `node`. In a large fleet, it waits for no unlimited device without a request.
fn is_awaited(has_idle_members: bool, node: usize) -> bool {
    node != UNLIMITED_DEVICE || !has_idle_members
}

/// Returns what `operation` reserves of an owner's stock. A holder's `escrow.grant` only moves a share.
fn sum_granted_quantities(operation: &Value) -> u64 {
    let get_quantity = |object: &Value| object["quantity"].as_u64().unwrap();
    match operation["type"].as_str().unwrap() {
        "stock.reserve" => get_quantity(operation),
        "escrow.divide" => (operation["shares"]
            .as_array()
            .unwrap()
            .iter()
            .map(get_quantity))
        .sum(),
        _ => 0,
    }
}

impl History {
    /// Starts under the rules of release 0.3.0. A fifth of the histories raise them to `rules_version` during the work,
    /// and the others before it. Another fifth protect the item only after that raise. In a third, that raise is to
    /// version 6, and a second one follows during the work.
    pub fn new(seed: u64, rules_version: u32) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let has_rules_6 = rules_version > FIRST_PERIOD_RULES_VERSION;
        let variant = random.random_range(0..5);
        let (has_late_raise, has_late_protection) = (variant == 0, variant == 1 && has_rules_6);
        let has_idle_members = has_rules_6 && random.random_bool(0.1);
        let has_second_raise = rules_version > RULES_VERSION_6 && random.random_ratio(1, 3);
        let has_unseen_stock = has_late_protection
            && !has_second_raise
            && !has_idle_members
            && random.random_bool(0.5);
        let mut history = Self {
            has_unseen_stock,
            has_rules_6,
            has_idle_members,
            fleet: Fleet::new(FIRST_PERIOD_RULES_VERSION, has_idle_members),
            shelves: Shelves::default(),
            random,
            backups: Default::default(),
            mistyped_receipts: Vec::new(),
            deliveries: Vec::new(),
            demotion_counts: [0; _],
            forgotten_entries: EntrySet::new(),
            next_rules_version: Some(if has_second_raise {
                RULES_VERSION_6
            } else {
                rules_version
            }),
            last_rules_version: has_second_raise.then_some(rules_version),
            raise_count: 0,
            pending_protection: None,
        };
        if history.random.random_bool(0.7) {
            for node in NORTH_DEVICES {
                history.fleet.site_settings[node] = Some("north");
            }
        }
        let admin = history.random.random_range(0..HUB_COUNT);
        let expires_on =
            kumo_schema::format_date((history.fleet.get_time_ms() / DAY_MS + 100) as u64);
        let protection = json!({"type": "item.set", "item": ITEM, "protected": true});
        if !has_late_protection {
            history.write_policy(admin, protection.clone());
        }
        history.write_policy(
            admin,
            json!({"type": "lot.set", "item": ITEM, "lot": "A", "expires_on": expires_on}),
        );
        for node in NORTH_DEVICES {
            history.set_site(admin, node, "north");
        }
        for row in 0..ROWS.len() {
            let quantity = history.random.random_range(1..=30);
            if !has_unseen_stock {
                history.receive_goods(admin, row, quantity, 0);
            }
            if history.random.random_bool(0.4) {
                history.set_owner(admin, row);
            }
        }
        history.fleet.run_until_idle().unwrap();
        if !has_late_raise {
            history.raise_rules();
            history.fleet.run_until_idle().unwrap();
        }
        if has_late_protection {
            history.pending_protection = history.fleet.write_operation(admin, &protection);
        }
        history.backups = history.fleet.disks.clone();
        history
    }

    fn raise_rules(&mut self) {
        if let Some(rules_version) = self.next_rules_version.take() {
            self.fleet.raise_rules(rules_version);
            self.raise_count = self.fleet.checkpoints.len() - 1;
        } else if let Some(rules_version) = self.last_rules_version.take() {
            self.fleet.raise_rules(rules_version);
        }
    }

    fn lacks_protection(&self, node: usize) -> bool {
        (self.pending_protection)
            .is_some_and(|index| !self.fleet.disks[node].entries.contains(&index))
    }

    /// Whether `action` would cause one of the documented exceptions of rules 5, or of a protection's start.
    fn is_excluded(&self, action: Action, node: usize) -> bool {
        use Action::*;
        match action {
            // The demotion of its admin would reject the protection.
            ToggleRole if self.pending_protection.is_some() && node < HUB_COUNT => true,
            // A device that lacks a move which precedes the protection is not awaited at its former site.
            ToggleSite if self.lacks_protection(node % HUB_COUNT) => true,
            // A count would find the goods of a receipt that its writer lacks.
            Count if self.has_unseen_stock && self.pending_protection.is_some() => true,
            FailJoin if self.pending_protection.is_some() => true,
            ToggleSite | ToggleRole | Restore | Wipe | Replace | FailJoin | ToggleHold | Count
            | Mistype | Steal | Override => {
                let has_raise =
                    |&node: &usize| self.fleet.disks[node].checkpoint_count >= self.raise_count;
                self.next_rules_version.is_some()
                    || !self.fleet.list_writers().iter().all(has_raise)
            }
            Issue => self.lacks_protection(node) && !is_awaited(self.has_idle_members, node),
            Dispatch => self.is_excluded(Issue, UNLIMITED_DEVICE),
            Reserve => self.pending_protection.is_some(),
            _ => false,
        }
    }

    /// Returns the first property that the history violates.
    pub fn run(&mut self) -> Result<(), String> {
        let mut weights = Vec::from(COMMON_ACTIONS);
        weights.extend(
            OPTIONAL_ACTIONS
                .iter()
                .filter(|_| self.random.random_bool(0.35)),
        );
        for (_, weight) in &mut weights {
            *weight *= [1, 1, 3].choose(&mut self.random).unwrap();
        }
        for step_index in 0..STEP_COUNT {
            let (action, _) = *weights
                .choose_weighted(&mut self.random, |item| item.1)
                .unwrap();
            // Every open demand expires at some steps.
            if step_index % 10 == 0 {
                self.fleet.plan_time_ms = self.fleet.get_time_ms();
            }
            self.run_action(action);
            self.check_spenders()?;
        }
        (0..2).for_each(|_| self.raise_rules());
        self.fleet.run_until_idle()?;
        self.check_spenders()?;
        self.check_outcomes()?;
        self.end_restrictions()?;
        if self.has_rules_6 {
            self.check_demand()?;
        }
        self.spend_shelves()
    }

    /// Fails if the merge has found too little stock for an issue whose writer had the protection and the last rules.
    /// A demotion can reject the grant that an issue draws on, and an override draws on none.
    fn check_outcomes(&self) -> Result<(), String> {
        let (fleet, has_demotion) = (&self.fleet, self.demotion_counts != [0; _]);
        for &(index, outcome) in &fleet.checkpoints.last().unwrap().outcomes {
            let entry = &fleet.entries[index];
            let is_protection = |&other: &usize| fleet.entries[other].json["protected"] == true;
            if outcome.reason() == Some(kumo_ledger::reason::INSUFFICIENT_STOCK)
                && self.has_rules_6
                && !has_demotion
                && entry.json["type"] == "stock.issue"
                && entry.json["override_escrow"] != true
                && entry.checkpoint_count >= self.raise_count
                && (fleet.checkpoints[entry.checkpoint_count].entries.iter()).any(is_protection)
            {
                return Err(format!(
                    "the merge rejects issue {index} as `insufficient_stock`"
                ));
            }
        }
        Ok(())
    }

    /// Returns the writers that know of their last demotion, if they had one.
    fn list_members(&self) -> Vec<usize> {
        let mut members = self.fleet.list_writers();
        members
            .retain(|&node| self.fleet.disks[node].checkpoint_count >= self.demotion_counts[node]);
        members
    }

    /// A holder cannot know that the writer of an unconfirmed grant has been demoted, or has forgotten it.
    fn check_spenders(&mut self) -> Result<(), String> {
        let (fleet, mut members) = (&self.fleet, self.list_members());
        let is_confirmed = |index: &mut usize| {
            (members.iter()).all(|&node| {
                let disk = &fleet.disks[node];
                let confirmed = &fleet.checkpoints[disk.checkpoint_count].entries;
                confirmed.contains(index)
                    && (disk.entries.difference(confirmed))
                        .all(|&other| fleet.entries[other].dependencies.contains(index))
            })
        };
        if self.pending_protection.take_if(is_confirmed).is_some() {
            self.backups = fleet.disks.clone();
        }
        let mut unaware_members =
            Vec::from_iter(members.extract_if(.., |&mut node| self.lacks_protection(node)));
        for (row, names) in ROWS
            .into_iter()
            .enumerate()
            .filter(|_| !self.has_unseen_stock)
        {
            let mut can_take = |node| {
                !(self
                    .shelves
                    .list_accepted_outflows(&mut self.fleet, node, row))
                .is_empty()
            };
            if let Some(device) = (unaware_members.iter())
                .find(|&&node| is_awaited(self.has_idle_members, node) && can_take(node))
                && let Some(member) = members.iter().find(|&&node| can_take(node))
            {
                return Err(format!(
                    "double spend: node {member} can take {names:?}, which node {device} takes as unprotected"
                ));
            }
        }
        if members.is_empty() {
            return Ok(());
        }
        let fleet = &self.fleet;
        let is_doubtful = |index: usize, entry: &crate::fleet::Entry| {
            let demotion_count = self.demotion_counts[entry.writer];
            members.iter().map(|&node| &fleet.disks[node]).any(|disk| {
                disk.entries.contains(&index)
                    && !fleet.checkpoints[disk.checkpoint_count]
                        .entries
                        .contains(&index)
                    && (self.forgotten_entries.contains(&index)
                        || disk.checkpoint_count < demotion_count)
            })
        };
        let excused_quantity = (fleet.entries.iter().enumerate())
            .map(|(index, entry)| (index, entry, sum_granted_quantities(&entry.json)))
            .filter(|&(index, entry, quantity)| quantity > 0 && is_doubtful(index, entry))
            .map(|(_, _, quantity)| quantity)
            .sum();
        unaware_members.retain(|_| self.has_unseen_stock);
        (self.shelves).check_spenders(
            &mut self.fleet,
            &members,
            &unaware_members,
            excused_quantity,
        )
    }

    fn write_policy(&mut self, admin: usize, operation: Value) {
        self.fleet.write_operation(admin, &operation);
    }

    fn set_site(&mut self, admin: usize, node: usize, site: &str) {
        self.write_policy(
            admin,
            json!({"type": "member.set_sites", "member": format_name(node), "sites": [site]}),
        );
    }

    fn set_owner(&mut self, admin: usize, row: usize) {
        let owner = match ROWS[row].0 {
            "north" => self.random.random_range(0..NODE_COUNT),
            _ => *[0, 1, UNLIMITED_DEVICE].choose(&mut self.random).unwrap(),
        };
        self.write_policy(
            admin,
            json!({"type": "site.set", "site": ROWS[row].0, "escrow_owner": format_name(owner)}),
        );
    }

    fn receive_goods(&mut self, node: usize, row: usize, quantity: u64, error: u64) {
        let receipt = build_operation("receive", row, json!({"quantity": quantity + error}));
        let Some(index) = self.fleet.write_operation(node, &receipt) else {
            return;
        };
        self.shelves.quantities[row] += quantity;
        if error > 0 {
            self.shelves
                .record_missing_goods(row, error, index + 1, None);
            self.mistyped_receipts.push(MistypedReceipt {
                index,
                row,
                quantity,
                error,
            });
        }
    }

    /// Saves `operation`, which takes the quantities in `lines` from their rows. Returns whether the precheck accepts it.
    fn take_goods(&mut self, node: usize, operation: &Value, lines: &[(usize, u64)]) -> bool {
        let Some(index) = self.fleet.write_operation(node, operation) else {
            return false;
        };
        // Devices that lack the protection can take the same goods.
        let is_unprotected = self.has_unseen_stock && self.lacks_protection(node);
        let is_member = self.list_members().contains(&node);
        for &(row, quantity) in lines {
            self.shelves.record_outflow(index, row, quantity);
            if !is_member || is_unprotected || operation["override_escrow"] == true {
                self.shelves
                    .record_missing_goods(row, quantity, index, Some(index));
            }
        }
        true
    }

    fn count_shelf(&mut self, node: usize, row: usize) {
        let count = build_operation(
            "count",
            row,
            json!({"counted": self.shelves.quantities[row]}),
        );
        if let Some(index) = self.fleet.write_operation(node, &count) {
            self.shelves.record_count(index, row);
        }
    }

    /// Issues from one row, or from two in a batch.
    fn issue_goods(&mut self, node: usize, first_row: usize, max_quantity: u64) {
        let (mut operations, mut lines) = (Vec::new(), Vec::new());
        for row in (first_row..ROWS.len()).take(self.random.random_range(1..=2)) {
            let outflows = self
                .shelves
                .list_accepted_outflows(&mut self.fleet, node, row);
            if let Some((name, limit)) = outflows.choose(&mut self.random) {
                let (quantity, is_completed) =
                    (max_quantity.min(*limit), self.random.random_bool(0.4));
                let fields =
                    json!({"quantity": quantity, "reservation": name, "completed": is_completed});
                operations.push(build_operation("issue", row, fields));
                lines.push((row, quantity));
            }
        }
        match &operations[..] {
            [] => false,
            [issue] => self.take_goods(node, issue, &lines),
            _ => self.take_goods(
                node,
                &json!({"type": "batch", "operations": operations}),
                &lines,
            ),
        };
    }

    /// Receives the oldest shipment from `south` at `north`, or else dispatches one.
    fn ship_goods(&mut self, node: usize, quantity: u64) {
        if let Some((receipt, quantity)) = self.deliveries.first() {
            if self.fleet.write_operation(node, receipt).is_some() {
                self.shelves.quantities[0] += quantity;
                self.deliveries.remove(0);
            }
            return;
        }
        let mut operation = json!({"type": "shipment.dispatch", "shipment": format!("trip-{}", self.fleet.entries.len()),
            "from": "south", "to": "north", "lines": [{"item": ITEM, "lot": "A", "quantity": quantity}]});
        if quantity <= self.shelves.quantities[2]
            && self.take_goods(UNLIMITED_DEVICE, &operation, &[(2, quantity)])
        {
            (operation["type"], operation["site"]) = ("shipment.receive".into(), "north".into());
            operation["lines"][0]["expected"] = quantity.into();
            self.deliveries.push((operation, quantity));
        }
    }

    /// Amends a mistyped receipt, or else corrects a conflict of goods.
    fn decide_entry(&mut self, node: usize) {
        if let Some(&MistypedReceipt {
            index,
            row,
            quantity,
            error,
        }) = self.mistyped_receipts.first()
        {
            let amendment = json!({"type": "entry.amend", "id": build_id(index).to_string(), "item": ITEM, "lot": ROWS[row].1, "quantity": quantity});
            if let Some(amendment) = self.fleet.write_operation(node, &amendment) {
                self.shelves
                    .record_amendment(row, index + 1, error, amendment);
                self.mistyped_receipts.remove(0);
            }
            return;
        }
        let view = self.fleet.read_view(node);
        let is_conflict = |&index: &usize| {
            view.rows
                .rows()
                .contains_key(&Conflict::encode_key(build_id(index))[..])
        };
        let conflicts = Vec::from_iter(view.entries.iter().copied().filter(is_conflict));
        if let Some(&index) = conflicts.choose(&mut self.random) {
            let correction = json!({"type": "conflict.correct", "id": build_id(index).to_string()});
            self.fleet.write_operation(node, &correction);
        }
    }

    fn restore_node(&mut self, node: usize, backup: Disk) {
        let disks = &self.fleet.disks;
        let is_forgotten = |index: &&usize| {
            self.fleet.entries[**index].writer == node && !disks[LEADER].entries.contains(index)
        };
        (self.forgotten_entries).extend(
            disks[node]
                .entries
                .difference(&backup.entries)
                .filter(is_forgotten),
        );
        self.fleet.restore_disk(node, backup);
    }

    fn toggle_role(&mut self, node: usize) {
        let writers = self.fleet.list_writers();
        if self
            .fleet
            .checkpoints
            .last()
            .unwrap()
            .get_roles(node)
            .is_empty()
        {
            return;
        }
        if !writers.contains(&node) {
            self.fleet.set_writer_role(node, true);
        } else if writers.len() > NODE_COUNT - 3 {
            self.fleet.set_writer_role(node, false);
            self.demotion_counts[node] = self.fleet.checkpoints.len() - 1;
        }
    }

    /// Lets `nodes` exchange their entries and plan, without a hub.
    fn run_lan_round(&mut self, nodes: &[usize]) {
        for &node in nodes {
            for &peer in nodes {
                self.fleet.send_entries(peer, node, usize::MAX);
            }
            self.fleet.run_incremental_planner(node);
        }
    }

    /// Fails unless one device of `north` can get its first shelf from the other writers.
    fn check_demand(&mut self) -> Result<(), String> {
        let (writers, quantity) = (self.fleet.list_writers(), self.shelves.quantities[0]);
        let devices = Vec::from_iter(
            NORTH_DEVICES
                .into_iter()
                .filter(|node| writers.contains(node)),
        );
        let Some(&node) = devices.choose(&mut self.random).filter(|_| quantity > 0) else {
            return Ok(());
        };
        self.fleet.run_until_idle()?;
        self.fleet.waiting_operations[node] =
            Some(build_operation("issue", 0, json!({"quantity": quantity})));
        (0..DEMAND_ROUND_COUNT).for_each(|_| self.run_lan_round(&writers));
        self.check_spenders()?;
        let outflows = (self.shelves).list_accepted_outflows(&mut self.fleet, node, 0);
        self.fleet.shortages[node].clear();
        match outflows == [(None, quantity)] {
            true => Ok(()),
            false => Err(format!(
                "node {node} demands {quantity}, and gets {outflows:?}"
            )),
        }
    }

    fn run_action(&mut self, action: Action) {
        let [node, peer] = [(); 2].map(|()| self.random.random_range(0..NODE_COUNT));
        let (admin, follower) = (
            node % HUB_COUNT,
            self.random.random_range(LEADER + 1..NODE_COUNT),
        );
        let (row, quantity) = (
            *[0, 0, 0, 1, 2].choose(&mut self.random).unwrap(),
            self.random.random_range(1..=12),
        );
        let site = ["north", "east"][quantity as usize % 2];
        let limit = json!({"type": "member.set_sites", "member": format_name(SPARE_DEVICE), "sites": [site]});
        let is_replaced = !self
            .fleet
            .checkpoints
            .last()
            .unwrap()
            .get_roles(SPARE_DEVICE)
            .is_empty();
        match action {
            Action::ToggleRole if self.is_excluded(action, follower) => {}
            _ if self.is_excluded(action, node) => {}
            Action::Replace | Action::FailJoin if is_replaced => {}
            Action::Replace => {
                self.fleet.replace_device(&limit);
                self.demotion_counts[REPLACED_DEVICE] = self.fleet.checkpoints.len() - 2;
            }
            Action::FailJoin => self.fleet.start_join(admin, SPARE_DEVICE, &limit),
            Action::Raise => self.raise_rules(),
            Action::Demand => {
                let issue = build_operation("issue", row, json!({"quantity": 2 * quantity}));
                self.fleet.waiting_operations[node] = Some(issue);
                self.fleet.run_incremental_planner(node);
                // The demand proceeds with some holders, and is interrupted at any step.
                let nodes = [peer, follower, node];
                (0..self.random.random_range(0..4)).for_each(|_| self.run_lan_round(&nodes));
            }
            Action::Withdraw => self.fleet.shortages[node].clear(),
            Action::JoinLan => {
                let nodes = NORTH_DEVICES.map(|device| if device == peer { node } else { device });
                (0..=quantity % 4).for_each(|_| self.run_lan_round(&nodes));
            }
            Action::ToggleLan => {
                let setting =
                    &mut self.fleet.site_settings[NORTH_DEVICES[peer % NORTH_DEVICES.len()]];
                *setting = Some(site);
            }
            Action::Send => {
                let tail_length = *[usize::MAX, usize::MAX, 1, 2, 4]
                    .choose(&mut self.random)
                    .unwrap();
                self.fleet.send_entries(node, peer, tail_length);
            }
            Action::Connect => self.fleet.connect_nodes(&[follower]),
            Action::Synchronize => self.fleet.connect_nodes(&self.fleet.list_writers()),
            Action::Confirm => self.fleet.confirm_entries(),
            Action::Plan => [node, peer]
                .into_iter()
                .for_each(|node| self.fleet.run_planner(node)),
            Action::Receive => self.receive_goods(node, row, quantity, 0),
            Action::Mistype => self.receive_goods(node, row, quantity, 3 * quantity),
            Action::Issue => self.issue_goods(node, row, quantity),
            Action::Count => self.count_shelf(node, row),
            Action::Reserve => {
                let name = format!("order-{}", self.fleet.entries.len());
                let fields = json!({"reservation": name, "quantity": quantity.div_ceil(2), "holder": format_name(peer)});
                // Only the owner's precheck accepts it.
                let reservation = build_operation("reserve", row, fields);
                (0..NODE_COUNT).find_map(|node| self.fleet.write_operation(node, &reservation));
            }
            Action::Release => {
                let reservations = list_named_reservations(&self.fleet.read_view(node));
                if let Some((name, _)) = reservations.choose(&mut self.random) {
                    self.fleet.write_operation(
                        node,
                        &json!({"type": "stock.release", "reservation": name}),
                    );
                }
            }
            Action::Decide => self.decide_entry(node),
            Action::BackUp => self.backups[follower] = self.fleet.disks[follower].clone(),
            Action::Steal => {
                let quantity = quantity.min(self.shelves.quantities[row]);
                self.fleet
                    .trace
                    .push(format!("{quantity} of {:?} are stolen", ROWS[row]));
                self.shelves.quantities[row] -= quantity;
                self.shelves
                    .record_missing_goods(row, quantity, self.fleet.entries.len(), None);
            }
            Action::Override => {
                let issue = build_operation(
                    "issue",
                    row,
                    json!({"quantity": quantity, "override_escrow": true}),
                );
                self.take_goods(node, &issue, &[(row, quantity)]);
            }
            Action::Dispatch => self.ship_goods(node, quantity.div_ceil(3)),
            Action::ToggleHold => {
                let hold = json!({"type": "lot.hold", "hold": "recall", "item": ITEM, "lot": "A"});
                if self.fleet.write_operation(admin, &hold).is_none() {
                    self.write_policy(admin, json!({"type": "lot.release", "hold": "recall"}));
                }
            }
            Action::SetOwner => self.set_owner(admin, row),
            Action::ToggleSite => self.set_site(admin, [2, REPLACED_DEVICE][peer % 2], site),
            Action::ToggleRole => self.toggle_role(follower),
            Action::Restore => self.restore_node(follower, self.backups[follower].clone()),
            Action::Wipe => {
                // Like a backup, the view has the protection once every member has had it.
                let disk = self.fleet.copy_confirmed_view(peer);
                let is_protection =
                    |&index: &usize| self.fleet.entries[index].json["protected"] == true;
                match self.list_members().contains(&peer) && disk.entries.iter().any(is_protection)
                {
                    true => self.restore_node(follower, disk),
                    false => self.restore_node(follower, self.fleet.copy_confirmed_view(LEADER)),
                }
            }
            Action::ToggleClock => self.fleet.clock_errors_ms[follower] ^= 200 * DAY_MS,
            Action::StartPeriod => self.fleet.start_period(),
        }
    }

    /// Ends all that may rightly keep stock from being issued, and counts each row.
    fn end_restrictions(&mut self) -> Result<(), String> {
        self.fleet.clock_errors_ms = [0; _];
        self.fleet.shortages = Default::default();
        self.fleet.waiting_operations = Default::default();
        self.write_policy(LEADER, json!({"type": "lot.release", "hold": "recall"}));
        for node in NORTH_DEVICES {
            self.set_site(LEADER, node, "north");
        }
        self.fleet.run_until_idle()?;
        for (name, _) in list_named_reservations(&self.fleet.read_view(LEADER)) {
            let release = json!({"type": "stock.release", "reservation": name});
            (self.fleet.list_writers().into_iter())
                .find_map(|node| self.fleet.write_operation(node, &release))
                .ok_or(format!("no node can release {name}"))?;
        }
        self.fleet.run_until_idle()?;
        (0..ROWS.len()).for_each(|row| self.count_shelf(LEADER, row));
        Ok(())
    }

    /// Returns the writers that work at `site`: its devices, or else the hubs, and the owner that an admin has named.
    fn list_site_members(&mut self, site: &str) -> Vec<usize> {
        let site_row = query::get_site(&self.fleet.read_view(LEADER).rows, site).unwrap();
        let is_device =
            |name: &String| (HUB_COUNT..NODE_COUNT).any(|node| format_name(node) == *name);
        // A device remains the owner while its successor cannot write.
        let owner = site_row.and_then(|row| {
            row.previous_escrow_owner
                .filter(is_device)
                .or(row.escrow_owner)
        });
        let mut writers = self.fleet.list_writers();
        let has_south_device = writers.contains(&UNLIMITED_DEVICE);
        writers.retain(|&node| {
            owner == Some(format_name(node))
                || match site {
                    "north" => NORTH_DEVICES.contains(&node),
                    _ => node == UNLIMITED_DEVICE || (node < HUB_COUNT && !has_south_device),
                }
        });
        writers
    }

    /// Fails unless the connected members of each site can issue exactly what its shelves have.
    fn spend_shelves(&mut self) -> Result<(), String> {
        while self.shelves.quantities.iter().any(|&quantity| quantity > 0) {
            self.fleet.run_until_idle()?;
            self.check_spenders()?;
            for (row, (site, _)) in ROWS.into_iter().enumerate() {
                let old_quantity = self.shelves.quantities[row];
                for node in self.list_site_members(site) {
                    let outflows = self
                        .shelves
                        .list_accepted_outflows(&mut self.fleet, node, row);
                    if outflows.is_empty()
                        && node >= HUB_COUNT
                        && old_quantity >= MIN_DIVIDED_QUANTITY
                    {
                        return Err(format!(
                            "node {node} has no part of {old_quantity} of {:?}",
                            ROWS[row]
                        ));
                    }
                    for (_, quantity) in outflows {
                        self.take_goods(
                            node,
                            &build_operation("issue", row, json!({"quantity": quantity})),
                            &[(row, quantity)],
                        );
                    }
                }
                if old_quantity > 0 && self.shelves.quantities[row] == old_quantity {
                    return Err(format!(
                        "nobody can issue the last {old_quantity} of {:?}",
                        ROWS[row]
                    ));
                }
            }
        }
        Ok(())
    }
}
