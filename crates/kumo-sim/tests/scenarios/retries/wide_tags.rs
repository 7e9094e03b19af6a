//! Clients' keys whose hashes collide in 32 bits, and other bodies under one key.

use std::collections::HashMap;

use kumo_view::WideTag;

use super::*;

/// Returns two keys of `DEVICE` whose requests have one 32-bit tag.
fn find_colliding_keys(cluster: &Cluster) -> [Idempotency; 2] {
    let (member, mut keys) = (cluster.get_keypair(DEVICE).public_key(), HashMap::new());
    ((1 << 32)..)
        .map(build_client_key)
        .find_map(|key| {
            let hash = Hash::compute("kumo request 1", &[&member.0, &key.key.0, &key.body.0]);
            Some([
                keys.insert(WideTag::from_hashes(&hash, &hash).tag, key)?,
                key,
            ])
        })
        .unwrap()
}

fn start_with_rules(version: u32) -> Result<Cluster, Violation> {
    start_cluster_with(ClusterConfig {
        rules_version: Some(version),
        ..ClusterConfig::new(3, 1)
    })
}

fn find_error(
    cluster: &mut Cluster,
    key: Idempotency,
    line_count: usize,
) -> Result<Option<RequestError>, Violation> {
    Ok(cluster
        .run_command(DEVICE, build_write(key, line_count))?
        .err())
}

fn displace_window(cluster: &mut Cluster) -> TestResult {
    for number in 1..=2 * REQUEST_WINDOW_LENGTH {
        let operation =
            kumo_ledger::parse_operation(br#"{"type": "kv.put", "key": "k", "value": 1}"#);
        let request = Request::Write {
            operations: vec![operation.unwrap()],
            precheck: true,
            idempotency: Some(build_client_key(number)),
        };
        cluster.run_command(DEVICE, request)?.unwrap();
    }
    Ok(())
}

#[test]
fn colliding_keys_both_count_once() -> TestResult {
    for (is_wiped, is_displaced) in [(false, false), (true, false), (true, true)] {
        let cluster = &mut start_with_rules(6)?;
        let [first, second] = find_colliding_keys(cluster);
        receive_units(cluster, first, 1)?;
        if is_displaced {
            displace_window(cluster)?;
        }
        if is_wiped {
            wipe_device(cluster)?;
        }
        receive_units(cluster, second, 2)?;
        wipe_device(cluster)?;
        assert_eq!(sum_stock(cluster, 0, "north"), 3);
        receive_units(cluster, first, 1)?;
        receive_units(cluster, second, 2)?;
        finish_scenario(cluster)?;
        assert_eq!(sum_stock(cluster, 0, "north"), 3);
    }
    Ok(())
}

#[test]
fn a_collision_with_a_narrow_tag_is_refused_instead_of_dropped() -> TestResult {
    for (is_raised, is_wiped) in [(false, false), (true, false), (true, true)] {
        let cluster = &mut start_with_rules(5)?;
        let [first, second] = find_colliding_keys(cluster);
        receive_units(cluster, first, 1)?;
        if is_raised {
            let changes = vec![kumo_chain::Change::SetRulesVersion(6)];
            (cluster.run_command(0, Request::ChangeMembership(changes, Default::default()))?)
                .unwrap();
            cluster.converge()?;
        }
        if is_wiped {
            displace_window(cluster)?;
            wipe_device(cluster)?;
        }
        let error = find_error(cluster, second, 1)?;
        assert!(
            matches!(error, Some(RequestError::RetryUndecidable { .. })),
            "{error:?}"
        );
        finish_scenario(cluster)?;
        assert_eq!(sum_stock(cluster, 0, "north"), 1);
    }
    Ok(())
}

#[test]
fn another_body_is_refused_after_the_view_has_forgotten_the_key() -> TestResult {
    let (cluster, key) = (&mut start_with_rules(6)?, build_client_key(0));
    let first_id = receive_units(cluster, key, 1)?;
    displace_window(cluster)?;
    wipe_device(cluster)?;
    let other = Idempotency {
        body: Hash::default(),
        ..key
    };
    assert_eq!(
        find_error(cluster, other, 2)?,
        Some(RequestError::IdempotencyMismatch)
    );
    assert_eq!(receive_units(cluster, key, 1)?, first_id);
    finish_scenario(cluster)
}

#[test]
fn another_body_of_a_restored_offline_device_is_a_conflict() -> TestResult {
    let (cluster, key) = (&mut start_with_rules(6)?, build_client_key(0));
    cluster.converge()?;
    let backup = cluster.back_up_disk(DEVICE);
    receive_units(cluster, key, 1)?;
    cluster.converge()?;
    cluster.isolate_nodes(&[DEVICE]);
    cluster.restore_disk(DEVICE, &backup);
    restart_node(cluster, DEVICE, true)?;
    receive_units(
        cluster,
        Idempotency {
            body: Hash::default(),
            ..key
        },
        3,
    )?;
    cluster.heal_network();
    finish_scenario(cluster)?;
    assert_eq!(sum_stock(cluster, 0, "north"), 1);
    let view = read_view(cluster, 0);
    let history = view.read_history(0, 100).unwrap();
    let reasons = Vec::from_iter(history.iter().filter_map(|item| item.outcome.reason()));
    assert_eq!(reasons, [kumo_view::Reason::RETRY_UNDECIDABLE; 3]);
    Ok(())
}
