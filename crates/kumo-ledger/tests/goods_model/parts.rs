//! A camp receives its waybills in parts, on tablets that are often offline and may lack the dispatch.

use rand::RngExt;
use serde_json::{Value, json};

use kumo_ledger::postings::{IndexRequest, RunLengths, encode_key_range};
use kumo_ledger::query::{get_early_receipts, get_shipments};
use kumo_ledger::{RULES_VERSION_6, ShipmentCodeGenerator};
use kumo_view::OrderedHistory;

use crate::fleet::{Fleet, HOUR_MS, HUB_COUNT, Precheck, RULES_VERSION};
use crate::world::{list_conflicts, read_loss, read_row};

const ITEMS: [&str; 2] = ["insulin", "rice"];
const TABLET_COUNT: usize = 3;
const DEPOT: usize = HUB_COUNT + TABLET_COUNT;

/// The quantity of each of the [`ITEMS`].
type Goods = [i64; 2];

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Receive(Goods),
    /// A clerk records goods that another tablet has recorded, and that its own has not seen.
    Repeat(Goods),
    /// The goods arrive, and the clerk closes the shipment in the same entry.
    Close(Goods),
}

struct Waybill {
    name: String,
    sent: Goods,
    steps: Vec<Step>,
    /// What is on the shelf, and what clerks have recorded.
    arrived: Goods,
    recorded: Goods,
    part_ids: Vec<(Goods, kumo_log::EntryId)>,
    is_closed: bool,
}

#[derive(Clone, Copy)]
struct Options {
    has_losses: bool,
    has_closures: bool,
    has_repetitions: bool,
}

fn plan_waybill(fleet: &mut Fleet, name: String, options: Options) -> Waybill {
    let random = &mut fleet.random;
    let (mut sent, mut steps) = ([0; 2], Vec::new());
    for _ in 0..random.random_range(1..=4) {
        let goods =
            [random.random_range(1..=3), random.random_range(0..=2)].map(|count| 10 * count);
        sent = [0, 1].map(|index| sent[index] + goods[index]);
        steps.push(Step::Receive(goods));
        if options.has_repetitions && random.random_bool(0.4) {
            steps.push(Step::Repeat(goods));
        }
    }
    sent[0] += i64::from(options.has_losses) * random.random_range(0..=2) * 10;
    for _ in 0..usize::from(options.has_closures) * random.random_range(0..=2) {
        let index = random.random_range(0..=steps.len());
        match steps.get(index) {
            Some(&Step::Receive(goods)) if random.random() => steps[index] = Step::Close(goods),
            _ => steps.insert(index, Step::Close([0; 2])),
        }
    }
    steps.reverse();
    Waybill {
        name,
        sent,
        steps,
        arrived: [0; 2],
        recorded: [0; 2],
        part_ids: Vec::new(),
        is_closed: false,
    }
}

/// Returns what the view of `tablet` still expects of `waybill`, and whether it has the dispatch.
fn read_remainder(fleet: &mut Fleet, tablet: usize, waybill: &Waybill) -> (Goods, bool) {
    let view = fleet.read_view(tablet);
    let has_dispatch = read_row(view, "depot", &waybill.name).balance == 1;
    let shipments = match has_dispatch {
        true => get_shipments(view, &waybill.name),
        false => get_early_receipts(view, &waybill.name),
    };
    let lines = Vec::from_iter(
        shipments
            .unwrap()
            .into_iter()
            .flat_map(|shipment| shipment.lines),
    );
    let remainder = [0, 1].map(|index| {
        let line = lines.iter().find(|line| line.item == ITEMS[index]);
        let quantity = line.map_or(0, |line| line.quantity as i64);
        if has_dispatch {
            quantity
        } else {
            waybill.sent[index] - quantity
        }
    });
    (remainder, has_dispatch)
}

