//! The bundle of a device that has pruned its history starts a wiped or long-absent one without a link.

use std::time::Duration;

use bytes::Bytes;
use kumo_replica::RequestError;
use kumo_sim::{Cluster, NodeId, Violation};

use crate::snapshots::{count_fast_forwards, create_config, write_history};
use crate::support::*;

const EXPORTER: NodeId = 3;
const IMPORTER: NodeId = 4;

/// Isolates the importer, and returns the bundle of a device that has fast-forwarded past its chain.
fn export_later_bundle(cluster: &mut Cluster) -> Result<Vec<Bytes>, Violation> {
    cluster.isolate_nodes(&[IMPORTER]);
    write_history(cluster, 40)?;
    cluster.wipe_disk(EXPORTER);
    cluster.start_node(EXPORTER)?;
    run_seconds(cluster, 20)?;
    assert_eq!(count_fast_forwards(cluster, EXPORTER), 1);
    write_history(cluster, 1)?;
    cluster.export_bundle(EXPORTER)
}

fn import_records(
    cluster: &mut Cluster,
    records: &[Bytes],
) -> Result<Result<(), RequestError>, Violation> {
    cluster.import_bundle(IMPORTER, records, records.len(), Duration::ZERO)
}

fn assert_is_current(cluster: &mut Cluster) -> TestResult {
    wait_until_readable(cluster, IMPORTER)?;
    run_seconds(cluster, 2)?;
    let [actual, expected] =
        [IMPORTER, EXPORTER].map(|node| read_view(cluster, node).confirmed_length());
    assert_eq!(actual, expected);
    Ok(())
}

fn heal_and_finish(cluster: &mut Cluster) -> TestResult {
    cluster.heal_network();
    finish_scenario(cluster)
}

#[test]
fn a_view_starts_a_wiped_device_after_a_cut_at_each_record() -> TestResult {
    let mut cluster = start_cluster_with(create_config(2))?;
    let records = export_later_bundle(&mut cluster)?;
    for record_count in 1..=records.len() {
        cluster.wipe_disk(IMPORTER);
        cluster.start_node(IMPORTER)?;
        run_seconds(&mut cluster, 2)?;
        (cluster.import_bundle(IMPORTER, &records, record_count, Duration::ZERO)?).unwrap();
        cluster.stop_node(IMPORTER, true);
        cluster.start_node(IMPORTER)?;
        import_records(&mut cluster, &records)?.unwrap();
        assert_is_current(&mut cluster)?;
    }
    save_operations(&mut cluster, IMPORTER, &[PUT])?;
    heal_and_finish(&mut cluster)
}

#[test]
fn a_long_absent_device_keeps_its_writes_and_needs_no_hub_for_a_view() -> TestResult {
    let mut cluster = start_cluster_with(create_config(2))?;
    for node in 0..=EXPORTER {
        cluster.block_direction(node, IMPORTER);
    }
    let skipped_write = confirm_write(&mut cluster, IMPORTER)?;
    cluster.isolate_nodes(&[IMPORTER]);
    let offline_write = save_operations(&mut cluster, IMPORTER, &[PUT])?;
    let records = export_later_bundle(&mut cluster)?;
    for _ in 0..2 {
        import_records(&mut cluster, &records)?.unwrap();
        assert_is_current(&mut cluster)?;
    }
    assert_eq!(count_fast_forwards(&cluster, IMPORTER), 1);
    assert!(
        !find_receipt(&cluster, IMPORTER, offline_write)
            .unwrap()
            .is_confirmed
    );
    heal_and_finish(&mut cluster)?;
    assert!(
        find_receipt(&cluster, IMPORTER, skipped_write)
            .unwrap()
            .is_confirmed
    );
    Ok(())
}

#[test]
fn a_forged_or_incomplete_view_is_refused_and_changes_nothing() -> TestResult {
    let mut cluster = start_cluster_with(create_config(2))?;
    let records = export_later_bundle(&mut cluster)?;
    let checkpoint_count = get_status(&cluster, IMPORTER).checkpoint_count;
    let flip_byte = |index: usize| {
        let (mut records, mut record) = (records.clone(), records[index].to_vec());
        record[records[index].len() / 2] ^= 1;
        records[index] = record.into();
        records
    };
    for (records, expected_cause) in [
        (flip_byte(1), "not certified"),
        (flip_byte(2), "of the bundle's view is invalid"),
        ([&records[..2], &records[3..]].concat(), "lacks chunks"),
    ] {
        let error = import_records(&mut cluster, &records)?
            .unwrap_err()
            .to_string();
        assert!(error.contains(expected_cause), "{error}");
        assert_eq!(
            get_status(&cluster, IMPORTER).checkpoint_count,
            checkpoint_count
        );
    }
    import_records(&mut cluster, &records)?.unwrap();
    assert_is_current(&mut cluster)?;
    heal_and_finish(&mut cluster)
}
