//! Late writes into a loose tail, with each rebase strategy.

use std::time::Duration;

use anyhow::Result;
use kumo_view::{RebaseStrategy, ViewConfig, ViewKind};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;

use crate::{
    fixture::{Fixture, read_cpu_ms, verify_view},
    open_disk_view, run_until_idle,
};

const KEY_COUNT: u32 = 100_000;
const HOT_KEY_COUNT: u32 = 8;
const WRITER_COUNT: usize = 30;
const RUN_COUNT: usize = 5;

/// Inserts one late write, then 8,000, into a tail, for each key distribution and strategy.
#[derive(clap::Args)]
pub struct RebaseArguments {
    #[arg(long, default_value_t = 200_000)]
    tail_entries: usize,
    /// Runs only this distribution.
    #[arg(long)]
    keys: Option<Distribution>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Distribution {
    /// 100,000 well-stocked keys.
    Uniform,
    /// The same keys with Zipf exponent 1.
    Zipf,
    /// 8 keys that are nearly empty.
    Hot,
}

fn format_stock_operation(kind: &str, key: u32, quantity: u32) -> String {
    let (site, item) = (key % 150, key / 150);
    format!(
        r#"{{"type":"stock.{kind}","site":"site-{site:03}","item":"item-{item:04}","lot":"lot-0","quantity":{quantity}}}"#
    )
}

impl Distribution {
    /// Operations whose timestamps are spread evenly from `first_timestamp_ms` over one day.
    fn generate_operations(
        self,
        random: &mut ChaCha8Rng,
        count: usize,
        first_timestamp_ms: i64,
    ) -> Vec<(i64, String)> {
        let zipf = Zipf::new(f64::from(KEY_COUNT), 1.0).expect("the parameters are valid");
        let generate_operation = |index: i64| {
            let (key, receive_percent) = match self {
                Self::Uniform => (random.random_range(0..KEY_COUNT), 50),
                Self::Zipf => (random.sample(zipf) as u32 - 1, 50),
                Self::Hot => (random.random_range(0..HOT_KEY_COUNT), 40),
            };
            let kind = if random.random_ratio(receive_percent, 100) {
                "receive"
            } else {
                "issue"
            };
            let timestamp_ms = first_timestamp_ms + index * 86_400_000 / count as i64;
            (
                timestamp_ms,
                format_stock_operation(kind, key, random.random_range(1..10)),
            )
        };
        (0..count as i64).map(generate_operation).collect()
    }
}

fn measure_rebases(
    distribution: Distribution,
    rebase_strategy: RebaseStrategy,
    tail_entries: usize,
) -> Result<()> {
    let (mut fixture, mut random) = (
        Fixture::new((WRITER_COUNT + 2 * RUN_COUNT) as u8)?,
        ChaCha8Rng::seed_from_u64(1),
    );
    let quantity = if distribution == Distribution::Hot {
        5
    } else {
        10_000
    };
    let setup = (0..KEY_COUNT).map(|key| (0, format_stock_operation("receive", key, quantity)));
    fixture.append_operations(0, &setup.collect::<Vec<_>>())?;
    while fixture.confirm_entries(131_072)? {}
    for writer in 0..WRITER_COUNT {
        let operations =
            distribution.generate_operations(&mut random, tail_entries / WRITER_COUNT, 1000);
        fixture.append_operations(writer, &operations)?;
    }
    let directory = tempfile::tempdir()?;
    let config = ViewConfig {
        rebase_strategy,
        overlay_bytes: usize::MAX,
        ..ViewConfig::default()
    };
    let (handle, mut worker) = open_disk_view(directory.path(), config, &fixture.history)?;
    handle.set_target(fixture.graph.snapshot());
    let mut now = Duration::ZERO;
    run_until_idle(&mut worker, now);
    let mut writers = WRITER_COUNT..;
    for late_count in [1, 8000] {
        let mut samples = Vec::new();
        for writer in writers.by_ref().take(RUN_COUNT) {
            now += Duration::from_secs(1000);
            run_until_idle(&mut worker, now);
            fixture.append_operations(
                writer,
                &distribution.generate_operations(&mut random, late_count, 0),
            )?;
            let (start_ms, start_count) = (read_cpu_ms(), handle.get_status().entries_applied);
            handle.set_target(fixture.graph.snapshot());
            run_until_idle(&mut worker, now);
            samples.push((
                read_cpu_ms() - start_ms,
                handle.get_status().entries_applied - start_count,
            ));
        }
        samples.sort_by(|a, b| a.0.total_cmp(&b.0));
        println!(
            "{distribution:?} {rebase_strategy:?} {late_count} late: median {:.1} ms, worst {:.1} ms, mean {} applies, \
             overlay {:.1} MiB",
            samples[RUN_COUNT / 2].0,
            samples[RUN_COUNT - 1].0,
            samples.iter().map(|sample| sample.1).sum::<u64>() / RUN_COUNT as u64,
            handle.get_status().overlay_bytes as f64 / f64::from(1 << 20),
        );
    }
    verify_view(&handle.read(ViewKind::Latest).expect("the worker is idle")).map(drop)
}

pub fn run_rebase(arguments: &RebaseArguments) -> Result<()> {
    let distributions = [Distribution::Uniform, Distribution::Zipf, Distribution::Hot].into_iter();
    for distribution in
        distributions.filter(|&other| arguments.keys.is_none_or(|keys| keys == other))
    {
        for strategy in [RebaseStrategy::ChangedInputs, RebaseStrategy::WholeSuffix] {
            measure_rebases(distribution, strategy, arguments.tail_entries)?;
        }
    }
    Ok(())
}
