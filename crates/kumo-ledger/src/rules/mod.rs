//! What each operation reads, checks and writes. Times decide only flags, never an outcome or a balance.
//!
//! A failed check does not stop an [`Executor`]: it keeps the first reason and goes on, and the engine then discards
//! its writes. So every operation takes exactly the slots that [`declare_keys`] declared for it, in that order.

mod amendment;
mod count;
mod decision;
pub(crate) mod earlier;
mod escrow;
mod grants;
mod keys;
mod line_records;
mod loss;
mod movement;
mod order;
mod parts;
mod policy;
mod protection;
mod rejected_dispatch;
mod reservation;
mod task;
mod transit;
mod value;

use kumo_ledger_frozen::formats::Prefix;
use kumo_log::codec;
use kumo_view::{Context, Reason, Slot, Transaction};
use serde::{Deserialize, Serialize};

pub(crate) use self::decision::has_import_marker;
pub(crate) use self::keys::declare_keys;
pub(crate) use self::transit::compute_digests;
use crate::MAX_NAMED_VALUE_BYTES;
use crate::operation::{
    Action, EARLIER_RULES_PERIOD, Operation, get_writer_period, visit_entry, visit_operations_under,
};
use crate::reason::{NOT_FOUND, OVERFLOW};
use crate::rows::{
    PolicyCounts, RecountCauses, StockKey, StockRow, Table, WriterPeriod, decode_record,
};

/// Leaves room for 2^24 operations with a unique weight in one row's counter, which an entry records as a quantity.
const REPORT_HASH_BITS: u32 = 28;

/// Why an entry is executed.
#[derive(Clone, Copy, PartialEq)]
enum Mode {
    Apply,
    /// The writer's node applies a new entry. It checks a completed movement like a claim, and explains a failure.
    Precheck,
    /// The entry is rejected for this reason, so it changes only counters and flags.
    Reject(Reason),
}

/// What one operation did to the balance of one stock row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StockEffect {
    /// The operation's index in its batch.
    pub operation_index: usize,
    /// For a decision, the index in its target's operations.
    pub target_index: Option<usize>,
    /// The row's encoded key.
    pub key: Vec<u8>,
    /// The change of the shelf that a movement reports. For a count or a reconcile, it equals `applied_delta`.
    pub nominal_delta: i64,
    /// The change of the balance. It is 0 if a count includes the movement.
    pub applied_delta: i64,
    /// What a decision adds to the row's losses in transit.
    pub loss: i64,
    /// Whether a decision undoes all or a part of its target's movement.
    pub is_negation: bool,
    /// Whether it is only a `loss` by which the rules have amended what a receipt expected.
    pub is_remainder: bool,
}

/// A refusal describes this many lines, and counts the others.
const MAX_DESCRIBED_LINE_COUNT: usize = 20;

type ReceiptLookup<'a> = dyn Fn(kumo_log::EntryId, usize, &Operation<'_>) -> bool + 'a;

/// Executes the operations of one entry.
pub struct Executor<'a> {
    pub(crate) context: &'a Context<'a>,
    pub(crate) transaction: &'a mut dyn Transaction,
    /// If set, each change of a stock balance is appended to it.
    pub effects: Option<&'a mut Vec<StockEffect>>,
    /// Set by a caller that lacks the transit of some sites. Given a corrected conflict, and one of its operations with its
    /// index, it returns whether that is a receipt which the correction is known to post.
    pub(crate) is_receipt_posted: Option<&'a ReceiptLookup<'a>>,
    pub(crate) period: i64,
    bytes: &'a [u8],
    mode: Mode,
    /// Whether the entry is rejected although its writer saw it applied, and is no duplicate.
    is_overturned: bool,
    writer_period: WriterPeriod,
    /// Set on every row that the entry names.
    entry_causes: RecountCauses,
    /// What the current operation adds to the counter `reports` of each of its rows.
    report_weight: u64,
    operation_index: usize,
    /// The number of earlier operations that report goods, which is the current one's index in a decision's target.
    target_index: usize,
    /// The index of the next declared key, unless the current operation has declared none.
    next_slot: Option<usize>,
    policy_counts: Option<PolicyCounts>,
    /// Caches [`Self::has_expected_amendment`].
    has_expected_amendment: Option<bool>,
    /// The bytes of the values, transit rows and conflicts that the entry has read.
    read_bytes: usize,
    reason: Option<Reason>,
    /// The index of the operation that gave `reason`.
    failed_index: usize,
    message: String,
    /// For the precheck, the key of each protected row whose claim exceeds the writer's share, and who has the rest.
    pub(crate) share_advice: Vec<(Vec<u8>, String)>,
    /// For the precheck, the value of the entry's field [`PROTECTIONS`](crate::tag::PROTECTIONS).
    pub(crate) recorded_protections: Vec<[u8; 4]>,
    /// While the precheck checks an outflow of a completed movement, the key of its row. Otherwise it is empty.
    checked_outflow: Vec<u8>,
    /// The `operation_index` and `checked_outflow` of each refusal, if the first is that of such an outflow.
    refused_lines: std::collections::BTreeSet<(usize, Vec<u8>)>,
}

