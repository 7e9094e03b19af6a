//! A view that prepares and applies JSON operations as a node does. A clone of it is an offline device.

use std::cell::Cell;
use std::collections::BTreeMap;

use kumo_chain::{Change, Member, Membership, Role};
use kumo_ledger::rows::{RecountCauses, StockRow, Table, TransitRow, decode_record};
use kumo_ledger::{
    Ledger, RULES_VERSION, format_operation, parse_operation, parse_recorded_operation,
};
use kumo_log::{EntryId, LogId, PublicKey};
use kumo_view::reference::Replay;
use kumo_view::{
    Application, Conflict, Context, OrderedOperation, Periods, Raise, Refusal, RequestPart,
    RowVisitor, Rows, ViewError, Writer, WriterView,
};
use serde_json::{Value, json};

pub const APPLIED: &str = "applied";
/// 2027-01-09T12:00:00Z.
const START_TIME_MS: i64 = 1_799_496_000_000;

/// An operation as its writer signed it.
#[derive(Clone)]
pub struct Signed {
    pub id: EntryId,
    pub bytes: Vec<u8>,
    pub refusal: Option<Refusal>,
    pub may_be_duplicate: bool,
    writer: String,
    key: PublicKey,
    timestamp_ms: i64,
    checkpoint_count: u64,
    is_applied_by_writer: bool,
}

impl Signed {
    pub fn to_json(&self) -> Value {
        serde_json::from_str(format_operation(&self.bytes).get()).unwrap()
    }
}

#[derive(Clone)]
pub struct View {
    pub replay: Replay<'static>,
    pub timestamp_ms: i64,
    pub clock_offset_ms: i64,
    pub clock_error_ms: u64,
    pub has_precheck: bool,
    /// Whether the next entries are those of a merged chain.
    pub is_merging_chain: bool,
    pub writer_role_start: u64,
    pub lost_attempt_time_ms: Option<i64>,
    /// The request that the next entries carry under rules versions 3 and 4.
    pub request: Option<RequestPart>,
    pub revoked_writer: Option<&'static str>,
    /// A name that it lacks has the default key.
    pub membership: Membership,
    confirmed: Replay<'static>,
    history: BTreeMap<EntryId, OrderedOperation>,
    rules_version: u32,
    /// The checkpoint count at which the current rules start: 0, or 1 after a raise.
    rules_start: u64,
    /// 0 under earlier rules, and then the period plus `rules_start`.
    checkpoint_count: u64,
    /// The checkpoint count after the last waiver.
    gap_end: u64,
}

impl View {
    pub fn new() -> Self {
        Self::with_version(RULES_VERSION)
    }

    pub fn with_version(rules_version: u32) -> Self {
        let replay = Replay::new(&Ledger).with_rules_version(rules_version);
        Self {
            confirmed: replay.clone(),
            replay,
            timestamp_ms: START_TIME_MS,
            clock_offset_ms: 0,
            clock_error_ms: 0,
            has_precheck: true,
            is_merging_chain: false,
            writer_role_start: 0,
            lost_attempt_time_ms: None,
            request: None,
            revoked_writer: None,
            membership: Membership::default(),
            history: BTreeMap::new(),
            rules_version,
            rules_start: (rules_version < kumo_ledger::FIRST_PERIOD_RULES_VERSION).into(),
            checkpoint_count: 0,
            gap_end: 0,
        }
    }

    /// Adds `quantity` of rice at the site `north`.
    pub fn with_stock(mut self, quantity: u64) -> Self {
        self.write("ana", build_stock("receive", json!({"quantity": quantity})));
        self
    }

    /// The writers `admin` and `admin-2` are admins, and `hub` is a confirmer.
    pub fn build_writer(&self, name: &str) -> Writer {
        Writer {
            is_admin: name.starts_with("admin"),
            is_confirmer: name == "hub",
            is_revoked: self.revoked_writer == Some(name),
            periods: Periods::from_starts(self.rules_start..=self.checkpoint_count)
                .with_gap(self.gap_end),
            ..Writer::new(
                (self.membership.find_member(name))
                    .map_or_else(PublicKey::default, |member| member.key),
                name,
                self.rules_version,
            )
        }
    }

