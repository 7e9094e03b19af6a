//! What devices and confirmers keep.

use std::fs;
use std::path::Path;

use reqwest::Method;

use super::{HUB, TestCluster, WIDE_KEY_COUNT, measure_directory};
use crate::support::wait_until;

const GONE: Option<u16> = Some(410);
/// A period has up to 9 MB of history, and the segment that contains its start up to 6.5 MB more.
const MAX_HISTORY_BYTES: u64 = 16 << 20;
/// A view has 5 MB, and keeps its previous files after a fast-forward.
const MAX_VIEW_BYTES: u64 = 12 << 20;
/// The snapshot has 2.5 MB.
const MAX_OTHER_BYTES: u64 = 3 << 20;

/// Describes what the `data` directory of a device should no longer have once it has pruned position `start`. The
/// limits do not depend on the number of periods.
fn find_excess(data: &Path, start: u64) -> Option<String> {
    let files = fs::read_dir(data.join("history")).unwrap().flatten();
    let names = files.map(|file| file.file_name().into_string().unwrap());
    let old_segments = Vec::from_iter(names.filter(|name| {
        let position = name.split(['-', '.']).nth(1);
        position.is_some_and(|text| u64::from_str_radix(text, 16).is_ok_and(|first| first <= start))
    }));
    let [history, view, total] =
        ["history", "view", ""].map(|name| measure_directory(&data.join(name)));
    let other = total.saturating_sub(history + view);
    let has_excess = old_segments.len() > 1
        || history > MAX_HISTORY_BYTES
        || view > MAX_VIEW_BYTES
        || other > MAX_OTHER_BYTES;
    has_excess.then(|| format!("history {history}, view {view}, other {other}, {old_segments:?}"))
}

#[test]
fn a_leaked_segment_or_file_is_an_excess() {
    for (name, byte_count, is_excess) in [
        ("history/0002-300.active", 1, false),
        ("history/0000-0-1-100.sealed", 1, true),
        ("history/0002-300.active", MAX_HISTORY_BYTES + 1, true),
        ("view/leaked", MAX_VIEW_BYTES + 1, true),
        ("leaked", MAX_OTHER_BYTES + 1, true),
    ] {
        let data = tempfile::tempdir().unwrap();
        for (name, byte_count) in [("history/0001-100-2-300.sealed", 0), (name, byte_count)] {
            let path = data.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::File::create(path).unwrap().set_len(byte_count).unwrap();
        }
        assert_eq!(
            find_excess(data.path(), 0x200).is_some(),
            is_excess,
            "{name}"
        );
    }
}

fn read_history(test: &TestCluster, node: usize, position: u64) -> Result<String, Option<u16>> {
    let page = test.get_json(node, &format!("/v1/history?from={position}&limit=100"))?;
    Ok(page["items"].to_string())
}

/// Checks that `node` has the position that its `pruned` error names, if any.
fn check_advised_position(test: &TestCluster, node: usize) {
    let request =
        (test.cluster.get_client(node)).get_json::<serde_json::Value>("/v1/history?from=0");
    let message = test.runtime.block_on(request).unwrap_err().to_string();
    if let Some((_, advice)) = message.split_once("history from position ") {
        let position = advice.split(' ').next().unwrap().parse().unwrap();
        assert!(read_history(test, node, position).is_ok(), "{message}");
    }
}

#[test]
fn devices_that_lag_or_fast_forward_prune_so_that_their_disk_does_not_grow() {
    assert_eq!(check_pruning(false, |_, _| {}), 1);
}

/// A hub sends changed rows instead of a large backlog over a link that it measures as slow, as it may on a
/// loaded machine. The device must prune after either.
#[test]
fn a_device_that_returns_to_large_backlogs_prunes_so_that_its_disk_does_not_grow() {
    println!("fast-forward count: {}", check_pruning(true, |_, _| {}));
}

/// A bundle has only checkpoints, so the device replays each backlog whatever the speed of its link.
#[test]
fn a_device_that_replays_large_backlogs_prunes_so_that_its_disk_does_not_grow() {
    assert_eq!(check_pruning(true, import_backlog), 1);
}

fn import_backlog(test: &TestCluster, device: usize) {
    let count = test.get_count(device, "/checkpoint_count");
    let [source, target] = [HUB, device].map(|node| test.cluster.get_client(node));
    let export = source.build_request(Method::GET, format!("/v1/bundle?from_checkpoint={count}"));
    let bundle = test.run_task(source.fetch_body(export));
    test.run_task(
        target.fetch_body(
            target
                .build_request(Method::POST, "/v1/bundle")
                .body(bundle),
        ),
    );
}

