//! Derives the cut and the parents of each anchor as it is held.
//!
//! An anchor's heads list every log that it is the first to anchor, so they and the parents' cuts are
//! its causal past. That fails only if this node holds another branch of a forked log than the
//! anchor's writer did. One pass over the newly covered entries finds what such a branch adds.

use std::collections::{BTreeSet, VecDeque};

use kumo_chain::Role;
use kumo_log::{Entry, EntryId, Head, PublicKey};
use smallvec::SmallVec;

use super::Graph;
use crate::{
    LoadError, LogSlot,
    anchor::{AnchorNode, AnchorSerial, PackedCut},
};

/// The number of whole cuts that are kept per anchoring log, for the children of its last anchors.
const RECENT_CUT_COUNT: usize = 4;

/// The unconfirmed anchors of one log.
#[derive(Default)]
pub(super) struct LogAnchors {
    /// The index and serial number of each, in ascending order.
    pub serials: VecDeque<(u64, AnchorSerial)>,
    /// The causal past of the last ones, as a length per slot.
    recent_cuts: VecDeque<(AnchorSerial, Vec<u64>)>,
}

/// An anchor that is about to be added.
pub(super) struct NewAnchor {
    slot: LogSlot,
    index: u64,
    weight: u64,
    is_counted: bool,
    /// With the parents' pasts, its causal past without itself.
    cut: Vec<(LogSlot, u64)>,
    /// The first this many items of `cut` come from its heads, and the rest from [`Graph::close_cut`].
    listed_count: usize,
    parents: SmallVec<[AnchorSerial; 2]>,
    is_extended: bool,
    whole_cut: Option<Vec<u64>>,
}

impl NewAnchor {
    /// The lengths that it covers, for [`Graph::cover_lengths`]. What only the local branch of a fork
    /// adds stays a head, because a node with the other branch finds no path to it.
    pub fn iter_covered(&self) -> impl Iterator<Item = (LogSlot, u64)> {
        let listed = &self.cut[..self.listed_count];
        listed.iter().copied().filter(|_| self.is_counted)
    }
}

impl Graph {
    /// Describes an anchor from its resolved heads. The entries and anchors in its causal past are held.
    pub(super) fn resolve_anchor(
        &self,
        slot: LogSlot,
        index: u64,
        weight: u64,
        heads: impl Iterator<Item = (LogSlot, u64)>,
    ) -> NewAnchor {
        let mut cut = Vec::with_capacity(heads.size_hint().1.unwrap_or(0) + 2);
        cut.extend(heads.chain([(slot, index)]));
        let mut anchor = NewAnchor {
            slot,
            index,
            weight,
            is_counted: self.is_confirmer(&self.state.get_tail(slot).header.writer),
            cut,
            listed_count: 0,
            parents: SmallVec::new(),
            is_extended: false,
            whole_cut: None,
        };
        self.find_parents(&mut anchor);
        anchor.listed_count = anchor.cut.len();
        anchor
    }