    pub fn sign_bytes(&self, writer: &str, mut bytes: Vec<u8>) -> Signed {
        // Each test has its own thread, so its ids do not depend on other tests.
        thread_local!(static NEXT_INDEX: Cell<u64> = const { Cell::new(0) });
        let id = EntryId {
            log: LogId([0xab; 16]),
            index: NEXT_INDEX.replace(NEXT_INDEX.get() + 1),
        };
        let writer = self.build_writer(writer);
        bytes = self
            .request
            .and_then(|request| Ledger.attach_request(&bytes, request, &writer))
            .unwrap_or(bytes);
        bytes = Ledger
            .normalize_operation(&bytes, &self.replay, &|_| false)
            .unwrap()
            .unwrap_or(bytes);
        let view = WriterView {
            has_precheck: self.has_precheck,
            clock_offset_ms: self.clock_offset_ms,
            membership: &self.membership,
            can_write: &|name| self.revoked_writer != Some(name),
            lost_attempt_time_ms: self.lost_attempt_time_ms,
            lost_attempt_checkpoint_count: 0,
            corrected_time_ms: None,
            has_ambiguous_dates: false,
            clock_error_ms: self.clock_error_ms,
            may_lack_own_writes: false,
            restrictions: &[],
            writer_role_start: self.writer_role_start,
            has_unconfirmed_clock: false,
            latest: self,
            confirmed: &self.confirmed,
            read_operation: &|id| Ok(self.history.get(&id).cloned()),
        };
        let context = Context {
            timestamp_ms: self.timestamp_ms,
            ..Context::new(id, &writer)
        };
        let preparation = self.replay.prepare_entry(&context, &bytes, view).unwrap();
        Signed {
            id,
            bytes: preparation.operation.unwrap_or(bytes),
            refusal: preparation.refusal,
            may_be_duplicate: false,
            key: writer.key,
            writer: writer.name,
            timestamp_ms: self.timestamp_ms,
            checkpoint_count: self.checkpoint_count.max(self.gap_end),
            is_applied_by_writer: false,
        }
    }

    /// Prepares `operation`, and checks that its JSON in history has all of its bytes.
    fn sign(&self, writer: &str, operation: Value) -> Signed {
        let signed = self.sign_bytes(
            writer,
            match [
                "stock.reconcile",
                "clock.verify",
                "escrow.grant",
                "escrow.return",
            ]
            .iter()
            .any(|name| operation["type"] == *name)
            {
                true => parse_recorded_operation(operation.to_string().as_bytes()).unwrap(),
                false => parse_operation(operation.to_string().as_bytes()).unwrap(),
            },
        );
        let json = format_operation(&signed.bytes);
        assert_eq!(
            parse_recorded_operation(json.get().as_bytes()).as_ref(),
            Ok(&signed.bytes),
            "{json}"
        );
        signed
    }

    /// Saves `operation` without the precheck, and returns its outcome.
    pub fn force(&mut self, writer: &str, operation: Value) -> (Signed, &'static str) {
        let mut signed = self.sign(writer, operation);
        let outcome = self.merge(&signed);
        signed.is_applied_by_writer = outcome == APPLIED;
        (signed, outcome)
    }

    /// Saves an operation that must pass the precheck.
    #[track_caller]
    pub fn write(&mut self, writer: &str, operation: Value) -> Signed {
        let (signed, outcome) = self.force(writer, operation);
        assert_eq!((outcome, &signed.refusal), (APPLIED, &None));
        signed
    }

    /// Saves an operation on a device that has this view, and is offline.
    #[track_caller]
    pub fn write_offline(&self, writer: &str, operation: Value) -> Signed {
        self.clone().write(writer, operation)
    }

    /// Asserts that the precheck refuses `operation` for `reason`, and returns its message.
    #[track_caller]
    pub fn assert_refused(&self, writer: &str, operation: Value, reason: &str) -> String {
        let refusal = self
            .sign(writer, operation)
            .refusal
            .expect("the precheck passed");
        assert_eq!(refusal.reason.name(), reason, "{}", refusal.message);
        refusal.message
    }

