//! A short description of a prefix of the order, which a later process can verify.

use kumo_log::{Hash, Head};
use serde::{Deserialize, Serialize};

use super::TailOrder;
use crate::LoadError;

/// Identifies the order up to one position, so that state derived from it can survive a restart.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderMark {
    /// The position after the prefix.
    pub position: u64,
    /// The hash of the last checkpoint, and of the anchors and loose entry ids in the prefix.
    digest: Hash,
    /// The held end of each log, which selects one branch of a fork.
    log_ends: Vec<(Head, Hash)>,
}

impl TailOrder {
    /// Describes the order before `position`. It costs about 30 ns per anchor and per loose entry.
    pub fn create_mark(&self, position: u64) -> OrderMark {
        let position = position.clamp(self.confirmed_length(), self.length());
        let tails = self.snapshot.iter_tails();
        let tails = tails.filter(|tail| tail.lengths.stored > tail.lengths.confirmed);
        let log_ends = tails.map(|tail| {
            let (log, length) = (tail.id, tail.lengths.stored);
            (Head { log, length }, tail.stored_hash)
        });
        OrderMark {
            position,
            digest: self.compute_prefix_digest(position),
            log_ends: log_ends.collect(),
        }
    }

    /// Whether this order has the same checkpoints, and the same entries before the mark's position.
    ///
    /// It is false if an entry that was stored when the mark was created is no longer stored.
    pub fn matches_mark(&self, mark: &OrderMark) -> Result<bool, LoadError> {
        if !(self.confirmed_length()..=self.length()).contains(&mark.position)
            || self.compute_prefix_digest(mark.position) != mark.digest
        {
            return Ok(false);
        }
        for (head, hash) in &mark.log_ends {
            let Some(tail) = self.snapshot.find_tail(&head.log) else {
                return Ok(false);
            };
            if tail.compute_hash_at(head.length)? != Some(*hash) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn compute_prefix_digest(&self, position: u64) -> Hash {
        let offset = position - self.confirmed_length();
        let segment_count = match offset.checked_sub(1) {
            Some(last_offset) => self.segments.find_by_offset(last_offset) + 1,
            None => 0,
        };
        let anchors = self.segments.iter_anchors().take(segment_count);
        let anchor_ids = anchors.map(|anchor| (anchor.id.log, anchor.id.index));
        let slots = self.snapshot.iter_slots();
        let logs: Vec<_> = slots
            .map(|tail| tail.map(|tail| tail.id).unwrap_or_default())
            .collect();
        let loose_count = position.saturating_sub(self.anchored_length());
        let loose_items = self.loose.iter_from(0).take(loose_count as usize);
        let loose_ids = loose_items.map(|item| (logs[item.key as usize], item.index));

        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.snapshot.chain().last_hash().0);
        hasher.update(&loose_count.to_le_bytes());
        for (log, index) in anchor_ids.chain(loose_ids) {
            hasher.update(&log.0).update(&index.to_le_bytes());
        }
        Hash(hasher.finalize().into())
    }
}
