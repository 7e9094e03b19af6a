//! The work on a spilled tail whose order interleaves 1,200 logs, in more blocks than the cache holds.

use std::{io, sync::Arc};

use bytes::Bytes;
use kumo_chain::ChainState;
use kumo_log::{
    EntriesBuilder, EntryFields, EntryId, Head, LogWriter, Payload, Run,
    batch::Batch,
    work::{WorkCounts, WorkKind, measure_work},
};

use super::fleet::{Fleet, build_keypair};
use crate::{
    BatchId, BatchLoader, Block, Collection, Graph, OrderTracker, PageReader, Proposal,
    ProposalLimits,
};

const LOG_COUNT: usize = 1200;
const CAMP_LOG_COUNT: usize = 60;
const LOG_ENTRY_COUNT: usize = 280;
const ENTRY_COUNT: u64 = (LOG_COUNT * LOG_ENTRY_COUNT) as u64;
/// The tail has twice this size.
const CACHE_BYTES: usize = 12 << 20;
const CHECKPOINT_ENTRY_COUNT: usize = 48_000;
const OPERATION: Payload<'static> = Payload::Operation {
    bytes: &[7; 56],
    writer_applied: true,
    request: None,
};

#[derive(Clone, Copy)]
enum PageStorage {
    Intact,
    Damaged,
    Full,
}

struct Loader(Bytes, PageStorage);

impl BatchLoader for Loader {
    fn load(&self) -> io::Result<Bytes> {
        Ok(self.0.clone())
    }

    fn write_pages(&self, bytes: Bytes) -> io::Result<Box<dyn PageReader>> {
        let mut bytes = bytes.to_vec();
        match self.1 {
            PageStorage::Intact => {}
            // A byte of the first page's signature, which no decoder checks.
            PageStorage::Damaged => bytes[150] ^= 1,
            PageStorage::Full => return Err(io::ErrorKind::StorageFull.into()),
        }
        Ok(Box::new(Bytes::from(bytes)))
    }
}

/// One batch for each camp. The entries of a camp's logs depend on each other in a ring.
fn build_backlogs(chain: &ChainState, log_count: usize) -> Vec<Batch> {
    let open_log = |index| LogWriter::new(build_keypair(index), *chain.database(), [0; 16]);
    let mut writers = Vec::from_iter((0..log_count).map(open_log));
    let build_batch = |writers: &mut [LogWriter]| {
        let logs = Vec::from_iter(writers.iter().map(|writer| writer.head().log));
        let mut runs = Vec::<Run>::new();
        for (writer, &log) in writers.iter_mut().zip(logs.iter().cycle().skip(1)) {
            let mut builder = EntriesBuilder::default();
            for length in 0..LOG_ENTRY_COUNT as u64 {
                builder.push(&EntryFields {
                    timestamp_ms: length as i64,
                    checkpoint_count: 0,
                    heads: &[Head { log, length }][..usize::from(length > 0)],
                    payload: OPERATION,
                });
            }
            runs.extend(writer.append(&builder.finish()));
        }
        Batch::encode(runs)
    };
    writers
        .chunks_mut(CAMP_LOG_COUNT)
        .map(build_batch)
        .collect()
}

fn build_graph(chain: &ChainState, batches: &[Batch], cache_bytes: usize) -> Graph {
    let mut graph = Graph::with_block_cache(chain, cache_bytes);
    for (id, batch) in (0..).zip(batches) {
        graph.insert(batch.clone(), BatchId(id)).unwrap();
    }
    graph
}

fn spill_graph(graph: &mut Graph, storage: PageStorage) -> Vec<Block> {
    let mut blocks = Vec::new();
    while let Some(plan) = graph.plan_spill(0) {
        let block = plan.encode();
        graph.finish_spill(&block, Arc::new(Loader(block.bytes.clone(), storage)));
        blocks.push(block);
    }
    blocks
}

fn read_order(graph: &Graph) -> Vec<EntryId> {
    let tracker = OrderTracker::new(graph.snapshot()).unwrap();
    let (mut reader, mut ids) = (tracker.order().open_reader(0), Vec::new());
    while reader.position() < tracker.order().length() {
        ids.extend(reader.read_entries(65_536).unwrap().iter_ids());
    }
    ids
}

/// Drafts, checks and commits one checkpoint, as a hub does.
fn confirm_entries(graph: &mut Graph) -> Option<Proposal> {
    let limits = ProposalLimits {
        max_entries: CHECKPOINT_ENTRY_COUNT,
        ..ProposalLimits::default()
    };
    let base = graph.chain().clone();
    let proposal = graph.propose(&base, &limits).unwrap()?;
    let checkpoint = &proposal.checkpoint;
    let collection = graph.collect(&base, checkpoint).unwrap();
    assert!(matches!(collection, Collection::Ready(_)));
    for update in &checkpoint.logs {
        let heads = graph.get_signed_heads(&update.log, update.length - 1..update.length);
        let header = graph.tail().find_header(&update.log).unwrap();
        // The last checkpoint has the end of every run.
        for head in heads.unwrap().iter().filter(|head| head.head.log.0[0] < 8) {
            assert!(head.verify(&header, base.database()));
        }
    }
    let chain = base.apply(checkpoint).unwrap();
    let branches = graph.apply_checkpoint(checkpoint, &proposal.pack.bytes, &chain);
    assert_eq!(branches.unwrap(), []);
    Some(proposal)
}

