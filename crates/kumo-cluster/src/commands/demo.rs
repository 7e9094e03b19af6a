//! `kumo demo`: a small truck merge with a contested last pallet, a reserved one and protected insulin.

mod escrow;

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::Instant;

use self::escrow::ShareIssues;
use crate::client::{MAX_PAGE_SIZE, NodeClient, Receipt};
use crate::launcher::{Cluster, ClusterConfig, ClusterPlan, ProgramArgs};
use crate::output::{print_result, print_step};
use crate::tasks::run_command;
use crate::verify::{SavedOperations, read_batch, verify_cluster};
use crate::workload::{StandardWorkload, Workload, WorkloadArgs};

const HUB_COUNT: usize = 3;
/// Node indexes of the two camps and the truck.
const SITES: [[usize; 3]; 3] = [[3, 4, 5], [6, 7, 8], [9, 10, 11]];
const BACKLOG_LENGTH: usize = 8_000;
const TIMEOUT: Duration = Duration::from_secs(300);

/// Starts a small cluster, runs a truck merge with a contested last pallet, verifies it, and cleans up.
#[derive(Debug, clap::Args)]
pub struct DemoArguments {
    #[command(flatten)]
    program: ProgramArgs,
}

#[derive(Serialize)]
struct Issue {
    writer: String,
    site: String,
    offline: Receipt,
    confirmed: Receipt,
}

#[derive(Serialize)]
struct DemoReport {
    verified: bool,
    peer_count: usize,
    merged_operations: usize,
    merge_seconds: f64,
    winner: Issue,
    loser: Issue,
    /// The loser's conflict, as every peer lists it.
    conflict: Value,
    reserved: Issue,
    protected: ShareIssues,
    view_hash: String,
}

struct Demo {
    cluster: Arc<Cluster>,
    workload: StandardWorkload,
    saved: SavedOperations,
}

impl DemoArguments {
    /// Runs the demo to its end.
    pub fn run(self, is_json: bool) -> anyhow::Result<()> {
        let device_count = SITES.as_flattened().len();
        let mut plan = ClusterPlan::new(HUB_COUNT, SITES.len(), device_count)?;
        plan.trucks = vec![SITES[2].iter().map(|node| node - HUB_COUNT).collect()];
        let workload = StandardWorkload::new(&WorkloadArgs {
            devices: Some(device_count),
            truck_devices: Some(SITES[2].len()),
            backlog: Some(BACKLOG_LENGTH),
            items: Some(10),
            ..WorkloadArgs::default()
        })?;
        let report = run_command(async {
            print_step("starting 3 hubs, two camps and a truck: 12 processes");
            let cluster =
                Cluster::launch(self.program.configure(ClusterConfig::new(plan)?)).await?;
            let demo = Demo {
                cluster,
                workload,
                saved: SavedOperations::default(),
            };
            demo.cluster
                .supervise(demo.cluster.run_stage(TIMEOUT, "the demo", demo.run()))
                .await
        })?;
        print_result(is_json, &report, &report)
    }
}

impl Demo {
    async fn run(&self) -> anyhow::Result<DemoReport> {
        let (cluster, [north, south, _]) = (&self.cluster, SITES);
        print_step("the depot has one last pallet of tents, and one of vaccines that is reserved");
        self.stock_depot(south[1]).await?;
        print_step(
            "an admin marks insulin as protected, and its hub divides the stock into shares",
        );
        let protection_position = self.protect_insulin().await?;

        print_step(
            "both camps and the truck go offline; each camp issues the tents, and tries to take all insulin",
        );
        cluster.get_emulator().set_partition(&SITES.map(Vec::from));
        let issue = json!({"type": "stock.issue", "site": "depot", "item": "tents", "quantity": 1});
        let reserved_issue = json!({"type": "stock.issue", "site": "depot", "item": "vaccines", "quantity": 1, "reservation": "clinic"});
        let mut receipts = Vec::new();
        for (node, operation) in [
            (north[0], &issue),
            (south[0], &issue),
            (south[1], &reserved_issue),
        ] {
            receipts.push((node, self.write(node, operation).await?));
        }
        for node in [north[0], south[0]] {
            receipts.push((node, self.issue_share(node).await?));
        }
        let last_truck_ids = self.write_truck_backlog().await?;

        print_step("the links come back");
        let heal_time = Instant::now();
        cluster.get_emulator().set_partition(&[]);
        let mut issues = Vec::new();
        let mut length = 0;
        for (node, offline) in receipts {
            let confirmed = cluster
                .get_client(node)
                .wait_for_confirmation(&offline.id)
                .await?;
            length = length.max(confirmed.confirmed_length);
            let node = &cluster.get_nodes()[node];
            issues.push(Issue {
                writer: node.name.clone(),
                site: node.site.clone(),
                offline,
                confirmed,
            });
        }
        for (node, id) in last_truck_ids {
            length = length.max(
                cluster
                    .get_client(node)
                    .wait_for_confirmation(&id)
                    .await?
                    .confirmed_length,
            );
        }
        cluster
            .wait_for_confirmed_length(cluster.list_nodes(), length)
            .await?;
        let merge_seconds = heal_time.elapsed().as_secs_f64();
        print_step("verifying");
        self.record_automatic_entries(protection_position).await?;
        self.check_result(issues, merge_seconds).await
    }

