//! The byte budgets of the ledger's rules, with the production codecs on a scaled workload.

use clap::Parser;
use kumo_compress::EntryEncoder;
use kumo_ledger::rows::Table;
use kumo_log::batch::Batch;
use kumo_microbench::merge::{BacklogArgs, DATABASE, Fleet, FleetArgs, generate_batches};
use kumo_store::snapshot::RowChunker;

fn create_fleet(arguments: &str) -> Fleet {
    Fleet::new(FleetArgs::parse_from(
        format!("fleet {arguments}").split(' '),
    ))
    .unwrap()
}

fn measure_upload_bytes(arguments: &str) -> usize {
    let mut fleet = create_fleet(&format!(
        "--items 20 --truck-devices 6 --backlog 8000 {arguments}"
    ));
    let batches = generate_batches(&mut fleet, &BacklogArgs::parse_from(["backlog"])).unwrap();
    let mut encoder = EntryEncoder::new(DATABASE);
    let encode_batch = |bytes: Vec<u8>| {
        encoder
            .encode_batch(&Batch::decode(bytes.into()).unwrap().into_parts().1)
            .len()
    };
    batches.into_iter().map(encode_batch).sum()
}

/// Returns the stored bytes of the chunks of open tasks and handoffs, those of all other chunks, and the number of
/// open tasks and handoffs.
fn measure_snapshot(arguments: &str) -> [usize; 3] {
    let is_open_item = |key: &[u8]| [Table::Task as u8, Table::Transit as u8].contains(&key[0]);
    let mut fleet = create_fleet(arguments);
    fleet.write_missed_work().unwrap();
    let (mut rows, mut byte_counts) = (fleet.view.rows().iter().peekable(), [0; 2]);
    while let Some(&(first_key, _)) = rows.peek() {
        let mut chunker = RowChunker::default();
        while rows
            .next_if(|(key, value)| chunker.push_row(key, value))
            .is_some()
        {}
        byte_counts[usize::from(!is_open_item(first_key))] +=
            chunker.finish_chunk().unwrap().compress().len();
    }
    let open_count = fleet
        .view
        .rows()
        .keys()
        .filter(|key| is_open_item(key))
        .count();
    [byte_counts[0], byte_counts[1], open_count]
}

#[test]
fn the_upload_with_console_keys_is_no_larger_than_under_rules_2_without_keys() {
    let [actual, budget] =
        ["--keys issued", "--keys none --rules-version 2"].map(measure_upload_bytes);
    assert!(
        actual <= budget,
        "the upload has {actual} bytes; the budget is {budget}"
    );
}

/// The standard workload leaves ever more tasks and handoffs open. No rule may delete those, so they count as they are
/// after four days, and each further one has a budget of its own. The whole snapshot exceeds 13 MB by day 12.
#[test]
fn the_standard_snapshot_with_the_open_items_of_day_4_fits_into_13_megabytes_at_any_age() {
    const SCALE_DIVISOR: usize = 100;
    let (item_count, missed_count) = (2_000 / SCALE_DIVISOR, 9_360_000 / SCALE_DIVISOR);
    let arguments = format!(
        "--items {item_count} --missed-operations {missed_count} --backlog 80 --devices 42"
    );
    let sizes =
        [4, 15, 29].map(|age_days| measure_snapshot(&format!("{arguments} --age-days {age_days}")));
    let totals = sizes.map(|[_, byte_count, _]| (sizes[0][0] + byte_count) * SCALE_DIVISOR);
    assert!(
        totals.iter().all(|&total| total <= 13_000_000),
        "{totals:?}"
    );
    assert!(totals[2] <= totals[1] + totals[1] / 10, "{totals:?}");
    for [open_bytes, _, open_count] in sizes {
        assert!(
            open_bytes <= 26 * open_count,
            "{open_count} open items take {open_bytes} bytes"
        );
    }
}

