//! Prints the bytes, CPU time and memory of the adaptive codecs, beside the bytes of batches and snapshot chunks.

mod entries;
mod rows;

use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use kumo_cluster::workload::{StandardWorkload, Workload, WorkloadArgs};
use kumo_ledger::{Ledger, parse_operation};
use kumo_log::codec::{encode, read_bytes, read_varint};
use kumo_log::{DatabaseId, EntryId, Keypair, LogWriter};
use kumo_view::reference::Replay;
use kumo_view::{Application, Context, Writer};
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};

const DATABASE: DatabaseId = DatabaseId([1; 32]);

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// A file that keeps the generated input. If it exists, it is used instead of the options that describe the input.
    #[arg(long)]
    cache: Option<PathBuf>,
    /// A file whose random lines replace notes, titles and remarks. Each device uses one of the given files.
    #[arg(long)]
    text: Vec<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// The truck's upload.
    Entries(entries::EntryArgs),
    /// The truck's download.
    Rows(rows::RowArgs),
}

/// A writer that applies its operations to a shared view.
struct Device {
    writer: Writer,
    log: LogWriter,
    next_id: EntryId,
}

impl Device {
    fn new(name: &str) -> Self {
        let keypair = Keypair::from_seed(kumo_log::Hash::compute("device", &[name.as_bytes()]).0);
        let writer = Writer::new(keypair.public_key(), name, Ledger.rules_version());
        let log = LogWriter::new(keypair, DATABASE, writer.key.0.as_chunks().0[0]);
        Self {
            writer,
            next_id: EntryId {
                log: log.head().log,
                index: 0,
            },
            log,
        }
    }

    /// Returns the bytes to sign for the JSON `line`, and whether `view` applied them.
    fn apply_line(&mut self, view: &mut Replay<'_>, line: &str) -> anyhow::Result<(Vec<u8>, bool)> {
        let context = Context::new(self.next_id, &self.writer);
        self.next_id.index += 1;
        let bytes = view.prepare_operation(&context, &parse_operation(line.as_bytes())?);
        let is_applied = view.apply_operation(&context, &bytes, false).is_applied();
        Ok((bytes, is_applied))
    }
}

/// A workload with its variations.
struct Source {
    workload: StandardWorkload,
    cache: Option<PathBuf>,
    texts: Vec<Vec<String>>,
    random: ChaCha8Rng,
}

impl Source {
    fn replay_setup(&self) -> anyhow::Result<Replay<'static>> {
        let (mut view, mut device) = (Replay::new(&Ledger), Device::new("hub"));
        for line in self.workload.open_setup()? {
            device.apply_line(&mut view, &line?)?;
        }
        Ok(view)
    }

    /// Returns the operations of one device, with their text replaced.
    fn read_lines(
        &mut self,
        lines: kumo_cluster::workload::OperationLines,
    ) -> anyhow::Result<Vec<String>> {
        let mut lines: Vec<String> = lines.collect::<Result<_, _>>()?;
        if let Some(text) = self.texts.choose(&mut self.random) {
            for line in &mut lines {
                let mut operation: serde_json::Value = serde_json::from_str(line)?;
                for pointer in ["/note", "/title", "/value/remark"] {
                    if let Some(value) = operation.pointer_mut(pointer) {
                        *value = text.choose(&mut self.random).cloned().into();
                    }
                }
                *line = operation.to_string();
            }
        }
        Ok(lines)
    }

    fn load_or_generate(
        mut self,
        generate: impl FnOnce(Self) -> anyhow::Result<Vec<Vec<u8>>>,
    ) -> anyhow::Result<Vec<Vec<u8>>> {
        let Some(path) = self.cache.take() else {
            return generate(self);
        };
        if !path.exists() {
            std::fs::write(&path, encode(&generate(self)?))?;
        }
        Ok(parse_list(&std::fs::read(path)?)?
            .into_iter()
            .map(Vec::from)
            .collect())
    }
}

/// Parses a serialized list of byte strings.
fn parse_list(mut bytes: &[u8]) -> anyhow::Result<Vec<&[u8]>> {
    let input = &mut bytes;
    let count = read_varint(input)?;
    (0..count)
        .map(|_| Ok(read_varint(input).and_then(|length| read_bytes(input, length))?))
        .collect()
}

/// Adds the thread's CPU time for `run` to `total`.
fn measure_cpu_time<T>(total: &mut Duration, run: impl FnOnce() -> T) -> T {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    let result = run();
    *total += Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - start).unwrap_or_default();
    result
}

/// Returns the heap memory that dropping `value` frees, in MiB.
fn measure_memory<T>(value: T) -> f64 {
    -allocation_counter::measure(|| drop(value)).bytes_current as f64 / f64::from(1 << 20)
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let read_text = |path| {
        Ok(std::fs::read_to_string(path)?
            .lines()
            .map(str::to_owned)
            .collect())
    };
    let source = Source {
        workload: StandardWorkload::new(&args.workload)?,
        cache: args.cache,
        texts: args
            .text
            .iter()
            .map(read_text)
            .collect::<anyhow::Result<_>>()?,
        random: ChaCha8Rng::seed_from_u64(args.workload.seed),
    };
    match args.command {
        Command::Entries(args) => entries::measure_entries(source, &args),
        Command::Rows(args) => rows::measure_rows(source, &args),
    }
}
