//! What the ledger derives from history instead of from rows.

use std::collections::BTreeMap;

use kumo_view::{Application, KeyList};
use serde::Serialize;
use utoipa::ToSchema;

use crate::Ledger;
use crate::json::normalize_name;
use crate::operation::{Malformed, Operation, visit_operations};
use crate::rows::StockKey;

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

/// A handoff of the card's item from or to its site.
struct OpenHandoff {
    from: Vec<u8>,
    to: Vec<u8>,
    lot: Vec<u8>,
    quantity: u64,
}

/// Follows one item at one site through history, with running balances.
pub struct StockCard {
    site: Vec<u8>,
    item: Vec<u8>,
    lot_balances: BTreeMap<Vec<u8>, i64>,
    handoffs: BTreeMap<Vec<u8>, OpenHandoff>,
    movements: Vec<Movement>,
}

impl StockCard {
    /// Starts the card at the beginning of history.
    pub fn new(site: &str, item: &str) -> Self {
        Self {
            site: normalize_name(site).as_bytes().to_vec(),
            item: normalize_name(item).as_bytes().to_vec(),
            lot_balances: BTreeMap::new(),
            handoffs: BTreeMap::new(),
            movements: Vec::new(),
        }
    }

    /// Returns the movements of the next operation of the order that the view applied.
    pub fn record_operation(&mut self, operation: &[u8]) -> Vec<Movement> {
        // An applied operation is well formed.
        let _ = visit_operations::<false, Malformed>(operation, |operation| {
            self.record_part(operation);
            Ok(())
        });
        std::mem::take(&mut self.movements)
    }

    fn record_part(&mut self, operation: &Operation<'_>) {
        match operation {
            Operation::Receive(stock, quantity) => {
                self.record_change("stock.receive", *stock, None, *quantity as i64)
            }
            Operation::Issue(issue) => {
                self.record_change("stock.issue", issue.stock, None, -(issue.quantity as i64))
            }
            Operation::Adjust(stock, delta) => {
                self.record_change("stock.adjust", *stock, None, *delta)
            }
            Operation::Count(count) => {
                let observed = count
                    .observation
                    .map_or(count.counted, |observation| observation.quantity);
                self.record_change(
                    "stock.count",
                    count.stock,
                    None,
                    count.counted as i64 - observed as i64,
                );
            }
            Operation::Move(transfer) => {
                let (source, quantity) = (transfer.source.stock, transfer.source.quantity as i64);
                self.record_change("stock.move", source, Some(transfer.to), -quantity);
                self.record_change(
                    "stock.move",
                    transfer.destination(),
                    Some(source.site),
                    quantity,
                );
            }
            Operation::OfferHandoff(name, transfer) => {
                let (source, quantity) = (transfer.source.stock, transfer.source.quantity);
                self.record_change(
                    "handoff.offer",
                    source,
                    Some(transfer.to),
                    -(quantity as i64),
                );
                if self.has_stock(source) || self.has_stock(transfer.destination()) {
                    let [from, to, lot] =
                        [source.site, transfer.to, source.lot].map(<[u8]>::to_vec);
                    self.handoffs.insert(
                        name.to_vec(),
                        OpenHandoff {
                            from,
                            to,
                            lot,
                            quantity,
                        },
                    );
                }
            }
            Operation::AcceptHandoff(name, _) | Operation::CancelHandoff(name) => {
                let Some(handoff) = self.handoffs.remove(*name) else {
                    return;
                };
                let (kind, site, other_site, quantity) = match operation {
                    Operation::AcceptHandoff(_, quantity) => {
                        ("handoff.accept", &handoff.to, &handoff.from, *quantity)
                    }
                    _ => ("handoff.cancel", &handoff.from, &handoff.to, None),
                };
                let stock = StockKey {
                    site,
                    item: &self.item.clone(),
                    lot: &handoff.lot,
                };
                let quantity = quantity.unwrap_or(handoff.quantity);
                self.record_change(kind, stock, Some(other_site), quantity as i64);
            }
            _ => {}
        }
    }

    fn has_stock(&self, stock: StockKey<'_>) -> bool {
        stock.item == self.item && stock.site == self.site
    }

    fn record_change(
        &mut self,
        operation_type: &'static str,
        stock: StockKey<'_>,
        other_site: Option<&[u8]>,
        change: i64,
    ) {
        if !self.has_stock(stock) {
            return;
        }
        let decode_name = |name| String::from_utf8_lossy(name).into_owned();
        let lot_balance = self.lot_balances.entry(stock.lot.to_vec()).or_default();
        *lot_balance += change;
        self.movements.push(Movement {
            operation_type,
            lot: decode_name(stock.lot),
            other_site: other_site.map(decode_name),
            change,
            lot_balance: *lot_balance,
            balance: self
                .lot_balances
                .values()
                .fold(0, |sum, balance| balance.saturating_add(sum)),
        });
    }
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