    /// Extends the cut of `anchor` by every dependency of an entry in it.
    pub(super) fn close_cut(&self, anchor: &mut NewAnchor) -> Result<(), LoadError> {
        if !anchor.is_counted {
            return Ok(());
        }
        let mut examined = self.compute_whole_cut(&anchor.parents);
        let mut cut = examined.clone();
        raise_lengths(&mut cut, anchor.cut.iter().copied());
        let mut tails = self.state.iter_tails();
        let has_everything = tails.all(|tail| tail.lengths.held <= cut[tail.slot.index()]);

        // By batch, so that a spilled one is decoded about once.
        let locate =
            |slot: LogSlot, index| (self.state.get_tail(slot).get_run(index).1.batch.id, slot);
        let mut pending: BTreeSet<_> = (anchor.cut.iter())
            .filter(|(slot, length)| !has_everything && examined[slot.index()] < *length)
            .map(|(slot, _)| locate(*slot, examined[slot.index()]))
            .collect();
        while let Some((_, slot)) = pending.pop_first() {
            let indexes = examined[slot.index()]..cut[slot.index()];
            if indexes.is_empty() {
                continue;
            }
            let run = self.state.get_tail(slot).load_run_part(indexes.clone())?;
            let slice = run.slice.intersect(indexes);
            examined[slot.index()] = slice.end();
            let fields = slice
                .entries
                .iter_bytes()
                .flat_map(Entry::parse_ordering_fields);
            let heads = fields.flat_map(|(_, heads)| heads);
            for (other, length) in heads.filter_map(|head| self.resolve_head(head)) {
                if length > cut[other.index()] {
                    cut[other.index()] = length;
                    anchor.cut.push((other, length));
                    anchor.is_extended = true;
                    pending.insert(locate(other, examined[other.index()]));
                }
            }
            if slice.end() < cut[slot.index()] {
                pending.insert(locate(slot, slice.end()));
            }
        }
        if anchor.is_extended {
            self.find_parents(anchor);
        }
        cut[anchor.slot.index()] = anchor.index + 1;
        anchor.whole_cut = Some(cut);
        Ok(())
    }

    /// Marks entries as anchored, and as no heads.
    pub(super) fn cover_lengths(&mut self, lengths: impl Iterator<Item = (LogSlot, u64)>) {
        for (slot, length) in lengths {
            self.update_log(slot, |tail| {
                tail.covered_length = tail.covered_length.max(length);
                tail.lengths.anchored = tail.lengths.anchored.max(length);
            });
        }
    }

    /// Adds an anchor, whose entry is now held. The caller covers its lengths.
    pub(super) fn register_anchor(&mut self, mut anchor: NewAnchor) {
        let NewAnchor {
            slot,
            index,
            weight,
            ..
        } = anchor;
        anchor.cut.push((slot, index + 1));
        if anchor.is_counted {
            for &(slot, length) in &anchor.cut[anchor.listed_count..] {
                self.update_log(slot, |tail| {
                    tail.lengths.anchored = tail.lengths.anchored.max(length)
                });
            }
        }
        let parents = anchor.parents.iter();
        let parents = parents.filter_map(|serial| self.state.anchors.get(*serial));
        let max_past_weight = parents.map(|node| node.max_weight).max();
        let log = self.state.get_tail(slot).id;
        let serial = self.state.anchors.push(AnchorNode {
            id: EntryId { log, index },
            slot,
            weight,
            max_weight: max_past_weight.unwrap_or(0).max(weight),
            is_counted: anchor.is_counted,
            is_dominant: max_past_weight < Some(weight),
            is_extended: anchor.is_extended,
            parents: anchor.parents,
            cut: PackedCut::new(anchor.cut),
        });
        let anchors = self.log_anchors.entry(slot).or_default();
        anchors.serials.push_back((index, serial));
        if let Some(cut) = anchor.whole_cut {
            anchors.recent_cuts.truncate(RECENT_CUT_COUNT - 1);
            anchors.recent_cuts.push_front((serial, cut));
        }
    }

    /// Removes the anchors among the first `length` entries of a log.
    pub(super) fn remove_confirmed_anchors(&mut self, slot: LogSlot, length: u64) {
        let Some(anchors) = self.log_anchors.get_mut(&slot) else {
            return;
        };
        while let Some((_, serial)) = anchors.serials.pop_front_if(|(index, _)| *index < length) {
            self.state.anchors.remove(serial);
        }
        if anchors.serials.is_empty() {
            self.log_anchors.remove(&slot);
        }
    }

    /// Whether the writer of an unconfirmed anchor has gained or lost the confirmer role.
    pub(super) fn has_miscounted_anchor(&self) -> bool {
        self.log_anchors.iter().any(|(slot, anchors)| {
            let is_confirmer = self.is_confirmer(&self.state.get_tail(*slot).header.writer);
            let first = anchors.serials.front();
            let node = first.and_then(|(_, serial)| self.state.anchors.get(*serial));
            node.is_some_and(|node| node.is_counted != is_confirmer)
        })
    }

