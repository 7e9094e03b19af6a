//! Field data: few items per site, lots that turn over, shipments of many lines, and reversals.
//!
//! Sites form pairs that stock the same items and supply each other. Each device simulates the balances of its own
//! range of products, so its counts are near the books, and it empties old lots. A device that is offline also visits
//! other devices' shelves, where its deliveries and counts are concurrent with their counts and movements.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::catalog::{Catalog, Uuid, Zipf};
use super::rich::generate_code;

const ITEMS_PER_SITE: usize = 300;
const LOT_DAYS: usize = 14;
const MAX_SHIPMENT_LINES: usize = 50;
const SHORT_SHIPMENT_PROBABILITY: f64 = 0.05;
const COUNT_VARIANCE_PROBABILITY: f64 = 0.2;
/// The share of an offline device's operations that are at another device's shelf.
const VISIT_PROBABILITY: f64 = 0.1;
/// A device keeps at most this many tasks unclaimed, as many claimed, and as many shipments in transit.
const MAX_OPEN_COUNT: usize = 16;
/// A movement of a product with less stock is a receipt.
const REORDER_QUANTITY: u64 = 400;

/// The number of products. A product is one item at one pair of sites.
pub(super) fn count_products(catalog: &Catalog) -> usize {
    catalog.site_names.len() / 2 * count_site_items(catalog)
}

fn count_site_items(catalog: &Catalog) -> usize {
    ITEMS_PER_SITE.min(catalog.item_names.len())
}

/// Returns the balance of the first lot of `product` at each of its two sites.
fn compute_opening_balances(product: usize) -> [u64; 2] {
    let mut generator = ChaCha8Rng::seed_from_u64(product as u64);
    [(); 2].map(|()| generator.random_range(200..1_000))
}

/// One product at one of its two sites.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Shelf {
    product: usize,
    side: usize,
}

struct Shipment {
    code: String,
    /// The source, lot generation and quantity of each line.
    lines: Vec<(Shelf, usize, u64)>,
}

/// What an offline device knows of the shelves that it visits.
struct Visits {
    /// The age of the database when the device left.
    earlier_days: usize,
    /// The balances by shelf and lot generation.
    balances: BTreeMap<(Shelf, usize), u64>,
}

/// An unbounded stream of operations on one range of products.
pub(super) struct FieldOperations {
    catalog: Arc<Catalog>,
    generator: ChaCha8Rng,
    contested_probability: f64,
    products: Range<usize>,
    item_ranks: Zipf,
    line_counts: Zipf,
    /// For each product and side, the positive balances by lot generation.
    balances: Vec<[BTreeMap<usize, u64>; 2]>,
    operations_per_day: usize,
    operation_count: usize,
    is_reversal_due: bool,
    open_tasks: VecDeque<Uuid>,
    claimed_tasks: VecDeque<Uuid>,
    shipments: VecDeque<Shipment>,
    visits: Option<Visits>,
}

impl FieldOperations {
    pub(super) fn new(
        catalog: Arc<Catalog>,
        generator: ChaCha8Rng,
        products: Range<usize>,
        operations_per_day: usize,
        contested_probability: f64,
    ) -> Self {
        let create_balances = |product| {
            compute_opening_balances(product).map(|balance| BTreeMap::from([(0, balance)]))
        };
        Self {
            item_ranks: Zipf::new(count_site_items(&catalog).min(products.len())),
            line_counts: Zipf::new(MAX_SHIPMENT_LINES),
            balances: products.clone().map(create_balances).collect(),
            operations_per_day: operations_per_day.max(1),
            operation_count: 0,
            is_reversal_due: false,
            open_tasks: VecDeque::new(),
            claimed_tasks: VecDeque::new(),
            shipments: VecDeque::new(),
            visits: None,
            catalog,
            generator,
            contested_probability,
            products,
        }
    }

    /// Makes this the stream of a device that went offline after `earlier_days`.
    pub(super) fn with_visits(self, earlier_days: usize) -> Self {
        let visits = Some(Visits {
            earlier_days,
            balances: BTreeMap::new(),
        });
        Self { visits, ..self }
    }

    /// Returns an operation for each balance with which the stream starts.
    pub(super) fn list_opening_stock(mut self) -> Vec<String> {
        let shelves =
            (self.products.clone()).flat_map(|product| [0, 1].map(|side| Shelf { product, side }));
        let format_line = |shelf| {
            let quantity = self.get_lots(shelf)[&0];
            self.catalog
                .format_opening_stock(&self.format_row(shelf, 0), quantity)
        };
        shelves.map(format_line).collect()
    }

