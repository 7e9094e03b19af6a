//! What the ledger derives from history instead of from rows.

mod competitors;
mod scope;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use kumo_view::{Application, Conflict, Context, KeyList, Reason, Rows, ViewError};
use serde::Serialize;
use utoipa::ToSchema;

pub use self::competitors::CompetitorFilter;
use self::scope::HandoffStep;
pub use self::scope::ReplayScope;
use crate::Ledger;
use crate::entry_keys::declare_entry_keys;
use crate::json::normalize_name;
use crate::observed::{Fact, Observed};
use crate::operation::{
    Count, Malformed, Mutation, Operation, Transfer, Withdrawal, list_resolved_ids,
    visit_operations,
};
use crate::overlay::RowOverlay;
use crate::rows::{Balance, Handoff, NAME_SEPARATOR, Table, decode_key, get_base_name};
use crate::rules::{Executor, declare_keys, find_marker, is_marker_key};

/// The tables in which rules version 3 and later keep an ended handoff.
const ENDED_HANDOFF_TABLES: [Table; 6] = [
    Table::DeliveredQuantity,
    Table::Offer,
    Table::Waybill,
    Table::OfferedRoutes,
    Table::NamedOffer,
    Table::RequestedEnd,
];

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
    /// The index of the operation in its batch.
    #[serde(skip)]
    pub operation_index: usize,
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
    // A marker that is created for the following receipt concerns the cards of that item only.
    let mut follows_marker = false;
    let result = visit_operations::<false, Malformed>(operation, |operation, _| {
        has_shared_name |= follows_marker && !matches!(operation, Operation::Receive(..));
        follows_marker = find_marker(operation).is_some();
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
            Operation::CreateTask { .. } | Operation::ChangeTask(..) => {}
            Operation::Mutate(mutation) => has_shared_name |= is_marker_mutation(mutation),
            Operation::Transact(_, mutations) => {
                has_shared_name |= !follows_marker && mutations.iter().any(is_marker_mutation)
            }
            _ => has_shared_name = true,
        }
        Ok(())
    });
    match result {
        Err(Malformed) => CardScope::Items(Vec::new()),
        Ok(()) if has_shared_name || follows_marker => CardScope::AllItems,
        Ok(()) => CardScope::Items(items),
    }
}

fn is_marker_mutation(mutation: &Mutation<'_>) -> bool {
    mutation
        .key
        .starts_with(crate::IMPORT_MARKER_PREFIX.as_bytes())
}

/// Follows one item at one site through history, with running balances.
///
/// What a count or a correction changes depends on the rows, so the card runs the rules again on the
/// entries that concern its item. If those [may not suffice](Self::needs_wider_scope), the caller starts again
/// [with more](Self::build_wider_scope).
pub struct StockCard<'a> {
    /// The rows before the first entry. At the beginning of history there are none.
    base: Option<&'a dyn Rows>,
    failure: Option<ViewError>,
    scope: ReplayScope,
    depends_on_revision: bool,
    /// The import markers of the rejected entries that name the card's stock.
    marker_keys: BTreeSet<Vec<u8>>,
    has_read_absent_marker: bool,
    site: String,
    item: String,
    lot_balances: BTreeMap<String, i64>,
    /// The last written stock row of each lot.
    lot_rows: BTreeMap<String, Balance>,
    /// The rows that later relevant entries need.
    pub rows: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
}

