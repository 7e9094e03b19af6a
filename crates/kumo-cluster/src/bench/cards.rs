//! `kumo bench cards`: how long a hub takes for a stock card and for a site's monthly report, as its history grows.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::ensure;
use jiff::{SignedDuration, Timestamp};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;
use reqwest::Method;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{run_on_new_cluster, wait_until_quiet};
use crate::client::NodeClient;
use crate::launcher::{Cluster, ClusterConfig, ClusterPlan, ProgramArgs};
use crate::output::{print_result, print_step};
use crate::verify::SavedOperations;

const SITE_COUNT: u32 = 150;
const ITEM_COUNT: u32 = 2_000;
const LOT_COUNT: u32 = 3;
const REPORT_DAY_COUNT: usize = 30;
const CARD_PAGE_LENGTH: usize = 100;
const REPETITION_COUNT: usize = 3;
/// The ranks of the items whose cards are read: the busiest, and a typical one.
const CARD_ITEMS: [u32; 2] = [1, 100];

/// The options of `kumo bench cards`.
#[derive(Debug, clap::Args)]
pub struct CardsArgs {
    /// The ages at which to measure, in days.
    #[arg(long, value_delimiter = ',', default_value = "1,4,8")]
    age_days: Vec<usize>,
    /// Stock operations per day. The default is the full fleet's share of those.
    #[arg(long, default_value_t = 1_680_000)]
    daily_operations: usize,
    /// Seed of the generated operations.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    program: ProgramArgs,
    /// A new directory for the hub's data and log, which is kept [default: a temporary one].
    #[arg(long)]
    directory: Option<PathBuf>,
    /// The limit for the whole run.
    #[arg(long, default_value_t = 7_200)]
    timeout_seconds: u32,
}

/// Each time is the worst of three requests.
#[derive(Serialize)]
struct AgeReport {
    age_days: usize,
    operation_count: usize,
    busiest_card_seconds: f64,
    typical_card_seconds: f64,
    report_seconds: f64,
}

impl std::fmt::Display for AgeReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "day {}, {} operations: busiest card {:.3} s, typical card {:.3} s, report {:.3} s",
            self.age_days,
            self.operation_count,
            self.busiest_card_seconds,
            self.typical_card_seconds,
            self.report_seconds
        )
    }
}

#[derive(Debug, Default, PartialEq, Deserialize)]
struct Figures {
    opening: i64,
    received: i64,
    issued: i64,
    adjusted: i64,
}

/// One operation at the measured site.
struct Change {
    day: usize,
    item: u32,
    delta: i64,
    is_count: bool,
}

/// Generates the operations, and models those of site 0.
struct Generator {
    random: ChaCha8Rng,
    item_ranks: Zipf<f64>,
    balances: Vec<i64>,
    changes: Vec<Change>,
    day_starts: Vec<Timestamp>,
}

impl CardsArgs {
    pub(super) fn run(self, is_json: bool) -> anyhow::Result<()> {
        ensure!(
            self.age_days.is_sorted() && !self.age_days.contains(&0),
            "--age-days is {:?}; expected ascending, positive numbers",
            self.age_days
        );
        let config = self.program.configure(ClusterConfig {
            directory: self.directory.clone(),
            ..ClusterConfig::new(ClusterPlan::new(1, 1, 1)?)?
        });
        let ages = run_on_new_cluster(config, self.timeout_seconds, async |cluster| {
            self.measure_ages(cluster).await
        })?;
        let text = Vec::from_iter(ages.iter().map(AgeReport::to_string)).join("\n");
        print_result(is_json, &json!({"verified": true, "ages": ages}), &text)
    }

    async fn measure_ages(
        &self,
        cluster: &std::sync::Arc<Cluster>,
    ) -> anyhow::Result<Vec<AgeReport>> {
        cluster.start_hubs().await?;
        let (hub, mut reports) = (cluster.get_client(0), Vec::new());
        let mut generator = Generator {
            random: ChaCha8Rng::seed_from_u64(self.seed),
            item_ranks: Zipf::new(ITEM_COUNT.into(), 1.0)?,
            balances: vec![0; (SITE_COUNT * ITEM_COUNT * LOT_COUNT) as usize],
            changes: Vec::new(),
            day_starts: Vec::new(),
        };
        for &age_days in &self.age_days {
            while generator.day_starts.len() < age_days {
                generator.write_day(hub, self.daily_operations).await?;
            }
            wait_until_quiet(cluster).await?;
            let report = AgeReport {
                age_days,
                operation_count: age_days * self.daily_operations,
                busiest_card_seconds: generator.measure_card(hub, CARD_ITEMS[0]).await?,
                typical_card_seconds: generator.measure_card(hub, CARD_ITEMS[1]).await?,
                report_seconds: generator.measure_report(hub).await?,
            };
            print_step(&report);
            reports.push(report);
        }
        Ok(reports)
    }
}

