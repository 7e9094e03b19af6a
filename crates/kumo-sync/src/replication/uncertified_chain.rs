//! Checkpoints that wait for a certificate, also after their link has closed or between the records of a bundle.

use std::{collections::VecDeque, ops::Range};

use super::{Message, Topic, TopicMessage};
use bytes::Bytes;
use kumo_chain::{Certificate, Checkpoint};
use kumo_confirm::HashedCheckpoint;
use kumo_log::Hash;
use kumo_store::HistoryRecord;
use serde::{Deserialize, Serialize};

/// The pack and header bytes from one source that may wait for their certificate.
pub const MAX_UNCERTIFIED_BYTES: usize = 96 << 20;
/// Counted for each such checkpoint, which also limits their number.
pub const RECORD_OVERHEAD_BYTES: usize = 4096;

/// The last checkpoint that the sender holds without a certificate. It precedes a `Subscribe`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct UncertifiedEnd {
    /// The number of checkpoints up to that end.
    pub index: u64,
    /// The hash of the last one.
    pub hash: Hash,
}

impl TopicMessage for UncertifiedEnd {
    const TOPIC: Topic = Topic::UNCERTIFIED_END;
}

/// Consecutive checkpoints that wait for a certificate.
#[derive(Debug, Default)]
pub struct UncertifiedChain {
    /// Each with its pack and the estimated memory of both.
    pub items: Vec<(HashedCheckpoint, Bytes, usize)>,
    /// The memory that its checkpoints and packs take.
    pub memory_bytes: usize,
}

impl UncertifiedChain {
    /// Its checkpoints, in order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &HashedCheckpoint> + Clone {
        self.items.iter().map(|(checkpoint, ..)| checkpoint)
    }

    fn get_last(&self) -> Option<&HashedCheckpoint> {
        self.iter().next_back()
    }

    /// Appends `checkpoint` with its pack.
    pub fn push(&mut self, checkpoint: HashedCheckpoint, pack: Bytes) {
        let memory_bytes = pack.len() + checkpoint.estimate_memory_bytes() + RECORD_OVERHEAD_BYTES;
        self.memory_bytes += memory_bytes;
        self.items.push((checkpoint, pack, memory_bytes));
    }

    /// Drops the checkpoints whose indexes are outside `indexes`.
    pub fn retain_range(&mut self, indexes: Range<u64>) {
        let count_before = |items: &[(HashedCheckpoint, _, _)], index| {
            items.partition_point(|(checkpoint, ..)| checkpoint.index < index)
        };
        let end = count_before(&self.items, indexes.end);
        let start = count_before(&self.items, indexes.start).min(end);
        for range in [end..self.items.len(), 0..start] {
            let dropped = self.items.drain(range);
            self.memory_bytes -= dropped.map(|(.., bytes)| bytes).sum::<usize>();
        }
    }

    /// Removes all checkpoints. The last record gets `certificate`.
    pub fn take_records(&mut self, certificate: Certificate) -> Vec<HistoryRecord> {
        let build_record = |(checkpoint, pack, _): (HashedCheckpoint, _, _)| HistoryRecord {
            certificate: (checkpoint.index == certificate.vote.index).then(|| certificate.clone()),
            checkpoint: checkpoint.into(),
            pack,
            audit_signatures: Vec::new(),
        };
        std::mem::take(self)
            .items
            .into_iter()
            .map(build_record)
            .collect()
    }
}

/// The chains that no stream holds.
#[derive(Debug, Default)]
pub struct SuspendedChains {
    /// The longest one from a subscription that has ended.
    downloaded: UncertifiedChain,
    /// One for each import that is in progress or was cut off, oldest first.
    imported: VecDeque<UncertifiedChain>,
}

impl SuspendedChains {
    /// Keeps the `chain` of a link that has closed.
    pub fn suspend_download(&mut self, chain: UncertifiedChain) {
        let get_last_index = |chain: &UncertifiedChain| chain.get_last().map(|last| last.index);
        if get_last_index(&chain) > get_last_index(&self.downloaded) {
            self.downloaded = chain;
        }
    }

    /// Takes the downloaded chain if it has the parent of `next`.
    pub fn resume_download(&mut self, next: &Checkpoint) -> Option<UncertifiedChain> {
        let has_parent = (self.downloaded.iter()).any(|other| other.hash() == next.parent);
        has_parent.then(|| std::mem::take(&mut self.downloaded))
    }

    /// Keeps `chain` until the next record of its bundle.
    pub fn suspend_import(&mut self, chain: UncertifiedChain) {
        if !chain.items.is_empty() {
            self.imported.push_back(chain);
        }
        let mut memory_bytes: usize = self.imported.iter().map(|chain| chain.memory_bytes).sum();
        while let Some(oldest) =
            (self.imported).pop_front_if(|_| memory_bytes > MAX_UNCERTIFIED_BYTES)
        {
            memory_bytes -= oldest.memory_bytes;
        }
    }

    /// Takes an imported chain that ends with the parent of `next`.
    pub fn resume_import(&mut self, next: &Checkpoint) -> Option<UncertifiedChain> {
        let index = (self.imported.iter())
            .position(|chain| chain.get_last().map(HashedCheckpoint::hash) == Some(next.parent))?;
        self.imported.remove(index)
    }

    /// Drops the checkpoints below `checkpoint_count`.
    pub fn discard_committed(&mut self, checkpoint_count: u64) {
        self.downloaded.retain_range(checkpoint_count..u64::MAX);
        self.imported.retain_mut(|chain| {
            chain.retain_range(checkpoint_count..u64::MAX);
            !chain.items.is_empty()
        });
    }

    /// The message that lets the next source skip the downloaded chain.
    pub fn build_resume_message(&self) -> Option<Message> {
        let last = self.downloaded.get_last()?;
        let (index, hash) = (last.index, last.hash());
        Some(UncertifiedEnd { index, hash }.to_message())
    }
}
