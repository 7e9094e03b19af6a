//! The entries and rows of the truck merge, without processes.

mod backlog;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use kumo_cluster::client::KeyKind;
use kumo_cluster::offline::OfflineWriter;
use kumo_cluster::workload::{
    OperationLines, StandardWorkload, Workload, WorkloadArgs, WorkloadSize,
};
use kumo_log::{DatabaseId, Hash, Keypair, LogWriter};
use kumo_view::reference::Replay;
use kumo_view::{Periods, Writer};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use backlog::{BacklogArgs, generate_batches};

/// The database of all entries.
pub const DATABASE: DatabaseId = DatabaseId([1; 32]);

/// One of the streams that a [`Workload`] has for each device.
type OpenLines = fn(&StandardWorkload, &str) -> io::Result<OperationLines>;

/// What the fleet and the truck write.
#[derive(clap::Parser)]
pub struct FleetArgs {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// The kind of each operation's idempotency key.
    #[arg(long, value_enum, default_value = "issued")]
    keys: KeyKind,
    /// The version of the ledger's rules.
    #[arg(long, default_value_t = kumo_ledger::RULES_VERSION)]
    rules_version: u32,
    /// A file whose random lines replace notes, titles and remarks. Each device uses one of the given files.
    #[arg(long)]
    text: Vec<PathBuf>,
}

/// The devices that stay, which see each other's writes at once. Each period is one checkpoint.
pub struct Fleet {
    /// Their common view.
    pub view: Replay<'static>,
    workload: StandardWorkload,
    size: WorkloadSize,
    args: FleetArgs,
    texts: Vec<Arc<[String]>>,
    random: ChaCha8Rng,
    writers: Vec<OfflineWriter>,
    entry_count: u64,
    period: u64,
    time_ms: f64,
}

impl Fleet {
    /// Returns the fleet at the truck's departure.
    pub fn new(args: FleetArgs) -> anyhow::Result<Self> {
        let workload = StandardWorkload::new(&args.workload)?;
        let read_text = |path| {
            Ok(std::fs::read_to_string(path)?
                .lines()
                .map(str::to_owned)
                .collect())
        };
        let mut fleet = Self {
            view: Replay::new(&kumo_ledger::Ledger).with_rules_version(args.rules_version),
            size: WorkloadSize::measure(&workload)?,
            texts: args
                .text
                .iter()
                .map(read_text)
                .collect::<anyhow::Result<_>>()?,
            random: ChaCha8Rng::seed_from_u64(args.workload.seed),
            workload,
            args,
            writers: Vec::new(),
            entry_count: 0,
            period: 0,
            time_ms: 1.8e12,
        };
        fleet.writers = vec![fleet.create_writer("hub").0];
        fleet.write_in_turn(vec![fleet.workload.open_setup()?], 0.0)?;
        let truck = fleet.workload.get_scenario().offline_devices;
        let names = fleet
            .workload
            .list_writers()
            .into_iter()
            .filter(|name| !truck.contains(name));
        fleet.writers = names.map(|name| fleet.create_writer(&name).0).collect();
        fleet.write_work(Workload::open_earlier)?;
        Ok(fleet)
    }

    /// Applies the work that the truck misses.
    pub fn write_missed_work(&mut self) -> anyhow::Result<()> {
        self.write_work(Workload::open_device)
    }

    fn write_work(&mut self, open_lines: OpenLines) -> anyhow::Result<()> {
        let names = Vec::from_iter(self.writers.iter().map(|writer| writer.writer.name.clone()));
        let streams = names
            .iter()
            .map(|name| self.open_lines(open_lines, name))
            .collect::<io::Result<_>>()?;
        self.write_in_turn(streams, self.size.compute_interval_seconds() * 1e3)
    }

    fn write_in_turn(
        &mut self,
        mut streams: Vec<OperationLines>,
        interval_ms: f64,
    ) -> anyhow::Result<()> {
        let period_length = self.size.select_period_length().unwrap_or(u64::MAX);
        let mut round_start = None;
        while round_start.replace(self.entry_count) != Some(self.entry_count) {
            for (index, stream) in streams.iter_mut().enumerate() {
                let Some(line) = stream.next() else { continue };
                self.writers[index].write_line(&mut self.view, line?, self.time_ms as i64)?;
                self.time_ms += interval_ms;
                self.entry_count += 1;
                if self.entry_count.is_multiple_of(period_length) {
                    self.start_period();
                }
            }
        }
        Ok(())
    }

    fn start_period(&mut self) {
        self.period += 1;
        for writer in &mut self.writers {
            (writer.checkpoint_count, writer.writer.periods) =
                (self.period, Periods::from_starts(0..=self.period));
        }
        self.view.collect_garbage(&self.writers[0].writer);
    }

    fn create_writer(&self, name: &str) -> (OfflineWriter, LogWriter) {
        let keypair = Keypair::from_seed(Hash::compute("device", &[name.as_bytes()]).0);
        let writer = Writer {
            periods: Periods::from_starts(0..=self.period),
            ..Writer::new(
                keypair.public_key(),
                name.to_owned(),
                self.args.rules_version,
            )
        };
        let log = LogWriter::new(keypair, DATABASE, writer.key.0.as_chunks().0[0]);
        (
            OfflineWriter::new(writer, log.head().log, self.period, self.args.keys),
            log,
        )
    }

    /// Returns the operations of the device `name`, with their text replaced.
    fn open_lines(&mut self, open_lines: OpenLines, name: &str) -> io::Result<OperationLines> {
        let lines = open_lines(&self.workload, name)?;
        let Some(text) = self.texts.choose(&mut self.random).cloned() else {
            return Ok(lines);
        };
        let mut random = ChaCha8Rng::seed_from_u64(self.random.random());
        Ok(Box::new(lines.map(move |line| {
            let mut operation: serde_json::Value = serde_json::from_str(&line?)?;
            for pointer in ["/note", "/title", "/value/remark"] {
                if let Some(value) = operation.pointer_mut(pointer) {
                    *value = text.choose(&mut random).cloned().into();
                }
            }
            Ok(operation.to_string())
        })))
    }
}
