//! Reorders, long tails, heads and clocks (Autobase, Synapse, iroh-docs, CHT).

use std::time::Duration;

use kumo_sim::{Cluster, ClusterConfig, NodeId};
use kumo_view::{Outcome, ViewStatus};

use crate::support::*;

const YEAR_MS: i64 = 365 * 24 * 3600 * 1000;

fn get_view_status(cluster: &Cluster, node: NodeId) -> ViewStatus {
    cluster.get_view(node).unwrap().get_status()
}

#[test]
fn one_two_and_five_writers_converge_on_equal_views() -> TestResult {
    for writer_count in [1, 2, 5] {
        let mut cluster = start_cluster(1, writer_count - 1)?;
        for index in 0..10 * writer_count {
            cluster.write_operations(
                index % writer_count,
                &[format_stock_operation("receive", 1)],
                true,
            )?;
        }
        finish_scenario(&mut cluster)?;
        assert!(
            (0..writer_count)
                .all(|node| sum_stock(&cluster, node, "north") == 10 * writer_count as u64)
        );
    }
    Ok(())
}

#[test]
fn a_linear_history_causes_no_reorder() -> TestResult {
    let mut cluster = start_cluster(3, 2)?;
    for index in 0..20 {
        confirm_write(&mut cluster, index % 5)?;
        run_seconds(&mut cluster, 1)?;
    }
    assert!((0..5).all(|node| get_view_status(&cluster, node).reorder_count == 0));
    Ok(())
}

