//! Camps order from a depot, whose two tablets ship in parts. All are often offline, and clerks repair their mistakes.

use std::collections::BTreeMap;

use kumo_ledger::query::{self, PageRequest};
use kumo_ledger::rows::Table;
use kumo_log::EntryId;
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde_json::json;

use crate::fleet::{Fleet, HOUR_MS, HUB_COUNT, Precheck, RULES_VERSION};
use crate::world::list_conflicts;

const CAMPS: [&str; 2] = ["north", "south"];
const ITEMS: [&str; 2] = ["insulin", "rice"];
const ORDER_NAMES: [&str; 2] = ["1", "2"];
const ALL_ROWS: PageRequest<'_> = PageRequest {
    after: None,
    limit: 1000,
};

/// A camp, its name for an order, and an item.
type LineKey = (String, String, String);

struct History {
    fleet: Fleet,
    /// The entry of each dispatch, and the order that it names. Its shipment is named by its index.
    dispatches: Vec<(EntryId, &'static str)>,
    ordered_quantities: BTreeMap<LineKey, u64>,
}

impl History {
    fn run_random_step(&mut self) {
        let random = &mut self.fleet.random;
        let (camp_index, depot) = (
            random.random_range(0..2),
            HUB_COUNT + random.random_range(2..4),
        );
        let (site, camp) = (CAMPS[camp_index], HUB_COUNT + camp_index);
        let [order, item] = [ORDER_NAMES, ITEMS].map(|names| *names.choose(random).unwrap());
        let (quantity, lot): (u64, _) = (
            random.random_range(1..30),
            ["", "A"].choose(random).unwrap(),
        );
        let target = (self.dispatches.choose(random)).map(|(id, _)| id.to_string());
        let (node, operation) = match (random.random_range(0..12), target) {
            (0..2, _) => (
                camp,
                json!({"type": "order.create", "order": order, "site": site, "from": "depot", "lines": [{"item": item, "quantity": 2 * quantity}]}),
            ),
            (2, _) => (
                depot,
                json!({"type": "order.approve", "order": order, "site": site, "lines": [{"item": item, "quantity": quantity}]}),
            ),
            (3, _) if random.random_bool(0.3) => (
                camp,
                json!({"type": "order.close", "order": order, "site": site}),
            ),
            (4, Some(id)) => (depot, json!({"type": "entry.reverse", "id": id})),
            (5, Some(id)) => (
                depot,
                json!({"type": "entry.amend", "id": id, "item": item, "lot": lot, "quantity": quantity - 1}),
            ),
            (6..9, _) => {
                let node = random.random_range(0..HUB_COUNT + 4);
                return self.fleet.synchronize_with_hub(node);
            }
            _ => {
                let lines = [
                    json!({"item": item, "lot": lot, "quantity": quantity}),
                    json!({"item": "rice", "lot": "B", "quantity": 1}),
                ];
                (
                    depot,
                    json!({"type": "shipment.dispatch", "shipment": self.dispatches.len().to_string(), "from": "depot", "to": site, "lines": lines, "order": order}),
                )
            }
        };
        let Some(id) = self.fleet.write_entry(node, &operation, Precheck::On) else {
            return;
        };
        match operation["type"].as_str() {
            Some("shipment.dispatch") => self.dispatches.push((id, order)),
            Some("order.create") => {
                _ = self
                    .ordered_quantities
                    .insert((site.into(), order.into(), item.into()), 2 * quantity)
            }
            _ => {}
        }
    }

    /// Nothing is received, so the goods in transit are those that the posted dispatches have.
    fn check_orders(&self, seed: u64) {
        let (view, mut expected) = (
            self.fleet.confirmed_view(),
            BTreeMap::<LineKey, [u64; 2]>::new(),
        );
        for (key, &quantity) in &self.ordered_quantities {
            expected.entry(key.clone()).or_default()[0] = quantity;
        }
        for line in query::list_handoffs(view, ALL_ROWS).unwrap().items {
            let order = self.dispatches[line.handoff.parse::<usize>().unwrap()].1;
            expected
                .entry((line.to, order.into(), line.item))
                .or_default()[1] += line.quantity;
        }
        let mut actual = BTreeMap::new();
        for order in query::list_orders(view, None, None, ALL_ROWS)
            .unwrap()
            .items
        {
            for line in order.lines {
                let is_closed = order.state == query::OrderState::Closed;
                assert!(line.approved <= line.ordered, "seed {seed}");
                assert_eq!(
                    line.remaining,
                    line.approved.saturating_sub(line.dispatched) * u64::from(!is_closed),
                    "seed {seed}"
                );
                actual.insert(
                    (order.site.clone(), order.order.clone(), line.item),
                    [line.ordered, line.dispatched],
                );
            }
        }
        assert_eq!(actual, expected, "seed {seed}");
    }
}

#[test]
fn an_order_has_the_sum_of_its_dispatches_in_any_order_of_arrival() {
    let mut conflict_count = 0;
    for seed in 0..400 {
        let mut fleet = Fleet::new(seed, 4, RULES_VERSION, None);
        for (item, lot) in ITEMS
            .into_iter()
            .flat_map(|item| ["", "A", "B"].map(|lot| (item, lot)))
        {
            let receipt = json!({"type": "stock.receive", "site": "depot", "item": item, "lot": lot, "quantity": 60});
            fleet.write_entry(0, &receipt, Precheck::On).unwrap();
        }
        (0..fleet.nodes.len()).for_each(|node| fleet.synchronize_with_hub(node));
        let mut history = History {
            fleet,
            dispatches: Vec::new(),
            ordered_quantities: BTreeMap::new(),
        };
        for step in 0..50 {
            history.fleet.now_ms += HOUR_MS;
            history.run_random_step();
            if step == seed % 100 {
                history.fleet.start_period();
            }
        }
        history.fleet.confirm_all_entries();
        history.check_orders(seed);
        history.fleet.synchronize_with_hub(0);
        for id in list_conflicts(history.fleet.confirmed_view()) {
            let verb = ["correct", "resolve"]
                .choose(&mut history.fleet.random)
                .unwrap();
            let decision = json!({"type": format!("conflict.{verb}"), "id": id.to_string()});
            conflict_count += usize::from(
                history
                    .fleet
                    .write_entry(0, &decision, Precheck::On)
                    .is_some(),
            );
        }
        history.fleet.confirm_all_entries();
        history.check_orders(seed);

        // Only open orders outlast two periods.
        let open_orders =
            query::list_orders(history.fleet.confirmed_view(), None, Some(true), ALL_ROWS)
                .unwrap()
                .items;
        (0..2).for_each(|_| history.fleet.start_period());
        let rows = history.fleet.confirmed_view().rows();
        assert_eq!(
            rows.keys()
                .filter(|key| key[0] == Table::Order as u8)
                .count(),
            open_orders.len(),
            "seed {seed}"
        );
    }
    assert!(conflict_count > 100, "{conflict_count} conflicts");
}
