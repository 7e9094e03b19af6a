//! Writes the fleet's work between two runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use super::Benchmark;
use crate::client::NodeClient;
use crate::output::print_step;
use crate::tasks::map_concurrently;
use crate::workload::{OperationLines, Workload, is_relative_reversal};

/// The process starts keep pace with the operations in steps of this many.
const OPERATIONS_PER_STEP: usize = 1_000_000;

/// A stream that continues from one step to the next.
pub(super) type SharedLines = Arc<Mutex<OperationLines>>;

/// The next `line_count` lines of `stream`.
pub(super) fn take_lines(stream: &SharedLines, line_count: usize) -> OperationLines {
    let stream = stream.clone();
    // A leading reversal refers to the previous step, whose ids are no longer known.
    let lines = std::iter::from_fn(move || stream.lock().next())
        .skip_while(|line| line.as_deref().is_ok_and(is_relative_reversal));
    Box::new(lines.take(line_count))
}

impl Benchmark<'_> {
    pub(super) async fn write_initial_stock(&self) -> anyhow::Result<()> {
        print_step("writing the initial stock");
        let cluster = &self.cluster;
        cluster.start_hubs().await?;
        self.enrol_restarting_devices().await?;
        (self.saved)
            .write_confirmed(cluster.get_client(0), self.workload.open_setup()?)
            .await?;
        cluster
            .start_nodes(self.residents.iter().copied().chain(self.truck))
            .await
    }

    /// Writes the next `operation_count` operations of `streams`, one of which belongs to each resident, with their
    /// process starts, and waits until the fleet has confirmed them. Returns the new value of `start_count`.
    pub(super) async fn write_history(
        &self,
        streams: &[SharedLines],
        operation_count: usize,
        mut start_count: usize,
    ) -> anyhow::Result<usize> {
        self.wait_for_fleet().await?;
        for offset in (0..operation_count).step_by(OPERATIONS_PER_STEP) {
            let step_length = OPERATIONS_PER_STEP.min(operation_count - offset);
            print_step(format_args!("writing {step_length} operations"));
            let start_indexes =
                start_count..start_count + step_length / self.args.operations_per_start;
            start_count = start_indexes.end;
            tokio::try_join!(
                self.import_process_starts(start_indexes),
                self.write_step(streams, step_length)
            )?;
        }
        self.wait_for_fleet().await?;
        Ok(start_count)
    }

    async fn write_step(
        &self,
        streams: &[SharedLines],
        operation_count: usize,
    ) -> anyhow::Result<()> {
        let line_count = Arc::new(AtomicU64::new(0));
        let write = |(stream, &node): (&SharedLines, &usize)| {
            let (client, saved) = (self.cluster.get_client(node).clone(), self.saved.clone());
            let line_count = line_count.clone();
            let lines = take_lines(stream, operation_count.div_ceil(streams.len()))
                .inspect(move |_| _ = line_count.fetch_add(1, Ordering::Relaxed));
            async move { saved.write_confirmed(&client, Box::new(lines)).await }
        };
        let writing = map_concurrently(streams.iter().zip(&self.residents), usize::MAX, write);
        let count_seconds =
            || line_count.load(Ordering::Relaxed) as f64 / f64::from(super::WRITE_RATE);
        let nodes = Vec::from_iter(self.cluster.list_nodes());
        (self
            .clocks
            .advance_during(&self.cluster, &nodes, writing, count_seconds)
            .await)
            .map(drop)
    }

    /// Waits until the hubs and the residents have confirmed all that any of them holds.
    async fn wait_for_fleet(&self) -> anyhow::Result<()> {
        let read_length = |client: NodeClient| async move {
            Ok(client.wait_for_confirmed_length(0).await?.length)
        };
        let lengths = self
            .cluster
            .map_clients(self.iter_fleet(), read_length)
            .await?;
        let length = lengths.into_iter().max().unwrap_or(0);
        self.cluster
            .wait_for_confirmed_length(self.iter_fleet(), length)
            .await?;
        Ok(())
    }
}
