//! A writer that sends valid entries faster than the fleet can download or apply them.

use std::time::Duration;

use kumo_log::{EntriesBuilder, EntryFields, LogWriter, Payload, batch::Batch};
use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation};
use kumo_sync::replication::Message;

use crate::support::*;

const HUB: NodeId = 0;
const FLOODER: NodeId = 1;
const HONEST: NodeId = 2;
const FLOOD_ENTRY_COUNT: u64 = 200_000;

/// Starts one hub and two devices, whose downlinks carry about 8,000 of the flood's entries per second each.
fn start_slow_cluster() -> Result<Cluster, Violation> {
    let mut config = ClusterConfig::new(1, 2);
    (config.network.min_delay, config.network.max_delay) =
        (Duration::from_millis(300), Duration::from_millis(301));
    let mut cluster = start_cluster_with(config)?;
    cluster.block_direction(FLOODER, HONEST);
    run_seconds(&mut cluster, 10)?;
    confirm_write(&mut cluster, HONEST)?;
    cluster.set_uplink_rate(HUB, 128_000);
    Ok(cluster)
}

/// Pushes [`FLOOD_ENTRY_COUNT`] entries with 8 random bytes each, in batches of `batch_size`.
fn send_flood(cluster: &mut Cluster, batch_size: u64) {
    let keypair = cluster.get_keypair(FLOODER).clone();
    let mut writer = LogWriter::new(keypair, *cluster.chain().database(), [7; 16]);
    for first_index in (0..FLOOD_ENTRY_COUNT).step_by(batch_size as usize) {
        let mut builder = EntriesBuilder::default();
        for index in first_index..first_index + batch_size {
            builder.push(&EntryFields {
                timestamp_ms: 0,
                checkpoint_count: 0,
                heads: &[],
                payload: Payload::Operation {
                    bytes: &kumo_log::Hash::compute("flood", &[&index.to_le_bytes()]).0[..8],
                    writer_applied: false,
                    request: None,
                },
            });
        }
        let batch = Batch::encode(writer.append(&builder.finish()));
        cluster.inject_message(FLOODER, &Message::Batch(batch.bytes().clone()));
    }
}

#[test]
fn a_flood_in_batches_of_any_size_does_not_delay_another_writers_backlog() -> TestResult {
    for batch_size in [1_000, 10_000] {
        let mut cluster = start_slow_cluster()?;
        send_flood(&mut cluster, batch_size);
        run_seconds(&mut cluster, 1)?;
        let started_at = cluster.now();
        let backlog = save_operations(&mut cluster, HONEST, &[PUT; 5_000])?;
        wait_until_confirmed(&mut cluster, backlog)?;
        let length = cluster.chain().confirmed_length();
        cluster.run_until(TIMEOUT, |cluster| {
            read_view(cluster, HONEST).confirmed_length() >= length
        })?;
        // The whole flood takes 25 s to download as entries.
        let delay = cluster.now() - started_at;
        assert!(
            delay < Duration::from_secs(10),
            "batch_size {batch_size}: the backlog was confirmed after {delay:?}"
        );
    }
    Ok(())
}

#[test]
fn other_writers_overtake_a_flood_that_waits_for_credit() -> TestResult {
    for operation_count in [1, 5_000] {
        let mut cluster = start_slow_cluster()?;
        cluster.set_admission_window(HUB, 4_096);
        cluster.set_sync_delay(HUB, Duration::from_millis(200));
        send_flood(&mut cluster, 1_000);
        run_seconds(&mut cluster, 3)?;
        let write = save_operations(&mut cluster, HONEST, &vec![PUT; operation_count])?;
        wait_until_confirmed(&mut cluster, write)?;
        let length = cluster.chain().confirmed_length();
        assert!(
            length < FLOOD_ENTRY_COUNT / 4,
            "operation_count {operation_count}: the write was confirmed at the length {length}"
        );
    }
    Ok(())
}

#[test]
fn a_hub_with_a_full_queue_of_queries_answers_a_ping_before_the_running_query() -> TestResult {
    use kumo_replica::{ApplicationQuery, Destination, PingRequest, Reply, Request, RpcRequest};

    let (mut cluster, [hub, device]) = (start_cluster(1, 1)?, [0, 1]);
    let server = cluster.start_command(hub, Request::ServeQuery(None))?;
    let mut queries = Vec::new();
    for index in 0..40_u8 {
        let call = ApplicationQuery(vec![index].into()).to_call(Destination::NearestConfirmer);
        queries.push(cluster.start_command(device, Request::Call(call))?);
    }
    run_seconds(&mut cluster, 1)?;
    let reply = cluster.get_command_reply(server);
    assert!(matches!(reply, Some(Ok(Reply::Query(_)))), "{reply:?}");
    // The queue is full, since its oldest query has failed.
    let reply = cluster.get_command_reply(queries[1]);
    assert!(matches!(reply, Some(Ok(Reply::Answer(None)))), "{reply:?}");

    let ping = PingRequest.to_call(Destination::NearestConfirmer);
    let reply = cluster.run_command(device, Request::Call(ping))?;
    assert!(matches!(reply, Ok(Reply::Answer(Some(_)))), "{reply:?}");
    assert!(cluster.get_command_reply(queries[0]).is_none());
    cluster.start_command(hub, Request::ServeQuery(Some("page".into())))?;
    run_seconds(&mut cluster, 1)?;
    let reply = cluster.get_command_reply(queries[0]);
    assert!(
        matches!(reply, Some(Ok(Reply::Answer(Some(_))))),
        "{reply:?}"
    );
    Ok(())
}
