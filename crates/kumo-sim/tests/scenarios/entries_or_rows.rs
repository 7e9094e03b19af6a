//! A camp gets the entries of a merge if its link keeps up with them, and otherwise the resulting rows.

use std::time::Duration;

use kumo_log::Hash;
use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation, WriteId};

use crate::snapshots::count_fast_forwards;
use crate::support::*;

const HUB: NodeId = 0;
/// The bytes per second of each link, in each direction.
const LINK_RATE: u32 = 100_000;
/// The entropy of each put.
const PUT_BYTES: u64 = 256;
const REQUEST_PUT_COUNT: u64 = 100;

/// One hub, and camps of one device that reach only the hub.
fn start_camps(camp_count: usize) -> Result<Cluster, Violation> {
    let mut config = ClusterConfig::new(1, camp_count);
    (config.network.min_delay, config.network.max_delay) =
        (Duration::from_millis(100), Duration::from_millis(101));
    config.snapshots.interval = 256;
    config.snapshots.replay_limits.margin_bytes = 32 << 10;
    let mut cluster = start_cluster_with(config)?;
    cluster.set_lane_rate(Some(LINK_RATE));
    separate_camps(&mut cluster, camp_count);
    run_seconds(&mut cluster, 10)?;
    Ok(cluster)
}

fn separate_camps(cluster: &mut Cluster, camp_count: usize) {
    for sender in 1..=camp_count {
        (1..=camp_count).for_each(|receiver| cluster.block_direction(sender, receiver));
    }
}

