//! Retries after a wipe, under rules that record no requests themselves.

mod wide_tags;

use std::time::Duration;

use kumo_log::{EntryId, Hash};
use kumo_replica::{Idempotency, Reply, Request, RequestError};
use kumo_sim::{Cluster, ClusterConfig, Violation};
use kumo_view::REQUEST_WINDOW_LENGTH;

use crate::snapshots::{create_config, write_history};
use crate::support::*;

const DEVICE: usize = 3;

fn build_client_key(number: u64) -> Idempotency {
    let key = Hash::compute("test key", &[&number.to_le_bytes()]);
    Idempotency { key, body: key }
}

fn build_write(key: Idempotency, line_count: usize) -> Request {
    let operation = kumo_ledger::parse_operation(format_stock_operation("receive", 1).as_bytes());
    Request::Write {
        operations: vec![operation.unwrap(); line_count],
        precheck: true,
        idempotency: Some(key),
    }
}

/// Receives one unit in each of `line_count` entries, and returns the first.
fn receive_units(
    cluster: &mut Cluster,
    key: Idempotency,
    line_count: usize,
) -> Result<EntryId, Violation> {
    match cluster.run_command(DEVICE, build_write(key, line_count))? {
        Ok(Reply::Written { first, .. }) => Ok(first),
        reply => panic!("the write is answered with {reply:?}"),
    }
}

fn wipe_device(cluster: &mut Cluster) -> TestResult {
    cluster.converge()?;
    cluster.wipe_disk(DEVICE);
    restart_node(cluster, DEVICE, true)
}

#[test]
fn a_retry_after_a_wipe_counts_once_with_either_kind_of_key() -> TestResult {
    let cluster = &mut start_cluster_with(ClusterConfig {
        rules_version: Some(2),
        ..ClusterConfig::new(3, 1)
    })?;
    let request = Request::IssueKey {
        operation_count: 3,
        body: Hash::default(),
    };
    let Ok(Reply::IssuedKey(issued_key)) = cluster.run_command(DEVICE, request)? else {
        panic!("the device issues no key");
    };
    for _ in 0..2 {
        receive_units(cluster, issued_key, 3)?;
        receive_units(cluster, build_client_key(0), 2000)?;
        wipe_device(cluster)?;
        assert_eq!(sum_stock(cluster, 0, "north"), 2003);
    }
    finish_scenario(cluster)
}

#[test]
fn a_wiped_device_reloads_the_keys_that_views_have_forgotten() -> TestResult {
    const WRITE_COUNT: u64 = 2 * REQUEST_WINDOW_LENGTH;
    for has_snapshots in [false, true] {
        let config = match has_snapshots {
            true => create_config(1),
            false => ClusterConfig::new(3, 1),
        };
        let cluster = &mut start_cluster_with(ClusterConfig {
            rules_version: Some(2),
            ..config
        })?;
        let first_id = receive_units(cluster, build_client_key(0), 3)?;
        for number in 1..WRITE_COUNT {
            receive_units(cluster, build_client_key(number), 1)?;
        }
        if has_snapshots {
            write_history(cluster, 40)?;
        }
        wipe_device(cluster)?;
        let first_index = cluster
            .get_storage(DEVICE)
            .unwrap()
            .history()
            .get_first_index();
        assert_eq!(first_index > 0, has_snapshots);

        assert_eq!(receive_units(cluster, build_client_key(0), 3)?, first_id);
        for number in 1..=WRITE_COUNT {
            receive_units(cluster, build_client_key(number), 1)?;
        }
        finish_scenario(cluster)?;
        assert_eq!(sum_stock(cluster, 0, "north"), 3 + WRITE_COUNT);
        // The new write has missed no request, so it is not in doubt.
        let view = read_view(cluster, DEVICE);
        let last = view.read_history(view.length() - 1, 1).unwrap().remove(0);
        let request = kumo_log::RequestFields::from(last.entry().payload.request().unwrap());
        assert_eq!(
            request.counters[0] + 1,
            view.count_requests(&last.writer).unwrap()
        );
    }
    Ok(())
}

#[test]
fn a_retry_under_rules_that_record_requests_matches_an_attempt_under_earlier_ones() -> TestResult {
    let cluster = &mut start_cluster_with(ClusterConfig {
        rules_version: Some(2),
        ..ClusterConfig::new(3, 1)
    })?;
    receive_units(cluster, build_client_key(0), 3)?;
    let changes = vec![kumo_chain::Change::SetRulesVersion(4)];
    let request = Request::ChangeMembership(changes, Default::default());
    cluster.run_command(0, request)?.unwrap();
    wipe_device(cluster)?;
    assert_eq!(cluster.chain().rules_version(), 4);
    receive_units(cluster, build_client_key(0), 3)?;
    finish_scenario(cluster)?;
    assert_eq!(sum_stock(cluster, 0, "north"), 3);
    Ok(())
}