impl<'a> StockCard<'a> {
    /// Starts the card at the beginning of history.
    pub fn new(site: &str, item: &str) -> Self {
        Self {
            base: None,
            failure: None,
            scope: ReplayScope::default(),
            depends_on_revision: false,
            marker_keys: BTreeSet::new(),
            has_read_absent_marker: false,
            site: normalize_name(site).into_owned(),
            item: normalize_name(item).into_owned(),
            lot_balances: BTreeMap::new(),
            lot_rows: BTreeMap::new(),
            rows: BTreeMap::new(),
        }
        .with_scope(ReplayScope::default())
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

    /// Makes the card take the entries of `scope`.
    pub fn with_scope(self, mut scope: ReplayScope) -> Self {
        scope.items.insert(self.item.clone().into_bytes());
        Self { scope, ..self }
    }

    /// Whether the movements may depend on entries that the card has skipped.
    pub fn needs_wider_scope(&self) -> bool {
        self.scope.is_extended || self.needs_site_entries()
    }

    /// Returns the scope with which to start again, or `None` if this card has taken all entries.
    pub fn build_wider_scope(&self) -> Option<ReplayScope> {
        self.scope.build_next(self.needs_site_entries())
    }

    /// Whether the movements are invalid without the site's other entries. Those decide if a row has a
    /// revision, which an adjustment in a resolving batch compares, and may have created a conflict's import marker.
    pub fn needs_site_entries(&self) -> bool {
        (self.depends_on_revision || self.has_read_absent_marker) && !self.scope.has_site_entries
    }

    /// Whether each lot's balance equals its quantity in `rows`.
    pub fn matches_rows(&self, rows: &dyn Rows) -> Result<bool, ViewError> {
        let expected = StockCard::resume(&self.site, &self.item, rows)?.lot_balances;
        let has_stock = |(_, balance): &(&String, &i64)| **balance != 0;
        Ok(self
            .lot_balances
            .iter()
            .filter(has_stock)
            .eq(expected.iter().filter(has_stock)))
    }

    /// Returns the quantity of all lots.
    pub fn get_balance(&self) -> i64 {
        (self.lot_balances.values()).fold(0, |sum, balance| balance.saturating_add(sum))
    }

    /// Fails if a read of the rows of [`resume`](Self::resume) did, which invalidates the movements.
    pub fn finish(self) -> Result<(), ViewError> {
        self.failure.map_or(Ok(()), Err)
    }

    /// Lists the items whose [`CardScope`] includes every relevant entry, unless any item's may be relevant.
    pub fn list_items(&self) -> Option<impl Iterator<Item = &[u8]>> {
        (!self.scope.has_site_entries).then(|| self.scope.items.iter().map(Vec::as_slice))
    }

    /// Returns the number of rows that the card holds in memory.
    pub fn count_rows(&self) -> usize {
        self.rows.len()
    }

    /// Whether the card needs the next entry, which has `operation`.
    pub fn is_relevant(&self, operation: &[u8]) -> bool {
        match get_card_scope(operation) {
            CardScope::Items(items) => {
                items.iter().any(|item| self.scope.has_item(item))
                    || (self.scope.has_site_entries && self.names_site_or_marker(operation))
            }
            CardScope::AllItems => {
                let mut is_relevant = false;
                // A malformed entry has no such scope.
                let _ = visit_operations::<false, Malformed>(operation, |operation, observed| {
                    is_relevant |= HandoffStep::from_operation(operation, observed)
                        .is_none_or(|step| self.needs_step(step));
                    Ok(())
                });
                is_relevant
            }
        }
    }

    /// Whether `step` may be on a route from or to the card's stock.
    fn is_own_step(&self, step: HandoffStep<'_>) -> bool {
        step.route.is_none_or(|route| {
            route.source.item == self.item.as_bytes()
                && [route.source.site, route.to].contains(&self.site.as_bytes())
        })
    }

    fn needs_step(&self, step: HandoffStep<'_>) -> bool {
        self.is_own_step(step) || self.scope.has_handoff_name(step.name)
    }

    fn names_site_or_marker(&self, operation: &[u8]) -> bool {
        let (mut keys, prefix) = (
            KeyList::default(),
            Table::Stock.encode_key(&[self.site.as_bytes(), b""]),
        );
        declare_entry_keys(operation, &mut keys);
        keys.iter()
            .any(|key| key.starts_with(&prefix) || is_marker_key(key))
    }

    /// Returns the movements of the next relevant entry of the order, which the view applied.
    pub fn record_operation(&mut self, context: &Context<'_>, bytes: &[u8]) -> Vec<Movement> {
        let prefix = self.encode_prefix();
        let writes = RefCell::new(Vec::new());
        let handoff_keys = RefCell::new(Vec::new());
        let record_write = |key: &[u8], value: Option<&[u8]>| {
            if ENDED_HANDOFF_TABLES
                .iter()
                .any(|&table| table as u8 == key[0])
            {
                handoff_keys.borrow_mut().push(key.to_vec());
            }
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
        let (mut operation_index, mut ended_keys) = (0, BTreeSet::new());
        let (is_version_3, mut has_decision) = (context.rules_version() >= 3, false);
        // An applied entry is well formed.
        let _ = executor.visit_resolution(
            bytes,
            &resolved_ids,
            |executor, operation, observed, step| {
                let other_site = self.find_other_site(executor, operation, observed);
                if let Operation::Adjust(stock, _) = operation
                    && observed.get(Fact::Revision).is_some()
                {
                    self.depends_on_revision |=
                        Table::Stock.encode_key(&stock.names()).starts_with(&prefix);
                }
                let mut is_ended = false;
                has_decision |= operation.is_decision();
                // An operation on rows that the card does not keep may fail.
                if let Operation::Transact(conditions, mutations) = operation {
                    executor.next_slot += conditions.len();
                    for mutation in mutations {
                        let _ = executor.mutate_value(mutation);
                    }
                } else if let Some(handoff) =
                    HandoffStep::from_operation(operation, observed).filter(|_| is_version_3)
                {
                    if self.needs_step(handoff) {
                        // The base or the shipment records of version 2 may have an early receipt.
                        let key = Table::Shipments.encode_key(&[get_base_name(handoff.name)]);
                        let slot = executor.transaction.resolve_key(&key);
                        let has_shipments = executor.transaction.get(slot).is_some();
                        let is_independent = step(executor).is_ok()
                            && !has_shipments
                            && handoff.has_instance
                            && self.is_own_step(handoff)
                            && self.base.is_none();
                        if !is_independent {
                            self.scope.add_handoff_name(handoff.name);
                        }
                    }
                    is_ended =
                        operation.is_handoff_end() && !self.scope.has_handoff_name(handoff.name);
                } else {
                    let _ = step(executor);
                }
                for key in handoff_keys.take() {
                    match is_ended {
                        true => ended_keys.insert(key),
                        false => ended_keys.remove(&key),
                    };
                }
                declare_keys(operation, &mut keys);
                executor.next_slot = keys.len();
                self.push_movements(
                    operation,
                    observed,
                    operation_index,
                    other_site,
                    writes.take(),
                    &mut movements,
                );
                operation_index += 1;
                Ok(())
            },
        );
        for key in ended_keys.iter().filter(|_| self.base.is_none()) {
            overlay.rows.remove(key);
        }
        if is_version_3 && has_decision {
            self.scope.add_handoffs(&overlay.keys);
        }
        self.end_entry(overlay);
        movements
    }

    /// Records the next relevant entry of the order, which its writer saw applied and the view rejected.
    pub fn record_rejection(&mut self, context: &Context<'_>, operation: &[u8], reason: Reason) {
        let mut overlay = self.begin_entry(operation);
        let prefix = self.encode_prefix();
        if overlay.keys.iter().any(|key| key.starts_with(&prefix)) {
            let marker_keys = overlay.keys.iter().filter(|key| is_marker_key(key));
            self.marker_keys.extend(marker_keys.cloned());
        }
        if Ledger.record_rejection(operation, reason, context, &mut overlay) {
            let mut value = Vec::new();
            Conflict::new(context, operation, reason).write_value(&mut value);
            overlay
                .rows
                .insert(Conflict::encode_key(context.id).to_vec(), Some(value));
        }
        if context.rules_version() >= 3 {
            self.scope.add_handoffs(&overlay.keys);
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
        // The counts of its destination decide whether an offer matches an early receipt.
        let is_early_receipt =
            |key: &Vec<u8>| key[0] == Table::Shipments as u8 && key.contains(&NAME_SEPARATOR);
        if overlay.keys.iter().any(is_early_receipt) {
            self.scope.add_items(&overlay.keys);
        }
        self.has_read_absent_marker |= overlay.keys.iter().any(|key| {
            self.marker_keys.contains(key) && self.rows.get(key).is_none_or(Option::is_none)
        });
        if self.base.is_some() {
            self.failure = self.failure.take().or(overlay.failure);
            return;
        }
        for key in overlay.keys {
            let is_table = |tables: &[Table]| tables.iter().any(|&table| table as u8 == key[0]);
            let is_other_item = is_table(&[Table::Stock, Table::Loss, Table::LastCount])
                && decode_key(&key).is_ok_and(|[site, item, _]| {
                    !(self.scope.has_item(item.as_bytes())
                        || (self.scope.has_site_entries && site == self.site))
                });
            if is_other_item
                || (is_table(&[Table::Task, Table::Value]) && !is_marker_key(&key))
                || self.rows.get(&key) == Some(&None)
            {
                self.rows.remove(&key);
            }
        }
    }

    /// Also returns whether the card's site is the destination.
    fn find_other_site(
        &self,
        executor: &mut Executor<'_>,
        operation: &Operation<'_>,
        observed: &Observed<'_>,
    ) -> Option<(String, bool)> {
        let row;
        let route = match operation {
            Operation::Move(transfer) | Operation::OfferHandoff(_, transfer) => transfer.route(),
            Operation::AcceptHandoff(_, acceptance) if acceptance.route.is_some() => {
                acceptance.route?
            }
            Operation::AcceptHandoff(name, _) | Operation::CancelHandoff(name) => {
                match observed.handoff.and_then(|handoff| handoff.get_route()) {
                    Some(route) => route,
                    None => {
                        row = executor.find_ended_handoff(name, observed)?;
                        Handoff::decode(&row).ok()?.route
                    }
                }
            }
            _ => return None,
        };
        let site = match route.to == self.site.as_bytes() {
            true => route.source.site,
            false => route.to,
        };
        (route.source.item == self.item.as_bytes()).then(|| {
            (
                String::from_utf8_lossy(site).into_owned(),
                route.to == self.site.as_bytes(),
            )
        })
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
            // A client's adjustment that covers a shortfall has its own line.
            if added > 0 && operation_type != "stock.adjust" {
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
        observed: &Observed<'_>,
        operation_index: usize,
        other_site: Option<(String, bool)>,
        writes: Vec<(String, Balance)>,
        movements: &mut Vec<Movement>,
    ) {
        let (other_site, is_destination) = other_site.unzip();
        let mut needs_movement = match operation {
            // In any other row than its destination, an acceptance may only set a flag.
            Operation::AcceptHandoff(..) if is_destination == Some(false) => false,
            Operation::AcceptHandoff(_, acceptance) => acceptance
                .route
                .or_else(|| observed.handoff?.get_route())
                .is_none_or(|route| {
                    route.to == self.site.as_bytes() && route.source.item == self.item.as_bytes()
                }),
            _ => matches!(operation, Operation::Count(_)),
        };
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
                    operation_index,
                    balance: self.get_balance(),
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
