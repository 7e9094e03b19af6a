//! What the ledger derives from history instead of from rows.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::ControlFlow;

use kumo_view::{Application, Conflict, Context, KeyList, Reason, Rows, Slot, ViewError};
use serde::Serialize;
use utoipa::ToSchema;

use crate::Ledger;
use crate::json::normalize_name;
use crate::operation::{
    Count, Malformed, Operation, Transfer, Withdrawal, list_resolved_ids, visit_operations,
};
use crate::overlay::RowOverlay;
use crate::rows::{Balance, Handoff, Table, decode_key};
use crate::rules::{Executor, declare_keys, is_marker_key};

/// One change of an item's stock at a site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct Movement {
    /// The type of the operation.
    #[serde(rename = "type")]
    pub operation_type: &'static str,
    /// The lot, which may be empty.
    pub lot: String,
    /// The site that the stock came from or went to.
    pub other_site: Option<String>,
    /// The quantity added, or subtracted if it is negative.
    pub change: i64,
    /// The lot's quantity afterwards.
    pub lot_balance: i64,
    /// The quantity of all lots afterwards.
    pub balance: i64,
}

/// The stock cards that need an entry.
pub enum CardScope<'a> {
    /// Those of these items.
    Items(Vec<&'a [u8]>),
    /// Every card, because the entry uses a name that the items share.
    AllItems,
}

impl CardScope<'_> {
    /// Whether no card needs the entry.
    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Items(items) if items.is_empty())
    }
}

/// Returns the stock cards that need the entry with `operation`.
pub fn get_card_scope(operation: &[u8]) -> CardScope<'_> {
    let (mut items, mut has_shared_name) = (Vec::new(), false);
    let result = visit_operations::<false, Malformed>(operation, |operation, _| {
        match operation {
            Operation::Receive(stock, _)
            | Operation::Adjust(stock, _)
            | Operation::Issue(Withdrawal { stock, .. })
            | Operation::Move(Transfer {
                source: Withdrawal { stock, .. },
                ..
            })
            | Operation::Count(Count { stock, .. })
            | Operation::Reserve { stock, .. } => items.push(stock.item),
            Operation::CreateTask { .. }
            | Operation::ChangeTask(..)
            | Operation::Mutate(_)
            | Operation::Transact(..) => {}
            _ => has_shared_name = true,
        }
        Ok(())
    });
    match result {
        Err(Malformed) => CardScope::Items(Vec::new()),
        Ok(()) if has_shared_name => CardScope::AllItems,
        Ok(()) => CardScope::Items(items),
    }
}

/// Follows one item at one site through history, with running balances.
///
/// What a count or a correction changes depends on the rows, so the card runs the rules again on the
/// entries that concern its item, and on all handoffs, whose names the items share.
pub struct StockCard<'a> {
    /// The rows before the first entry. At the beginning of history there are none.
    base: Option<&'a dyn Rows>,
    failure: Option<ViewError>,
    site: String,
    item: String,
    lot_balances: BTreeMap<String, i64>,
    /// The last written stock row of each lot.
    lot_rows: BTreeMap<String, Balance>,
    rows: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
}

impl<'a> StockCard<'a> {
    /// Starts the card at the beginning of history.
    pub fn new(site: &str, item: &str) -> Self {
        Self {
            base: None,
            failure: None,
            site: normalize_name(site).into_owned(),
            item: normalize_name(item).into_owned(),
            lot_balances: BTreeMap::new(),
            lot_rows: BTreeMap::new(),
            rows: BTreeMap::new(),
        }
    }

    /// Starts the card after the entries that gave `rows`. [`finish`](Self::finish) must follow.
    pub fn resume(site: &str, item: &str, rows: &'a dyn Rows) -> Result<Self, ViewError> {
        let mut card = Self {
            base: Some(rows),
            ..Self::new(site, item)
        };
        let prefix = card.encode_prefix();
        rows.scan(&prefix, None, &mut |key, value| {
            let Some((lot, row)) = decode_lot_row(&prefix, key, Some(value)) else {
                return ControlFlow::Break(());
            };
            card.lot_balances.insert(lot.clone(), row.quantity as i64);
            card.lot_rows.insert(lot, row);
            ControlFlow::Continue(())
        })?;
        Ok(card)
    }