    /// Applies the next entry of the order. Returns [`APPLIED`] or the reason.
    pub fn merge(&mut self, signed: &Signed) -> &'static str {
        let mut writer = self.build_writer(&signed.writer);
        writer.is_revoked |=
            (self.membership.get_member(&signed.key)).is_some_and(|member| member.roles.is_empty());
        writer.key = signed.key;
        if self.is_merging_chain {
            writer.periods = writer.periods.with_gap(u64::MAX);
        }
        let Signed {
            timestamp_ms,
            checkpoint_count,
            may_be_duplicate,
            ..
        } = *signed;
        let context = Context {
            timestamp_ms,
            checkpoint_count,
            may_be_duplicate,
            ..Context::new(signed.id, &writer)
        };
        let outcome =
            self.replay
                .apply_operation(&context, &signed.bytes, signed.is_applied_by_writer);
        self.history.insert(
            signed.id,
            OrderedOperation {
                bytes: signed.bytes.clone(),
                writer: writer.key,
                checkpoint_count,
                timestamp_ms: context.timestamp_ms,
                outcome,
            },
        );
        outcome.reason().map_or(APPLIED, |reason| reason.name())
    }

    pub fn is_guaranteed(&self, signed: &Signed) -> bool {
        let writer = self.build_writer(&signed.writer);
        Ledger
            .is_guaranteed(
                &signed.bytes,
                &Context::new(signed.id, &writer),
                &self.confirmed,
            )
            .unwrap()
    }

    /// Applies the `escrow.transfer` of `north` that the node of `writer` would save, and returns its outcome.
    pub fn transfer_escrow(
        &mut self,
        writer: &str,
        [previous_owner, owner]: [&str; 2],
    ) -> &'static str {
        let json = json!({"type": "escrow.transfer", "site": "north", "previous_owner": previous_owner, "owner": owner, "previous_grant": 0});
        let bytes = parse_recorded_operation(json.to_string().as_bytes()).unwrap();
        self.merge(&self.sign_bytes(writer, bytes))
    }

    /// Passes `north` from the default owner `admin` to `owner`, and confirms that.
    pub fn set_escrow_owner(&mut self, owner: &str) {
        self.write(
            "admin",
            json!({"type": "site.set", "site": "north", "escrow_owner": owner}),
        );
        assert_eq!(self.transfer_escrow("admin", ["admin", owner]), APPLIED);
        self.confirm_entries();
    }

    /// Enrols the hub `admin`, and the device `name` with the key of `seed`. That replaces a member of its name.
    pub fn enrol_device(&mut self, name: &str, seed: u8) {
        let admin = Member {
            roles: [Role::Writer, Role::Admin, Role::Confirmer].into(),
            ..build_member("admin", 0)
        };
        let mut changes = Vec::from_iter(
            (self.membership.find_member(name)).map(|_| Change::Remove(name.into())),
        );
        changes.extend([admin, build_member(name, seed)].map(Change::Put));
        self.membership = self
            .membership
            .apply(&changes, self.checkpoint_count)
            .unwrap();
    }

    /// Saves what `admin` does before it enrols the key of `seed` as `name`, with an invitation for `site`.
    pub fn start_join(&mut self, name: &str, seed: u8, site: Option<&str>) -> Vec<Signed> {
        self.start_join_with(name, seed, site, false)
    }

    pub fn start_join_with(
        &mut self,
        name: &str,
        seed: u8,
        site: Option<&str>,
        is_repeated: bool,
    ) -> Vec<Signed> {
        let operations = site.map(|site| {
            let json = json!({"type": "member.set_sites", "member": name, "sites": [site]});
            parse_operation(json.to_string().as_bytes()).unwrap()
        });
        let operations = Ledger.prepare_enrolment(
            Vec::from_iter(operations),
            &build_member(name, seed),
            is_repeated,
            &self.replay,
        );
        Vec::from_iter(operations.unwrap().into_iter().map(|bytes| {
            let mut signed = self.sign_bytes("admin", bytes);
            signed.is_applied_by_writer = true;
            assert_eq!(self.merge(&signed), APPLIED);
            signed
        }))
    }

    pub fn join_device(&mut self, name: &str, seed: u8, site: Option<&str>) {
        self.start_join(name, seed, site);
        self.enrol_device(name, seed);
    }

    /// Runs the planner of each member in `names` until all are idle.
    pub fn run_planners(&mut self, names: &[&str]) {
        for _ in 0..8 {
            let entry_count = self.history.len();
            for name in names {
                let writer = self.build_writer(name);
                let plan = Ledger.plan_automatic_writes(
                    self,
                    &self.membership,
                    &writer,
                    self.writer_role_start,
                    self.timestamp_ms,
                );
                for bytes in plan.unwrap() {
                    let signed = self.sign_bytes(name, bytes);
                    assert_eq!((self.merge(&signed), signed.refusal), (APPLIED, None));
                }
                self.confirm_entries();
            }
            if self.history.len() == entry_count {
                return;
            }
        }
        panic!("the planners keep writing");
    }

    pub fn confirm_entries(&mut self) {
        self.confirmed = self.replay.clone();
    }

    pub fn start_periods(&mut self, period_count: u64) {
        self.checkpoint_count += period_count;
        self.replay.collect_garbage(&self.build_writer("hub"));
    }

    /// Confirms a waiver in the current period.
    pub fn add_gap(&mut self) {
        self.gap_end = self.gap_end.max(self.checkpoint_count) + 1;
    }

    pub fn raise_rules(&mut self) {
        let old_version = std::mem::replace(&mut self.rules_version, RULES_VERSION);
        self.replay.migrate_rows(Raise {
            old_version,
            new_version: RULES_VERSION,
            last_period: 0,
        });
        if old_version < kumo_ledger::FIRST_PERIOD_RULES_VERSION {
            self.start_periods(1);
        }
        self.confirm_entries();
    }

    pub fn get_value(&self, table: Table, names: &[&str]) -> Option<&[u8]> {
        let names: Vec<_> = names.iter().map(|name| name.as_bytes()).collect();
        self.replay
            .rows()
            .get(&table.encode_key(&names))
            .map(Vec::as_slice)
    }

    pub fn get_row(&self, names: [&str; 3]) -> StockRow {
        self.get_value(Table::Stock, &names)
            .map_or(StockRow::new(0), |value| StockRow::decode(value).unwrap())
    }

    /// Returns the balance of rice at `site`, and why it needs a recount.
    pub fn get_state(&self, site: &str) -> (i64, RecountCauses) {
        let row = self.get_row([site, "rice", ""]);
        (row.balance, row.recount_causes())
    }

    /// Returns the balance of rice at `north` and at `south`, neither of which may be flagged.
    #[track_caller]
    pub fn get_exact_balances(&self) -> [i64; 2] {
        let states = ["north", "south"].map(|site| self.get_state(site));
        assert!(
            states.iter().all(|(_, causes)| causes.is_empty()),
            "{states:?}"
        );
        states.map(|(balance, _)| balance)
    }

    pub fn list_transit(&self, name: &str) -> Vec<i64> {
        let row = self
            .get_value(Table::Transit, &[name])
            .map(|value| TransitRow::decode(value).unwrap());
        row.unwrap_or_default()
            .lines
            .iter()
            .map(|line| line.quantity)
            .collect()
    }

    /// Returns the rice that was lost on its way to `south`.
    pub fn get_loss(&self) -> Option<i64> {
        self.get_value(Table::Loss, &["south", "rice", ""])
            .map(|value| decode_record(value).unwrap())
    }

    pub fn is_conflict(&self, signed: &Signed) -> bool {
        self.replay
            .rows()
            .contains_key(&Conflict::encode_key(signed.id)[..])
    }

    /// Returns the first byte of each of the ledger's keys.
    pub fn list_tables(&self) -> String {
        self.replay
            .rows()
            .keys()
            .map(|key| char::from(key[0]))
            .filter(char::is_ascii)
            .collect()
    }
}

