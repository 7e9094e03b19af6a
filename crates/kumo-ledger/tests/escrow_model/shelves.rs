//! The physical shelves, and the check that the nodes cannot take more than those have.

use std::rc::Rc;

use kumo_ledger::parse_operation;
use kumo_ledger::rows::{Reservation, SHARE_PREFIX, StockRow, Table, decode_key};
use serde_json::{Value, json};

use crate::fleet::{EntrySet, Fleet, NODE_COUNT, State, format_name};

pub const ITEM: &str = "insulin";
/// The site and the lot of each stock row.
pub const ROWS: [(&str, &str); 3] = [("north", "A"), ("north", "B"), ("south", "A")];

/// The outflows that a node's precheck accepts one after another: the reservation's name, and the quantity.
pub type Outflows = Vec<(Option<String>, u64)>;

/// Goods that have left a shelf, which a node that has not received that event may take again.
struct MissingGoods {
    row: usize,
    quantity: u64,
    /// The entries from this index on follow the event.
    first_index: usize,
    /// The entry that records the event. A later count of the row does so too.
    record: Option<usize>,
}

#[derive(Default)]
pub struct Shelves {
    pub quantities: [u64; ROWS.len()],
    missing_goods: Vec<MissingGoods>,
    /// The entry and the row of each count.
    counts: Vec<(usize, usize)>,
    /// The entry, the row and the quantity of each outflow.
    outflows: Vec<(usize, usize, u64)>,
    /// Each node's accepted outflows by row, and the view that they were computed for.
    cache: [Option<(Rc<State>, Vec<Outflows>)>; NODE_COUNT],
}

/// Builds `stock.{verb}` of `row` with `fields`, omitting those that are null.
pub fn build_operation(verb: &str, row: usize, fields: Value) -> Value {
    let (site, lot) = ROWS[row];
    let mut operation =
        json!({"type": format!("stock.{verb}"), "site": site, "item": ITEM, "lot": lot});
    let fields = fields.as_object().unwrap().clone().into_iter();
    (operation.as_object_mut().unwrap()).extend(fields.filter(|(_, value)| !value.is_null()));
    operation
}

/// Returns the name and the holder of each reservation in `view` that is no share.
pub fn list_named_reservations(view: &State) -> Vec<(String, String)> {
    let rows = view.rows.rows().iter();
    rows.filter(|(key, _)| key[0] == Table::Reservation as u8)
        .map(|(key, value)| {
            let ([name], holder) = (
                decode_key(key).unwrap(),
                Reservation::decode(value).unwrap().holder,
            );
            (name, String::from_utf8_lossy(holder).into())
        })
        .filter(|(name, _)| !name.starts_with(SHARE_PREFIX))
        .collect()
}

/// Repeats the greatest issue from `row` that the precheck of `node` accepts, on a copy of its `view`.
fn probe_outflows(fleet: &Fleet, node: usize, view: &State, row: usize) -> Outflows {
    let key = Table::Stock.encode_key(&[ROWS[row].0, ITEM, ROWS[row].1].map(str::as_bytes));
    let balance =
        (view.rows.rows().get(&key)).map_or(0, |value| StockRow::decode(value).unwrap().quantity());
    let quantities = Vec::from_iter(1..=balance);
    let names = (list_named_reservations(view).into_iter())
        .filter(|(_, holder)| *holder == format_name(node))
        .map(|(name, _)| Some(name));
    let (mut rows, mut outflows) = (view.rows.clone(), Vec::new());
    for name in names.chain([None]) {
        let build_issue = |quantity: u64| {
            let issue = build_operation(
                "issue",
                row,
                json!({"quantity": quantity, "reservation": name}),
            );
            parse_operation(issue.to_string().as_bytes()).unwrap()
        };
        while fleet
            .prepare_operation(node, view, &rows, &build_issue(1))
            .is_some()
        {
            let is_accepted = |&quantity: &u64| {
                (fleet.prepare_operation(node, view, &rows, &build_issue(quantity))).is_some()
            };
            let quantity = quantities.partition_point(is_accepted) as u64;
            fleet.evaluate_operation(node, view, &mut rows, &build_issue(quantity));
            outflows.push((name.clone(), quantity));
        }
    }
    outflows
}

impl Shelves {
    pub fn list_accepted_outflows(
        &mut self,
        fleet: &mut Fleet,
        node: usize,
        row: usize,
    ) -> Outflows {
        let view = fleet.read_view(node);
        self.cache[node].take_if(|(old_view, _)| !Rc::ptr_eq(old_view, &view));
        let (_, outflows) = self.cache[node].get_or_insert_with(|| {
            let outflows = (0..ROWS.len()).map(|row| probe_outflows(fleet, node, &view, row));
            (view.clone(), outflows.collect())
        });
        outflows[row].clone()
    }

