//! What a restart needs to hold the entries of a block without decoding it.

use std::{collections::BTreeSet, sync::Arc};

use hashbrown::HashMap;
use kumo_log::{EntryId, Head, LogId, Run, batch::RunInfo};
use serde::{Deserialize, Serialize};

use super::{
    Graph, Insertion,
    anchors::{enumerate_slots, raise_lengths},
};
use crate::{
    BatchId, BatchLoader, LoadError, anchor::decode_weight, log_tail::COVERING_WRITER_COUNT,
    spilled_block::SpilledBlock, stored_batch::BatchContent,
};

/// The directory, dependencies and anchors of a block. The store versions and checksums its encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockSummary {
    /// Each run, with the size of its entries.
    runs: Vec<(RunInfo, u32)>,
    /// Present if every entry was held, and therefore valid and on no cycle, and if each anchor's
    /// heads were its whole cut.
    dependencies: Option<Dependencies>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Dependencies {
    /// The greatest checkpoint count of an entry.
    checkpoint_count: u64,
    /// One per log that an entry has as a head.
    references: Vec<Reference>,
    /// Each after the anchors in its causal past.
    anchors: Vec<AnchorSummary>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Reference {
    /// The greatest referenced length.
    head: Head,
    /// Indexes of runs of distinct writers that have exactly that head.
    referrers: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct AnchorSummary {
    id: EntryId,
    weight: u64,
    /// Each head as an index into `references`, and its distance below that reference's length.
    heads: Vec<(u32, u64)>,
}

impl BlockSummary {
    /// The runs of the block, each with the size of its entries.
    pub fn runs(&self) -> &[(RunInfo, u32)] {
        &self.runs
    }

    pub(super) fn new(runs: &[Run], held_anchors: Option<&[EntryId]>) -> Self {
        let describe = |run: &Run| (RunInfo::from(run), run.slice.entries.byte_count() as u32);
        Self {
            runs: runs.iter().map(describe).collect(),
            dependencies: held_anchors.map(|anchors| Dependencies::new(runs, anchors)),
        }
    }
}

impl Dependencies {
    fn new(runs: &[Run], anchor_ids: &[EntryId]) -> Self {
        let mut summary = Self::default();
        let mut reference_indexes = HashMap::<LogId, u32>::new();
        let mut anchors = HashMap::new();
        for (run_index, run) in (0..).zip(runs) {
            for (offset, entry) in run.slice.entries.iter().enumerate() {
                summary.checkpoint_count = summary.checkpoint_count.max(entry.checkpoint_count);
                if let Some(weight) = decode_weight(&entry.payload) {
                    anchors.insert(run.slice.get_id(offset), (weight, entry.heads));
                }
                for head in entry.heads {
                    let references = &mut summary.references;
                    let index = *reference_indexes.entry(head.log).or_insert_with(|| {
                        let referrers = Vec::new();
                        references.push(Reference { head, referrers });
                        references.len() as u32 - 1
                    });
                    references[index as usize].add_referrer(head.length, run_index, runs);
                }
            }
        }
        let encode_head = |head: Head| {
            let index = reference_indexes[&head.log];
            (
                index,
                summary.references[index as usize].head.length - head.length,
            )
        };
        let summarize_anchor = |id: &EntryId| {
            let (weight, heads) = *anchors.get(id)?;
            Some(AnchorSummary {
                id: *id,
                weight,
                heads: heads.map(encode_head).collect(),
            })
        };
        summary.anchors = anchor_ids.iter().filter_map(summarize_anchor).collect();
        summary
    }
}

impl Reference {
    fn add_referrer(&mut self, length: u64, run_index: u32, runs: &[Run]) {
        if length > self.head.length {
            self.head.length = length;
            self.referrers.clear();
        }
        let get_writer = |index: u32| runs[index as usize].header.writer;
        // One more than the covering count, since one of them may be the referenced log's writer.
        if length == self.head.length
            && self.referrers.len() <= COVERING_WRITER_COUNT
            && !self
                .referrers
                .iter()
                .any(|known| get_writer(*known) == get_writer(run_index))
        {
            self.referrers.push(run_index);
        }
    }
}

impl Graph {
    /// Inserts a block after a restart, in ascending order of id among blocks and batches.
    ///
    /// The block is not read if it continues the held entries, and what it depends on is held.
    pub fn restore_block(
        &mut self,
        id: BatchId,
        summary: &BlockSummary,
        loader: Arc<dyn BatchLoader>,
    ) -> Result<Insertion, LoadError> {
        let is_held_before = |(run, _): &(RunInfo, u32)| {
            let lengths = self.get_lengths(&run.log);
            lengths.held == lengths.stored
        };
        let continues_held_entries = summary.runs.iter().all(is_held_before);
        let block = SpilledBlock::new(id, summary, loader, self.cache.clone());
        let content = BatchContent::Spilled(block);
        let max_checkpoint_count =
            (summary.dependencies.as_ref()).map(|dependencies| dependencies.checkpoint_count);
        let insertion = self.store_runs(id, content, &summary.runs, max_checkpoint_count)?;
        if let Some(dependencies) = &summary.dependencies
            && continues_held_entries
            && self.can_hold_block(summary, dependencies, &insertion)
        {
            self.hold_block(summary, dependencies, &insertion);
        }
        self.hold_ready_entries()?;
        Ok(insertion)
    }

    fn can_hold_block(
        &self,
        summary: &BlockSummary,
        dependencies: &Dependencies,
        insertion: &Insertion,
    ) -> bool {
        let ends: HashMap<_, _> = (insertion.stored.iter())
            .map(|(log, indexes)| (*log, indexes.end))
            .collect();
        let unconfirmed_runs = summary.runs.iter().map(|(run, _)| run);
        let unconfirmed_runs =
            unconfirmed_runs.filter(|run| run.end > self.get_lengths(&run.log).confirmed);
        let is_met = |reference: &Reference| {
            let head = reference.head;
            ends.get(&head.log).is_some_and(|end| head.length <= *end) || self.state.is_held(head)
        };
        let is_anchor_new = |anchor: &AnchorSummary| {
            let lengths = self.get_lengths(&anchor.id.log);
            let end = ends.get(&anchor.id.log).copied().unwrap_or(0);
            anchor.id.index < lengths.confirmed || (lengths.held..end).contains(&anchor.id.index)
        };
        // After damage, the node may have downloaded another chain than the one on which it held the block.
        let terms = BTreeSet::from_iter(
            summary
                .runs
                .iter()
                .filter_map(|(run, _)| run.signature.term),
        );
        let last_term = self.chain().find_term(dependencies.checkpoint_count);
        let is_same_chain = terms.iter().all(|term| self.chain().has_term(*term))
            && (terms.is_empty() || last_term.is_some_and(|term| terms.contains(&term)));
        is_same_chain
            && insertion.forks.is_empty()
            && unconfirmed_runs.count() == insertion.stored.len()
            && dependencies.checkpoint_count <= self.chain().checkpoint_count()
            && dependencies.references.iter().all(is_met)
            && dependencies.anchors.iter().all(is_anchor_new)
    }

    fn hold_block(
        &mut self,
        summary: &BlockSummary,
        dependencies: &Dependencies,
        insertion: &Insertion,
    ) {
        for (log, indexes) in &insertion.stored {
            if let Some(slot) = self.state.find_slot(log) {
                self.update_log(slot, |tail| tail.raise_held_length(indexes.end));
                self.wake_head_waiters(*log, indexes.end);
            }
        }
        self.register_block_anchors(dependencies);
        for reference in &dependencies.references {
            let referrers = reference.referrers.iter();
            for (run, _) in referrers.filter_map(|index| summary.runs.get(*index as usize)) {
                let tail = self.state.find_tail(&run.log);
                if let Some(tail) = tail.filter(|tail| run.end > tail.lengths.confirmed) {
                    self.state.record_reference(tail.slot, reference.head);
                }
            }
        }
    }

    /// Looks up and updates each log once for the whole block, since anchors list a log many times.
    fn register_block_anchors(&mut self, dependencies: &Dependencies) {
        let find_target = |reference: &Reference| {
            let tail = self.state.find_tail(&reference.head.log)?;
            Some((tail.slot, reference.head.length, tail.lengths))
        };
        let targets: Vec<_> = dependencies.references.iter().map(find_target).collect();
        let resolve_head = |&(index, distance): &(u32, u64)| {
            let (slot, max_length, lengths) = (*targets.get(index as usize)?)?;
            let length = max_length.checked_sub(distance)?.min(lengths.held);
            (length > lengths.confirmed).then_some((slot, length))
        };
        let mut covered = vec![0; self.state.slot_count()];
        for anchor in &dependencies.anchors {
            let tail = self.state.find_tail(&anchor.id.log);
            if let Some(tail) = tail.filter(|tail| anchor.id.index >= tail.lengths.confirmed) {
                let heads = anchor.heads.iter().filter_map(resolve_head);
                let anchor = self.resolve_anchor(tail.slot, anchor.id.index, anchor.weight, heads);
                raise_lengths(&mut covered, anchor.iter_covered());
                self.register_anchor(anchor);
            }
        }
        self.cover_lengths(enumerate_slots(&covered).filter(|(_, length)| *length > 0));
    }
}
