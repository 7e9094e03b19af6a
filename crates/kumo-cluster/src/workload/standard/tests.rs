use kumo_ledger::{Ledger, parse_operation};
use kumo_log::{EntryId, LogId, PublicKey};
use kumo_view::{Application, Context, Writer, reference::Replay};
use serde_json::Value;

use super::*;

fn create_workload(seed: u64) -> StandardWorkload {
    StandardWorkload::new(&WorkloadArgs {
        seed,
        ..WorkloadArgs::default()
    })
    .unwrap()
}

#[test]
fn default_size_is_the_truck_merge() {
    let workload = create_workload(1);
    assert_eq!(workload.get_device_count(), 1_200);
    assert_eq!(workload.missed_operation_count, 9_360_000);
    let scenario = workload.get_scenario();
    assert_eq!(
        scenario.offline_sync_groups.concat(),
        scenario.offline_devices
    );
    assert_eq!(scenario.offline_devices.len(), 30);
    assert_eq!(workload.generate_device(1_199).count(), 8_000);
}

#[test]
fn streams_depend_only_on_seed_and_device() {
    let generate = |seed, index| {
        create_workload(seed)
            .generate_device(index)
            .collect::<Vec<_>>()
    };
    assert_eq!(generate(1, 5), generate(1, 5));
    assert_ne!(generate(1, 5), generate(2, 5));
    assert_ne!(generate(1, 5), generate(1, 6));
}

#[test]
fn operation_mix_matches_the_specification() {
    let lines = create_workload(1).generate_device(1_199);
    let operations: Vec<Value> = lines
        .map(|line| serde_json::from_str(&line).unwrap())
        .collect();
    let is_stock = |operation: &&Value| operation["type"].as_str().unwrap().starts_with("stock.");
    let has_note = |operation: &&Value| operation.get("note").is_some();
    assert!((5_400..5_800).contains(&operations.iter().filter(is_stock).count()));
    assert!((700..900).contains(&operations.iter().filter(has_note).count()));
}

#[test]
fn about_three_percent_of_the_backlog_are_rejected_after_the_missed_work() {
    let args = WorkloadArgs {
        scale: 0.1,
        devices: Some(40),
        ..WorkloadArgs::default()
    };
    let workload = StandardWorkload::new(&args).unwrap();
    let mut replay = Replay::new(&Ledger);
    let mut count_rejected = |name: String, lines: OperationLines| {
        let writer = Writer::new(PublicKey([0; 32]), name, Ledger.rules_version());
        let context = Context::new(
            EntryId {
                log: LogId([0; 16]),
                index: 0,
            },
            &writer,
        );
        let operations = lines.map(|line| parse_operation(line.unwrap().as_bytes()).unwrap());
        operations
            .filter(|bytes| !replay.apply_operation(&context, bytes, false).is_applied())
            .count()
    };
    assert_eq!(
        count_rejected("hub-00".into(), workload.open_setup().unwrap()),
        0
    );
    let names = workload.list_writers().into_iter();
    let counts: Vec<usize> = names
        .map(|name| count_rejected(name.clone(), workload.open_device(&name).unwrap()))
        .collect();
    let rejected_count: usize = counts[10..].iter().sum();
    assert!(
        (600..900).contains(&rejected_count),
        "{rejected_count} of 24,000"
    );
}

#[test]
fn rich_operations_are_valid_and_continue_the_earlier_ones() {
    let create = |age_days| {
        let (data, defaults) = (DataKind::Rich, WorkloadArgs::default());
        StandardWorkload::new(&WorkloadArgs {
            data,
            age_days,
            ..defaults
        })
        .unwrap()
    };
    let (young, aged) = (create(4), create(8));
    let lines: Vec<String> = young.generate_device(3).collect();
    for line in lines
        .iter()
        .cloned()
        .chain(young.generate_setup().take(100))
    {
        assert!(parse_operation(line.as_bytes()).is_ok(), "{line}");
    }
    assert!(lines.iter().any(|line| line.contains("kv.put")));
    assert_eq!(young.open_earlier("device-0003").unwrap().count(), 0);
    let earlier = aged.open_earlier("device-0003").unwrap();
    assert_eq!(Vec::from_iter(earlier.map(Result::unwrap)), lines);
    assert_ne!(Vec::from_iter(aged.generate_device(3)), lines);
}

#[test]
fn invalid_sizes_name_the_option() {
    let create_error = |args| StandardWorkload::new(&args).err().unwrap().to_string();
    let defaults = WorkloadArgs::default;
    assert!(
        create_error(WorkloadArgs {
            scale: f64::NAN,
            ..defaults()
        })
        .contains("--scale")
    );
    assert!(
        create_error(WorkloadArgs {
            devices: Some(1),
            ..defaults()
        })
        .contains("--devices")
    );
}

#[test]
fn shards_share_no_item_and_keep_the_distribution_of_the_fleet() {
    let args = WorkloadArgs {
        devices: Some(38),
        ..WorkloadArgs::default()
    };
    let workload = StandardWorkload::new(&args).unwrap().with_shards();
    let (mut items, mut count_operations) = (std::collections::HashMap::new(), 0);
    for index in 0..8 {
        assert_eq!(workload.get_shard(&format_device_name(index)), index);
        for line in workload.generate_device(index) {
            let operation: Value = serde_json::from_str(&line).unwrap();
            count_operations += usize::from(operation["type"] == "stock.count");
            if let Some(item) = operation["item"]
                .as_str()
                .filter(|_| !line.contains("pallet-"))
            {
                let (shard, use_count) = items.entry(item.to_owned()).or_insert((index, 0.0));
                assert_eq!(*shard, index, "{item}");
                *use_count += 1.0;
            }
        }
    }
    assert!(
        (1_150..1_400).contains(&count_operations),
        "{count_operations} of 64,000"
    );
    let total: f64 = items.values().map(|(_, use_count)| use_count).sum();
    for (index, name) in workload.catalog.item_names.iter().enumerate().take(10) {
        let ratio = items[name].1 / total / workload.catalog.items.get_probability(index);
        assert!((0.85..1.15).contains(&ratio), "{name}: {ratio}");
    }
}

#[test]
fn live_field_operations_need_no_earlier_entry_id() {
    let args = WorkloadArgs {
        data: DataKind::Field,
        ..WorkloadArgs::default()
    };
    for line in StandardWorkload::new(&args)
        .unwrap()
        .generate_live(0)
        .take(2_000)
    {
        assert!(parse_operation(line.as_bytes()).is_ok(), "{line}");
    }
}

#[test]
fn the_truck_delivers_field_goods_to_rows_that_the_fleet_counts() {
    let args = WorkloadArgs {
        data: DataKind::Field,
        devices: Some(31),
        missed_operations: Some(100_000),
        ..WorkloadArgs::default()
    };
    let workload = StandardWorkload::new(&args).unwrap();
    let list_rows = |device_index, expected_type: &str| {
        let lines = workload.generate_device(device_index);
        let operations = lines.map(|line| serde_json::from_str::<Value>(&line).unwrap());
        let rows = operations
            .filter(|operation| operation["type"] == expected_type)
            .map(|operation| ["site", "item", "lot"].map(|name| operation[name].to_string()));
        std::collections::BTreeSet::from_iter(rows)
    };
    let (counted_rows, delivered_rows) =
        (list_rows(0, "stock.count"), list_rows(30, "stock.receive"));
    assert!(counted_rows.intersection(&delivered_rows).count() >= 5);
}
