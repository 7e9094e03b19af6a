//! Defects that are planted around the production code, to show that the model finds each.

use kumo_ledger::Ledger;
use kumo_ledger::operation::{Action, decode_operations};
use kumo_ledger::rows::{RecountCauses, StockRow, Table};
use kumo_view::{
    Application, Context, KeyList, Outcome, Preparation, Raise, Reason, RowWriter, Rows,
    Transaction, ViewError, WriterView,
};
use serde_json::{Value, json};

use crate::world::Feature;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// Rows do not show this cause.
    CauseSetsNoFlag(RecountCauses),
    /// A rejected entry changes no counter and no flag.
    RejectionsAreNotRecorded,
    /// A reconcile applies although its row has a new count or flag.
    StaleReconcilesApply,
    /// Rows are collected one period early.
    RowsExpireEarly,
    /// A waiver or a fork proof makes no entry outdated.
    GapsAreIgnored,
    /// The boot clock follows each step of the wall clock.
    ClockStepsAreUndetected,
    /// All hubs' wall clocks count as one.
    HubClocksAreTrusted,
    /// Clerks omit `occurred_at` from paper records.
    LateRecordsHaveNoTime,
}

impl Fault {
    /// The features without which the fault rarely shows.
    pub fn list_needed_features(self) -> &'static [Feature] {
        use Feature::*;
        match self {
            Self::CauseSetsNoFlag(RecountCauses::STALE_COUNT) => &[Counts, StaleCounts],
            Self::CauseSetsNoFlag(RecountCauses::REJECTED_ENTRY) => &[SkippedPrechecks],
            Self::CauseSetsNoFlag(RecountCauses::REPEATED_RECEIPT) => {
                &[RepeatedReceipts, FalseReturns]
            }
            Self::CauseSetsNoFlag(RecountCauses::DECISION) => {
                &[ErroneousEntries, OppositeDecisions]
            }
            Self::CauseSetsNoFlag(RecountCauses::POSSIBLE_RETRY) => &[Retries, ShortPeriods],

            Self::RowsExpireEarly => &[Counts, ShortPeriods, ErroneousEntries, FalseReturns],
            Self::GapsAreIgnored => &[Counts, HotRow, LostEntries],
            Self::ClockStepsAreUndetected | Self::HubClocksAreTrusted => {
                &[Counts, Reconciles, WrongClocks]
            }
            Self::LateRecordsHaveNoTime => &[Counts, LateRecords],
            _ => &[Counts, Reconciles],
        }
    }
}

pub fn select_application(fault: Option<Fault>) -> &'static dyn Application {
    match fault {
        Some(Fault::RejectionsAreNotRecorded) => &FaultyLedger(Fault::RejectionsAreNotRecorded),
        Some(Fault::StaleReconcilesApply) => &FaultyLedger(Fault::StaleReconcilesApply),
        Some(Fault::RowsExpireEarly) => &FaultyLedger(Fault::RowsExpireEarly),
        _ => &Ledger,
    }
}

struct FaultyLedger(Fault);

/// Returns the reconcile `bytes` with the present counters of its rows.
fn refresh_reconcile(bytes: &[u8], transaction: &mut dyn Transaction) -> Option<Vec<u8>> {
    let Action::Reconcile { period, lines, .. } = decode_operations(bytes).ok()?.remove(0).action
    else {
        return None;
    };
    let mut json: Value = serde_json::from_str(kumo_ledger::format_operation(bytes).get()).unwrap();
    for (index, line) in lines.iter().enumerate() {
        let slot = transaction.resolve_key(&Table::Stock.encode_key(&line.stock.names()));
        let row = StockRow::decode(transaction.get(slot)?).unwrap();
        for (name, counter) in [("counts", row.counts), ("flags", row.flags)] {
            json["lines"][index][name] = json!(row.count_since(counter, period));
        }
    }
    Some(kumo_ledger::parse_recorded_operation(json.to_string().as_bytes()).unwrap())
}

impl Application for FaultyLedger {
    fn name(&self) -> &'static str {
        Ledger.name()
    }

    fn rules_version(&self) -> u32 {
        Ledger.rules_version()
    }

    fn reasons(&self) -> &'static [Reason] {
        Ledger.reasons()
    }

    fn declare_keys(&self, bytes: &[u8], keys: &mut KeyList) {
        Ledger.declare_keys(bytes, keys);
    }

    fn apply(
        &self,
        bytes: &[u8],
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
    ) -> Outcome {
        let refreshed =
            (self.0 == Fault::StaleReconcilesApply).then(|| refresh_reconcile(bytes, transaction));
        Ledger.apply(
            refreshed.flatten().as_deref().unwrap_or(bytes),
            context,
            transaction,
        )
    }

    fn record_rejection(
        &self,
        bytes: &[u8],
        reason: Reason,
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
    ) -> bool {
        self.0 == Fault::RejectionsAreNotRecorded
            || Ledger.record_rejection(bytes, reason, context, transaction)
    }

    fn record_expected_rejection(
        &self,
        bytes: &[u8],
        reason: Reason,
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
    ) {
        Ledger.record_expected_rejection(bytes, reason, context, transaction);
    }

    fn prepare_entry(
        &self,
        bytes: &[u8],
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
        view: WriterView<'_>,
    ) -> Result<Preparation, ViewError> {
        Ledger.prepare_entry(bytes, context, transaction, view)
    }

    fn tolerates_duplicate(&self, bytes: &[u8], rules_version: u32) -> bool {
        Ledger.tolerates_duplicate(bytes, rules_version)
    }

    fn hash_client_fields(&self, bytes: &[u8]) -> Option<u64> {
        Ledger.hash_client_fields(bytes)
    }

    fn list_expiring_prefixes(&self, rules_version: u32) -> &'static [u8] {
        Ledger.list_expiring_prefixes(rules_version)
    }

    fn is_expired(&self, key: &[u8], value: &[u8], rules_version: u32, period: i64) -> bool {
        Ledger.is_expired(
            key,
            value,
            rules_version,
            period + i64::from(self.0 == Fault::RowsExpireEarly),
        )
    }

    fn migrate_rows(
        &self,
        raise: Raise,
        rows: &dyn Rows,
        write_row: &mut RowWriter<'_>,
    ) -> Result<(), ViewError> {
        Ledger.migrate_rows(raise, rows, write_row)
    }
}