#[test]
fn a_wiped_device_that_cannot_reload_its_keys_refuses_a_retry_after_a_bounded_wait() -> TestResult {
    const WRITE_COUNT: u64 = 3 * REQUEST_WINDOW_LENGTH;
    let cluster = &mut start_cluster_with(ClusterConfig {
        rules_version: Some(2),
        ..create_config(1)
    })?;
    for number in 1..WRITE_COUNT {
        receive_units(cluster, build_client_key(number), 1)?;
    }
    write_history(cluster, 40)?;
    cluster.converge()?;
    // A hub lists keys only from the checkpoints of its view.
    (0..DEVICE).for_each(|hub| cluster.set_view_delay(hub, Duration::from_secs(200)));
    receive_units(cluster, build_client_key(0), 1)?;
    cluster.run_for(Duration::from_secs(2))?;
    cluster.wipe_disk(DEVICE);
    cluster.start_node(DEVICE)?;
    cluster.run_for(Duration::from_secs(15))?;

    for expected_seconds in [20, 0] {
        let start = cluster.now();
        let request = build_write(build_client_key(1), 1);
        let reply = cluster.run_command_within(DEVICE, request, Duration::from_secs(30))?;
        assert!(
            matches!(reply, Err(RequestError::RetryUndecidable { .. })),
            "{reply:?}"
        );
        assert_eq!((cluster.now() - start).as_secs(), expected_seconds);
        cluster.run_for(Duration::from_secs(40))?;
    }
    (0..DEVICE).for_each(|hub| cluster.set_view_delay(hub, Duration::ZERO));
    cluster.run_for(Duration::from_secs(200))?;
    receive_units(cluster, build_client_key(1), 1)?;
    finish_scenario(cluster)?;
    assert_eq!(sum_stock(cluster, 0, "north"), WRITE_COUNT);
    Ok(())
}

/// Confirms more keyed writes than a view remembers, and damages each WAL frame that has the first key.
fn start_with_damaged_key() -> Result<(Cluster, EntryId), Violation> {
    let mut config = ClusterConfig::new(3, 1);
    config.storage.wal_segment_bytes = 64 << 10;
    let mut cluster = start_cluster_with(config)?;
    let first_id = receive_units(&mut cluster, build_client_key(0), 1)?;
    for number in 1..2 * REQUEST_WINDOW_LENGTH {
        receive_units(&mut cluster, build_client_key(number), 1)?;
    }
    cluster.converge()?;
    assert!(cluster.damage_bytes(DEVICE, "wal/", &build_client_key(0).key.0));
    Ok((cluster, first_id))
}

#[test]
fn damage_to_the_wal_loses_no_key_of_a_confirmed_write() -> TestResult {
    let (cluster, first_id) = &mut start_with_damaged_key()?;
    cluster.isolate_nodes(&[DEVICE]);
    restart_node(cluster, DEVICE, false)?;
    let other_body = Idempotency {
        body: Hash::default(),
        ..build_client_key(0)
    };
    assert_eq!(
        cluster
            .run_command(DEVICE, build_write(other_body, 2))?
            .err(),
        Some(RequestError::IdempotencyMismatch)
    );
    assert_eq!(receive_units(cluster, build_client_key(0), 1)?, *first_id);
    finish_scenario(cluster)
}

#[test]
fn a_retry_counts_once_after_damage_to_the_wal_and_the_mirror() -> TestResult {
    let (cluster, first_id) = &mut start_with_damaged_key()?;
    delete_mirror(cluster, DEVICE);
    cluster.converge()?;
    assert_eq!(receive_units(cluster, build_client_key(0), 1)?, *first_id);
    finish_scenario(cluster)?;
    assert_eq!(sum_stock(cluster, 0, "north"), 2 * REQUEST_WINDOW_LENGTH);
    Ok(())
}

