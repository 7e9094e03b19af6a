//! `kumo bench interfaces`: the latency of each request through the library, HTTP and the CLI.

mod cases;
mod fixture;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kumo_cluster::bench::statistics::Samples;
use serde_json::{Value, json};

use self::cases::{Case, Interface};
use self::fixture::Fixture;
use crate::output::{Table, create_progress_bar, print_json};

const MIN_SAMPLE_COUNT: usize = 5;
const MAX_SAMPLE_COUNT: usize = 2_000;
const COLUMNS: &[&str] = &[
    "stock_rows",
    "case",
    "interface",
    "samples",
    "p50_ms",
    "p99_ms",
];

#[derive(Debug, clap::Args)]
pub struct InterfaceArguments {
    /// The number of stock rows in each view. It also has a tenth as many tasks.
    #[arg(long, value_delimiter = ',', default_values_t = [1_000, 1_000_000], value_parser = clap::value_parser!(u64).range(1_000..))]
    stock_rows: Vec<u64>,
    /// How long to repeat each case on each interface.
    #[arg(long, default_value_t = 500)]
    duration_ms: u64,
    /// Run only these cases.
    #[arg(long = "case", value_delimiter = ',')]
    cases: Vec<Case>,
}

/// Runs one request at a time against a node that is its database's only confirmer, and checks
/// every answer.
pub async fn run_benchmark(arguments: InterfaceArguments, is_json: bool) -> Result<()> {
    let cases = if arguments.cases.is_empty() {
        <Case as clap::ValueEnum>::value_variants()
    } else {
        &arguments.cases
    };
    let mut results = Vec::new();
    for &row_count in &arguments.stock_rows {
        let fixture = Fixture::create(row_count).await?;
        let progress = create_progress_bar("cases", Some(cases.len() as u64));
        for &case in progress.wrap_iter(cases.iter()) {
            for interface in Interface::ALL
                .into_iter()
                .filter(|interface| case.supports(*interface))
            {
                let samples = measure_case(
                    &fixture,
                    case,
                    interface,
                    Duration::from_millis(arguments.duration_ms),
                )
                .await;
                let samples = samples
                    .with_context(|| format!("case {case:?} failed on interface {interface:?}"))?;
                let round_percentile =
                    |percent| (samples.get_percentile(percent) * 1e6).round() / 1e3;
                results.push(json!({
                    "stock_rows": row_count, "case": case, "interface": interface, "samples": samples.get_count(),
                    "p50_ms": round_percentile(50), "p99_ms": round_percentile(99),
                }));
            }
        }
        fixture.verify_and_stop().await?;
    }
    print_results(&results, is_json)
}

async fn measure_case(
    fixture: &Fixture,
    case: Case,
    interface: Interface,
    duration: Duration,
) -> Result<Samples> {
    let deadline = Instant::now() + duration;
    let mut seconds = Vec::new();
    while seconds.len() < MIN_SAMPLE_COUNT
        || (seconds.len() < MAX_SAMPLE_COUNT && Instant::now() < deadline)
    {
        let request = case.build_request(fixture);
        let (elapsed, answer) = request.execute(fixture, interface).await?;
        ensure!(
            answer == request.expected,
            "the answer is {answer:?}; expected {:?}",
            request.expected
        );
        seconds.push(elapsed.as_secs_f64());
    }
    Ok(Samples::from_iter(seconds))
}

fn print_results(results: &[Value], is_json: bool) -> Result<()> {
    match is_json {
        true => print_json(&json!({"verified": true, "results": results}))?,
        false => Table::new(COLUMNS).write_rows(&mut std::io::stdout(), results)?,
    }
    Ok(())
}