impl<'a> Executor<'a> {
    /// Returns an executor of the entry `bytes`, whose declared keys are the first slots of `transaction`.
    #[inline(always)]
    pub fn new(
        bytes: &'a [u8],
        context: &'a Context<'a>,
        transaction: &'a mut dyn Transaction,
    ) -> Self {
        let (recorded_period, period) = (get_writer_period(bytes), context.writer_period());
        let mut entry_causes = RecountCauses::empty();
        entry_causes.set(RecountCauses::POSSIBLE_RETRY, context.may_be_duplicate);
        Self {
            context,
            transaction,
            effects: None,
            is_receipt_posted: None,
            period: context.period(),
            bytes,
            mode: Mode::Apply,
            is_overturned: false,
            writer_period: WriterPeriod {
                period: period.min(recorded_period),
                is_outdated: recorded_period != period || context.is_outdated(),
            },
            entry_causes,
            report_weight: 1,
            operation_index: 0,
            target_index: 0,
            // An entry of an earlier version declares the keys of that version.
            next_slot: (recorded_period != EARLIER_RULES_PERIOD).then_some(0),
            policy_counts: None,
            has_expected_amendment: None,
            read_bytes: 0,
            reason: None,
            failed_index: 0,
            message: String::new(),
            share_advice: Vec::new(),
            recorded_protections: Vec::new(),
            checked_outflow: Vec::new(),
            refused_lines: Default::default(),
        }
    }

    /// Returns an executor for the operations of a new entry, which its caller passes one by one.
    pub(crate) fn new_precheck(
        context: &'a Context<'a>,
        transaction: &'a mut dyn Transaction,
    ) -> Self {
        Self {
            mode: Mode::Precheck,
            writer_period: WriterPeriod {
                period: context.period(),
                is_outdated: false,
            },
            next_slot: None,
            ..Self::new(&[], context, transaction)
        }
    }

    /// Executes every operation. The writes are those of an applied entry, even if it returns an error.
    #[inline(always)]
    pub fn apply_entry(&mut self) -> Result<(), Reason> {
        if Prefix::is_next(self.bytes) {
            self.record_earlier_request()?;
        }
        if self.writer_period.period < self.period - 1 {
            self.record_outdated_writer();
        }
        let mut is_escrowed = true;
        visit_entry::<true>(
            self.context.rules_version(),
            self.bytes,
            #[inline(always)]
            |operation| {
                is_escrowed &= operation.type_tag == crate::tag::STOCK_ISSUE
                    && (operation.observed.is_guaranteed || operation.observed.instance.is_some());
                self.execute_inline(operation);
            },
        )?;
        if is_escrowed && self.reason.is_none() {
            self.transaction.mark_escrowed();
        }
        self.reason.map_or(Ok(()), Err)
    }