/// Takes the next step of `waybill` on `tablet`. Goods that its view does not expect are not unloaded.
fn take_step(fleet: &mut Fleet, tablet: usize, waybill: &mut Waybill) {
    let Some(step) = waybill.steps.pop() else {
        return;
    };
    let (Step::Receive(goods) | Step::Repeat(goods) | Step::Close(goods)) = step;
    let (remainder, has_dispatch) = read_remainder(fleet, tablet, waybill);
    let original = waybill.part_ids.iter().rfind(|(other, _)| *other == goods);
    if (0..2).any(|index| goods[index] > remainder[index])
        || remainder.iter().all(|&quantity| quantity <= 0)
        || (step == Step::Repeat(goods)
            && original.is_none_or(|&(_, id)| fleet.is_held(tablet, id)))
    {
        return;
    }
    // Without the dispatch or any goods, the clerk knows of no waybill.
    if !has_dispatch && remainder == waybill.sent && goods == [0; 2] {
        return;
    }
    let closes = step == Step::Close(goods);
    let has_parts = fleet.get_rules_version(tablet) > RULES_VERSION_6;
    let build_line = |index: usize| {
        let expected = if closes {
            remainder[index]
        } else {
            goods[index]
        };
        let mut line =
            json!({"item": ITEMS[index], "expected": expected, "quantity": goods[index]});
        if has_parts && !has_dispatch {
            line["sent"] = waybill.sent[index].into();
        }
        (expected > 0).then_some(line)
    };
    let mut receipt = json!({"type": "shipment.receive", "shipment": waybill.name, "from": "depot", "to": "camp",
        "site": "camp", "lines": Value::from_iter((0..2).filter_map(build_line))});
    if closes && has_parts {
        receipt["closes"] = true.into();
    }
    let id = fleet.write_entry(tablet, &receipt, Precheck::Off).unwrap();
    waybill.part_ids.push((goods, id));
    waybill.is_closed |= closes;
    for (index, quantity) in goods.into_iter().enumerate() {
        waybill.recorded[index] += quantity;
        waybill.arrived[index] += quantity * i64::from(step != Step::Repeat(goods));
    }
}

fn run_history(seed: u64, rules_version: u32, options: Options) -> Result<(), String> {
    let mut fleet = Fleet::new(seed, TABLET_COUNT + 1, rules_version, None);
    fleet.max_rules_version = rules_version;
    fleet.trace = Some(Vec::new());
    let mut waybills = Vec::new();
    for index in 0..fleet.random.random_range(1..=3) {
        let name = match seed % 2 {
            0 => format!("WB-{index}"),
            _ => ShipmentCodeGenerator::new(index << 20).generate_code(0),
        };
        let waybill = plan_waybill(&mut fleet, name, options);
        let lines = (ITEMS.iter().zip(waybill.sent))
            .filter(|(_, quantity)| *quantity > 0)
            .map(|(item, quantity)| json!({"item": item, "quantity": quantity}));
        let mut operations = Vec::from_iter(lines.clone().map(|line| {
            json!({"type": "stock.receive", "site": "depot", "item": line["item"], "quantity": line["quantity"]})
        }));
        // This row tells a tablet that it has the dispatch.
        operations.push(
            json!({"type": "stock.receive", "site": "depot", "item": waybill.name, "quantity": 1}),
        );
        operations.push(json!({"type": "shipment.dispatch", "shipment": waybill.name, "from": "depot", "to": "camp", "lines": Value::from_iter(lines)}));
        let batch = json!({"type": "batch", "operations": operations});
        fleet.write_entry(DEPOT, &batch, Precheck::On).unwrap();
        waybills.push(waybill);
    }
    let [hub_probability, camp_probability] =
        [0, 1].map(|_| [0.0, 0.1, 0.5][fleet.random.random_range(0..3)]);
    // Under a reusable name, a closure follows the parts only if their writers had the dispatch.
    if options.has_closures && seed.is_multiple_of(2) {
        (HUB_COUNT..DEPOT).for_each(|tablet| fleet.exchange_entries(tablet, DEPOT));
    }
    let period_step = fleet.random.random_range(0..30);
    for step in 0.. {
        fleet.now_ms += HOUR_MS;
        let [tablet, other] = [0, 1].map(|_| fleet.random.random_range(HUB_COUNT..DEPOT));
        for node in [DEPOT, other] {
            if fleet.random.random_bool(hub_probability) {
                fleet.synchronize_with_hub(node);
            }
        }
        if fleet.random.random_bool(camp_probability) {
            fleet.exchange_entries(tablet, other);
        }
        if step == period_step {
            fleet.start_period();
        }
        let index = fleet.random.random_range(0..waybills.len());
        take_step(&mut fleet, tablet, &mut waybills[index]);
        if waybills.iter().all(|waybill| waybill.steps.is_empty()) {
            break;
        }
    }
    for _ in 0..4 {
        let node = fleet.random.random_range(HUB_COUNT..=DEPOT);
        fleet.upload_entries(node);
    }
    fleet.confirm_all_entries();
    check_camp(&fleet, &waybills).map_err(|violation| {
        format!(
            "{}\nseed {seed}: {violation}",
            fleet.trace.unwrap().join("\n")
        )
    })
}

