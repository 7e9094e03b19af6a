//! Signed logs, a graph and a history in memory, built without a replica.

use std::{
    path::Path,
    sync::{Arc, RwLock},
};

use anyhow::{Context as _, Result, ensure};
use kumo_chain::{ChainState, Checkpoint, Genesis, Member, Role};
use kumo_ledger::Ledger;
use kumo_log::{
    EntriesBuilder, EntryFields, Keypair, LogWriter, Payload, Slice,
    batch::{Batch, split_runs},
    pack,
};
use kumo_order::{BatchId, Graph, ProposalLimits};
use kumo_view::{Application, CheckpointSource, ViewError, ViewReader, Writer, reference::Replay};

/// The most entries in one append, so that a batch stays within its limits.
const MAX_APPEND_ENTRIES: usize = 50_000;

/// A checkpoint and its encoded pack.
pub type Record = (Checkpoint, Vec<u8>);

#[derive(Clone, Default)]
pub struct History(pub Arc<RwLock<Vec<Record>>>);

impl CheckpointSource for History {
    fn load_checkpoint(&self, index: u64) -> Result<(Checkpoint, Vec<Slice>), ViewError> {
        let (checkpoint, bytes) = &self.0.read().unwrap()[index as usize];
        Ok((checkpoint.clone(), pack::decode(bytes)?))
    }

    fn find_checkpoint(&self, position: u64) -> Result<Option<u64>, ViewError> {
        let records = self.0.read().unwrap();
        let index =
            records.partition_point(|(checkpoint, _)| checkpoint.confirmed_length <= position);
        Ok(Some(index as u64))
    }

    fn load_chain(&self, checkpoint_count: u64) -> Result<ChainState, ViewError> {
        Err(ViewError::Pruned(format!("state {checkpoint_count}")))
    }

    fn first_index(&self) -> u64 {
        0
    }

    fn durable_count(&self) -> u64 {
        u64::MAX
    }
}

pub struct Fixture {
    pub graph: Graph,
    pub history: History,
    writers: Vec<LogWriter>,
    batch_count: u64,
}

impl Fixture {
    pub fn new(writer_count: u8) -> Result<Self> {
        Self::with_rules_version(writer_count, Ledger.default_rules_version())
    }

    pub fn with_rules_version(writer_count: u8, rules_version: u32) -> Result<Self> {
        let keypairs: Vec<_> = (0..writer_count)
            .map(|index| Keypair::from_seed([index; 32]))
            .collect();
        let members = keypairs.iter().enumerate().map(|(index, keypair)| Member {
            name: format!("device-{:04}", 1169 + index),
            key: keypair.public_key(),
            roles: match index {
                0 => Role::ALL.into(),
                _ => [Role::Writer].into(),
            },
        });
        let chain = ChainState::new(Genesis {
            nonce: [0; 16],
            application: Ledger.name().into(),
            parameters: Default::default(),
            rules_version,
            members: members.collect(),
        })?;
        let open_log = |keypair| LogWriter::new(keypair, *chain.database(), [0; 16]);
        Ok(Self {
            graph: Graph::new(&chain),
            history: History::default(),
            writers: keypairs.into_iter().map(open_log).collect(),
            batch_count: 0,
        })
    }

    /// Appends JSON operations with their timestamps. They depend on the confirmed entries only.
    pub fn append_operations(&mut self, writer: usize, operations: &[(i64, String)]) -> Result<()> {
        let encode = |(timestamp_ms, json): &(i64, String)| {
            Ok((
                *timestamp_ms,
                kumo_ledger::parse_operation(json.as_bytes())?,
            ))
        };
        self.append_encoded(
            writer,
            &operations.iter().map(encode).collect::<Result<Vec<_>>>()?,
        )
    }

    /// Returns the id and the member of the next entry of `writer`.
    pub fn describe_next_entry(&self, writer: usize) -> (kumo_log::EntryId, Writer) {
        let (head, chain) = (self.writers[writer].head(), self.graph.chain());
        let key = Keypair::from_seed([writer as u8; 32]).public_key();
        (
            kumo_log::EntryId {
                log: head.log,
                index: head.length,
            },
            Writer::from_chain(chain, key, chain.checkpoint_count()),
        )
    }

    /// Like [`Self::append_operations`], for operation bytes.
    pub fn append_encoded(&mut self, writer: usize, operations: &[(i64, Vec<u8>)]) -> Result<()> {
        for chunk in operations.chunks(MAX_APPEND_ENTRIES) {
            let mut builder = EntriesBuilder::default();
            for (timestamp_ms, bytes) in chunk {
                builder.push(&EntryFields {
                    timestamp_ms: *timestamp_ms,
                    checkpoint_count: self.graph.chain().checkpoint_count(),
                    heads: &[],
                    payload: Payload::Operation {
                        bytes,
                        writer_applied: true,
                        request: None,
                    },
                });
            }
            self.insert_entries(writer, builder)?;
        }
        Ok(())
    }

