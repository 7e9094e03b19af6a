//! The ledger as an [`Application`] of the view engine. It leaves the entries of versions 1 to 4 to the frozen crate.

use kumo_ledger_frozen::Ledger as FrozenLedger;
use kumo_ledger_frozen::formats::Prefix;
use kumo_view::{
    Application, Context, KeyList, Outcome, PlanCache, PlanInput, Preparation, Raise, Reason,
    RequestPart, Restriction, RowReader, RowWriter, Rows, Shortage, Transaction, ViewError, Writer,
    WriterView,
};

use crate::migration::{EARLIER_TABLES, LAST_PERIOD_WITH_EARLIER_ROWS};
use crate::operation::{
    Action, EARLIER_RULES_PERIOD, Mutation, get_writer_period, is_known_duplicate, is_well_formed,
    visit_operations, visit_operations_under,
};
use crate::rows::{
    ConflictOrigin, DecisionRow, LossParts, OrderRow, ReceiptRow, StockRow, Table, TransitRow,
    decode_record,
};
use crate::rules::Executor;
use crate::{
    Addition, DEFAULT_RULES_VERSION, FIRST_PERIOD_RULES_VERSION, RULES_VERSION, RULES_VERSION_6,
    names, tag,
};

/// The rules of stock, shipments, reservations, tasks and key-value rows.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ledger;

/// Whether `rows` are those of a database that has not been raised to [`FIRST_PERIOD_RULES_VERSION`].
pub fn has_earlier_rules(rows: &dyn Rows) -> bool {
    rows.find_rules_version().unwrap_or(DEFAULT_RULES_VERSION) < FIRST_PERIOD_RULES_VERSION
}

/// Returns the oldest version of the rules under which a client's `operation` is well formed.
pub fn get_required_rules_version(operation: &[u8]) -> u32 {
    let is_earlier = (kumo_ledger_frozen::formats::schema::SCHEMA.is_well_formed)(operation);
    (FIRST_PERIOD_RULES_VERSION..=RULES_VERSION)
        .find(|&version| !is_earlier && visit_operations_under(version, operation, |_| {}).is_ok())
        .unwrap_or_else(|| kumo_ledger_frozen::get_required_rules_version(operation))
}

/// Whether `bytes` are a client's, or those of an entry that was written under an earlier version.
#[inline(always)]
fn is_unprepared(bytes: &[u8]) -> bool {
    get_writer_period(bytes) == EARLIER_RULES_PERIOD
}