#[test]
fn a_retry_waits_for_the_reload_of_keys_that_only_an_unsynced_view_has() -> TestResult {
    let cluster = &mut start_cluster(3, 1)?;
    let backup = cluster.back_up_disk(DEVICE);
    let first_id = receive_units(cluster, build_client_key(0), 1)?;
    for number in 1..2 * REQUEST_WINDOW_LENGTH {
        receive_units(cluster, build_client_key(number), 1)?;
    }
    cluster.converge()?;
    cluster.restore_disk(DEVICE, &backup);
    cluster.isolate_nodes(&[DEVICE]);
    restart_node(cluster, DEVICE, true)?;
    cluster.set_sync_delay(DEVICE, Duration::from_secs(4));
    cluster.heal_network();
    run_seconds(cluster, 3)?;
    let request = build_write(build_client_key(0), 1);
    let reply = cluster.run_command_within(DEVICE, request, TIMEOUT)?;
    assert!(
        matches!(reply, Ok(Reply::Written { first, .. }) if first == first_id),
        "{reply:?}"
    );
    cluster.set_sync_delay(DEVICE, Duration::ZERO);
    finish_scenario(cluster)
}

#[test]
fn a_wiped_hub_reloads_its_keys_from_the_history_that_it_has_refetched() -> TestResult {
    let cluster = &mut start_cluster_with(ClusterConfig {
        hub_count: 4,
        confirmer_count: 4,
        ..create_config(0)
    })?;
    let first_id = receive_units(cluster, build_client_key(0), 1)?;
    for number in 1..2 * REQUEST_WINDOW_LENGTH {
        receive_units(cluster, build_client_key(number), 1)?;
    }
    write_history(cluster, 40)?;
    cluster.converge()?;
    // The other hubs supply history, but cannot list the keys.
    (0..DEVICE).for_each(|hub| cluster.set_view_delay(hub, Duration::from_secs(200)));
    receive_units(cluster, build_client_key(u64::MAX), 1)?;
    run_seconds(cluster, 2)?;
    cluster.wipe_disk(DEVICE);
    cluster.set_lane_rate(Some(4000));
    cluster.start_node(DEVICE)?;
    run_seconds(cluster, 25)?;
    cluster.set_lane_rate(None);
    run_seconds(cluster, 30)?;
    cluster.isolate_nodes(&[DEVICE]);
    run_seconds(cluster, 10)?;
    assert_eq!(receive_units(cluster, build_client_key(0), 1)?, first_id);
    Ok(())
}

#[test]
fn a_write_that_a_retry_has_completed_counts_once_after_a_second_wipe() -> TestResult {
    const REQUEST_COUNT: u64 = 30;
    let cluster = &mut start_cluster(3, 1)?;
    // Only the first line of each write has survived. A shorter write with the same key and body hash has its entry.
    for number in 0..REQUEST_COUNT {
        receive_units(cluster, build_client_key(number), 1)?;
        restart_node(cluster, DEVICE, false)?;
    }
    wipe_device(cluster)?;
    for number in 0..REQUEST_COUNT {
        receive_units(cluster, build_client_key(number), 3)?;
    }
    for number in REQUEST_COUNT..REQUEST_COUNT + REQUEST_WINDOW_LENGTH {
        receive_units(cluster, build_client_key(number), 1)?;
    }
    wipe_device(cluster)?;
    let mut errors = Vec::new();
    for number in (0..REQUEST_COUNT).rev() {
        let request = build_write(build_client_key(number), 3);
        errors.extend(cluster.run_command(DEVICE, request)?.err());
    }
    finish_scenario(cluster)?;
    assert_eq!(
        sum_stock(cluster, 0, "north"),
        3 * REQUEST_COUNT + REQUEST_WINDOW_LENGTH
    );
    assert_eq!(errors, []);
    Ok(())
}

#[test]
fn a_retry_counts_once_after_a_wipe_a_nearly_full_disk_and_damage_to_the_wal() -> TestResult {
    const WRITE_COUNT: u64 = 2 * REQUEST_WINDOW_LENGTH;
    // The reloaded keys take about 45 KB in the WAL, and as much in the mirror.
    for free_bytes in [70_000, 200_000] {
        let mut config = ClusterConfig::new(3, 1);
        config.storage.wal_segment_bytes = 64 << 10;
        let cluster = &mut start_cluster_with(config)?;
        let backup = cluster.back_up_disk(DEVICE);
        let first_id = receive_units(cluster, build_client_key(0), 1)?;
        for number in 1..WRITE_COUNT {
            receive_units(cluster, build_client_key(number), 1)?;
        }
        cluster.converge()?;
        cluster.restore_disk(DEVICE, &backup);
        restart_node(cluster, DEVICE, true)?;
        run_seconds(cluster, 5)?;
        cluster.set_free_bytes(DEVICE, Some(free_bytes));
        let _ = cluster.run_command(DEVICE, build_write(build_client_key(WRITE_COUNT), 1))?;
        run_seconds(cluster, 5)?;
        // A reloaded record has an empty body hash before the id of its write.
        cluster.damage_bytes(DEVICE, "wal/", &[&[0; 32], &first_id.log.0[..]].concat());
        cluster.converge()?;
        receive_units(cluster, build_client_key(WRITE_COUNT), 1)?;
        assert_eq!(receive_units(cluster, build_client_key(0), 1)?, first_id);
        finish_scenario(cluster)?;
        assert_eq!(sum_stock(cluster, 0, "north"), WRITE_COUNT + 1);
    }
    Ok(())
}