    /// Counts the entry as rejected for `reason`, and flags what that leaves in doubt. Returns whether it is a conflict.
    pub fn record_rejection(&mut self, reason: Reason, is_applied_by_writer: bool) -> bool {
        let (mut has_goods, mut can_conflict) =
            (false, is_applied_by_writer && reason != Reason::DUPLICATE);
        let is_earlier = self.writer_period.period == EARLIER_RULES_PERIOD;
        let result =
            visit_operations_under(self.context.rules_version(), self.bytes, |operation| {
                has_goods |= operation.reports_goods();
                can_conflict &= match &operation.action {
                    // No row is flagged for such a decision, so it must be listed.
                    Action::Decide(decision) => {
                        is_earlier && reason == NOT_FOUND && !self.has_earlier_target(decision.id)
                    }
                    Action::Reconcile { .. }
                    | Action::TransferEscrow { .. }
                    | Action::Escrow(_)
                    | Action::VerifyClock => false,
                    // The escrow owner's node writes these again by itself.
                    Action::Reserve {
                        reservation,
                        stock,
                        holder,
                        ..
                    } => !self.is_share(reservation, *holder, *stock),
                    Action::SetPolicy(_) if self.is_statement(operation) => false,
                    // An invitation's limit is rejected only if its join has failed.
                    Action::SetPolicy(crate::operation::Policy::SetMemberSites { .. }) => {
                        !self.has_rules_6() || operation.observed.counter.is_none()
                    }
                    Action::ReleaseReservation(_) => {
                        operation.note != Some(crate::escrow::RELEASE_NOTE)
                    }
                    _ => true,
                };
            });
        if result.is_err() {
            // The placeholder of a destroyed entry. A writer that had the entry may have decided it.
            if reason == Reason::WAIVED && !can_conflict && self.has_rules_6() {
                self.void_rejected_entry();
            }
            return can_conflict;
        }
        if can_conflict && Prefix::is_next(self.bytes) && self.record_earlier_request().is_err() {
            return self.record_rejection(Reason::DUPLICATE, false);
        }
        self.mode = Mode::Reject(reason);
        self.is_overturned = is_applied_by_writer && reason != Reason::DUPLICATE;
        self.entry_causes.set(
            RecountCauses::REJECTED_ENTRY,
            !can_conflict && reason != Reason::DUPLICATE,
        );
        let _ = visit_operations_under(self.context.rules_version(), self.bytes, |operation| {
            self.execute_operation(operation);
            if can_conflict {
                self.post_rejected_dispatch(operation, 1);
            }
        });
        if has_goods && can_conflict {
            self.record_conflict_origin();
        } else if has_goods {
            self.void_rejected_entry();
        }
        can_conflict
    }

    #[inline(never)]
    pub(crate) fn execute_operation(&mut self, operation: &Operation<'_>) {
        self.execute_inline(operation);
    }

    #[inline(always)]
    fn execute_inline(&mut self, operation: &Operation<'_>) {
        let observed = &operation.observed;
        if observed.client_instance.is_some() && !matches!(operation.action, Action::Count(_)) {
            self.reject(NOT_FOUND, || {
                "the view no longer has the item with that `instance`".into()
            });
        }
        match &operation.action {
            Action::Move(movement) => self.execute_movement(movement, operation),
            Action::EndHandoff(end) => {
                self.execute_with_unique_weight(|this| this.end_handoff(end, operation))
            }
            Action::Count(count) => self.count_stock(count, observed),
            Action::Decide(decision) if decision.target.is_none() => {
                self.execute_with_unique_weight(|this| this.execute_decision(decision, observed))
            }
            Action::Decide(decision) => self.execute_decision(decision, observed),
            Action::CreateTask { task, site, title } if self.is_rejected() => {
                self.record_rejected_task(task, site, title)
            }
            _ if self.is_rejected() => self.skip_slots(operation),
            Action::CreateTask { task, site, title } => self.create_task(task, site, title),
            Action::ChangeTask(task, change) => self.change_task(task, *change, observed),
            Action::JoinReceipt { shipment, receipt } => self.join_receipt(shipment, receipt),
            Action::Reconcile {
                period,
                lines,
                variances,
            } => {
                if !variances.is_empty() && !self.has_rules_6() {
                    self.reject(Reason::MALFORMED, || {
                        "`counted_at` needs rules version 6".into()
                    });
                }
                // The lines find their declared slots by key.
                self.skip_slots(operation);
                self.reconcile_stock(*period, lines, variances)
            }
            Action::Reserve {
                reservation,
                stock,
                quantity,
                holder,
            } => {
                self.reserve_stock(reservation, *stock, *quantity, *holder, observed);
                self.record_first_grant(*stock, observed)
            }
            Action::ReleaseReservation(name) => self.release_reservation(name, observed),
            Action::Mutate(mutation) => self.mutate_value(mutation),
            Action::ChangeOrder(change) => self.change_order(change),
            Action::PatchValue { key, patch } => self.patch_value(key, patch),
            Action::Transact(conditions, mutations) => self.transact_values(conditions, mutations),
            Action::SetPolicy(policy) if self.is_statement(operation) => {
                self.record_statement(policy, observed)
            }
            Action::SetPolicy(policy) => self.set_policy(policy, observed),
            Action::TransferEscrow {
                site,
                from,
                granted_at,
                ..
            } if self.is_statement(operation) => self.record_owner_loss(site, from, *granted_at),
            Action::TransferEscrow {
                site,
                from,
                to,
                granted_at,
            } => self.transfer_escrow(site, [from, to], *granted_at),
            Action::Escrow(action) => self.execute_escrow_action(action, observed),
            Action::VerifyClock => {}
        }
        self.operation_index += 1;
        self.target_index += usize::from(operation.reports_goods());
    }