impl Generator {
    async fn write_day(&mut self, hub: &NodeClient, operation_count: usize) -> anyhow::Result<()> {
        let day = self.day_starts.len();
        self.day_starts
            .push(Timestamp::now() + SignedDuration::from_hours(24 * day as i64 - 1));
        let lines = Vec::from_iter((0..operation_count).map(|_| self.generate_operation(day)));
        SavedOperations::default()
            .write_confirmed(hub, Box::new(lines.into_iter().map(Ok)))
            .await?;
        hub.fetch_body(
            hub.build_request(Method::PUT, "/v1/clock")
                .json(&json!({"advance_seconds": 86_400})),
        )
        .await?;
        Ok(())
    }

    fn generate_operation(&mut self, day: usize) -> String {
        let random = &mut self.random;
        let (site, item, lot) = (
            random.random_range(0..SITE_COUNT),
            random.sample(self.item_ranks) as u32,
            random.random_range(0..LOT_COUNT),
        );
        let (balance, quantity) = (
            &mut self.balances[((site * ITEM_COUNT + item - 1) * LOT_COUNT + lot) as usize],
            random.random_range(1..50),
        );
        let (verb, field, amount, delta) = match random.random_range(0..100) {
            0..2 => ("count", "counted", *balance - *balance / 50, -*balance / 50),
            2..80 if quantity <= *balance => ("issue", "quantity", quantity, -quantity),
            _ => ("receive", "quantity", 4 * quantity, 4 * quantity),
        };
        *balance += delta;
        self.changes.extend((site == 0).then_some(Change {
            day,
            item,
            delta,
            is_count: verb == "count",
        }));
        format!(
            r#"{{"type":"stock.{verb}","site":"site-{site}","item":"item-{item}","lot":"lot-{lot}","{field}":{amount}}}"#
        )
    }

    /// Reads the last page of the card of `item`.
    async fn measure_card(&self, hub: &NodeClient, item: u32) -> anyhow::Result<f64> {
        let changes = self.changes.iter().filter(|change| change.item == item);
        let balances = Vec::from_iter(changes.scan(0, |balance, change| {
            *balance += change.delta;
            Some(*balance)
        }));
        let skipped_count = balances.len().saturating_sub(CARD_PAGE_LENGTH);
        let path = format!(
            "/v1/stock-card?site=site-0&item=item-{item}&limit={CARD_PAGE_LENGTH}&after={skipped_count}"
        );
        let (seconds, lines) = measure_request(hub, &path).await?;
        ensure!(
            lines
                .iter()
                .map(|line| &line["balance"])
                .eq(&balances[skipped_count..]),
            "the balances of {path} differ from the generated operations"
        );
        Ok(seconds)
    }

    /// Reads the report of the last 30 days, or of the later half of a shorter history.
    async fn measure_report(&self, hub: &NodeClient) -> anyhow::Result<f64> {
        let first_day = self
            .day_starts
            .len()
            .saturating_sub(REPORT_DAY_COUNT)
            .max(self.day_starts.len() / 2);
        let (mut expected, mut actual) = (BTreeMap::<String, Figures>::new(), BTreeMap::new());
        for change in &self.changes {
            let figures = expected.entry(format!("item-{}", change.item)).or_default();
            match change.delta {
                delta if change.day < first_day => figures.opening += delta,
                delta if change.is_count => figures.adjusted += delta,
                delta @ ..0 => figures.issued -= delta,
                delta => figures.received += delta,
            }
        }
        expected.retain(|_, figures| *figures != Figures::default());
        let path = format!(
            "/v1/reports/period?site=site-0&limit=10000&from={}",
            self.day_starts[first_day]
        );
        let (seconds, items) = measure_request(hub, &path).await?;
        for item in &items {
            actual.insert(
                String::deserialize(&item["item"])?,
                Figures::deserialize(item)?,
            );
        }
        ensure!(
            actual == expected,
            "the figures of {path} differ from the generated operations"
        );
        Ok(seconds)
    }
}

/// Returns the worst duration of the request in seconds, and its items.
async fn measure_request(hub: &NodeClient, path: &str) -> anyhow::Result<(f64, Vec<Value>)> {
    let (mut max_seconds, mut page) = (0.0_f64, Value::Null);
    for _ in 0..REPETITION_COUNT {
        let start = Instant::now();
        page = hub.get_json(path).await?;
        max_seconds = max_seconds.max(start.elapsed().as_secs_f64());
    }
    Ok((max_seconds, serde_json::from_value(page["items"].take())?))
}
