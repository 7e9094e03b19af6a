//! A device that is away between two runs, and then merges its backlog.

use anyhow::Context;
use tokio::time::Instant;

use super::Benchmark;
use super::history::{SharedLines, take_lines};
use super::report::TruckReport;
use crate::names::format_truck_name;
use crate::output::print_step;

impl Benchmark<'_> {
    /// Cuts off `truck`, which then writes its backlog. Returns the id of the last operation.
    pub(super) async fn write_backlog(
        &self,
        truck: usize,
        stream: &SharedLines,
    ) -> anyhow::Result<String> {
        let (cluster, client) = (&self.cluster, self.cluster.get_client(truck));
        let length = cluster.get_client(0).get_digest().await?.length;
        client.wait_for_confirmed_length(length).await?;
        cluster.get_emulator().set_partition(&[vec![truck]]);
        cluster.get_emulator().disconnect_partitioned();
        cluster.wait_until_disconnected().await?;
        let (_, last_id) = self
            .saved
            .write_lines(client, take_lines(stream, self.args.backlog), usize::MAX)
            .await?;
        Ok(last_id.context("the backlog is empty")?.to_string())
    }

    /// Reconnects `truck`, and waits until every running node's confirmed view has its operation `last_id`.
    pub(super) async fn measure_merge(
        &self,
        truck: usize,
        last_id: String,
    ) -> anyhow::Result<TruckReport> {
        print_step("the truck returns");
        let (emulator, site) = (self.cluster.get_emulator(), format_truck_name(0));
        let (start, earlier_bytes) = (Instant::now(), emulator.get_uplink_bytes(&site));
        emulator.set_partition(&[]);
        self.cluster
            .get_client(truck)
            .wait_for_confirmation(&last_id)
            .await?;
        let length = self
            .cluster
            .get_client(truck)
            .wait_for_confirmed_length(0)
            .await?
            .confirmed_length;
        self.cluster
            .wait_for_confirmed_length(self.iter_fleet(), length)
            .await?;
        let (seconds, bytes) = (
            start.elapsed().as_secs_f64(),
            emulator.get_uplink_bytes(&site),
        );
        Ok(TruckReport {
            seconds,
            upload_bytes: bytes.sent - earlier_bytes.sent,
            download_bytes: bytes.received - earlier_bytes.received,
        })
    }
}
