//! Devices that write on their own views, and merge each other's entries.

mod cards;

use std::collections::BTreeMap;
use std::rc::Rc;

use kumo_ledger_frozen::query::{
    self, ConflictGroupItem, ConflictItem, GroupAction, HandoffItem, StockItem,
};
use kumo_ledger_frozen::{Ledger, format_operation, parse_operation, parse_recorded_operation};
use kumo_log::{EntryId, LogId, PublicKey};
use kumo_view::reference::Replay;
use kumo_view::{Application, Context, Outcome, RequestPart, Writer};
use serde_json::json;
use xxhash_rust::xxh3::Xxh3;

use super::fixture::{ALL, APPLIED};

pub struct Entry {
    id: EntryId,
    writer: &'static str,
    timestamp: i64,
    /// The length of each log in the writer's view.
    dependencies: BTreeMap<LogId, usize>,
    bytes: Vec<u8>,
    writer_applied: bool,
}

#[derive(Clone, Copy, Default)]
pub struct WriteOptions {
    pub skips_precheck: bool,
    pub idempotency_key: Option<u128>,
}

/// Orders the entries that it holds by causality, then by timestamp, as a node without a hub does.
#[derive(Clone)]
pub struct Device {
    pub name: &'static str,
    /// The timestamp of the next entry.
    pub clock: i64,
    /// The version for the entries after `confirmed`.
    pub rules_version: u32,
    /// The member whose entries after `confirmed` are `writer_revoked`.
    pub revoked_name: Option<&'static str>,
    /// The number of changes to those two fields that reach other devices with the entries.
    change_count: u32,
    /// Selects the device's log.
    pub incarnation: u8,
    pub replay: Replay<'static>,
    logs: BTreeMap<LogId, Vec<Rc<Entry>>>,
    /// Each entry with its writer and outcome.
    order: Vec<(Rc<Entry>, Rc<Writer>, Outcome)>,
    confirmed_length: usize,
}

impl Device {
    /// The device `hub` is an admin.
    pub fn new(name: &'static str, rules_version: u32) -> Self {
        Self {
            name,
            clock: 0,
            rules_version,
            revoked_name: None,
            change_count: 0,
            incarnation: 0,
            replay: Replay::new(&Ledger),
            logs: BTreeMap::new(),
            order: Vec::new(),
            confirmed_length: 0,
        }
    }

    /// Returns another device that holds the same entries.
    pub fn create_peer(&self, name: &'static str, clock: i64) -> Self {
        Self {
            name,
            clock,
            ..self.clone()
        }
    }

    /// Writes an operation that the view must apply.
    #[track_caller]
    pub fn write(&mut self, operation: impl ToString) -> EntryId {
        self.try_write(operation).unwrap()
    }