/// Returns the download bits per receipt row, after 4,000 deliveries. `generate_name` gets the index of a delivery.
fn measure_receipt_bits(mut generate_name: impl FnMut(usize) -> String) -> f64 {
    const DELIVERY_COUNT: usize = 4000;
    let mut view = kumo_view::reference::Replay::new(&kumo_ledger::Ledger);
    let writer = kumo_view::Writer::new(Default::default(), "ana", kumo_ledger::RULES_VERSION);
    let id = kumo_log::EntryId {
        log: Default::default(),
        index: 0,
    };
    let context = kumo_view::Context::new(id, &writer);
    for index in 0..DELIVERY_COUNT {
        let name = generate_name(index);
        let batch = serde_json::json!({"type": "batch", "operations": [
            {"type": "handoff.offer", "handoff": name, "from": "depot", "to": format!("camp-{}", index % 7),
                "item": "rice", "quantity": index + 1, "completed": true},
            {"type": "handoff.accept", "handoff": name},
        ]});
        let bytes = kumo_ledger::parse_operation(batch.to_string().as_bytes()).unwrap();
        let bytes = view.prepare_operation(&context, &bytes);
        assert!(view.apply_operation(&context, &bytes, true).is_applied());
    }
    let rows = view
        .rows()
        .iter()
        .filter(|(key, _)| key[0] == Table::Receipts as u8);
    let rows = Vec::from_iter(rows.map(|(key, value)| (&key[..], &value[..])));
    assert_eq!(rows.len(), DELIVERY_COUNT);
    (8 * kumo_compress::RowEncoder::new()
        .encode_piece(&[], &rows)
        .len()) as f64
        / DELIVERY_COUNT as f64
}

#[test]
fn a_complete_delivery_leaves_only_its_key_and_consecutive_codes_share_theirs() {
    use rand::{RngExt, SeedableRng};
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    let generators = [(); 40].map(|()| kumo_ledger::ShipmentCodeGenerator::new(random.random()));
    let code_bits = measure_receipt_bits(|index| generators[index % 40].generate_code(0));
    let uuid_bits = measure_receipt_bits(|_| format!("{:032x}", random.random::<u128>()));
    println!("code {code_bits:.2}, UUID {uuid_bits:.2}");
    // A set of 4,000 hashes of 40 bits has 29.5 bits per element.
    assert!(code_bits < 3.0 && uuid_bits < 31.0);
}

/// Returns the upload bytes per operation of 30 logs with 200 operations that have only a name.
/// `generate_name` gets the index of the log.
fn measure_name_bytes(mut generate_name: impl FnMut(usize) -> String) -> f64 {
    let slices = Vec::from_iter((0..30).map(|log_index| {
        let mut builder = kumo_log::EntriesBuilder::default();
        for _ in 0..200 {
            let operation =
                serde_json::json!({"type": "handoff.cancel", "handoff": generate_name(log_index)});
            let bytes = &kumo_ledger::parse_operation(operation.to_string().as_bytes()).unwrap();
            let payload = kumo_log::Payload::Operation {
                bytes,
                writer_applied: true,
                request: None,
            };
            builder.push(&kumo_log::EntryFields {
                timestamp_ms: 0,
                checkpoint_count: 0,
                heads: &[],
                payload,
            });
        }
        kumo_log::Slice {
            log: kumo_log::LogId([log_index as u8; 16]),
            start: 0,
            entries: builder.finish(),
        }
    }));
    EntryEncoder::new(DATABASE).encode_slices(&slices).len() as f64 / 6000.0
}

#[test]
fn shipment_codes_take_at_most_half_the_bytes_of_uuids() {
    use rand::{RngExt, SeedableRng};
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    let generators =
        Vec::from_iter((0..1200).map(|_| kumo_ledger::ShipmentCodeGenerator::new(random.random())));
    let own_bytes = measure_name_bytes(|log_index| generators[log_index].generate_code(3));
    let received_bytes =
        measure_name_bytes(|_| generators[random.random_range(0..1200)].generate_code(3));
    let uuid_bytes = measure_name_bytes(|_| format!("{:032x}", random.random::<u128>()));
    println!("own {own_bytes:.2}, received {received_bytes:.2}, UUID {uuid_bytes:.2}");
    assert!(own_bytes < 4.0 && received_bytes < uuid_bytes / 2.0);
}
