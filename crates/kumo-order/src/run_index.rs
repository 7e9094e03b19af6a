//! The stored runs of one log, by their end index.
//!
//! A long tail has one run per log and block, appended in order. Sorted chunks keep those at 24 bytes
//! each, a quarter of what a persistent B-tree takes, and clones share them.

use std::{ops::RangeInclusive, sync::Arc};

use crate::stored_batch::StoredBatch;

/// The most runs in a chunk. A change after a clone copies one chunk.
const MAX_CHUNK_RUNS: usize = if cfg!(test) { 4 } else { 64 };

/// Locates a stored run.
#[derive(Clone)]
pub(crate) struct RunRef {
    pub batch: Arc<StoredBatch>,
    pub run_index: u32,
    pub byte_count: u32,
    /// The checkpoint count of its first entry, or an upper bound of that.
    pub checkpoint_count: u64,
}

#[derive(Clone)]
pub(crate) struct RunIndex<T = RunRef> {
    /// None is empty.
    chunks: Vec<Arc<Vec<(u64, T)>>>,
}

impl<T> Default for RunIndex<T> {
    fn default() -> Self {
        Self { chunks: Vec::new() }
    }
}

impl<T: Clone> RunIndex<T> {
    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    /// The run that ends at `end`.
    pub fn get(&self, end: u64) -> Option<&T> {
        let (found_end, run) = self.iter_from(end).next()?;
        (found_end == end).then_some(run)
    }

    /// The runs that end at `min_end` or later, each with its end index.
    pub fn iter_from(&self, min_end: u64) -> impl Iterator<Item = (u64, &T)> {
        let (chunk_index, offset) = self.locate(min_end);
        let mut chunks = self.chunks[chunk_index..].iter();
        let first = chunks.next().map_or(&[][..], |chunk| &chunk[offset..]);
        let runs = first.iter().chain(chunks.flat_map(|chunk| chunk.iter()));
        runs.map(|(end, run)| (*end, run))
    }

    /// The greatest end index below `end`.
    pub fn find_previous_end(&self, end: u64) -> Option<u64> {
        match self.locate(end) {
            (chunk_index, 0) => Some(self.chunks[chunk_index.checked_sub(1)?].last()?.0),
            (chunk_index, offset) => Some(self.chunks[chunk_index][offset - 1].0),
        }
    }

    /// Adds a run. No other may end at `end`.
    pub fn insert(&mut self, end: u64, run: T) {
        let (mut chunk_index, mut offset) = self.locate(end);
        if offset == 0 {
            // Filling the previous chunk first keeps the chunks of spilled runs full.
            match chunk_index.checked_sub(1) {
                Some(index) if self.chunks[index].len() < MAX_CHUNK_RUNS => {
                    (chunk_index, offset) = (index, self.chunks[index].len());
                }
                _ => return self.chunks.insert(chunk_index, Arc::new(vec![(end, run)])),
            }
        }
        let chunk = Arc::make_mut(&mut self.chunks[chunk_index]);
        if chunk.len() < MAX_CHUNK_RUNS {
            chunk.reserve_exact(1);
            return chunk.insert(offset, (end, run));
        }
        let rest = chunk.split_off(offset);
        chunk.push((end, run));
        self.chunks.insert(chunk_index + 1, Arc::new(rest));
    }

    /// Removes and returns the runs whose end index is in `ends`.
    pub fn remove_range(&mut self, ends: RangeInclusive<u64>) -> Vec<T> {
        let (first_index, _) = self.locate(*ends.start());
        let mut removed = Vec::new();
        for chunk in &mut self.chunks[first_index..] {
            let start = chunk.partition_point(|(end, _)| end < ends.start());
            let end = chunk.partition_point(|(end, _)| end <= ends.end());
            if start >= end {
                break;
            }
            let chunk = Arc::make_mut(chunk);
            removed.extend(chunk.drain(start..end).map(|(_, run)| run));
            chunk.shrink_to_fit();
        }
        if !removed.is_empty() {
            self.chunks.retain(|chunk| !chunk.is_empty());
        }
        removed
    }

    /// The chunk and offset of the first run that ends at `min_end` or later, or the chunk count and 0.
    fn locate(&self, min_end: u64) -> (usize, usize) {
        let is_before = |(end, _): &(u64, T)| *end < min_end;
        let chunk_index =
            (self.chunks).partition_point(|chunk| chunk.last().is_some_and(is_before));
        let chunk = self.chunks.get(chunk_index);
        let offset = chunk.map_or(0, |chunk| chunk.partition_point(is_before));
        (chunk_index, offset)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn random_changes_match_a_map_and_leave_clones_unchanged() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let (mut index, mut expected) = (RunIndex::default(), BTreeMap::new());
        let list_runs = |index: &RunIndex<u32>, min_end| -> Vec<_> {
            let runs = index.iter_from(min_end);
            runs.map(|(end, run)| (end, *run)).collect()
        };
        for step in 0..5000 {
            let (clone, old_runs) = (index.clone(), list_runs(&index, 0));
            let end = random.random_range(0..200);
            if random.random_ratio(1, 10) {
                let ends = end..=end + random.random_range(0..20);
                let removed = expected.extract_if(ends.clone(), |_, _| true);
                let removed: Vec<_> = removed.map(|(_, run)| run).collect();
                assert_eq!(index.remove_range(ends), removed);
            } else if *expected.entry(end).or_insert(step) == step {
                index.insert(end, step);
            }
            let end = random.random_range(0..210);
            let later_runs = expected.range(end..).map(|(end, run)| (*end, *run));
            assert_eq!(list_runs(&index, end), later_runs.collect::<Vec<_>>());
            assert_eq!(index.get(end), expected.get(&end));
            let previous_end = expected.range(..end).next_back().map(|(end, _)| *end);
            assert_eq!(index.find_previous_end(end), previous_end);
            assert_eq!(list_runs(&clone, 0), old_runs);
        }
    }
}