    /// Rejects the entry, unless an earlier check has. An operation is `overflow` only if no other reason applies.
    #[cold]
    pub(crate) fn reject(&mut self, reason: Reason, describe: impl FnOnce() -> String) {
        if self.reason.is_none_or(|first| {
            first == OVERFLOW
                && self.failed_index == self.operation_index
                && self.read_bytes <= MAX_NAMED_VALUE_BYTES
        }) {
            (self.reason, self.failed_index) = (Some(reason), self.operation_index);
            if self.mode == Mode::Precheck {
                self.message = describe();
                if !self.checked_outflow.is_empty() {
                    self.record_refused_line();
                }
            }
        } else if !self.refused_lines.is_empty()
            && self.record_refused_line()
            && self.refused_lines.len() <= MAX_DESCRIBED_LINE_COUNT
        {
            // A client may save a completed movement without the precheck, which then checks none of its lines.
            self.message = format!("{}; also refused: {}", self.message, describe());
        }
    }

    /// Returns whether this is the first refusal of the current line.
    fn record_refused_line(&mut self) -> bool {
        (self.refused_lines).insert((self.operation_index, self.checked_outflow.clone()))
    }

    /// Attributes the precheck's next refusals to the outflow of `movement` from `key`, or with `None` to no line.
    #[inline(always)]
    pub(crate) fn set_checked_outflow(
        &mut self,
        movement: &crate::operation::Movement<'_>,
        key: Option<crate::rows::StockKey<'_>>,
    ) {
        if matches!(self.mode, Mode::Precheck) && movement.options.is_completed {
            self.checked_outflow.clear();
            if let Some(key) = key {
                crate::rows::Table::Stock.write_key(&mut self.checked_outflow, &key.names());
            }
        }
    }

    /// Runs `execute` for an operation whose rows depend on its position. A count's writer may have seen it at a row that
    /// it does not name in the final order, so no other operations may add up to its `report_weight`.
    fn execute_with_unique_weight(&mut self, execute: impl FnOnce(&mut Self)) {
        let hash = xxhash_rust::xxh3::xxh3_64(&codec::encode(&self.context.id));
        self.report_weight = 1 << REPORT_HASH_BITS | hash >> (u64::BITS - REPORT_HASH_BITS);
        execute(self);
        self.report_weight = 1;
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.reason.is_some()
    }

    pub(crate) fn into_refusal(self) -> Option<kumo_view::Refusal> {
        Some(kumo_view::Refusal {
            reason: self.reason?,
            message: match self
                .refused_lines
                .len()
                .saturating_sub(MAX_DESCRIBED_LINE_COUNT)
            {
                0 => self.message,
                count => format!("{}; and {count} more lines", self.message),
            },
        })
    }

    #[inline(always)]
    fn is_rejected(&self) -> bool {
        matches!(self.mode, Mode::Reject(_))
    }

    #[inline(always)]
    pub(crate) fn has_rules_6(&self) -> bool {
        self.context.rules_version() >= crate::RULES_VERSION_6
    }

    /// Whether the rules at the entry's position have `addition`.
    #[inline(always)]
    pub fn has(&self, addition: crate::Addition) -> bool {
        addition.is_in(self.context.rules_version())
    }