#[test]
fn a_wiped_device_without_the_entries_of_an_earlier_release_refuses_what_may_repeat_one()
-> TestResult {
    let cluster = &mut start_cluster_with(ClusterConfig {
        rules_version: Some(2),
        parameters: kumo_chain::Parameters::FIRST,
        ..create_config(1)
    })?;
    let build_put = |idempotency| Request::Write {
        operations: vec![kumo_ledger::parse_operation(PUT.as_bytes()).unwrap()],
        precheck: true,
        idempotency,
    };
    // An earlier release puts no mark in the nonce of its log.
    let (keypair, database) = (
        cluster.get_keypair(DEVICE).clone(),
        *cluster.chain().database(),
    );
    let batch = sign_operation(
        &mut kumo_log::LogWriter::new(keypair, database, [1; 16]),
        &[],
        &kumo_ledger::parse_operation(br#"{"type":"kv.put","key":"old","value":1}"#).unwrap(),
    );
    assert_eq!(cluster.import_batch(DEVICE, &batch)?, Ok(()));
    let changes = vec![kumo_chain::Change::SetRulesVersion(5)];
    let request = Request::ChangeMembership(changes, Default::default());
    cluster.run_command(0, request)?.unwrap();
    write_history(cluster, 40)?;
    wipe_device(cluster)?;
    cluster.isolate_nodes(&[DEVICE]);
    run_seconds(cluster, 60)?;
    let reply = cluster.run_command(DEVICE, build_put(Some(build_client_key(0))))?;
    assert!(
        matches!(reply, Err(RequestError::RetryUndecidable { .. })),
        "{reply:?}"
    );
    receive_units(cluster, build_client_key(1), 1)?;
    cluster.run_command(DEVICE, build_put(None))?.unwrap();
    finish_scenario(cluster)?;
    (cluster.run_command(DEVICE, build_put(Some(build_client_key(0))))?).unwrap();
    Ok(())
}

#[test]
fn a_wiped_device_refuses_another_body_under_an_old_key() {
    let cluster = &mut start_cluster(3, 1).unwrap();
    receive_units(cluster, build_client_key(0), 1).unwrap();
    let send_other_body = |cluster: &mut Cluster| {
        let key = Idempotency {
            body: Hash::default(),
            ..build_client_key(0)
        };
        (cluster.run_command(DEVICE, build_write(key, 2)).unwrap()).err()
    };
    let expected = Some(RequestError::IdempotencyMismatch);
    assert_eq!(send_other_body(cluster), expected);
    wipe_device(cluster).unwrap();
    run_seconds(cluster, 30).unwrap();
    assert_eq!(
        send_other_body(cluster),
        expected,
        "the wiped device accepts another body"
    );
}

#[test]
fn a_damaged_device_accepts_a_new_write_after_an_upgrade() {
    let cluster = &mut start_cluster_with(ClusterConfig {
        rules_version: Some(2),
        parameters: kumo_chain::Parameters::FIRST,
        ..create_config(1)
    })
    .unwrap();
    let build_put = |idempotency| Request::Write {
        operations: vec![kumo_ledger::parse_operation(PUT.as_bytes()).unwrap()],
        precheck: true,
        idempotency,
    };
    (cluster.run_command(DEVICE, build_put(None)).unwrap()).unwrap();
    let changes = vec![kumo_chain::Change::SetRulesVersion(5)];
    let request = Request::ChangeMembership(changes, Default::default());
    cluster.run_command(0, request).unwrap().unwrap();
    write_history(cluster, 40).unwrap();
    cluster.converge().unwrap();
    cluster.isolate_nodes(&[DEVICE]);
    for prefix in ["wal/", "integrity/synced-end", "history/0000000000000000-"] {
        cluster.delete_file(DEVICE, prefix);
    }
    cluster.start_node(DEVICE).unwrap();
    run_seconds(cluster, 60).unwrap();
    let reply = cluster.run_command(DEVICE, build_put(Some(build_client_key(0))));
    assert!(
        !matches!(reply.unwrap(), Err(RequestError::RetryUndecidable { .. })),
        "the damaged device refuses a new write"
    );
}