/// Returns the work of each checkpoint, which must equal that of `expected_graph`.
fn confirm_graph(graph: &mut Graph, expected_graph: &mut Graph) -> Vec<WorkCounts> {
    let mut counts = Vec::new();
    while let (Some(proposal), work) = measure_work(|| confirm_entries(graph)) {
        assert!(Some(proposal) == confirm_entries(expected_graph));
        counts.push(work);
    }
    assert_eq!(expected_graph.counts().held, 0);
    counts
}

fn check_checkpoint_work(work: &WorkCounts) {
    assert_eq!(work[WorkKind::DecodedBlock], 0);
    let entry_count = work[WorkKind::DecodedEntry];
    assert!(
        entry_count <= 8 * CHECKPOINT_ENTRY_COUNT as u64,
        "{entry_count}"
    );
}

#[test]
fn no_checkpoint_and_no_view_decodes_a_block() {
    let chain = Fleet::new(LOG_COUNT, 1).chain;
    let batches = build_backlogs(&chain, LOG_COUNT);
    let [mut graph, mut expected_graph] =
        [(); 2].map(|()| build_graph(&chain, &batches, CACHE_BYTES));
    spill_graph(&mut graph, PageStorage::Intact);

    let (order, work) = measure_work(|| read_order(&graph));
    assert!(order == read_order(&expected_graph));
    assert_eq!(work[WorkKind::DecodedBlock], 0);
    // One pass orders the entries, and one reads them.
    assert!(work[WorkKind::DecodedEntry] <= 2 * ENTRY_COUNT);

    for work in confirm_graph(&mut graph, &mut expected_graph) {
        check_checkpoint_work(&work);
    }
}

/// A block that a restart restores has no pages, whichever release wrote it.
#[test]
fn after_a_restart_each_block_is_decoded_at_most_twice() {
    let chain = Fleet::new(LOG_COUNT, 1).chain;
    let batches = build_backlogs(&chain, LOG_COUNT);
    let mut expected_graph = build_graph(&chain, &batches, CACHE_BYTES);
    let blocks = spill_graph(
        &mut build_graph(&chain, &batches, usize::MAX),
        PageStorage::Intact,
    );
    let mut graph = Graph::with_block_cache(&chain, CACHE_BYTES);
    for block in &blocks {
        let loader = Arc::new(Loader(block.bytes.clone(), PageStorage::Intact));
        (graph.restore_block(block.id, &block.summary, loader)).unwrap();
    }
    let counts = confirm_graph(&mut graph, &mut expected_graph);
    let block_count: u64 = counts.iter().map(|work| work[WorkKind::DecodedBlock]).sum();
    assert!(block_count <= 2 * blocks.len() as u64, "{block_count}");
    counts[2..].iter().for_each(check_checkpoint_work);
}

#[test]
fn a_block_is_read_if_its_pages_are_damaged_or_cannot_be_written() {
    let chain = Fleet::new(2 * CAMP_LOG_COUNT, 1).chain;
    let batches = build_backlogs(&chain, 2 * CAMP_LOG_COUNT);
    for storage in [PageStorage::Intact, PageStorage::Damaged, PageStorage::Full] {
        let mut graph = build_graph(&chain, &batches, CACHE_BYTES);
        spill_graph(&mut graph, storage);
        let ((), work) = measure_work(|| {
            for run in batches.iter().flat_map(Batch::runs) {
                assert!(graph.load_run(run.slice.get_id(0)).unwrap().as_ref() == Some(run));
            }
        });
        let is_intact = matches!(storage, PageStorage::Intact);
        assert_eq!(work[WorkKind::DecodedBlock] == 0, is_intact);
    }
}

#[test]
fn a_fast_forward_to_the_ends_of_runs_decodes_nothing() {
    let chain = Fleet::new(CAMP_LOG_COUNT, 1).chain;
    let mut graph = build_graph(&chain, &build_backlogs(&chain, CAMP_LOG_COUNT), CACHE_BYTES);
    let proposal = graph.propose(&chain, &ProposalLimits::default());
    let next_chain = chain.apply(&proposal.unwrap().unwrap().checkpoint).unwrap();
    spill_graph(&mut graph, PageStorage::Full);
    for (index, id) in (0..CAMP_LOG_COUNT).zip(1..) {
        let writer = LogWriter::new(build_keypair(index), *chain.database(), [0; 16]);
        let state = next_chain.logs().get(&writer.head().log).unwrap();
        let mut builder = EntriesBuilder::default();
        builder.push(&EntryFields {
            timestamp_ms: 0,
            checkpoint_count: 0,
            heads: &[],
            payload: OPERATION,
        });
        let runs = (writer.with_end(state.length, state.hash)).append(&builder.finish());
        graph.insert(Batch::encode(runs), BatchId(id)).unwrap();
    }
    let (branches, work) = measure_work(|| graph.reset(&next_chain).unwrap());
    assert_eq!((branches, work[WorkKind::DecodedEntry]), (vec![], 0));
    assert_eq!(graph.counts().held, CAMP_LOG_COUNT as u64);
}
