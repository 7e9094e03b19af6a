//! `kumo bench shares`: the time until a protected delivery is usable at every site, and until one device has a whole shelf.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::run_on_new_cluster;
use crate::client::{ClientError, NodeClient, Receipt};
use crate::emulator::LinkArgs;
use crate::launcher::{Cluster, ClusterConfig, ClusterPlan, ProgramArgs};
use crate::output::{print_result, print_step};
use crate::verify::SavedOperations;

const HUB_COUNT: usize = 3;
/// The sites whose devices run: the first and the last in the order of their names.
const CAMP_COUNT: usize = 2;
const ROW_QUANTITY: u64 = 800;
const MEMBERS_PER_REQUEST: usize = 200;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The time in which the running nodes acknowledge the protection.
const SETTLE_DURATION: Duration = Duration::from_secs(10);

/// The options of `kumo bench shares`.
#[derive(Debug, clap::Args)]
#[command(mut_arg("links", |argument| argument.default_value("field")))]
pub struct SharesArgs {
    /// Number of sites. Only the devices of the first and the last run.
    #[arg(long, default_value_t = 150, value_parser = clap::value_parser!(u16).range(2..=500))]
    sites: u16,
    /// Number of devices at each site.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(2..=16))]
    devices_per_site: u8,
    /// Number of protected items, each with two lots.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(1..=1000))]
    items: u16,
    /// Makes a hub the escrow owner of the running sites too.
    #[arg(long)]
    hub_owner: bool,
    #[command(flatten)]
    links: LinkArgs,
    #[command(flatten)]
    program: ProgramArgs,
    /// A new directory for the nodes' data and logs, which is kept [default: a temporary one].
    #[arg(long)]
    directory: Option<PathBuf>,
    /// The limit for the whole run.
    #[arg(long, default_value_t = 1_800)]
    timeout_seconds: u32,
}

#[derive(Serialize)]
struct SharesReport {
    verified: bool,
    rows: usize,
    /// From the delivery's request until a device of the first and of the last site has issued from its last row.
    first_issue_seconds: [f64; CAMP_COUNT],
    /// Until the hub has reserved the shares of all other sites too.
    division_seconds: f64,
    /// The time of one request of each device for a whole row: at the first site, which has its uplink, and at the last.
    whole_row_seconds: [Vec<f64>; CAMP_COUNT],
}

fn format_item(index: usize) -> String {
    format!("medicine-{index:04}")
}

fn build_movement(verb: &str, site: &str, item: usize, lot: usize, quantity: u64) -> String {
    json!({"type": format!("stock.{verb}"), "site": site, "item": format_item(item), "lot": format!("lot-{lot}"), "quantity": quantity})
        .to_string()
}

/// Repeats `operation` while the precheck refuses it.
async fn write_until_accepted(client: &NodeClient, operation: &str) -> anyhow::Result<()> {
    loop {
        match client.fetch_body(client.build_write(operation, "")).await {
            Err(error @ ClientError::Refused { .. }) if error.get_status() == Some(409) => {
                sleep(RETRY_INTERVAL).await
            }
            result => return Ok(result.map(drop)?),
        }
    }
}

async fn write_confirmed(client: &NodeClient, lines: Vec<String>) -> anyhow::Result<u64> {
    (SavedOperations::default())
        .write_confirmed(client, Box::new(lines.into_iter().map(Ok)))
        .await
}

impl SharesArgs {
    pub(super) fn run(self, is_json: bool) -> anyhow::Result<()> {
        ensure!(
            2 * self.items > self.devices_per_site.into(),
            "each device issues a row of its own, so --items must exceed half of --devices-per-site"
        );
        self.links.enter_namespace()?;
        let device_count = CAMP_COUNT * usize::from(self.devices_per_site);
        let config = self.program.configure(ClusterConfig {
            directory: self.directory.clone(),
            links: self.links.build_profile(),
            ..ClusterConfig::new(ClusterPlan::new(HUB_COUNT, CAMP_COUNT, device_count)?)?
        });
        let measure = async |cluster: &_| self.measure(cluster).await;
        let report = run_on_new_cluster(config, self.timeout_seconds, measure)?;
        let max_seconds = (report.whole_row_seconds.each_ref())
            .map(|seconds| seconds.iter().copied().fold(0.0, f64::max));
        let text = format!(
            "{} protected rows were usable at the first site after {:.1} s, at the last after {:.1} s, and divided after {:.1} s. \
             One device got a whole row within {:.2} s with an uplink, and within {:.2} s without. Verified.",
            report.rows,
            report.first_issue_seconds[0],
            report.first_issue_seconds[1],
            report.division_seconds,
            max_seconds[0],
            max_seconds[1],
        );
        print_result(is_json, &report, &text)
    }

