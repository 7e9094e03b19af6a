//! Terms, by which a node compares two chains at any checkpoint count without their checkpoints.
//!
//! Two confirmed chains exist only if most confirmers have lost data. They can differ only from a checkpoint on
//! whose leader did not propose its parent, so each such checkpoint starts a term.

use std::sync::Arc;

use kumo_log::{Hash, TermId};
use serde::{Deserialize, Serialize};

use crate::{ChainState, Checkpoint};

/// The most terms in a chain state, at about 11 bytes each. An older checkpoint count has no known term.
pub const MAX_TERMS: usize = 4096;

/// The newest terms, each with the first checkpoint count that has it. Cloning is O(1).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TermHistory(Arc<Vec<(u64, TermId)>>);

impl TermHistory {
    /// Starts a term at the checkpoint with `hash`, which is the last of `checkpoint_count`.
    pub fn start_term(&mut self, checkpoint_count: u64, hash: Hash) {
        let terms = Arc::make_mut(&mut self.0);
        terms.push((checkpoint_count, derive_term_id(hash)));
        terms.drain(..terms.len().saturating_sub(MAX_TERMS));
    }
}

fn derive_term_id(first_hash: Hash) -> TermId {
    TermId(std::array::from_fn(|index| first_hash.0[index]))
}

/// Identifies a checkpoint without its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermPosition {
    /// The checkpoint's index.
    pub index: u64,
    /// Its term.
    pub term: TermId,
    is_term_start: bool,
}

impl TermPosition {
    /// Whether `checkpoint` is another one at this index. That is exact if both have the same parent.
    pub fn contradicts_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.index == self.index
            && checkpoint.find_started_term() != self.is_term_start.then_some(self.term)
    }
}

impl Checkpoint {
    /// The term of which this is the first checkpoint.
    pub fn find_started_term(&self) -> Option<TermId> {
        self.starts_term()
            .then(|| derive_term_id(self.compute_hash()))
    }
}

impl ChainState {
    /// Identifies the checkpoint at `index`, if its term is known.
    pub fn find_term_position(&self, index: u64) -> Option<TermPosition> {
        let term = self.find_term(index.checked_add(1)?)?;
        let is_term_start = self.find_term(index) != Some(term);
        Some(TermPosition {
            index,
            term,
            is_term_start,
        })
    }

    /// The term of the last of the first `checkpoint_count` checkpoints. There is none past the end of the chain,
    /// under protocol version 1, or before the newest [`MAX_TERMS`].
    pub fn find_term(&self, checkpoint_count: u64) -> Option<TermId> {
        let terms = &self.membership().terms().0;
        let end = terms.partition_point(|(first_count, _)| *first_count <= checkpoint_count);
        let (_, term) = terms[..end].last()?;
        (checkpoint_count <= self.checkpoint_count()).then_some(*term)
    }

    /// Whether `term` is among the newest [`MAX_TERMS`] of this chain.
    pub fn has_term(&self, term: TermId) -> bool {
        self.membership()
            .terms()
            .0
            .iter()
            .rev()
            .any(|(_, id)| *id == term)
    }

    /// The term of the last checkpoint.
    pub fn last_term(&self) -> Option<TermId> {
        self.find_term(self.checkpoint_count())
    }

    /// Whether a chain with `term` at `checkpoint_count` is a prefix of this one, if that is known.
    pub fn compare_term(&self, checkpoint_count: u64, term: Option<TermId>) -> Option<bool> {
        let own_term = self.find_term(checkpoint_count);
        let is_forgotten = own_term.is_none() && self.membership().terms().0.len() >= MAX_TERMS;
        (term.is_some() && checkpoint_count <= self.checkpoint_count() && !is_forgotten)
            .then_some(own_term == term)
    }
}