/// Puts of random values. The first `new_key_count` add a row, and the others rewrite 10 rows.
fn format_puts(seed: u64, new_key_count: u64) -> Vec<String> {
    let format_put = |index: u64| {
        let hash_part = |part: u64| {
            Hash::compute(
                "value",
                &[[seed, index, part].map(u64::to_le_bytes).as_flattened()],
            )
        };
        let value: String = (0..PUT_BYTES / 32)
            .map(|part| hash_part(part).to_string())
            .collect();
        let key = match index < new_key_count {
            true => format!("{seed}-{index}"),
            false => (index % 10).to_string(),
        };
        format!(r#"{{"type":"kv.put","key":"k{key}","value":"{value}"}}"#)
    };
    (0..REQUEST_PUT_COUNT).map(format_put).collect()
}

/// The outcome of [`return_camps`].
struct Merge {
    duration: Duration,
    /// The bulk bytes on all links, in both directions.
    byte_count: u64,
    /// The entropy of all backlogs.
    backlog_bytes: u64,
}

/// Has each of the first `returning_count` camps save `request_count` requests offline, and runs until every camp has all of them.
fn return_camps(
    cluster: &mut Cluster,
    camp_count: usize,
    returning_count: usize,
    (request_count, new_key_count): (usize, u64),
) -> Result<Merge, Violation> {
    (1..=returning_count).for_each(|camp| cluster.isolate_nodes(&[camp]));
    run_seconds(cluster, 10)?;
    let mut writes = Vec::<(NodeId, WriteId)>::new();
    for (seed, camp) in (0..).zip(
        (1..=returning_count)
            .cycle()
            .take(request_count * returning_count),
    ) {
        writes.push((
            camp,
            save_operations(cluster, camp, &format_puts(seed, new_key_count))?,
        ));
    }
    let entry_count = writes.len() as u64 * REQUEST_PUT_COUNT;
    let expected_length = cluster.chain().confirmed_length() + entry_count;
    let (started_at, start_bytes) = (cluster.now(), cluster.statistics().bulk_message_bytes);
    cluster.heal_network();
    separate_camps(cluster, camp_count);
    cluster.run_until(2 * TIMEOUT, |cluster| {
        (1..=camp_count).all(|camp| read_view(cluster, camp).confirmed_length() >= expected_length)
    })?;
    for (camp, write) in writes {
        let expected = find_receipt(cluster, HUB, write);
        assert!(expected.is_some());
        assert_eq!(find_receipt(cluster, camp, write), expected);
    }
    Ok(Merge {
        duration: cluster.now() - started_at,
        byte_count: cluster.statistics().bulk_message_bytes - start_bytes,
        backlog_bytes: entry_count * PUT_BYTES,
    })
}

#[test]
fn camps_that_return_together_take_steps_and_keep_their_receipts() -> TestResult {
    const CAMP_COUNT: usize = 10;
    let mut cluster = start_camps(CAMP_COUNT)?;
    let merge = return_camps(&mut cluster, CAMP_COUNT, CAMP_COUNT, (30, 0))?;
    // With entries, each backlog would cross all 10 links, in 77 s. One upload takes 8 s.
    assert!(
        merge.byte_count < 2 * merge.backlog_bytes,
        "{} bytes",
        merge.byte_count
    );
    assert!(
        merge.duration < Duration::from_secs(20),
        "{:?}",
        merge.duration
    );
    for camp in 1..=CAMP_COUNT {
        // Steps are at least 2 s apart, but for the last.
        let (step_count, max_count) = (
            count_fast_forwards(&cluster, camp),
            merge.duration.as_secs() / 2 + 1,
        );
        assert!(
            (2..=max_count).contains(&step_count),
            "camp {camp}: {step_count} steps"
        );
    }
    finish_scenario(&mut cluster)
}

#[test]
fn camps_download_new_rows_while_the_uploads_continue() -> TestResult {
    const CAMP_COUNT: usize = 6;
    let mut cluster = start_camps(CAMP_COUNT)?;
    let merge = return_camps(&mut cluster, CAMP_COUNT, CAMP_COUNT, (40, 15))?;
    // An upload takes 10 s, and the rows take 10 s.
    assert!(
        merge.duration < Duration::from_secs(20),
        "{:?}",
        merge.duration
    );
    let row_bytes = merge.backlog_bytes * 15 / REQUEST_PUT_COUNT;
    let download_bytes = (merge.byte_count - merge.backlog_bytes) / CAMP_COUNT as u64;
    assert!(
        download_bytes < row_bytes * 3 / 2,
        "{download_bytes} bytes per camp"
    );
    finish_scenario(&mut cluster)
}

#[test]
fn camps_that_keep_up_with_one_returning_camp_get_its_entries() -> TestResult {
    let mut cluster = start_camps(3)?;
    return_camps(&mut cluster, 3, 1, (30, 0))?;
    assert_eq!(
        [1, 2, 3].map(|camp| count_fast_forwards(&cluster, camp)),
        [0; 3]
    );
    finish_scenario(&mut cluster)
}

#[test]
fn a_camp_keeps_advancing_during_a_flood_that_exceeds_its_link() -> TestResult {
    const CAMP: NodeId = 1;
    const WRITE_INTERVAL: Duration = Duration::from_millis(80);
    let mut cluster = start_camps(1)?;
    let (mut write_times, mut max_age) = (Vec::new(), Duration::ZERO);
    let start_length = cluster.chain().confirmed_length();
    for seed in 0..500 {
        write_times.push(cluster.now());
        cluster.write_operations(HUB, &format_puts(seed, 0), false)?;
        cluster.run_for(WRITE_INTERVAL)?;
        let shown_count = read_view(&cluster, CAMP)
            .confirmed_length()
            .saturating_sub(start_length);
        if let Some(time) = write_times.get((shown_count / REQUEST_PUT_COUNT) as usize) {
            max_age = max_age.max(cluster.now() - *time);
        }
    }
    // The hub has confirmed over three times what the link carries. With entries, the age would reach 27 s.
    assert!(cluster.chain().confirmed_length() >= start_length + 499 * REQUEST_PUT_COUNT);
    assert!(max_age < Duration::from_secs(12), "{max_age:?}");
    assert!(count_fast_forwards(&cluster, CAMP) >= 3);
    finish_scenario(&mut cluster)
}