    /// Returns the JSON members of the next operation.
    fn generate_fields(&mut self) -> String {
        if std::mem::take(&mut self.is_reversal_due) {
            return r#""type":"entry.reverse","id":"previous""#.to_owned();
        }
        if self.generator.random_bool(self.contested_probability) {
            return self.catalog.sample_contested_fields(&mut self.generator);
        }
        if let Some(fields) = self.generate_visit() {
            return fields;
        }
        let block_length = count_site_items(&self.catalog);
        let block_index = self.generator.random_range(0..self.products.len()) / block_length;
        let offset = block_index * block_length + self.item_ranks.sample(&mut self.generator);
        let shelf = Shelf {
            product: self.products.start + offset % self.products.len(),
            side: self.generator.random_range(0..2),
        };
        match self.generator.random_range(0..100) {
            percent if percent < self.catalog.count_percent => self.generate_count(shelf),
            0..66 => self.generate_movement(shelf),
            66..68 => {
                // A mistake: no goods arrived.
                self.is_reversal_due = true;
                let quantity = self.sample_quantity();
                self.format_receipt(shelf, quantity)
            }
            68..72 if self.shipments.len() < self.generator.random_range(1..=MAX_OPEN_COUNT) => {
                self.generate_dispatch(shelf)
            }
            68..72 => self.generate_delivery(),
            _ => self.generate_task_step(),
        }
    }