impl Rows for View {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        self.replay.get(key)
    }

    fn scan(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut RowVisitor<'_>,
    ) -> Result<(), ViewError> {
        self.replay.scan(start, end, visit)
    }

    fn find_rules_version(&self) -> Option<u32> {
        self.replay.find_rules_version()
    }
}

fn build_member(name: &str, seed: u8) -> Member {
    Member {
        name: name.into(),
        key: kumo_log::Keypair::from_seed([seed; 32]).public_key(),
        roles: [Role::Writer].into(),
    }
}

pub fn merge_objects(mut object: Value, fields: Value) -> Value {
    object
        .as_object_mut()
        .unwrap()
        .extend(fields.as_object().unwrap().clone());
    object
}

/// Builds `stock.{verb}` of rice at the site `north`.
pub fn build_stock(verb: &str, fields: Value) -> Value {
    merge_objects(
        json!({"type": format!("stock.{verb}"), "site": "north", "item": "rice"}),
        fields,
    )
}

pub fn build_issue(quantity: u64) -> Value {
    build_stock("issue", json!({"quantity": quantity}))
}

pub fn build_count(counted: u64) -> Value {
    build_stock("count", json!({"counted": counted}))
}

/// Builds `handoff.{verb}` of rice from `north` to `south`.
pub fn build_handoff(verb: &str, name: &str, quantity: u64) -> Value {
    json!({"type": format!("handoff.{verb}"), "handoff": name, "from": "north", "to": "south", "item": "rice", "quantity": quantity})
}

/// Builds `handoff.{verb}` with nothing but its name.
pub fn build_handoff_end(verb: &str, name: &str) -> Value {
    json!({"type": format!("handoff.{verb}"), "handoff": name})
}

pub fn build_decision(operation_type: &str, target: &Signed) -> Value {
    json!({"type": operation_type, "id": target.id.to_string()})
}

pub fn build_batch(operations: impl IntoIterator<Item = Value>) -> Value {
    json!({"type": "batch", "operations": operations.into_iter().collect::<Value>()})
}