    /// Enrols the idle devices, limits each device to its site, and protects the items. Returns the sites.
    async fn set_up_sites(&self, cluster: &Arc<Cluster>) -> anyhow::Result<Vec<String>> {
        let (hub, devices) = (cluster.get_client(0), &cluster.get_nodes()[HUB_COUNT..]);
        let camps = [&devices[0].site, &devices[devices.len() - 1].site];
        let mut sites =
            Vec::from_iter((2..self.sites).map(|index| format!("{}-{index:03}", camps[0])));
        let mut member_sites = Vec::new();
        for site in &sites {
            let names = (0..self.devices_per_site).map(|index| format!("{site}-tablet-{index}"));
            member_sites.extend(names.map(|name| (name, site.clone())));
        }
        for members in member_sites.chunks(MEMBERS_PER_REQUEST) {
            let members = Value::from_iter(members.iter().map(|(name, _)| {
                let key = kumo_node::generate_keypair().public_key();
                json!({"name": name, "public_key": key, "roles": ["writer"]})
            }));
            let request = hub.build_request(reqwest::Method::POST, "/v1/members?timeout_ms=60000");
            hub.fetch_body(request.body(members.to_string())).await?;
        }
        member_sites.extend(
            devices
                .iter()
                .map(|node| (node.name.clone(), node.site.clone())),
        );
        let limits = (member_sites.iter()).map(
            |(name, site)| json!({"type": "member.set_sites", "member": name, "sites": [site]}),
        );
        let owners = (camps.iter().filter(|_| self.hub_owner))
            .map(|site| json!({"type": "site.set", "site": site, "escrow_owner": hub.get_name()}));
        let protections = (0..self.items.into())
            .map(|item| json!({"type": "item.set", "item": format_item(item), "protected": true}));
        let lines = limits.chain(protections).chain(owners);
        write_confirmed(hub, lines.map(|line| line.to_string()).collect()).await?;
        sites.insert(0, camps[0].clone());
        sites.push(camps[1].clone());
        Ok(sites)
    }

    async fn measure(&self, cluster: &Arc<Cluster>) -> anyhow::Result<SharesReport> {
        print_step("starting the nodes, and protecting the items");
        cluster.connect_all().await?;
        let (hub, sites) = (cluster.get_client(0), self.set_up_sites(cluster).await?);
        let devices = Vec::from_iter(cluster.list_devices());
        super::shape_links(cluster, &[], &devices, &self.links.build_profile()).await?;
        sleep(SETTLE_DURATION).await;

        print_step("delivering to every site");
        let rows = Vec::from_iter((0..self.items.into()).flat_map(|item| [(item, 0), (item, 1)]));
        let receipts = Vec::from_iter(sites.iter().flat_map(|site| {
            (rows.iter())
                .map(|&(item, lot)| build_movement("receive", site, item, lot, ROW_QUANTITY))
        }));
        let (first_camp, last_camp) = devices.split_at(self.devices_per_site.into());
        let (row_count, (last_item, last_lot)) = (receipts.len(), rows[rows.len() - 1]);
        let start = Instant::now();
        write_confirmed(hub, receipts).await?;
        let issue_unit = async |camp: &[usize]| {
            let node = camp[camp.len() - 1];
            let issue = build_movement(
                "issue",
                &cluster.get_nodes()[node].site,
                last_item,
                last_lot,
                1,
            );
            write_until_accepted(cluster.get_client(node), &issue).await?;
            anyhow::Ok(start.elapsed().as_secs_f64())
        };
        let wait_for_division = async {
            // The hub divides the sites in the order of their names.
            let (site, item) = (&sites[sites.len() - 2], format_item(last_item));
            let path = format!("/v1/stock?view=confirmed&site={site}&item={item}");
            while (hub.list_items::<Value>(&path).await?.last())
                .is_none_or(|row| row["reserved"] == 0)
            {
                sleep(RETRY_INTERVAL).await;
            }
            anyhow::Ok(start.elapsed().as_secs_f64())
        };
        let (first_seconds, last_seconds, division_seconds) = tokio::try_join!(
            issue_unit(first_camp),
            issue_unit(last_camp),
            wait_for_division
        )?;

        print_step(
            "each device issues a whole row, at the last site just after the loss of its uplink",
        );
        let length = hub.get_digest().await?.length;
        cluster
            .wait_for_confirmed_length(cluster.list_nodes(), length)
            .await?;
        let (mut whole_row_seconds, mut receipts) = ([Vec::new(), Vec::new()], Vec::new());
        for (camp, seconds) in [first_camp, last_camp]
            .into_iter()
            .zip(&mut whole_row_seconds)
        {
            if camp == last_camp {
                cluster.get_emulator().set_partition(&[camp.to_vec()]);
            }
            for (&node, &(item, lot)) in camp.iter().zip(&rows) {
                let (client, start) = (cluster.get_client(node), Instant::now());
                let site = &cluster.get_nodes()[node].site;
                let issue = build_movement("issue", site, item, lot, ROW_QUANTITY);
                let receipt: Receipt = client.fetch_json(client.build_write(&issue, "")).await?;
                receipts.push((client, receipt));
                seconds.push(start.elapsed().as_secs_f64());
            }
        }

        print_step("verifying the stock");
        cluster.get_emulator().set_partition(&[]);
        for (client, receipt) in receipts {
            let receipt = client.wait_for_confirmation(&receipt.id).await?;
            ensure!(
                receipt.outcome == "applied",
                "the merge rejected {}",
                receipt.id
            );
            hub.wait_for_confirmed_length(receipt.confirmed_length)
                .await?;
        }
        let stock: Vec<Value> = hub.list_items("/v1/stock?view=confirmed").await?;
        let quantity: u64 = stock
            .iter()
            .filter_map(|row| row["quantity"].as_u64())
            .sum();
        let expected_quantity =
            (row_count - devices.len()) as u64 * ROW_QUANTITY - CAMP_COUNT as u64;
        ensure!(
            quantity == expected_quantity,
            "the stock is {quantity}; expected {expected_quantity}"
        );
        let is_divided = |row: &Value| {
            row["needs_recount"] != true
                && (1..=row["quantity"].as_u64().unwrap_or(0))
                    .contains(&row["reserved"].as_u64().unwrap_or(0))
        };
        if let Some(row) = stock.iter().find(|row| !is_divided(row)) {
            anyhow::bail!(
                "a row is flagged, has no shares, or has shares beyond its quantity: {row}"
            );
        }
        Ok(SharesReport {
            verified: true,
            rows: row_count,
            first_issue_seconds: [first_seconds, last_seconds],
            division_seconds,
            whole_row_seconds,
        })
    }
}
