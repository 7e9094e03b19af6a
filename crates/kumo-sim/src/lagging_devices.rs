//! The workload of [`RunOptions::has_lagging_devices`](crate::RunOptions::has_lagging_devices): stalled downloads,
//! recalls, and clients that wait for decisions.

use kumo_ledger::query::{PageRequest, list_holds};
use kumo_replica::{LogRange, Request};
use kumo_view::ViewKind;
use rand::{Rng, RngExt, seq::IteratorRandom};

use crate::violation::ensure;
use crate::{Cluster, NodeId, Violation, WriteId, WriteState};

const LOT_COUNT: usize = 6;

#[derive(Default)]
pub(crate) struct LaggingDevices {
    /// Issues of a lot whose hold their node had shown.
    forbidden_writes: Vec<WriteId>,
}

impl LaggingDevices {
    pub fn run_step(
        &mut self,
        cluster: &mut Cluster,
        random: &mut impl Rng,
    ) -> Result<(), Violation> {
        let nodes = (0..cluster.nodes.len()).filter(|node| cluster.nodes[*node].is_responsive());
        let Some(node) = nodes.choose(random) else {
            return Ok(());
        };
        let lot = format!("lot-{}", random.random_range(0..LOT_COUNT));
        let goods = format!(r#""item":"insulin","lot":"{lot}""#);
        let is_hub = node < cluster.config.hub_count;
        match random.random_range(0..20) {
            0 => cluster.resume_downloads(),
            1..6 if !is_hub => cluster.stall_downloads(&[node]),
            1..5 => {
                let hold = format!(r#"{{"type":"lot.hold","hold":"{lot}",{goods}}}"#);
                cluster.write_operations(node, &[hold], true)?;
            }
            6..10 => request_decisions(cluster, node, random)?,
            10..16 if !is_hub => {
                let is_recalled = record_recalls(cluster, node).contains(&lot);
                let operations = ["receive", "issue"].map(|kind| {
                    format!(r#"{{"type":"stock.{kind}","site":"north",{goods},"quantity":1}}"#)
                });
                let write = cluster.write_operations(node, &operations, true)?;
                if is_recalled {
                    cluster.statistics.count_event("issue of a recalled lot");
                    self.forbidden_writes.push(write);
                }
            }
            _ => {}
        }
        self.check_writes(cluster)
    }

    /// No hold is released, so a node that has shown one refuses its lot until it loses data.
    pub fn check_writes(&self, cluster: &Cluster) -> Result<(), Violation> {
        for write in &self.forbidden_writes {
            let record = cluster.checker.ledger.get(*write);
            ensure!(
                !matches!(record.state, WriteState::Saved(_)) || record.has_lost_reads,
                StablePrefix,
                "{write:?} has issued a lot whose recall its node had shown"
            );
        }
        Ok(())
    }
}

/// Adds the confirmed and the reported holds of `node` to those that it has shown, and returns the lots of all.
fn record_recalls(cluster: &mut Cluster, node: NodeId) -> Vec<String> {
    let view = cluster
        .get_view(node)
        .and_then(|view| view.read(ViewKind::Confirmed));
    let Some(view) = view.filter(|_| !cluster.nodes[node].is_disk_failing) else {
        return Vec::new();
    };
    let page = PageRequest {
        after: None,
        limit: LOT_COUNT,
    };
    let confirmed = list_holds(&view, None, page).map(|page| page.items);
    let reported = kumo_ledger::list_reported_holds(&view.urgent_rows(), &view).unwrap_or_default();
    if !reported.is_empty() {
        cluster.statistics.count_event("reported recall");
    }
    let lots = &mut cluster.nodes[node].shown.recalled_lots;
    lots.extend((confirmed.into_iter().flatten().chain(reported)).map(|hold| hold.lot));
    lots.iter().cloned().collect()
}

/// Asks for the decisions of one log that `node` has unconfirmed entries of.
fn request_decisions(
    cluster: &mut Cluster,
    node: NodeId,
    random: &mut impl Rng,
) -> Result<(), Violation> {
    let graph = cluster
        .get_storage(node)
        .and_then(|storage| storage.graph());
    let ranges = graph.into_iter().flat_map(|graph| graph.iter_logs());
    let range = ranges.choose(random).map(|(log, _, lengths)| LogRange {
        log,
        indexes: lengths.confirmed..lengths.stored,
    });
    if let Some(range) = range {
        let is_awaited = random.random();
        cluster.start_command(node, Request::RequestDecisions { range, is_awaited })?;
    }
    Ok(())
}