    /// May return a delivery to the current lot of another device's shelf, or a count of that lot.
    fn generate_visit(&mut self) -> Option<String> {
        let earlier_days = self.visits.as_ref()?.earlier_days;
        if !self.generator.random_bool(VISIT_PROBABILITY) {
            return None;
        }
        let shelf = Shelf {
            product: self
                .generator
                .random_range(0..count_products(&self.catalog)),
            side: self.generator.random_range(0..2),
        };
        if self.products.contains(&shelf.product) {
            return None;
        }
        let generation = self.compute_later_generation(shelf, earlier_days);
        let (row, quantity) = (
            self.format_row(shelf, generation),
            10 * self.sample_quantity(),
        );
        let balance = (self.visits.as_mut()?.balances.entry((shelf, generation))).or_insert(
            match generation {
                0 => compute_opening_balances(shelf.product)[shelf.side],
                _ => 0,
            },
        );
        if self.generator.random_range(0..100) < self.catalog.count_percent {
            return Some(format!(r#""type":"stock.count",{row},"counted":{balance}"#));
        }
        *balance += quantity;
        Some(format!(
            r#""type":"stock.receive",{row},"quantity":{quantity}"#
        ))
    }

    fn get_lots(&mut self, shelf: Shelf) -> &mut BTreeMap<usize, u64> {
        &mut self.balances[shelf.product - self.products.start][shelf.side]
    }

    fn get_site(&self, shelf: Shelf) -> &str {
        &self.catalog.site_names[shelf.product / count_site_items(&self.catalog) * 2 + shelf.side]
    }

    /// Each rank has its own group of items, of which each pair of sites stocks one.
    fn compute_item(&self, shelf: Shelf) -> usize {
        let site_item_count = count_site_items(&self.catalog);
        let group_size = self.catalog.item_names.len() / site_item_count;
        let mut generator = ChaCha8Rng::seed_from_u64(!(shelf.product as u64));
        shelf.product % site_item_count * group_size + generator.random_range(0..group_size)
    }

    /// The lot that suppliers deliver now. Items change their lots on different days.
    fn compute_generation(&self, shelf: Shelf) -> usize {
        self.compute_later_generation(shelf, 0)
    }

    /// The lot that suppliers deliver `day_count` days from now.
    fn compute_later_generation(&self, shelf: Shelf, day_count: usize) -> usize {
        let day = self.operation_count / self.operations_per_day + day_count;
        (day + self.compute_item(shelf) % LOT_DAYS) / LOT_DAYS
    }

    fn format_goods(&self, shelf: Shelf, generation: usize) -> String {
        let item = self.compute_item(shelf);
        let mut generator = ChaCha8Rng::seed_from_u64((generation as u64) << 32 | item as u64);
        let (item, lot) = (
            &self.catalog.item_names[item],
            generate_code(&mut generator, 7),
        );
        format!(r#""item":"{item}","lot":"{lot}""#)
    }

    fn format_row(&self, shelf: Shelf, generation: usize) -> String {
        format!(
            r#""site":"{}",{}"#,
            self.get_site(shelf),
            self.format_goods(shelf, generation)
        )
    }

    fn format_receipt(&self, shelf: Shelf, quantity: u64) -> String {
        let row = self.format_row(shelf, self.compute_generation(shelf));
        format!(r#""type":"stock.receive",{row},"quantity":{quantity}"#)
    }

    fn sample_quantity(&mut self) -> u64 {
        self.catalog.sample_quantity(&mut self.generator) as u64
    }

    /// Removes a random quantity from the oldest lot of `shelf`. Returns that lot's generation and the quantity.
    fn remove_stock(&mut self, shelf: Shelf) -> Option<(usize, u64)> {
        let quantity = self.sample_quantity();
        let (generation, balance) = self.get_lots(shelf).pop_first()?;
        self.add_stock(shelf, generation, balance.saturating_sub(quantity));
        Some((generation, quantity.min(balance)))
    }

    fn add_stock(&mut self, shelf: Shelf, generation: usize, quantity: u64) {
        if quantity > 0 {
            *self.get_lots(shelf).entry(generation).or_default() += quantity;
        }
    }

    fn generate_movement(&mut self, shelf: Shelf) -> String {
        if self.get_lots(shelf).values().sum::<u64>() >= REORDER_QUANTITY
            && let Some((generation, quantity)) = self.remove_stock(shelf)
        {
            let row = self.format_row(shelf, generation);
            return format!(r#""type":"stock.issue",{row},"quantity":{quantity},"completed":true"#);
        }
        let quantity = 10 * self.sample_quantity();
        self.add_stock(shelf, self.compute_generation(shelf), quantity);
        self.format_receipt(shelf, quantity)
    }

    fn generate_count(&mut self, shelf: Shelf) -> String {
        let Some((generation, mut counted)) = self.get_lots(shelf).pop_first() else {
            return self.generate_movement(shelf);
        };
        if self.generator.random_bool(COUNT_VARIANCE_PROBABILITY) {
            counted = counted.saturating_sub(self.generator.random_range(1..10));
        }
        self.add_stock(shelf, generation, counted);
        let row = self.format_row(shelf, generation);
        format!(r#""type":"stock.count",{row},"counted":{counted}"#)
    }

    fn format_route(&self, shipment: &Shipment) -> String {
        let (source, ..) = shipment.lines[0];
        let [from, to] =
            [source.side, 1 - source.side].map(|side| self.get_site(Shelf { side, ..source }));
        format!(
            r#""shipment":"{}","from":"{from}","to":"{to}""#,
            shipment.code
        )
    }

    fn generate_dispatch(&mut self, shelf: Shelf) -> String {
        let site_item_count = count_site_items(&self.catalog);
        let site_start = shelf.product - shelf.product % site_item_count;
        let products = site_start.max(self.products.start)
            ..(site_start + site_item_count).min(self.products.end);
        let line_count = (self.line_counts.sample(&mut self.generator) + 1).min(products.len());
        let offsets = rand::seq::index::sample(&mut self.generator, products.len(), line_count);
        let code = generate_code(&mut self.generator, 10);
        let lines = Vec::from_iter(offsets.iter().filter_map(|offset| {
            let source = Shelf {
                product: products.start + offset,
                ..shelf
            };
            let (generation, quantity) = self.remove_stock(source)?;
            Some((source, generation, quantity))
        }));
        if lines.is_empty() {
            return self.generate_movement(shelf);
        }
        let texts = Vec::from_iter(lines.iter().map(|&(source, generation, quantity)| {
            format!(
                r#"{{{},"quantity":{quantity}}}"#,
                self.format_goods(source, generation)
            )
        }));
        let shipment = Shipment { code, lines };
        let route = self.format_route(&shipment);
        self.shipments.push_back(shipment);
        format!(
            r#""type":"shipment.dispatch",{route},"lines":[{}],"completed":true"#,
            texts.join(",")
        )
    }

    fn generate_delivery(&mut self) -> String {
        let shipment = self
            .shipments
            .pop_front()
            .expect("a shipment is in transit");
        let is_short = self.generator.random_bool(SHORT_SHIPMENT_PROBABILITY);
        let short_index = is_short.then(|| self.generator.random_range(0..shipment.lines.len()));
        let get_destination = |source: Shelf| Shelf {
            side: 1 - source.side,
            ..source
        };
        let mut texts = Vec::new();
        for (index, &(source, generation, expected)) in shipment.lines.iter().enumerate() {
            let quantity = match short_index == Some(index) {
                true => self.generator.random_range(0..expected),
                false => expected,
            };
            self.add_stock(get_destination(source), generation, quantity);
            let goods = self.format_goods(source, generation);
            texts.push(format!(
                r#"{{{goods},"expected":{expected},"quantity":{quantity}}}"#
            ));
        }
        let (route, site) = (
            self.format_route(&shipment),
            self.get_site(get_destination(shipment.lines[0].0)),
        );
        format!(
            r#""type":"shipment.receive",{route},"site":"{site}","lines":[{}]"#,
            texts.join(",")
        )
    }

    fn generate_task_step(&mut self) -> String {
        let max_count = self.generator.random_range(1..=MAX_OPEN_COUNT);
        let pop_excess =
            |tasks: &mut VecDeque<Uuid>| (tasks.len() >= max_count).then(|| tasks.pop_front())?;
        if let Some(task) = pop_excess(&mut self.claimed_tasks) {
            return format!(r#""type":"task.complete","task":"{task}""#);
        }
        if let Some(task) = pop_excess(&mut self.open_tasks) {
            self.claimed_tasks.push_back(task);
            return format!(r#""type":"task.claim","task":"{task}""#);
        }
        let task = Uuid::generate(&mut self.generator);
        self.open_tasks.push_back(task);
        self.catalog.format_task_creation(&mut self.generator, task)
    }
}

impl Iterator for FieldOperations {
    type Item = String;

    fn next(&mut self) -> Option<String> {
        self.operation_count += 1;
        let fields = self.generate_fields();
        Some(self.catalog.finish_operation(&mut self.generator, &fields))
    }
}