    /// The writer's member name.
    #[inline(always)]
    pub(crate) fn writer(&self) -> &'a [u8] {
        self.context.writer.name.as_bytes()
    }

    /// Returns the slot of the operation's next declared key, which `encode_key` returns.
    #[inline(always)]
    fn take_slot(&mut self, encode_key: impl FnOnce() -> Vec<u8>) -> Slot {
        match &mut self.next_slot {
            Some(index) => Slot::declared(std::mem::replace(index, *index + 1)),
            None => self.resolve_with(encode_key),
        }
    }

    #[inline(never)]
    fn resolve_with(&mut self, encode_key: impl FnOnce() -> Vec<u8>) -> Slot {
        self.transaction.resolve_key(&encode_key())
    }

    pub(crate) fn resolve_row(&mut self, table: Table, names: &[&[u8]]) -> Slot {
        self.resolve_with(|| table.encode_key(names))
    }

    /// Returns the slot of a row that may be large, unless the entry has read too many bytes of such rows.
    #[inline(always)]
    fn measure_row(&mut self, find_slot: impl FnOnce(&mut Self) -> Slot) -> Option<Slot> {
        if self.read_bytes <= MAX_NAMED_VALUE_BYTES {
            let slot = find_slot(self);
            self.read_bytes += self.transaction.get(slot).map_or(0, <[u8]>::len);
            if self.read_bytes <= MAX_NAMED_VALUE_BYTES {
                return Some(slot);
            }
        }
        // The later operations cannot tell which declared slots were left out.
        self.next_slot = None;
        self.reject(OVERFLOW, || {
            format!("the entry reads more than {MAX_NAMED_VALUE_BYTES} bytes of rows")
        });
        None
    }

    /// Like [`Self::take_slot`], for a value or a transit row.
    #[inline(always)]
    fn take_large_slot(&mut self, table: Table, name: &[u8]) -> Option<Slot> {
        self.measure_row(|this| match keys::declares_large_rows(this.bytes) {
            true => this.take_slot(|| table.encode_key(&[name])),
            false => this.resolve_row(table, &[name]),
        })
    }

    /// Only these rules write rows, so decoding cannot fail. They must not panic, so such a row reads as missing.
    pub(crate) fn read_record<'b, T: Deserialize<'b>>(&'b mut self, slot: Slot) -> Option<T> {
        decode_record(self.transaction.get(slot)?).ok()
    }

    pub(crate) fn find_record<'b, T: Deserialize<'b>>(
        &'b mut self,
        table: Table,
        names: &[&[u8]],
    ) -> Option<T> {
        let slot = self.resolve_row(table, names);
        self.read_record(slot)
    }

    /// Stores `record`, or deletes the row if that is the default.
    fn write_record<T: Serialize + Default + PartialEq>(&mut self, slot: Slot, record: T) {
        match record == T::default() {
            true => self.transaction.delete(slot),
            false => self.transaction.put(slot, &codec::encode(&record)),
        }
    }

    #[inline(always)]
    fn read_stock(&mut self, slot: Slot) -> StockRow {
        match self.transaction.get(slot).map(StockRow::decode) {
            Some(Ok(row)) => row,
            _ => StockRow::new(self.period),
        }
    }

    pub(crate) fn find_stock(&mut self, key: StockKey<'_>) -> StockRow {
        let slot = self.resolve_row(Table::Stock, &key.names());
        self.read_stock(slot)
    }

    #[inline(always)]
    fn write_stock(&mut self, slot: Slot, key: StockKey<'_>, row: &mut StockRow) {
        if self.context.writer.is_revoked {
            self.discard_foreign_causes(slot, key, row);
        } else if self.load_policy_counts().protected_item_count > 0 {
            self.flag_late_goods(slot, key, row);
        }
        self.transaction.put(slot, row.encode(&mut [0; _]));
    }

    /// Changes a stock row that the operation has not declared.
    #[inline(never)]
    fn update_stock(
        &mut self,
        key: StockKey<'_>,
        update: &mut dyn FnMut(&mut Self, &mut StockRow),
    ) {
        let slot = self.resolve_row(Table::Stock, &key.names());
        let mut row = self.read_stock(slot);
        row.advance_to(self.period);
        let old_row = row;
        update(self, &mut row);
        if row != old_row {
            self.write_stock(slot, key, &mut row);
        }
    }

    fn flag_stock(&mut self, key: StockKey<'_>, causes: RecountCauses) {
        self.update_stock(key, &mut |this, row| {
            row.add_causes(causes, this.context.id)
        });
    }

    /// Returns the sum, which must be within the limits of a quantity.
    #[inline(always)]
    fn add_quantity(&mut self, balance: i64, delta: i64) -> i64 {
        const LIMIT: i64 = crate::MAX_QUANTITY as i64;
        let sum = balance.saturating_add(delta);
        if !(-LIMIT..=LIMIT).contains(&sum) {
            self.reject(OVERFLOW, || format!("a balance would exceed {LIMIT}"));
        }
        sum.clamp(-LIMIT, LIMIT)
    }

    #[inline(always)]
    fn record_effect(
        &mut self,
        key: StockKey<'_>,
        [nominal_delta, applied_delta]: [i64; 2],
    ) -> Option<&mut StockEffect> {
        let effects = self.effects.as_mut()?;
        effects.push(StockEffect {
            operation_index: self.operation_index,
            target_index: None,
            key: Table::Stock.encode_key(&key.names()),
            nominal_delta,
            applied_delta,
            loss: 0,
            is_negation: false,
            is_remainder: false,
        });
        effects.last_mut()
    }
}

/// Returns `name` for a message.
pub(crate) fn quote_name(name: &[u8]) -> String {
    format!("`{}`", String::from_utf8_lossy(name))
}

/// Returns the item, the lot and the site of `key` for a message.
pub(crate) fn describe_stock(key: StockKey<'_>) -> String {
    let [site, item, lot] = key.names().map(quote_name);
    match key.lot {
        [] => format!("{item} at {site}"),
        _ => format!("{item} (lot {lot}) at {site}"),
    }
}