    /// Confirms the operations of a workload's `setup.jsonl`.
    pub fn confirm_setup(&mut self, workload_directory: &Path) -> Result<()> {
        let text = std::fs::read_to_string(workload_directory.join("setup.jsonl"))?;
        let operations: Vec<_> = text.lines().map(|line| (0, line.to_owned())).collect();
        self.append_operations(0, &operations)?;
        while self.confirm_entries(pack::MAX_PACK_ENTRIES)? {}
        Ok(())
    }

    pub fn append_anchor(&mut self, timestamp_ms: i64) -> Result<()> {
        let (anchor, heads) = self
            .graph
            .build_anchor(self.writers[0].head().log)
            .context("everything is anchored")?;
        let mut builder = EntriesBuilder::default();
        builder.push(&EntryFields {
            timestamp_ms,
            checkpoint_count: self.graph.chain().checkpoint_count(),
            heads: &heads,
            payload: Payload::Anchor(&kumo_log::codec::encode(&anchor)),
        });
        self.insert_entries(0, builder)
    }

    fn insert_entries(&mut self, writer: usize, builder: EntriesBuilder) -> Result<()> {
        for runs in split_runs(&self.writers[writer].append(&builder.finish())) {
            self.batch_count += 1;
            self.graph
                .insert(Batch::encode(runs), BatchId(self.batch_count))?;
        }
        Ok(())
    }

    /// Confirms the next `max_entries` of the order, and returns whether there were any.
    pub fn confirm_entries(&mut self, max_entries: usize) -> Result<bool> {
        let limits = ProposalLimits {
            max_entries,
            ..ProposalLimits::default()
        };
        let chain = self.graph.chain().clone();
        let Some(proposal) = self.graph.propose(&chain, &limits)? else {
            return Ok(false);
        };
        let (checkpoint, bytes) = (proposal.checkpoint, proposal.pack.bytes);
        self.graph
            .apply_checkpoint(&checkpoint, &bytes, &chain.apply(&checkpoint)?)?;
        self.history
            .0
            .write()
            .unwrap()
            .push((checkpoint, bytes.to_vec()));
        Ok(true)
    }
}

/// Checks every outcome and the digest of `reader` against a plain replay with the last roles and period. Returns the
/// rejected count.
pub fn verify_view(reader: &ViewReader) -> Result<u64> {
    verify_history(reader, &History::default())
}

/// Like [`verify_view`], with the roles and the period of each checkpoint of `history`.
pub fn verify_history(reader: &ViewReader, history: &History) -> Result<u64> {
    let (mut replay, mut position, mut rejected_count) = (Replay::new(&Ledger), 0, 0);
    let (chain, records) = (reader.chain(), history.0.read().unwrap());
    let ends = (0..).zip(records.iter().map(|record| record.0.confirmed_length));
    for (index, end) in ends.chain([(chain.checkpoint_count(), reader.length())]) {
        let entry_count = end - position;
        while position < end {
            for item in reader.read_history(position, (end - position).min(100_000) as usize)? {
                let writer = Writer::from_chain(chain, item.writer, index);
                let expected = replay.apply_entry(item.id, &writer, item.bytes())?;
                ensure!(
                    item.outcome == expected,
                    "outcome at position {position} is wrong"
                );
                rejected_count += u64::from(!expected.is_applied());
                position += 1;
            }
        }
        if index < chain.checkpoint_count() {
            replay.finish_checkpoint(chain, index + 1, entry_count);
        }
    }
    ensure!(
        reader.digest() == replay.compute_digest(),
        "the digest is wrong"
    );
    Ok(rejected_count)
}

/// The CPU time of this thread in milliseconds, kernel time included.
pub fn read_cpu_ms() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}

/// The value in MiB of a memory field of `/proc/self/status`, such as `VmHWM`.
pub fn read_memory_mib(field: &str) -> Result<f64> {
    Ok(read_process_counter("status", field)? / 1024.0)
}

/// The number after `field` in the file `/proc/self/{file_name}`.
pub fn read_process_counter(file_name: &str, field: &str) -> Result<f64> {
    let text = std::fs::read_to_string(format!("/proc/self/{file_name}"))?;
    let line = text.lines().find(|line| line.starts_with(field));
    let number = line.and_then(|line| line.split_whitespace().nth(1));
    Ok((number.with_context(|| format!("{field} is missing"))?).parse()?)
}