impl Application for Ledger {
    fn name(&self) -> &'static str {
        FrozenLedger.name()
    }

    fn rules_version(&self) -> u32 {
        RULES_VERSION
    }

    fn default_rules_version(&self) -> u32 {
        DEFAULT_RULES_VERSION
    }

    fn reasons(&self) -> &'static [Reason] {
        crate::reason::ALL
    }

    fn declare_keys(&self, bytes: &[u8], keys: &mut KeyList) {
        match is_unprepared(bytes) {
            true => FrozenLedger.declare_keys(bytes, keys),
            false => crate::rules::declare_keys(bytes, keys),
        }
    }

    fn apply(
        &self,
        bytes: &[u8],
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
    ) -> Outcome {
        match context.rules_version() {
            ..FIRST_PERIOD_RULES_VERSION => FrozenLedger.apply(bytes, context, transaction),
            _ => Executor::new(bytes, context, transaction)
                .apply_entry()
                .into(),
        }
    }

    fn needs_trace(&self, bytes: &[u8]) -> bool {
        crate::postings::needs_trace(bytes)
    }

    fn apply_traced(
        &self,
        bytes: &[u8],
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
        details: &mut Vec<u8>,
    ) -> Outcome {
        match context.rules_version() {
            ..FIRST_PERIOD_RULES_VERSION => self.apply(bytes, context, transaction),
            _ => crate::postings::apply_traced(bytes, context, transaction, details).into(),
        }
    }

    fn record_rejection(
        &self,
        bytes: &[u8],
        reason: Reason,
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
    ) -> bool {
        match context.rules_version() {
            ..FIRST_PERIOD_RULES_VERSION => {
                FrozenLedger.record_rejection(bytes, reason, context, transaction)
            }
            _ => Executor::new(bytes, context, transaction).record_rejection(reason, true),
        }
    }

    fn record_expected_rejection(
        &self,
        bytes: &[u8],
        reason: Reason,
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
    ) {
        match context.rules_version() {
            ..FIRST_PERIOD_RULES_VERSION => {
                FrozenLedger.record_expected_rejection(bytes, reason, context, transaction)
            }
            version if is_known_duplicate(bytes, reason, version) => {}
            _ => _ = Executor::new(bytes, context, transaction).record_rejection(reason, false),
        }
    }

    fn attach_request(
        &self,
        bytes: &[u8],
        request: RequestPart,
        writer: &Writer,
    ) -> Option<Vec<u8>> {
        (writer.rules_version < FIRST_PERIOD_RULES_VERSION)
            .then(|| FrozenLedger.attach_request(bytes, request, writer))?
    }

    fn attach_earlier_request(
        &self,
        bytes: &[u8],
        request: RequestPart,
        writer: &Writer,
        rows: &dyn Rows,
    ) -> Result<Option<Vec<u8>>, ViewError> {
        let Some(bytes) = FrozenLedger.attach_request(bytes, request, writer) else {
            return Ok(None);
        };
        Ok(is_earlier_retry(&bytes, writer, rows)?.then_some(bytes))
    }

    #[inline]
    fn read_earlier_request(&self, bytes: &[u8], rules_version: u32) -> Option<RequestPart> {
        (rules_version >= FIRST_PERIOD_RULES_VERSION && Prefix::is_next(bytes))
            .then(|| Prefix::split_entry(bytes).ok()?.0.request)?
    }

    /// A blank name has no clean spelling, and stays.
    fn normalize_operation(
        &self,
        bytes: &[u8],
        rows: &dyn Rows,
        is_member: &dyn Fn(&str) -> bool,
    ) -> Result<Option<Vec<u8>>, ViewError> {
        if !names::has_unclean_name(bytes) || !is_well_formed(bytes) {
            return Ok(None);
        }
        match names::clean_operation(bytes, rows, is_member) {
            Ok(bytes) => Ok(Some(bytes)),
            Err(names::NameError::Blank(_)) => Ok(None),
            Err(names::NameError::View(error)) => Err(error),
        }
    }

    fn prepare_entry(
        &self,
        bytes: &[u8],
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
        view: WriterView<'_>,
    ) -> Result<Preparation, ViewError> {
        match context.rules_version() {
            ..FIRST_PERIOD_RULES_VERSION => {
                let mut preparation =
                    FrozenLedger.prepare_entry(bytes, context, transaction, view)?;
                preparation.refusal = (preparation.refusal)
                    .or_else(|| crate::prepare::find_earlier_refusal(bytes, view.restrictions));
                Ok(preparation)
            }
            _ if is_earlier_retry(bytes, context.writer, view.latest)? => {
                Ok(Preparation::default())
            }
            _ => crate::prepare::prepare_entry(bytes, context, transaction, view),
        }
    }

    /// Hashes the types, quantities and notes, which neither cleaning nor preparation changes.
    fn hash_client_fields(&self, bytes: &[u8]) -> Option<u64> {
        let mut hash = 0_u64;
        let result = visit_operations(bytes, |operation| {
            let (amount, text) = match &operation.action {
                _ if matches!(
                    operation.type_tag,
                    tag::HANDOFF_ACCEPT | tag::HANDOFF_CANCEL
                ) =>
                {
                    (0, None)
                }
                Action::Move(movement) => {
                    (movement.lines.iter().map(|line| line.quantity).sum(), None)
                }
                Action::Count(count) => (count.counted, None),
                Action::ChangeOrder(change) => (change.lines.iter().map(|line| line.1).sum(), None),
                Action::Reserve { quantity, .. } => (*quantity, None),
                Action::Decide(decision) => (decision.id.index, Some(&decision.id.log.0[..])),
                Action::CreateTask { title, .. } => (0, Some(*title)),
                Action::Mutate(Mutation { key, .. }) | Action::PatchValue { key, .. } => {
                    (0, Some(*key))
                }
                _ => (0, None),
            };
            for part in [
                &[operation.type_tag][..],
                &amount.to_le_bytes(),
                text.or(operation.note).unwrap_or_default(),
            ] {
                hash = xxhash_rust::xxh3::xxh3_64_with_seed(part, hash);
            }
        });
        result.ok().map(|()| hash)
    }

    fn get_request_version(&self, rules_version: u32) -> u32 {
        match rules_version {
            ..RULES_VERSION_6 => 1,
            RULES_VERSION_6 => 2,
            _ => 3,
        }
    }

    fn tolerates_duplicate(&self, bytes: &[u8], rules_version: u32) -> bool {
        crate::retries::tolerates_duplicate(bytes, rules_version)
    }

    fn hash_untagged_operation(&self, bytes: &[u8], rules_version: u32) -> Option<u64> {
        crate::retries::hash_untagged_operation(bytes, rules_version)
    }

    fn plan_automatic_writes(
        &self,
        rows: &dyn Rows,
        membership: &kumo_chain::Membership,
        writer: &Writer,
        writer_role_start: u64,
        now_ms: i64,
    ) -> Result<Vec<Vec<u8>>, ViewError> {
        match writer.rules_version {
            ..FIRST_PERIOD_RULES_VERSION => Ok(Vec::new()),
            _ => crate::escrow::plan_shares(&PlanInput {
                rows,
                membership,
                writer,
                writer_role_start,
                now_ms,
                site: None,
            }),
        }
    }

    fn plan_requests(
        &self,
        rows: &dyn Rows,
        membership: &kumo_chain::Membership,
        writer: &Writer,
        site: Option<&str>,
        refused_operation: &[u8],
    ) -> Result<Vec<Vec<u8>>, ViewError> {
        match writer.rules_version {
            ..RULES_VERSION_6 => Ok(Vec::new()),
            _ => crate::escrow::plan_request(rows, membership, writer, site, refused_operation)
                .map(Vec::from_iter),
        }
    }

    fn plan_incremental_writes(
        &self,
        input: &PlanInput<'_>,
        shortages: &[Shortage],
        cache: &mut PlanCache,
    ) -> Result<Vec<Vec<u8>>, ViewError> {
        match input.writer.rules_version {
            ..RULES_VERSION_6 => Ok(Vec::new()),
            _ => crate::escrow::plan_changed_sites(input, shortages, cache),
        }
    }

    fn list_shortages(
        &self,
        input: &PlanInput<'_>,
        operations: &[Vec<u8>],
    ) -> Result<Vec<Shortage>, ViewError> {
        match crate::Addition::Grants.is_in(input.writer.rules_version) {
            true => crate::escrow::list_shortages(input, operations),
            false => Ok(Vec::new()),
        }
    }

    fn list_restrictions(&self, rows: &dyn Rows) -> Result<Vec<Restriction>, ViewError> {
        match has_earlier_rules(rows) {
            true => Ok(Vec::new()),
            false => crate::escrow::list_restrictions(rows),
        }
    }

    fn is_urgent_operation(&self, operation: &[u8]) -> bool {
        crate::prepare::urgent::is_urgent_operation(operation)
    }

    fn needs_current_view(&self, urgent_rows: &dyn Rows) -> bool {
        crate::prepare::urgent::has_protection(urgent_rows)
    }

    fn list_urgent_rows(&self, rows: &dyn Rows) -> Result<Vec<kumo_view::UrgentRow>, ViewError> {
        crate::prepare::urgent::list_urgent_rows(rows)
    }

    fn find_urgent_refusal(
        &self,
        bytes: &[u8],
        writer: &Writer,
        urgent_rows: &dyn Rows,
        rows: &dyn Rows,
        has_precheck: bool,
    ) -> Result<Option<kumo_view::Refusal>, ViewError> {
        crate::prepare::urgent::find_urgent_refusal(bytes, writer, urgent_rows, rows, has_precheck)
    }

    fn requires_precheck(
        &self,
        bytes: &[u8],
        outcome: Outcome,
        writer: &Writer,
        rows: &dyn Rows,
        restrictions: &[Restriction],
    ) -> Result<bool, ViewError> {
        match outcome.is_applied() {
            _ if has_earlier_rules(rows) => {
                Ok(crate::prepare::find_earlier_refusal(bytes, restrictions).is_some())
            }
            true => Ok(crate::prepare::is_limited_expiry_date(bytes, writer, rows)?
                || crate::prepare::takes_protected_stock(bytes, rows, restrictions)?),
            false => crate::prepare::names_foreign_protected_stock(bytes, writer, rows),
        }
    }

    fn prepare_enrolment(
        &self,
        operations: Vec<Vec<u8>>,
        member: &kumo_chain::Member,
        is_repeated: bool,
        rows: &dyn Rows,
    ) -> Result<Vec<Vec<u8>>, ViewError> {
        match has_earlier_rules(rows) {
            true => Ok(operations),
            false => crate::enrolment::prepare_enrolment(operations, member, is_repeated, rows),
        }
    }

    fn list_expiring_prefixes(&self, rules_version: u32) -> &'static [u8] {
        const PREFIXES: &[u8] = &[
            Table::ConflictOrigin as u8,
            Table::LossParts as u8,
            Table::OutdatedWriter as u8,
            Table::Receipts as u8,
            Table::EndedWaybill as u8,
            Table::Decision as u8,
            EARLIER_TABLES[0],
            Table::Transit as u8,
            EARLIER_TABLES[1],
            Table::Stock as u8,
            EARLIER_TABLES[2],
            Table::Order as u8,
        ];
        match rules_version {
            ..FIRST_PERIOD_RULES_VERSION => &[],
            _ if Addition::Orders.is_in(rules_version) => PREFIXES,
            _ => &PREFIXES[..PREFIXES.len() - 1],
        }
    }

    fn is_expired(&self, key: &[u8], value: &[u8], _rules_version: u32, period: i64) -> bool {
        match key[0] {
            table if table == Table::Stock as u8 => {
                StockRow::decode(value).is_ok_and(|row| row.is_expired(period))
            }
            table if table == Table::Receipts as u8 => {
                ReceiptRow::decode(value).is_ok_and(|row| row.period < period - 1)
            }
            table if table == Table::Decision as u8 => {
                decode_record(value).is_ok_and(|row: DecisionRow| row.is_expired(period))
            }
            table if table == Table::ConflictOrigin as u8 => {
                decode_record(value).is_ok_and(|row: ConflictOrigin| row.period < period - 1)
            }
            table if table == Table::LossParts as u8 => {
                decode_record(value).is_ok_and(|row: LossParts| row.is_expired(period))
            }
            table if table == Table::Transit as u8 => {
                TransitRow::decode(value).is_ok_and(|row| row.is_expired(period))
            }
            table if table == Table::Order as u8 => {
                decode_record(value).is_ok_and(|row: OrderRow<'_>| row.is_expired(period))
            }
            table if table == Table::OutdatedWriter as u8 => {
                decode_record(value).is_ok_and(|row_period: i64| row_period < period - 1)
            }
            table if table == Table::EndedWaybill as u8 => period > LAST_PERIOD_WITH_EARLIER_ROWS,
            table => EARLIER_TABLES.contains(&table) && period > LAST_PERIOD_WITH_EARLIER_ROWS,
        }
    }

    fn migrate_rows(
        &self,
        raise: Raise,
        rows: &dyn Rows,
        write_row: &mut RowWriter<'_>,
    ) -> Result<(), ViewError> {
        match raise.old_version < FIRST_PERIOD_RULES_VERSION
            && raise.new_version >= FIRST_PERIOD_RULES_VERSION
        {
            true => crate::migration::migrate_rows(rows, write_row),
            false => Ok(()),
        }
    }

    fn is_guaranteed(
        &self,
        bytes: &[u8],
        context: &Context<'_>,
        confirmed: &dyn Rows,
    ) -> Result<bool, ViewError> {
        if context.rules_version() < FIRST_PERIOD_RULES_VERSION {
            return FrozenLedger.is_guaranteed(bytes, context, confirmed);
        }
        let mut is_guaranteed = true;
        Ok(visit_operations(bytes, |operation| {
            is_guaranteed &= operation.observed.is_guaranteed && !operation.is_owner_issue()
        })
        .is_ok()
            && is_guaranteed)
    }

    fn attach_clock_evidence(&self, bytes: &[u8], evidence: &[u8]) -> Option<Vec<u8>> {
        crate::reconcile::attach_evidence(bytes, evidence)
    }

    fn build_clock_operation(&self, rules_version: u32) -> Option<Vec<u8>> {
        (rules_version >= FIRST_PERIOD_RULES_VERSION).then(crate::reconcile::build_clock_operation)
    }

    fn is_clock_operation(&self, bytes: &[u8]) -> bool {
        bytes.first() == Some(&crate::tag::CLOCK_VERIFY)
    }

    fn create_reconciler(&self, rules_version: u32) -> Option<Box<dyn kumo_view::Reconciler>> {
        let reconciler = Box::<crate::reconcile::StockReconciler>::default();
        (rules_version >= FIRST_PERIOD_RULES_VERSION).then_some(reconciler)
    }

    fn get_history_service(&self) -> Option<&dyn kumo_view::HistoryService> {
        Some(&crate::audit::LedgerHistory)
    }

    // Only earlier versions need the remaining methods. An entry of this version is malformed to them.

    fn find_refusal(
        &self,
        bytes: &[u8],
        read_row: &RowReader<'_>,
    ) -> Result<Option<Reason>, ViewError> {
        FrozenLedger.find_refusal(bytes, read_row)
    }

    fn list_member_names(&self, bytes: &[u8]) -> Vec<String> {
        names::list_member_names(bytes)
    }

    fn may_exceed_row_limit(
        &self,
        bytes: &[u8],
        outcome: Outcome,
        writer: &Writer,
        rows: &dyn Rows,
    ) -> Result<bool, ViewError> {
        FrozenLedger.may_exceed_row_limit(bytes, outcome, writer, rows)
    }

    fn find_absolute_time_ms(&self, bytes: &[u8]) -> Option<i64> {
        // The expiry date of a `lot.set` has the same tag.
        let mut is_expiry_date_next = false;
        let times = crate::names::iter_fields(bytes).filter_map(|field| match field {
            (crate::tag::OCCURRED_AT, kumo_log::field::Value::Integer(time)) => {
                (!std::mem::take(&mut is_expiry_date_next)).then_some(time)
            }
            (tag, _) => {
                is_expiry_date_next |= tag == crate::tag::LOT_SET;
                None
            }
        });
        i64::try_from(times.min()?.saturating_mul(1000)).ok()
    }

    fn has_undated_part(&self, bytes: &[u8]) -> bool {
        let mut has_undated_part = false;
        let _ = visit_operations(bytes, |operation| {
            has_undated_part |= match &operation.action {
                Action::Move(movement) => movement.options.occurred_at.is_none(),
                Action::Count(count) => count.occurred_at.is_none(),
                _ => false,
            }
        });
        has_undated_part
    }

    fn may_use_escrow(&self, bytes: &[u8]) -> bool {
        FrozenLedger.may_use_escrow(bytes)
    }

    fn get_legacy_table(&self) -> Option<kumo_view::LegacyTable> {
        FrozenLedger.get_legacy_table()
    }
}

/// Whether the request in the prefix of `bytes` repeats one that was written under earlier rules.
fn is_earlier_retry(bytes: &[u8], writer: &Writer, rows: &dyn Rows) -> Result<bool, ViewError> {
    let request = Ledger.read_earlier_request(bytes, writer.rules_version);
    request.map_or(Ok(false), |request| {
        crate::rules::earlier::has_earlier_request(rows, writer, request)
    })
}