/// One device is cut off until two more snapshots are certified, and replays. The other returns less often,
/// and fast-forwards. A device that replays builds a snapshot per four rounds.
///
/// Without `has_large_backlog`, the lagging device gets a round's bytes first, and misses only small entries.
/// `prepare_return` runs before each of its returns. Returns its number of fast-forwards.
fn check_pruning(has_large_backlog: bool, prepare_return: fn(&TestCluster, usize)) -> u64 {
    const LAGGING: usize = 1;
    const FAST_FORWARDING: usize = 2;
    /// A device's history varies by up to 8 MB with the phases of its segments and of its view's flushes.
    /// The permitted growth exceeds that from five periods on.
    const PERIOD_COUNT: usize = 5;
    const ROUNDS_PER_PERIOD: usize = 4;
    const KEY_COUNT: u64 = WIDE_KEY_COUNT / 100;
    const LARGE_PUT_COUNT: u64 = 8192;
    const VALUE_DIGITS: usize = 448;
    let backlog_digit_count = if has_large_backlog { 28 } else { 1 };
    let test = TestCluster::start(1, 2, 2);
    let emulator = test.cluster.get_emulator();
    test.write_wide_view();
    for device in [LAGGING, FAST_FORWARDING] {
        test.start_node(device);
        test.wait_for_same_view(device);
    }
    let measure_disk = |node| measure_directory(&test.get_data_path(node, ""));
    let mut periods = Vec::new();
    for _ in 0..PERIOD_COUNT {
        let start = test.get_confirmed_digest(HUB).length;
        emulator.set_partition(&[vec![FAST_FORWARDING]]);
        emulator.disconnect_partitioned();
        for _ in 0..ROUNDS_PER_PERIOD {
            if !has_large_backlog {
                let length = test.get_confirmed_digest(HUB).length;
                test.write_puts(length..length + LARGE_PUT_COUNT, KEY_COUNT, VALUE_DIGITS);
                test.wait_for_same_view(LAGGING);
            }
            emulator.set_partition(&[vec![LAGGING], vec![FAST_FORWARDING]]);
            emulator.disconnect_partitioned();
            test.write_until_snapshot(2, KEY_COUNT, backlog_digit_count);
            prepare_return(&test, LAGGING);
            emulator.set_partition(&[vec![FAST_FORWARDING]]);
            test.wait_for_same_view(LAGGING);
        }
        emulator.set_partition(&[]);
        test.wait_for_same_view(FAST_FORWARDING);
        for device in [LAGGING, FAST_FORWARDING] {
            wait_until("the device has pruned the start of the period", || {
                read_history(&test, device, start) == Err(GONE)
            });
            check_advised_position(&test, device);
            let data = test.get_data_path(device, "");
            let description = format!("the device has no excess: {:?}", find_excess(&data, start));
            wait_until(&description, || find_excess(&data, start).is_none());
        }
        periods.push([HUB, LAGGING, FAST_FORWARDING].map(measure_disk));
    }
    assert_eq!(
        test.count_fast_forwards(FAST_FORWARDING),
        1 + PERIOD_COUNT as u64
    );
    let hub_growth = periods[PERIOD_COUNT - 1][HUB] - periods[0][HUB];
    for device in [LAGGING, FAST_FORWARDING] {
        wait_until(&format!("the disk has not grown: {periods:?}"), || {
            measure_disk(device) < periods[0][device] + hub_growth / 3
        });
    }
    assert!(read_history(&test, HUB, 0).is_ok());
    test.count_fast_forwards(LAGGING)
}

#[test]
fn a_wiped_confirmer_fast_forwards_and_then_refills_its_history() {
    const WIPED: usize = 2;
    let test = TestCluster::start(3, 0, 0);
    // A confirmer fast-forwards only over 16 MiB of history, since it must fetch that anyway.
    let length = test.write_until_snapshot(1, 1, 640);
    test.wipe_node(WIPED);
    test.start_node(WIPED);
    test.wait_for_same_view(WIPED);
    assert_eq!(test.count_fast_forwards(WIPED), 1);
    for position in [0, length / 2, length - 100] {
        let expected = read_history(&test, HUB, position);
        assert!(expected.is_ok());
        wait_until("the history is refilled", || {
            read_history(&test, WIPED, position) == expected
        });
    }
}