    /// Fails if a read of the rows of [`resume`](Self::resume) did, which invalidates the movements.
    pub fn finish(self) -> Result<(), ViewError> {
        self.failure.map_or(Ok(()), Err)
    }

    /// The item, as operations spell it.
    pub fn item(&self) -> &str {
        &self.item
    }

    /// Whether the card needs the entry with `operation`.
    pub fn is_relevant(&self, operation: &[u8]) -> bool {
        match get_card_scope(operation) {
            CardScope::Items(items) => items.contains(&self.item.as_bytes()),
            CardScope::AllItems => true,
        }
    }

    /// Returns the movements of the next relevant entry of the order, which the view applied.
    pub fn record_operation(&mut self, context: &Context<'_>, bytes: &[u8]) -> Vec<Movement> {
        let prefix = self.encode_prefix();
        let writes = RefCell::new(Vec::new());
        let record_write = |key: &[u8], value: Option<&[u8]>| {
            writes
                .borrow_mut()
                .extend(decode_lot_row(&prefix, key, value));
        };
        let mut overlay = self.begin_entry(bytes);
        overlay.write_listener = Some(&record_write);
        let mut executor = Executor::new(context, &mut overlay);
        executor.is_known_applied = true;
        let resolved_ids = match context.rules_version() {
            ..2 => Vec::new(),
            _ => list_resolved_ids(bytes),
        };
        let (mut movements, mut keys) = (Vec::new(), KeyList::default());
        // An applied entry is well formed.
        let _ = executor.visit_resolution(bytes, &resolved_ids, |executor, operation, _, step| {
            let other_site = self.find_other_site(executor, operation);
            // An operation on rows that the card does not keep may fail.
            let _ = step(executor);
            declare_keys(operation, &mut keys);
            executor.next_slot = keys.len();
            self.push_movements(operation, other_site, writes.take(), &mut movements);
            Ok(())
        });
        self.end_entry(overlay);
        movements
    }

    /// Records the next relevant entry of the order, which its writer saw applied and the view rejected.
    pub fn record_rejection(&mut self, context: &Context<'_>, operation: &[u8], reason: Reason) {
        let mut overlay = self.begin_entry(operation);
        if Ledger.record_rejection(operation, reason, context, &mut overlay) {
            let mut value = Vec::new();
            Conflict::new(context, operation, reason).write_value(&mut value);
            overlay
                .rows
                .insert(Conflict::encode_key(context.id).to_vec(), Some(value));
        }
        self.end_entry(overlay);
    }

    /// Returns what the keys of the card's stock rows start with.
    fn encode_prefix(&self) -> Vec<u8> {
        Table::Stock.encode_key(&[self.site.as_bytes(), self.item.as_bytes(), b""])
    }