    /// The greatest weight of an unconfirmed anchor, or 0.
    pub fn get_max_anchor_weight(&self) -> u64 {
        let anchors = &self.state.anchors;
        let last_anchors = anchors
            .iter_last_serials()
            .filter_map(|serial| anchors.get(serial));
        last_anchors.map(|node| node.weight).max().unwrap_or(0)
    }

    fn is_confirmer(&self, writer: &PublicKey) -> bool {
        let roles = self.chain().membership().get_roles(writer);
        roles.contains(Role::Confirmer)
    }

    /// The slot and length of a met dependency, unless checkpoints meet it.
    #[inline]
    pub(super) fn resolve_head(&self, head: Head) -> Option<(LogSlot, u64)> {
        let tail = self.state.find_tail(&head.log)?;
        let length = head.length.min(tail.lengths.held);
        (length > tail.lengths.confirmed).then_some((tail.slot, length))
    }

    /// Sets the parents from the cut. An anchor that does not count passes on its cut and its parents.
    fn find_parents(&self, anchor: &mut NewAnchor) {
        let find_last_anchor = |&(slot, length): &(LogSlot, u64)| {
            let serials = &self.log_anchors.get(&slot)?.serials;
            let count = serials.partition_point(|(index, _)| *index < length);
            Some(serials[count.checked_sub(1)?].1)
        };
        let nearest: SmallVec<[_; 4]> = anchor.cut.iter().filter_map(find_last_anchor).collect();
        for serial in nearest {
            match self.state.anchors.get(serial) {
                Some(node) if node.is_counted => anchor.parents.push(serial),
                Some(node) => {
                    anchor.parents.extend_from_slice(&node.parents);
                    anchor.cut.extend(node.cut.iter());
                }
                None => {}
            }
        }
        anchor.parents.sort_unstable();
        anchor.parents.dedup();
    }

    /// The confirmed entries and the causal pasts of `anchors`, as a length per slot.
    fn compute_whole_cut(&self, anchors: &[AnchorSerial]) -> Vec<u64> {
        let slots = self.state.iter_slots();
        let mut cut: Vec<_> = slots
            .map(|tail| tail.map_or(0, |tail| tail.lengths.confirmed))
            .collect();
        // `cut` stays closed, so an anchor in it needs no visit. The other anchors' parts are separate.
        let mut visited_lengths = Vec::new();
        let mut pending: BTreeSet<_> = anchors.iter().copied().collect();
        while let Some(serial) = pending.pop_last() {
            let node = self.state.anchors.get(serial);
            let Some(node) = node.filter(|node| node.id.index >= cut[node.slot.index()]) else {
                continue;
            };
            let mut recent_cuts = self.log_anchors[&node.slot].recent_cuts.iter();
            match recent_cuts.find(|(recent_serial, _)| *recent_serial == serial) {
                Some((_, lengths)) => raise_lengths(&mut cut, enumerate_slots(lengths)),
                None => {
                    visited_lengths.resize(cut.len(), 0);
                    raise_lengths(&mut visited_lengths, node.cut.iter());
                    pending.extend(&node.parents);
                }
            }
        }
        raise_lengths(&mut cut, enumerate_slots(&visited_lengths));
        cut
    }
}

pub(super) fn enumerate_slots(lengths: &[u64]) -> impl Iterator<Item = (LogSlot, u64)> {
    (0..).map(LogSlot).zip(lengths.iter().copied())
}

pub(super) fn raise_lengths(lengths: &mut [u64], others: impl Iterator<Item = (LogSlot, u64)>) {
    for (slot, length) in others {
        lengths[slot.index()] = lengths[slot.index()].max(length);
    }
}
