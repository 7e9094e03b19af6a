//! Interrupted, reordered and slow transfers (PouchDB, p2panda, Autobase, iroh, CHT).

use std::time::Duration;

use kumo_chain::Role;
use kumo_log::{DatabaseId, Head, LogWriter};
use kumo_replica::RequestError;
use kumo_sim::{Cluster, ClusterConfig, NodeId};
use kumo_view::{Outcome, Reason};

use crate::support::*;

fn open_log(cluster: &Cluster, node: NodeId, database: DatabaseId, nonce: u8) -> LogWriter {
    LogWriter::new(cluster.get_keypair(node).clone(), database, [nonce; 16])
}

#[test]
fn entries_that_arrive_in_reverse_with_pauses_are_all_applied_without_polling() -> TestResult {
    let mut cluster = start_cluster(1, 1)?;
    let operation =
        kumo_ledger::parse_operation(format_stock_operation("receive", 1).as_bytes()).unwrap();
    let (mut batches, mut heads) = (Vec::new(), Vec::new());
    for nonce in 0..8 {
        let mut writer = open_log(&cluster, 1, *cluster.chain().database(), nonce);
        batches.push(sign_operation(&mut writer, &heads, &operation));
        heads = vec![writer.head()];
    }
    let count_events = |cluster: &mut Cluster| {
        let event_count = cluster.statistics().event_count;
        run_seconds(cluster, 60).map(|()| cluster.statistics().event_count - event_count)
    };
    let idle_event_count = count_events(&mut cluster)?;
    for batch in batches.iter().rev() {
        assert_eq!(sum_stock(&cluster, 0, "north"), 0);
        assert_eq!(cluster.import_batch(0, batch)?, Ok(()));
        assert!(count_events(&mut cluster)? < idle_event_count + 100);
    }
    assert_eq!(sum_stock(&cluster, 1, "north"), 8);
    Ok(())
}

#[test]
fn a_malformed_operation_is_rejected_everywhere_and_another_database_is_refused() -> TestResult {
    let mut cluster = start_cluster(3, 1)?;
    let mut writer = open_log(&cluster, 3, *cluster.chain().database(), 0);
    for bytes in [&[][..], &[0xff; 9], &[1, 0, 64]] {
        assert_eq!(
            cluster.import_batch(3, &sign_operation(&mut writer, &[], bytes))?,
            Ok(())
        );
    }
    let mut foreign_writer = open_log(&cluster, 3, DatabaseId([7; 32]), 0);
    let reply = cluster.import_batch(0, &sign_operation(&mut foreign_writer, &[], &[]))?;
    assert!(
        matches!(reply, Err(RequestError::InvalidRecord(_))),
        "{reply:?}"
    );
    confirm_write(&mut cluster, 3)?;
    finish_scenario(&mut cluster)?;
    for node in 0..4 {
        let receipts = read_view(&cluster, node)
            .get_receipts(writer.head().log, 0..3)
            .unwrap();
        let outcomes: Vec<_> = receipts.iter().map(|receipt| receipt.outcome).collect();
        assert_eq!(outcomes, [Outcome::Rejected(Reason::MALFORMED); 3]);
    }
    Ok(())
}

#[test]
fn an_entry_without_the_writer_role_or_with_an_unknown_head_delays_nobody() -> TestResult {
    let mut cluster = start_cluster_with(ClusterConfig {
        spare_count: 1,
        ..ClusterConfig::new(3, 1)
    })?;
    confirm_roles(&mut cluster, 0, &[(4, &[Role::Reader])])?;
    let database = *cluster.chain().database();
    let unknown_head = Head {
        length: 9,
        ..open_log(&cluster, 0, database, 1).head()
    };
    for (node, heads) in [(4, &[][..]), (3, &[unknown_head])] {
        let mut writer = open_log(&cluster, node, database, 0);
        let _ = cluster.import_batch(0, &sign_operation(&mut writer, heads, &[]))?;
        confirm_write(&mut cluster, 3)?;
        assert_eq!(cluster.chain().get_log_length(&writer.head().log), 0);
    }
    finish_scenario(&mut cluster)
}

