//! Interrupted, reordered and slow transfers (PouchDB, p2panda, Autobase, iroh, CHT).

use std::time::Duration;

use kumo_chain::Role;
use kumo_log::{DatabaseId, Head, LogWriter};
use kumo_replica::RequestError;
use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation, WriteId};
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

/// The entropy of the operation of [`save_random_value`].
const VALUE_BYTES: u64 = 8192;
const SLOW_BYTES_PER_SECOND: u32 = 4096;

fn save_random_value(cluster: &mut Cluster, node: NodeId, seed: u64) -> Result<WriteId, Violation> {
    let hash_index =
        |index: u64| kumo_log::Hash::compute("value", &[&(seed << 32 | index).to_le_bytes()]);
    let value = String::from_iter((0..VALUE_BYTES / 32).map(|index| hash_index(index).to_string()));
    let operation = format!(r#"{{"type":"kv.put","key":"k","value":"{value}"}}"#);
    save_operations(cluster, node, &[operation])
}

fn confirm_random_values(cluster: &mut Cluster, value_count: u64) -> TestResult {
    (0..value_count).try_for_each(|seed| {
        let write = save_random_value(cluster, 0, seed)?;
        wait_until_confirmed(cluster, write)
    })
}

/// Starts `node` on slow links, and checks that it downloads `value_count` values about once.
fn check_slow_download(cluster: &mut Cluster, node: NodeId, value_count: u64) -> TestResult {
    let max_bytes = value_count * VALUE_BYTES * 3 / 2;
    let start_bytes = cluster.statistics().bulk_message_bytes;
    cluster.set_lane_rate(Some(SLOW_BYTES_PER_SECOND));
    cluster.start_node(node)?;
    for _ in 0..max_bytes / u64::from(SLOW_BYTES_PER_SECOND) {
        cluster.report_bulk_progress(node);
        run_seconds(cluster, 1)?;
    }
    let byte_count = cluster.statistics().bulk_message_bytes - start_bytes;
    assert!(byte_count < max_bytes, "{byte_count} of {max_bytes} bytes");
    let [length, expected] = [node, 0].map(|node| read_view(cluster, node).length());
    assert_eq!(length, expected);
    cluster.set_lane_rate(None);
    finish_scenario(cluster)
}

#[test]
fn a_hub_on_a_slow_link_downloads_each_checkpoint_once() -> TestResult {
    let mut cluster = start_cluster(5, 0)?;
    cluster.stop_node(4, false);
    confirm_random_values(&mut cluster, 60)?;
    check_slow_download(&mut cluster, 4, 60)
}

#[test]
fn a_hub_on_a_slow_link_downloads_each_unconfirmed_entry_once() -> TestResult {
    let mut cluster = start_cluster(7, 0)?;
    (2..7).for_each(|hub| cluster.stop_node(hub, false));
    run_seconds(&mut cluster, 20)?;
    for seed in 0..60 {
        save_random_value(&mut cluster, 0, seed)?;
    }
    run_seconds(&mut cluster, 5)?;
    check_slow_download(&mut cluster, 2, 60)
}

#[test]
#[should_panic(expected = "the write waited for another device's backlog")]
fn known_issue_a_write_is_confirmed_only_after_the_backlog_that_its_node_has_shown() {
    let (mut cluster, relay, truck) = (start_cluster(3, 2).unwrap(), 3, 4);
    cluster.isolate_nodes(&[relay, truck]);
    run_seconds(&mut cluster, 30).unwrap();
    let backlog =
        [0, 1, 2, 3, 4, 5, 6, 7].map(|seed| save_random_value(&mut cluster, truck, seed).unwrap());
    let is_shown = |cluster: &Cluster| find_receipt(cluster, relay, backlog[7]).is_some();
    cluster.run_until(TIMEOUT, is_shown).unwrap();
    cluster.set_lane_rate(Some(SLOW_BYTES_PER_SECOND));
    cluster.heal_network();
    (cluster.run_until(TIMEOUT, |cluster| get_status(cluster, relay).has_quorum)).unwrap();
    let started_at = cluster.now();
    let write = save_operations(&mut cluster, relay, &[PUT]).unwrap();
    while !cluster.is_confirmed(write) {
        assert!(cluster.now() < started_at + TIMEOUT, "the upload hangs");
        (0..3).for_each(|hub| cluster.report_bulk_progress(hub));
        run_seconds(&mut cluster, 1).unwrap();
    }
    let elapsed = cluster.now() - started_at;
    assert!(
        elapsed.as_secs() < 10,
        "the write waited for another device's backlog: {elapsed:?}"
    );
}

/// Leaves one running hub, which stores one certificate for many of the checkpoints that the stopped device 3 lacks.
fn start_with_sparse_certificates() -> Result<Cluster, Violation> {
    let mut cluster = start_cluster(3, 1)?;
    (2..4).for_each(|node| cluster.stop_node(node, false));
    confirm_random_values(&mut cluster, 80)?;
    cluster.start_node(2)?;
    run_seconds(&mut cluster, 10)?;
    (0..2).for_each(|hub| cluster.stop_node(hub, false));
    Ok(cluster)
}

#[test]
fn contacts_that_are_too_short_for_the_next_certificate_complete_a_download() -> TestResult {
    for (contact_seconds, contact_count) in [(25, 16), (6, 80)] {
        let mut cluster = start_with_sparse_certificates()?;
        cluster.set_lane_rate(Some(SLOW_BYTES_PER_SECOND));
        cluster.start_node(3)?;
        for _ in 0..contact_count {
            for _ in 0..contact_seconds {
                cluster.report_bulk_progress(3);
                run_seconds(&mut cluster, 1)?;
            }
            cluster.reset_links(3);
        }
        assert_eq!(
            get_status(&cluster, 3).checkpoint_count,
            cluster.chain().checkpoint_count(),
            "contacts of {contact_seconds} s"
        );
        cluster.set_lane_rate(None);
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn imports_whose_records_alternate_do_not_discard_each_others_checkpoints() -> TestResult {
    use kumo_sync::replication::Message;

    let mut cluster = start_with_sparse_certificates()?;
    let mut records = Vec::new();
    for record in cluster.export_bundle(2)? {
        if let Ok(Message::Checkpoints(items)) = Message::decode(&record) {
            records
                .extend((items.chunks(2)).map(|part| Message::Checkpoints(part.into()).encode()));
        }
    }
    cluster.stop_node(2, false);
    restart_node(&mut cluster, 3, false)?;
    for index in 0..records.len() {
        for record_index in [Some(index), index.checked_sub(3)].into_iter().flatten() {
            let request = kumo_replica::Request::ImportRecord(records[record_index].clone());
            assert_eq!(cluster.run_command(3, request)?.err(), None);
        }
    }
    assert_eq!(
        get_status(&cluster, 3).checkpoint_count,
        cluster.chain().checkpoint_count()
    );
    Ok(())
}

#[test]
fn a_majority_on_slow_links_names_them_as_a_cause_and_confirms_after_the_transfer() -> TestResult {
    let mut config = ClusterConfig::new(4, 0);
    config.network.min_delay = Duration::from_millis(290);
    config.network.max_delay = Duration::from_millis(350);
    let mut cluster = start_cluster_with(config)?;
    confirm_write(&mut cluster, 0)?;
    cluster.set_lane_rate(Some(2 * SLOW_BYTES_PER_SECOND));
    let leader = find_leader(&cluster);
    cluster.stop_node((leader + 1) % 4, false);
    for seed in 0..60 {
        save_random_value(&mut cluster, leader, seed)?;
    }
    let write = save_operations(&mut cluster, leader, &[PUT])?;
    let mut has_named_cause = false;
    for _ in 0..90 {
        (0..4).for_each(|hub| cluster.report_bulk_progress(hub));
        run_seconds(&mut cluster, 1)?;
        let status = get_status(&cluster, leader);
        has_named_cause |=
            !status.has_quorum && status.confirmation_wait.unwrap().contains("slow link");
    }
    assert!(cluster.is_confirmed(write));
    assert!(has_named_cause);
    cluster.set_lane_rate(None);
    finish_scenario(&mut cluster)
}
