//! Devices that start many times.

use kumo_log::{Head, LogWriter, batch::Batch};
use kumo_sim::{Cluster, NodeId};

use crate::support::*;

/// Restarts `node`, and saves one write in its new log.
fn write_in_new_log(cluster: &mut Cluster, node: NodeId) -> TestResult {
    restart_node(cluster, node, false)?;
    save_operations(cluster, node, &[PUT]).map(drop)
}

fn list_head_counts(cluster: &Cluster, node: NodeId) -> Vec<usize> {
    let view = read_view(cluster, node);
    let items = view.read_history(view.confirmed_length(), 10_000).unwrap();
    items.iter().map(|item| item.entry().heads.len()).collect()
}

/// Signs `count` logs of `node` with one entry each, as one batch. With `is_linked`, each depends on the previous one.
fn sign_logs(cluster: &Cluster, node: NodeId, count: u128, is_linked: bool) -> Batch {
    let (mut runs, mut link) = (Vec::new(), None::<Head>);
    for nonce in 0..count {
        let (keypair, database) = (
            cluster.get_keypair(node).clone(),
            *cluster.chain().database(),
        );
        let mut log = LogWriter::new(keypair, database, nonce.to_le_bytes());
        runs.extend_from_slice(sign_operation(&mut log, link.as_slice(), b"").runs());
        link = is_linked.then(|| log.head());
    }
    runs.sort_by_key(|run| run.slice.log);
    Batch::encode(runs)
}

#[test]
fn each_offline_start_adds_one_link_and_2000_logs_are_confirmed_at_once() -> TestResult {
    let mut cluster = start_cluster(3, 1)?;
    let expected_length = cluster.chain().confirmed_length() + 2000;
    cluster.isolate_nodes(&[3]);
    // Checking a view is quadratic in its logs, so the earlier starts are imported.
    assert_eq!(
        cluster.import_batch(3, &sign_logs(&cluster, 3, 1997, true))?,
        Ok(())
    );
    (0..3).try_for_each(|_| write_in_new_log(&mut cluster, 3))?;
    assert_eq!(list_head_counts(&cluster, 3)[1..], [1; 1999]);
    cluster.heal_network();
    run_seconds(&mut cluster, 10)?;
    assert_eq!(cluster.chain().confirmed_length(), expected_length);
    finish_scenario(&mut cluster)
}

#[test]
fn the_heads_of_two_offline_devices_do_not_grow_with_their_starts() -> TestResult {
    let mut cluster = start_cluster(1, 2)?;
    cluster.isolate_nodes(&[1, 2]);
    for node in [1, 2].repeat(30) {
        write_in_new_log(&mut cluster, node)?;
        cluster.run_until(TIMEOUT, |cluster| {
            read_view(cluster, 1).length() == read_view(cluster, 2).length()
        })?;
    }
    // The link to the previous own log, and the other device's last two logs.
    assert_eq!(list_head_counts(&cluster, 1).into_iter().max(), Some(3));
    finish_scenario(&mut cluster)
}

#[test]
fn logs_beyond_the_quota_are_a_problem_until_confirmation_makes_room() -> TestResult {
    const LOG_COUNT: u64 = 6000;
    for is_linked in [false, true] {
        let mut cluster = start_cluster(1, 2)?;
        let expected_length = cluster.chain().confirmed_length() + LOG_COUNT;
        let batch = sign_logs(&cluster, 2, LOG_COUNT.into(), is_linked);
        cluster.isolate_nodes(&[1]);
        for _ in 0..2 {
            let error = cluster.import_batch(1, &batch)?.unwrap_err();
            assert!(error.to_string().contains("unconfirmed logs"), "{error}");
        }
        let problems = get_status(&cluster, 1).problems.concat();
        assert!(problems.contains("quota of unconfirmed logs"), "{problems}");
        run_seconds(&mut cluster, 10)?;
        assert!(!get_status(&cluster, 1).problems.concat().contains("waive"));

        cluster.heal_network();
        run_seconds(&mut cluster, 10)?;
        assert_eq!(cluster.import_batch(1, &batch)?, Ok(()));
        run_seconds(&mut cluster, 10)?;
        assert_eq!(cluster.chain().confirmed_length(), expected_length);
        for node in 0..3 {
            assert_eq!(get_status(&cluster, node).problems, [""; 0]);
        }
    }
    Ok(())
}