#[test]
fn a_catch_up_that_is_cut_again_and_again_resumes_where_it_stopped() -> TestResult {
    let transfer_history = |is_interrupted: bool| {
        let mut config = ClusterConfig::new(1, 1);
        (config.network.min_delay, config.network.max_delay) =
            (Duration::from_millis(30), Duration::from_millis(31));
        let mut cluster = start_cluster_with(config)?;
        cluster.stop_node(1, false);
        let mut noise = 1_u64;
        for _ in 0..120 {
            let words = std::iter::repeat_with(|| {
                noise = noise
                    .wrapping_mul(6_364_136_223_846_793_005)
                    .wrapping_add(1);
                format!("{:08x}", noise >> 32)
            });
            let value: String = words.take(8000).collect();
            let operation = format!(r#"{{"type":"kv.put","key":"k","value":"{value}"}}"#);
            save_operations(&mut cluster, 0, &[&operation, PUT])?;
        }
        let (byte_count, mut interruption_count) = (cluster.statistics().message_bytes, 0);
        cluster.start_node(1)?;
        while get_status(&cluster, 1).checkpoint_count < cluster.chain().checkpoint_count() {
            let count = get_status(&cluster, 1).checkpoint_count;
            while get_status(&cluster, 1).checkpoint_count == count {
                cluster.run_for(Duration::from_millis(5))?;
            }
            if is_interrupted {
                cluster.stop_node(1, false);
                cluster.start_node(1)?;
                interruption_count += 1;
            }
        }
        finish_scenario(&mut cluster)?;
        Ok((
            cluster.statistics().message_bytes - byte_count,
            interruption_count,
        ))
    };
    // A link's bulk window, and the message that may exceed it.
    const WINDOW_BYTES: u64 = (1024 + 256) << 10;
    let ((base_bytes, _), (bytes, interruption_count)) =
        (transfer_history(false)?, transfer_history(true)?);
    assert!(
        interruption_count >= 3 && bytes <= base_bytes + interruption_count * WINDOW_BYTES,
        "{bytes} {base_bytes} {interruption_count}"
    );
    Ok(())
}

#[test]
fn many_wiped_devices_catch_up_over_dropping_links_while_writes_are_confirmed() -> TestResult {
    let mut cluster = start_cluster(1, 20)?;
    save_operations(&mut cluster, 0, &[PUT; 500])?;
    for device in 1..=20 {
        cluster.wipe_disk(device);
        cluster.start_node(device)?;
    }
    for _ in 0..5 {
        let write = save_operations(&mut cluster, 0, &[PUT])?;
        run_seconds(&mut cluster, 1)?;
        assert!(cluster.is_confirmed(write));
        cluster.reset_links(0);
    }
    finish_scenario(&mut cluster)
}

#[test]
fn confirmation_works_with_a_round_trip_of_two_and_of_ten_seconds() -> TestResult {
    for delay in [1, 5].map(Duration::from_secs) {
        let mut config = ClusterConfig::new(3, 1);
        (config.network.min_delay, config.network.max_delay) = (delay, delay.mul_f64(1.1));
        config.network.fault_probability = 0.02;
        let mut cluster = Cluster::start(config)?;
        cluster.run_until(10 * TIMEOUT, |cluster| cluster.get_view(3).is_some())?;
        let write = save_operations(&mut cluster, 3, &[PUT])?;
        cluster.run_until(10 * TIMEOUT, |cluster| {
            find_receipt(cluster, 3, write).unwrap().is_confirmed
        })?;
        assert!(cluster.is_confirmed(write));
    }
    Ok(())
}

#[test]
fn a_device_carries_the_writes_of_one_that_never_meets_a_hub() -> TestResult {
    let mut cluster = start_cluster(1, 2)?;
    cluster.isolate_nodes(&[1, 2]);
    let write = save_operations(&mut cluster, 2, &[PUT])?;
    cluster.run_until(TIMEOUT, |cluster| find_receipt(cluster, 1, write).is_some())?;
    cluster.heal_network();
    cluster.isolate_nodes(&[2]);
    wait_until_confirmed(&mut cluster, write)?;
    assert!(!find_receipt(&cluster, 2, write).unwrap().is_confirmed);
    finish_scenario(&mut cluster)
}