    /// Writes an operation, unless the view rejects it for the returned reason.
    pub fn try_write(&mut self, operation: impl ToString) -> Result<EntryId, &'static str> {
        self.write_with_options(operation, WriteOptions::default())
    }

    pub fn write_with_options(
        &mut self,
        operation: impl ToString,
        options: WriteOptions,
    ) -> Result<EntryId, &'static str> {
        self.write_bytes(
            &parse_operation(operation.to_string().as_bytes()).unwrap(),
            options,
        )
    }

    fn build_writer(&self, name: &str) -> Rc<Writer> {
        Rc::new(Writer {
            is_admin: name == "hub",
            is_revoked: self.revoked_name == Some(name),
            ..Writer::new(PublicKey::default(), name, self.rules_version)
        })
    }

    pub fn write_bytes(
        &mut self,
        bytes: &[u8],
        options: WriteOptions,
    ) -> Result<EntryId, &'static str> {
        let mut log = LogId::default();
        log.0[..self.name.len()].copy_from_slice(self.name.as_bytes());
        log.0[15] = self.incarnation;
        let index = self.logs.get(&log).map_or(0, Vec::len) as u64;
        let (id, writer) = (EntryId { log, index }, &self.build_writer(self.name));
        if writer.is_revoked {
            return Err("not_writer");
        }
        let context = Context::new(id, writer);
        let keyed_bytes = options.idempotency_key.and_then(|key| {
            Ledger.attach_request(
                bytes,
                RequestPart {
                    request_hash: key.to_le_bytes(),
                    index: 0,
                },
                writer,
            )
        });
        let bytes = self
            .replay
            .prepare_operation(&context, keyed_bytes.as_deref().unwrap_or(bytes));
        let json = format_operation(&bytes);
        assert_eq!(
            parse_recorded_operation(json.get().as_bytes()).as_ref(),
            Ok(&bytes)
        );
        // From version 3 on, an entry can set flags although its writer sees it rejected.
        let previous_replay = (self.rules_version >= 3).then(|| self.replay.clone());
        let outcome = self.replay.apply_operation(&context, &bytes, false);
        if let Some(reason) = outcome.reason().filter(|_| !options.skips_precheck) {
            if let Some(replay) = previous_replay {
                self.replay = replay;
            }
            return Err(reason.name());
        }
        let entry = Rc::new(Entry {
            id,
            writer: self.name,
            timestamp: self.clock,
            dependencies: self
                .logs
                .iter()
                .map(|(log, entries)| (*log, entries.len()))
                .collect(),
            bytes,
            writer_applied: outcome.is_applied(),
        });
        self.logs.entry(log).or_default().push(entry.clone());
        self.order.push((entry, writer.clone(), outcome));
        Ok(id)
    }

    /// Fixes the present order. Only one device may confirm.
    pub fn confirm_order(&mut self) {
        self.confirmed_length = self.order.len();
    }

    /// Confirms the order, and then a change of the rules version or of the removed member.
    pub fn confirm_change(&mut self, rules_version: u32, revoked_name: Option<&'static str>) {
        self.confirm_order();
        (self.rules_version, self.revoked_name) = (rules_version, revoked_name);
        self.change_count += 1;
    }

    pub fn has_entry(&self, id: EntryId) -> bool {
        self.logs
            .get(&id.log)
            .is_some_and(|entries| id.index < entries.len() as u64)
    }

    /// Whether the receipt of the last entry, an applied `stock.issue` of this device, has `guaranteed`.
    pub fn is_last_issue_guaranteed(&self) -> bool {
        let (confirmed, tail) = self.order.split_at(self.confirmed_length);
        let mut replay = Replay::new(&Ledger);
        for (entry, writer, _) in confirmed {
            replay.apply_operation(
                &Context::new(entry.id, writer),
                &entry.bytes,
                entry.writer_applied,
            );
        }
        let has_rejected_draw = (tail.iter()).any(|(entry, _, outcome)| {
            entry.writer == self.name
                && !outcome.is_applied()
                && Ledger.may_use_escrow(&entry.bytes)
        });
        let (entry, writer, _) = tail.last().unwrap();
        !has_rejected_draw
            && Ledger
                .is_guaranteed(&entry.bytes, &Context::new(entry.id, writer), &replay)
                .unwrap()
    }

    pub fn pull_entries(&mut self, other: &Self) {
        if other.change_count > self.change_count {
            (self.change_count, self.rules_version, self.revoked_name) =
                (other.change_count, other.rules_version, other.revoked_name);
        }
        for (log, entries) in &other.logs {
            let own_entries = self.logs.entry(*log).or_default();
            own_entries.extend(entries.iter().skip(own_entries.len()).cloned());
        }
        let source = if other.confirmed_length > self.confirmed_length {
            other
        } else {
            &*self
        };
        let confirmed = source.order[..source.confirmed_length].to_vec();
        (self.replay, self.order) = (Replay::new(&Ledger), Vec::new());
        let mut lengths: BTreeMap<_, _> = self.logs.keys().map(|log| (*log, 0)).collect();
        for (entry, writer, _) in confirmed {
            *lengths.get_mut(&entry.id.log).unwrap() += 1;
            self.apply_entry(entry, writer);
        }
        self.confirm_order();
        while let Some(entry) = (self.logs.iter())
            .filter_map(|(log, entries)| entries.get(lengths[log]))
            .filter(|entry: &&Rc<Entry>| {
                entry
                    .dependencies
                    .iter()
                    .all(|(log, length)| lengths[log] >= *length)
            })
            .min_by_key(|entry| entry.timestamp)
        {
            *lengths.get_mut(&entry.id.log).unwrap() += 1;
            self.apply_entry(entry.clone(), self.build_writer(entry.writer));
        }
    }

    pub fn exchange_entries(&mut self, other: &mut Self) {
        self.pull_entries(other);
        other.pull_entries(self);
        assert!(self.replay.rows() == other.replay.rows());
    }

    fn apply_entry(&mut self, entry: Rc<Entry>, writer: Rc<Writer>) {
        let context = Context::new(entry.id, &writer);
        let outcome = self
            .replay
            .apply_operation(&context, &entry.bytes, entry.writer_applied);
        self.order.push((entry, writer, outcome));
    }

    /// Returns [`APPLIED`] or the reason.
    pub fn get_outcome(&self, id: EntryId) -> &'static str {
        let (_, _, outcome) = self
            .order
            .iter()
            .find(|(entry, ..)| entry.id == id)
            .unwrap();
        outcome.reason().map_or(APPLIED, |reason| reason.name())
    }

    /// Returns a checksum of each entry's bytes and outcome, and of the rows after it.
    #[allow(dead_code, reason = "`frozen` uses only one copy of this module")]
    pub fn compute_history_checksum(&self) -> u64 {
        let (mut checksum, mut replay) = (Xxh3::new(), Replay::new(&Ledger));
        for (entry, writer, outcome) in &self.order {
            let id = entry.id;
            replay.apply_operation(
                &Context::new(id, writer),
                &entry.bytes,
                entry.writer_applied,
            );
            checksum.update(&entry.bytes);
            checksum.update(
                outcome
                    .reason()
                    .map_or(APPLIED, |reason| reason.name())
                    .as_bytes(),
            );
            checksum.update(replay.compute_digest().view_hash.to_string().as_bytes());
        }
        checksum.digest()
    }

    pub fn correct_conflict(&mut self, id: impl ToString) {
        self.write(json!({"type": "conflict.correct", "id": id.to_string()}));
    }

    fn find_ended_offers(&self) -> query::EndedOffers {
        let mut offers = query::EndedOffers::new(&self.replay, self.rules_version).unwrap();
        for (position, (entry, _, outcome)) in
            (0..).zip(&self.order).filter(|_| self.rules_version >= 3)
        {
            offers.record_entry(entry.id, position, &entry.bytes, outcome.is_applied());
        }
        offers
    }

    /// Returns the number of entries written.
    pub fn correct_group(&mut self, id: impl ToString) -> usize {
        let id = id.to_string().parse().unwrap();
        let operations = query::build_group_operations(
            &self.replay,
            &self.find_ended_offers(),
            id,
            GroupAction::Correct,
            None,
            None,
        )
        .unwrap();
        for bytes in &operations {
            self.write_bytes(bytes, WriteOptions::default()).unwrap();
        }
        operations.len()
    }

    pub fn list_stock(&self) -> Vec<StockItem> {
        query::list_stock(&self.replay, None, None, ALL)
            .unwrap()
            .items
    }

    /// Formats each stock row as `SITE ITEM QUANTITY`, followed by `?` if it needs a recount.
    pub fn format_stock(&self) -> Vec<String> {
        let format_row = |row: StockItem| {
            let suffix = if row.needs_recount { "?" } else { "" };
            format!("{} {} {}{suffix}", row.site, row.item, row.quantity)
        };
        self.list_stock().into_iter().map(format_row).collect()
    }

    pub fn list_handoffs(&self) -> Vec<HandoffItem> {
        query::list_handoffs(&self.replay, ALL).unwrap().items
    }

    pub fn list_conflicts(&self) -> Vec<ConflictItem> {
        query::list_conflicts(&self.replay, None, None, ALL)
            .unwrap()
            .items
    }

    pub fn list_groups(&self) -> Vec<ConflictGroupItem> {
        query::list_conflict_groups(
            &self.replay,
            self.rules_version,
            &self.find_ended_offers(),
            None,
            None,
            ALL,
        )
        .unwrap()
        .items
    }
}

/// Runs `scenario` with a hub and a tablet that both show 100 rice at `north`, once for each merge order.
pub fn run_in_both_orders(scenario: impl Fn(&mut Device, &mut Device)) {
    for clock in [-1, 1] {
        let mut hub = Device::new("hub", super::RULES_VERSION);
        hub.write(super::stock::build_receipt(100));
        let mut tablet = hub.create_peer("tablet", clock);
        scenario(&mut hub, &mut tablet);
    }
}