#[test]
fn a_reorder_undoes_a_batch_whole_and_an_open_reader_keeps_its_view() -> TestResult {
    let mut cluster = start_cluster(1, 2)?;
    save_operations(&mut cluster, 0, &[format_stock_operation("receive", 5)])?;
    cluster.converge()?;
    cluster.isolate_nodes(&[1]);
    let parts = [
        format_stock_operation("issue", 5),
        r#"{"type":"stock.receive","site":"south","item":"rice","quantity":5}"#.into(),
    ];
    let batch = format!(r#"{{"type":"batch","operations":[{}]}}"#, parts.join(","));
    let offline = save_operations(&mut cluster, 1, &[batch])?;
    let old_view = read_view(&cluster, 1);
    let old_digest = old_view.digest();
    assert_eq!(sum_stock(&cluster, 1, "south"), 5);
    save_operations(&mut cluster, 2, &[format_stock_operation("issue", 1)])?;
    run_seconds(&mut cluster, 1)?;

    finish_scenario(&mut cluster)?;
    assert!(
        !find_receipt(&cluster, 1, offline)
            .unwrap()
            .outcome
            .is_applied()
    );
    assert_eq!(
        (
            sum_stock(&cluster, 1, "north"),
            sum_stock(&cluster, 1, "south")
        ),
        (4, 0)
    );
    assert!(get_view_status(&cluster, 1).reorder_count > 0);
    let old_stock =
        kumo_ledger::query::list_stock(&old_view, Some("south"), None, FIRST_PAGE).unwrap();
    assert_eq!(
        (old_view.digest(), old_stock.items[0].quantity),
        (old_digest, 5)
    );
    Ok(())
}

#[test]
fn checkpoints_contradict_the_tentative_order_several_times_in_a_row() -> TestResult {
    let mut cluster = start_cluster(1, 1)?;
    for _ in 0..4 {
        cluster.isolate_nodes(&[1]);
        let early = save_operations(&mut cluster, 1, &[PUT; 3])?;
        let late = confirm_write(&mut cluster, 0)?;
        cluster.converge()?;
        let [early, late] =
            [early, late].map(|write| find_receipt(&cluster, 1, write).unwrap().position);
        assert_eq!(early, late + 1);
    }
    Ok(())
}

#[test]
fn old_writes_arrive_one_device_at_a_time_without_re_executing_an_anchored_tail() -> TestResult {
    const DEVICE_COUNT: usize = 6;
    let mut cluster = start_cluster(3, DEVICE_COUNT)?;
    (1..3).for_each(|hub| cluster.stop_node(hub, false));
    let devices = 3..3 + DEVICE_COUNT;
    devices
        .clone()
        .for_each(|device| cluster.isolate_nodes(&[device]));
    for device in devices.clone() {
        save_operations(&mut cluster, device, &[PUT])?;
    }
    save_operations(&mut cluster, 0, &[PUT; 1000])?;
    run_seconds(&mut cluster, 10)?;
    let before = get_view_status(&cluster, 0);
    for device in devices.clone() {
        cluster.heal_network();
        (device + 1..devices.end).for_each(|other| cluster.isolate_nodes(&[other]));
        run_seconds(&mut cluster, 3)?;
    }
    let after = get_view_status(&cluster, 0);
    let work = after.entries_applied + after.entries_reused
        - before.entries_applied
        - before.entries_reused;
    assert!(
        (DEVICE_COUNT as u64..=4 * DEVICE_COUNT as u64).contains(&work),
        "{work}"
    );
    finish_scenario(&mut cluster)
}

#[test]
fn heads_do_not_accumulate_while_many_devices_write_without_a_majority() -> TestResult {
    const DEVICE_COUNT: usize = 24;
    let mut cluster = start_cluster(3, DEVICE_COUNT)?;
    (1..3).for_each(|hub| cluster.stop_node(hub, false));
    run_seconds(&mut cluster, 8)?;
    for index in 0..16 * DEVICE_COUNT {
        cluster.write_operations(3 + index % DEVICE_COUNT, &[PUT], false)?;
        cluster.run_for(Duration::from_millis(10))?;
    }
    run_seconds(&mut cluster, 3)?;
    let view = read_view(&cluster, 0);
    let tail = view.read_history(view.confirmed_length(), 1000).unwrap();
    let mut head_counts = tail.chunks(tail.len() / 4).map(|items| {
        items
            .iter()
            .map(|item| item.entry().heads.len())
            .sum::<usize>()
    });
    let (second_quarter, last_quarter) = (head_counts.nth(1).unwrap(), head_counts.nth(1).unwrap());
    assert!(
        2 * last_quarter <= 3 * second_quarter,
        "{second_quarter} heads grew to {last_quarter}"
    );
    assert_eq!(view.compute_heads().len(), 1);
    finish_scenario(&mut cluster)
}

#[test]
fn clocks_that_are_decades_off_or_reset_change_no_outcome() -> TestResult {
    let mut cluster = start_cluster(3, 2)?;
    for (node, years) in [(0, 50), (1, -50), (3, 50), (4, -80)] {
        cluster.set_clock_offset(node, years * YEAR_MS);
    }
    cluster.isolate_nodes(&[3, 4]);
    let receipt = save_operations(&mut cluster, 3, &[format_stock_operation("receive", 2)])?;
    cluster.set_clock_offset(3, -57 * YEAR_MS);
    let first_issue = save_operations(&mut cluster, 3, &[format_stock_operation("issue", 1)])?;
    cluster.run_until(TIMEOUT, |cluster| {
        find_receipt(cluster, 4, first_issue).is_some()
    })?;
    let second_issue = save_operations(&mut cluster, 4, &[format_stock_operation("issue", 1)])?;
    finish_scenario(&mut cluster)?;
    for write in [receipt, first_issue, second_issue] {
        assert_eq!(
            find_receipt(&cluster, 0, write).unwrap().outcome,
            Outcome::Applied
        );
    }
    Ok(())
}

#[test]
fn the_heaviest_side_keeps_its_order_whichever_hub_leads_after_a_heal() -> TestResult {
    for heavy_hub in 0..2 {
        for outage_seconds in 10..14 {
            let mut cluster = start_cluster(2, 0)?;
            cluster.isolate_nodes(&[0]);
            run_seconds(&mut cluster, 5)?;
            save_operations(&mut cluster, 1 - heavy_hub, &[PUT; 20])?;
            let heavy = save_operations(&mut cluster, heavy_hub, &[PUT; 600])?;
            run_seconds(&mut cluster, outage_seconds)?;
            let position = find_receipt(&cluster, heavy_hub, heavy).unwrap().position;
            finish_scenario(&mut cluster)?;
            assert_eq!(find_receipt(&cluster, 0, heavy).unwrap().position, position);
        }
    }
    Ok(())
}

#[test]
fn a_hub_of_a_much_heavier_side_leads_after_a_heal() -> TestResult {
    for heavy_hub in 0..2 {
        let mut config = ClusterConfig::new(2, 0);
        // The election ends before the heavy tail has arrived.
        config.network.min_delay = Duration::from_millis(20);
        config.network.max_delay = Duration::from_millis(25);
        let mut cluster = start_cluster_with(config)?;
        cluster.isolate_nodes(&[0]);
        run_seconds(&mut cluster, 5)?;
        save_operations(&mut cluster, 1 - heavy_hub, &[PUT; 20])?;
        let heavy = save_operations(&mut cluster, heavy_hub, &[PUT; 9000])?;
        run_seconds(&mut cluster, 10)?;
        let position = find_receipt(&cluster, heavy_hub, heavy).unwrap().position;
        finish_scenario(&mut cluster)?;
        assert_eq!(find_receipt(&cluster, 0, heavy).unwrap().position, position);
        assert_eq!(find_leader(&cluster), heavy_hub);
    }
    Ok(())
}
