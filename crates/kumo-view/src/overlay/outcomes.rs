//! The outcomes of the unconfirmed entries, by position.

use std::{collections::VecDeque, sync::Arc};

use kumo_log::PublicKey;

use crate::OutcomeCode;

const CHUNK_LENGTH: usize = 16_384;

/// Outcomes of consecutive positions. Clones share all chunks that neither changes.
#[derive(Clone, Default)]
pub(crate) struct OutcomeList {
    /// The position of the first chunk's first outcome.
    start: u64,
    /// All but the last are full.
    chunks: VecDeque<Arc<Vec<OutcomeCode>>>,
    /// The writer of each rejected entry that [`may_use_escrow`](crate::Application::may_use_escrow).
    pub escrow_rejections: imbl::OrdMap<u64, PublicKey>,
}

impl OutcomeList {
    /// An empty list that continues at `position`.
    pub fn new(position: u64) -> Self {
        Self {
            start: position,
            ..Self::default()
        }
    }

    #[inline]
    pub fn get(&self, position: u64) -> Option<OutcomeCode> {
        let offset = usize::try_from(position.checked_sub(self.start)?).ok()?;
        let chunk = self.chunks.get(offset / CHUNK_LENGTH)?;
        chunk.get(offset % CHUNK_LENGTH).copied()
    }

    pub fn extend(&mut self, mut outcomes: &[OutcomeCode]) {
        while !outcomes.is_empty() {
            match self.chunks.back_mut() {
                Some(chunk) if chunk.len() < CHUNK_LENGTH => {
                    let (head, rest) =
                        outcomes.split_at(outcomes.len().min(CHUNK_LENGTH - chunk.len()));
                    Arc::make_mut(chunk).extend_from_slice(head);
                    outcomes = rest;
                }
                _ => self.chunks.push_back(Arc::default()),
            }
        }
    }

    /// Removes the outcomes from `position` on.
    pub fn truncate(&mut self, position: u64) {
        while let Some(&(last, _)) = self
            .escrow_rejections
            .get_max()
            .filter(|last| last.0 >= position)
        {
            self.escrow_rejections.remove(&last);
        }
        let length = (position - self.start) as usize;
        self.chunks.truncate(length.div_ceil(CHUNK_LENGTH));
        if let (Some(chunk), kept @ 1..) = (self.chunks.back_mut(), length % CHUNK_LENGTH) {
            Arc::make_mut(chunk).truncate(kept);
        }
    }

    /// Adds `offset` to every position.
    pub fn shift_positions(&mut self, offset: u64) {
        self.start += offset;
        let rejections = self.escrow_rejections.iter();
        self.escrow_rejections = rejections
            .map(|(position, key)| (position + offset, *key))
            .collect();
    }

    /// Frees the chunks that end at or before `position`.
    pub fn release_before(&mut self, position: u64) {
        while let Some(&(first, _)) = self
            .escrow_rejections
            .get_min()
            .filter(|first| first.0 < position)
        {
            self.escrow_rejections.remove(&first);
        }
        while self.start + CHUNK_LENGTH as u64 <= position && self.chunks.pop_front().is_some() {
            self.start += CHUNK_LENGTH as u64;
        }
    }
}