    async fn write(&self, node: usize, operation: &Value) -> anyhow::Result<Receipt> {
        let (client, operation) = (self.cluster.get_client(node), operation.to_string());
        let receipt: Receipt = client
            .fetch_json(client.build_write(&operation, ""))
            .await?;
        self.saved
            .record(client.get_name(), &receipt.id, &operation)?;
        Ok(receipt)
    }

    async fn stock_depot(&self, holder: usize) -> anyhow::Result<()> {
        let holder = &self.cluster.get_nodes()[holder].name;
        let operations = [
            json!({"type": "stock.receive", "site": "depot", "item": "tents", "quantity": 1}),
            json!({"type": "stock.receive", "site": "depot", "item": "vaccines", "quantity": 1}),
            json!({"type": "stock.reserve", "reservation": "clinic", "site": "depot", "item": "vaccines", "quantity": 1, "holder": holder}),
        ];
        let lines = self
            .workload
            .open_setup()?
            .chain(operations.map(|operation| Ok(operation.to_string())));
        let admin = self.cluster.get_client(0);
        self.saved.write_confirmed(admin, Box::new(lines)).await?;
        self.cluster
            .wait_for_confirmed_length(self.cluster.list_nodes(), admin.get_digest().await?.length)
            .await
    }

    /// Returns the last id of each truck device.
    async fn write_truck_backlog(&self) -> anyhow::Result<Vec<(usize, String)>> {
        let mut last_ids = Vec::new();
        for node in SITES[2] {
            let client = self.cluster.get_client(node);
            let batch = read_batch(
                &mut self.workload.open_device(client.get_name())?,
                MAX_PAGE_SIZE,
            )?;
            let ids = self
                .saved
                .write_batch(client, batch.unwrap_or_default())
                .await?;
            last_ids.extend(ids.last().map(|id| (node, id.to_string())));
        }
        Ok(last_ids)
    }

    async fn check_result(
        &self,
        mut issues: Vec<Issue>,
        merge_seconds: f64,
    ) -> anyhow::Result<DemoReport> {
        let verification = verify_cluster(&self.cluster, &self.saved).await?;
        let protected = issues.split_off(3).try_into()?;
        issues[..2].sort_by_key(|issue| issue.confirmed.position);
        let [winner, loser, reserved] = <[Issue; 3]>::try_from(issues)
            .ok()
            .context("expected three issues")?;
        let outcomes = [&winner, &loser, &reserved].map(|issue| issue.confirmed.outcome.as_str());
        ensure!(
            outcomes == ["applied", "rejected", "applied"],
            "the outcomes of the three issues are {outcomes:?}"
        );
        ensure!(
            reserved.offline.guaranteed,
            "the issue of the reserved pallet was not guaranteed offline"
        );
        let list_conflicts = |client: NodeClient| async move {
            Ok(client
                .list_items::<Value>("/v1/conflicts?site=depot")
                .await?)
        };
        let lists = self
            .cluster
            .map_clients(self.cluster.list_nodes(), list_conflicts)
            .await?;
        for (node, list) in self.cluster.get_nodes().iter().zip(&lists) {
            let is_expected =
                *list == lists[0] && list.len() == 1 && list[0]["id"] == loser.offline.id;
            ensure!(
                is_expected,
                "{} lists the conflicts {list:?}; expected only {}",
                node.name,
                loser.offline.id
            );
        }
        Ok(DemoReport {
            verified: true,
            peer_count: lists.len(),
            merged_operations: SITES[2].len() * BACKLOG_LENGTH,
            merge_seconds,
            conflict: lists[0][0].clone(),
            winner,
            loser,
            reserved,
            protected,
            view_hash: verification.digest.view_hash,
        })
    }
}

impl fmt::Display for Issue {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Issue {
            writer,
            site,
            offline,
            confirmed,
        } = self;
        let status = if offline.guaranteed {
            "guaranteed"
        } else {
            &offline.status
        };
        write!(
            formatter,
            "  {writer} in {site}: offline {} ({status}), after the merge {}",
            offline.outcome, confirmed.outcome
        )?;
        confirmed
            .reason
            .iter()
            .try_for_each(|reason| write!(formatter, " ({reason})"))
    }
}

impl fmt::Display for DemoReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let DemoReport {
            peer_count,
            merged_operations,
            merge_seconds,
            winner,
            loser,
            reserved,
            protected,
            view_hash,
            ..
        } = self;
        let conflict_id = &loser.offline.id;
        write!(
            formatter,
            "\nThe truck's {merged_operations} offline operations were confirmed on all {peer_count} peers in {merge_seconds:.2} s.\n\n\
             The last pallet of tents has one winner:\n{winner}\n{loser}\n  \
             All {peer_count} peers list the same conflict, {conflict_id}.\n\n\
             The reserved pallet of vaccines could not conflict:\n{reserved}\n\n{protected}\n\n\
             Every saved operation is in the order once, and every peer's view equals a plain replay\n\
             (view hash {view_hash}): verified."
        )
    }
}