fn read_reported_loss(fleet: &Fleet, item: &str) -> i64 {
    let (history, mut loss) = (fleet.confirmed_order(), 0);
    let request = IndexRequest {
        history: &history,
        data_directory: fleet.data_directory.path(),
        lengths: RunLengths::default(),
        keys: encode_key_range(&["camp", item]),
        end: history.length(),
        cancellation: &false.into(),
    };
    let result = request.read_index(|index| {
        index.visit_totals(&(i64::MIN..i64::MAX), |_, parts| {
            loss += parts.iter().map(|(_, totals)| totals.lost).sum::<i64>();
            true
        })
    });
    result.map(|()| loss).unwrap()
}

fn check_camp(fleet: &Fleet, waybills: &[Waybill]) -> Result<(), String> {
    let view = fleet.confirmed_view();
    let has_repetition = waybills
        .iter()
        .any(|waybill| waybill.arrived != waybill.recorded);
    let equal_parts = fleet.list_equal_parts();
    if !has_repetition && !list_conflicts(view).is_empty() {
        return Err("a part or a closure is a conflict".into());
    }
    for (index, item) in ITEMS.into_iter().enumerate() {
        let sum =
            |get_quantity: &dyn Fn(&Waybill) -> i64| waybills.iter().map(get_quantity).sum::<i64>();
        let get_missing = |waybill: &Waybill| waybill.sent[index] - waybill.arrived[index];
        let (row, loss) = (
            read_row(view, "camp", item),
            read_loss(view, ("camp", item)),
        );
        let reported_loss = read_reported_loss(fleet, item);
        if loss != reported_loss {
            return Err(format!(
                "the report of {item} has lost {reported_loss}, and its loss row {loss}"
            ));
        }
        if has_repetition {
            let is_listed =
                |waybill: &Waybill| equal_parts.iter().any(|part| part.shipment == waybill.name);
            let listed_excess = sum(&|waybill| {
                get_missing(waybill)
                    * i64::from(
                        waybill.recorded[index] == waybill.sent[index] && is_listed(waybill),
                    )
            });
            if row.balance != sum(&|waybill| waybill.arrived[index]) + listed_excess
                && !row.needs_recount()
            {
                return Err(format!("{item} is wrong and unflagged: {row:?}"));
            }
            continue;
        }
        let transit = sum(&|waybill| {
            let lines = get_shipments(view, &waybill.name)
                .unwrap()
                .into_iter()
                .flat_map(|shipment| shipment.lines);
            lines
                .filter(|line| line.item == item)
                .map(|line| line.quantity as i64)
                .sum()
        });
        let expected = [
            sum(&|waybill| waybill.arrived[index]),
            sum(&|waybill| get_missing(waybill) * i64::from(waybill.is_closed)),
            sum(&|waybill| get_missing(waybill) * i64::from(!waybill.is_closed)),
        ];
        if [row.balance, loss, transit] != expected {
            return Err(format!(
                "{item} has the stock, loss and transit {:?}; expected {expected:?}",
                [row.balance, loss, transit]
            ));
        }
        let is_complete =
            sum(&get_missing) == 0 && waybills.iter().all(|waybill| !waybill.is_closed);
        if read_row(view, "depot", item).needs_recount() || (is_complete && row.needs_recount()) {
            return Err(format!(
                "{item} is flagged, although no part repeats another: {row:?}"
            ));
        }
    }
    Ok(())
}

fn list_options() -> impl Iterator<Item = Options> {
    (0..8).map(|bits| Options {
        has_losses: bits & 1 != 0,
        has_closures: bits & 2 != 0,
        has_repetitions: bits & 4 != 0,
    })
}

fn check_seeds(seeds: std::ops::Range<u64>) {
    for seed in seeds {
        for options in list_options() {
            run_history(seed, RULES_VERSION, options).unwrap_or_else(|trace| panic!("{trace}"));
        }
    }
}

#[test]
fn parts_and_closures_count_in_any_order() {
    check_seeds(0..300);
    // A part repeats the goods of a closure that also has a line of 0.
    check_seeds(7_000_139..7_000_140);
}

#[test]
#[ignore = "runs the seeds in KUMO_SEEDS, such as 1000..51000"]
fn parts_and_closures_count_in_any_order_in_the_given_seeds() {
    check_seeds(crate::read_seeds());
}

#[test]
fn rules_6_flag_or_reject_concurrent_parts() {
    let options = list_options().next().unwrap();
    let failure_count = (0..100)
        .filter(|&seed| run_history(seed, RULES_VERSION_6, options).is_err())
        .count();
    println!("{failure_count} of 100 histories fail");
    assert!(failure_count > 0);
}