    fn begin_entry(&mut self, operation: &[u8]) -> RowOverlay<'a> {
        let mut overlay = self.base.map(RowOverlay::new).unwrap_or_default();
        overlay.rows = std::mem::take(&mut self.rows);
        overlay.begin_entry(operation);
        overlay
    }

    /// Keeps the rows that later relevant entries need.
    fn end_entry(&mut self, overlay: RowOverlay<'_>) {
        self.rows = overlay.rows;
        if self.base.is_some() {
            self.failure = self.failure.take().or(overlay.failure);
            return;
        }
        for key in overlay.keys {
            let is_table = |tables: &[Table]| tables.iter().any(|&table| table as u8 == key[0]);
            let is_other_item = is_table(&[Table::Stock, Table::Loss, Table::LastCount])
                && decode_key(&key).is_ok_and(|[_, item, _]| item != self.item);
            if is_other_item
                || (is_table(&[Table::Task, Table::Value]) && !is_marker_key(&key))
                || self.rows.get(&key) == Some(&None)
            {
                self.rows.remove(&key);
            }
        }
    }

    fn find_other_site(
        &self,
        executor: &mut Executor<'_>,
        operation: &Operation<'_>,
    ) -> Option<String> {
        let route = match operation {
            Operation::Move(transfer) | Operation::OfferHandoff(_, transfer) => transfer.route(),
            Operation::AcceptHandoff(_, acceptance) if acceptance.route.is_some() => {
                acceptance.route?
            }
            Operation::AcceptHandoff(..) | Operation::CancelHandoff(_) => {
                let row = executor
                    .transaction
                    .get(Slot::declared(executor.next_slot))?;
                Handoff::decode(row).ok()?.route
            }
            _ => return None,
        };
        let site = match route.to == self.site.as_bytes() {
            true => route.source.site,
            false => route.to,
        };
        (route.source.item == self.item.as_bytes())
            .then(|| String::from_utf8_lossy(site).into_owned())
    }

    /// Returns the type, lot and resulting quantity of each step of `writes`. A new or repaid shortfall
    /// is a `stock.adjust` step of its own, so that the card shows a corrected movement's whole quantity.
    fn split_shortfalls(
        &mut self,
        operation_type: &'static str,
        writes: Vec<(String, Balance)>,
    ) -> Vec<(&'static str, String, i64)> {
        let mut steps = Vec::new();
        for (lot, row) in writes {
            let previous = self.lot_rows.insert(lot.clone(), row).unwrap_or_default();
            let added = row.shortfall.saturating_sub(previous.shortfall);
            let repaid = row
                .repaid_shortfall
                .saturating_sub(previous.repaid_shortfall);
            if added > 0 {
                steps.push((
                    "stock.adjust",
                    lot.clone(),
                    (previous.quantity + added) as i64,
                ));
            }
            steps.push((operation_type, lot.clone(), (row.quantity + repaid) as i64));
            if repaid > 0 {
                steps.push(("stock.adjust", lot, row.quantity as i64));
            }
        }
        steps
    }

    /// Appends a movement for each of `writes` that changes a lot's quantity. A count or an acceptance has
    /// one even if it changes nothing.
    fn push_movements(
        &mut self,
        operation: &Operation<'_>,
        other_site: Option<String>,
        writes: Vec<(String, Balance)>,
        movements: &mut Vec<Movement>,
    ) {
        let mut needs_movement = matches!(
            operation,
            Operation::Count(_) | Operation::AcceptHandoff(..)
        );
        let steps = self.split_shortfalls(operation.type_name(), writes);
        let step_count = steps.len();
        for (index, (operation_type, lot, lot_balance)) in steps.into_iter().enumerate() {
            let change = lot_balance
                - self
                    .lot_balances
                    .insert(lot.clone(), lot_balance)
                    .unwrap_or(0);
            if change != 0 || needs_movement && index + 1 == step_count {
                needs_movement = false;
                movements.push(Movement {
                    operation_type,
                    lot,
                    other_site: other_site.clone(),
                    change,
                    lot_balance,
                    balance: (self.lot_balances.values())
                        .fold(0, |sum, balance| balance.saturating_add(sum)),
                });
            }
        }
    }
}

/// Returns the lot and balance of a stock row whose key starts with `prefix`.
fn decode_lot_row(prefix: &[u8], key: &[u8], value: Option<&[u8]>) -> Option<(String, Balance)> {
    let [_, _, lot] = key.starts_with(prefix).then(|| decode_key(key))?.ok()?;
    let balance = value.and_then(|value| Balance::decode(value).ok());
    Some((lot, balance.unwrap_or_default()))
}

/// Finds the operations that name a row that one given operation names.
pub struct CompetitorFilter {
    own_keys: KeyList,
    other_keys: KeyList,
}

impl CompetitorFilter {
    /// Creates the filter for `operation`.
    pub fn new(operation: &[u8]) -> Self {
        let mut own_keys = KeyList::default();
        Ledger.declare_keys(operation, &mut own_keys);
        Self {
            own_keys,
            other_keys: KeyList::default(),
        }
    }

    /// Whether `other_operation` names one of the same rows.
    pub fn is_competitor(&mut self, other_operation: &[u8]) -> bool {
        self.other_keys.clear();
        Ledger.declare_keys(other_operation, &mut self.other_keys);
        self.other_keys
            .iter()
            .any(|key| self.own_keys.iter().any(|own_key| own_key == key))
    }
}