    pub fn record_outflow(&mut self, index: usize, row: usize, quantity: u64) {
        self.quantities[row] = self.quantities[row].saturating_sub(quantity);
        self.outflows.push((index, row, quantity));
    }

    pub fn record_count(&mut self, index: usize, row: usize) {
        self.counts.push((index, row));
    }

    /// Excuses `quantity` units of `row` that the entries before `first_index` do not show to be missing.
    pub fn record_missing_goods(
        &mut self,
        row: usize,
        quantity: u64,
        first_index: usize,
        record: Option<usize>,
    ) {
        self.missing_goods.push(MissingGoods {
            row,
            quantity,
            first_index,
            record,
        });
    }

    /// Records that the entry `amendment` corrects the mistyped receipt that precedes `first_index`.
    pub fn record_amendment(
        &mut self,
        row: usize,
        first_index: usize,
        quantity: u64,
        amendment: usize,
    ) {
        let is_match = |goods: &&mut MissingGoods| {
            (goods.row, goods.first_index, goods.quantity) == (row, first_index, quantity)
        };
        if let Some(goods) = self.missing_goods.iter_mut().find(is_match) {
            goods.record = Some(amendment);
        }
    }

    /// Forgets the missing goods whose record every one of `members` has, with all entries that were written without it.
    /// After a count, those remain that an outflow without that count has taken, if no member has that outflow.
    fn forget_known_events(&mut self, fleet: &Fleet, members: &[usize]) {
        let disks = Vec::from_iter(members.iter().map(|&node| &fleet.disks[node]));
        let checkpoint_count = disks
            .iter()
            .map(|disk| disk.checkpoint_count)
            .min()
            .unwrap();
        let confirmed = &fleet.checkpoints[checkpoint_count].entries;
        let unconfirmed = EntrySet::from_iter(
            disks
                .iter()
                .flat_map(|disk| disk.entries.difference(confirmed))
                .copied(),
        );
        let follows_entry =
            |index: usize, record: usize| fleet.entries[index].dependencies.contains(&record);
        let is_known = |record: usize| {
            confirmed.contains(&record)
                && unconfirmed
                    .iter()
                    .all(|&index| follows_entry(index, record))
        };
        self.missing_goods.retain_mut(|goods| {
            let find_count = |first_index: usize| {
                (self.counts.iter()).rfind(|&&(index, row)| {
                    row == goods.row && index >= first_index && is_known(index)
                })
            };
            let is_counted = |first_index: usize| find_count(first_index).is_some();
            // Only a count can replace an outflow that is destroyed, or that only a former member has.
            let is_recorded = goods.record.is_some_and(|record| {
                is_known(record)
                    && (self.outflows.iter()).all(|&(index, row, _)| {
                        row != goods.row
                            || confirmed.contains(&index)
                            || follows_entry(index, record)
                            || is_counted(index)
                    })
            });
            if let Some(&(count, _)) = find_count(goods.first_index) {
                // Its writer must have lacked every count that shows the goods to be missing.
                let has_count = |outflow: usize| {
                    (self.counts.iter()).any(|&(index, row)| {
                        row == goods.row
                            && index >= goods.first_index
                            && follows_entry(outflow, index)
                    })
                };
                let lost_outflows = self.outflows.iter().filter(|&&(index, row, _)| {
                    row == goods.row
                        && index > count
                        && !confirmed.contains(&index)
                        && !has_count(index)
                });
                let lost_quantity = lost_outflows.map(|(.., quantity)| quantity).sum();
                goods.quantity = goods.quantity.min(lost_quantity);
            }
            goods.quantity > 0 && !is_recorded
        });
    }

    /// Fails if `members` can together take more of a row than its shelf has, apart from missing goods and `excused_quantity`.
    /// The one of `unaware_members` that can take the most counts too.
    pub fn check_spenders(
        &mut self,
        fleet: &mut Fleet,
        members: &[usize],
        unaware_members: &[usize],
        excused_quantity: u64,
    ) -> Result<(), String> {
        self.forget_known_events(fleet, &[members, unaware_members].concat());
        for (row, names) in ROWS.into_iter().enumerate() {
            let mut sum_outflows = |&node: &usize| {
                let outflows = self.list_accepted_outflows(fleet, node, row);
                outflows.iter().map(|(_, quantity)| quantity).sum::<u64>()
            };
            let mut sums = Vec::from_iter(members.iter().map(&mut sum_outflows));
            sums.extend(unaware_members.iter().map(sum_outflows).max());
            let missing_goods = self.missing_goods.iter().filter(|goods| goods.row == row);
            let excused_quantity =
                excused_quantity + missing_goods.map(|goods| goods.quantity).sum::<u64>();
            if sums.iter().sum::<u64>() > self.quantities[row] + excused_quantity {
                return Err(format!(
                    "double spend: nodes {members:?} can take {sums:?} of {names:?}, whose shelf has {}; {excused_quantity} are excused",
                    self.quantities[row]
                ));
            }
        }
        Ok(())
    }
}
