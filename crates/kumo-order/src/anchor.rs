//! The held, unconfirmed anchors and the edges between them.

use std::{cmp::Reverse, sync::Arc};

use imbl::{OrdMap, Vector};
use kumo_log::{Anchor, EntryId, LogId, Payload, codec};
use smallvec::SmallVec;

use crate::LogSlot;

/// Numbers anchors in the order in which they were held, so a parent's is below its child's.
pub(crate) type AnchorSerial = u64;

/// The weight of an anchor's payload. A malformed anchor is an empty entry.
pub(crate) fn decode_weight(payload: &Payload<'_>) -> Option<u64> {
    let Payload::Anchor(body) = payload else {
        return None;
    };
    let anchor: Anchor = codec::decode("anchor", body).ok()?;
    Some(anchor.weight)
}

/// Lengths of logs as varints, by ascending slot: about 3 bytes per log.
pub(crate) struct PackedCut(Box<[u8]>);

impl PackedCut {
    /// Keeps the greatest length of each slot.
    pub fn new(mut lengths: Vec<(LogSlot, u64)>) -> Self {
        lengths.sort_unstable_by_key(|&(slot, length)| (slot, Reverse(length)));
        lengths.dedup_by_key(|(slot, _)| *slot);
        let (mut bytes, mut previous_slot) = (Vec::with_capacity(4 * lengths.len()), 0);
        for (slot, length) in lengths {
            codec::write_varint(&mut bytes, u64::from(slot.0 - previous_slot));
            codec::write_varint(&mut bytes, length);
            previous_slot = slot.0;
        }
        Self(bytes.as_slice().into())
    }

    pub fn iter(&self) -> impl Iterator<Item = (LogSlot, u64)> {
        let (mut input, mut slot) = (&self.0[..], 0);
        std::iter::from_fn(move || {
            slot += codec::read_varint(&mut input).ok()? as u32;
            Some((LogSlot(slot), codec::read_varint(&mut input).ok()?))
        })
    }
}

pub(crate) struct AnchorNode {
    pub id: EntryId,
    pub slot: LogSlot,
    pub weight: u64,
    /// The greatest weight of this anchor and of the counted anchors in its causal past.
    pub max_weight: u64,
    /// Whether the writer is a confirmer in the newest checkpoint.
    pub is_counted: bool,
    /// Whether it outweighs every counted anchor in its causal past. Only a confirmer that was
    /// removed and added again makes this false.
    pub is_dominant: bool,
    /// Whether `cut` needed more than its heads, because of a fork.
    pub is_extended: bool,
    /// The nearest counted anchors in its causal past.
    pub parents: SmallVec<[AnchorSerial; 2]>,
    /// Its causal past, itself included, is this cut, the parents' pasts and the confirmed entries.
    pub cut: PackedCut,
}

impl AnchorNode {
    /// The greater of two anchors is visited first.
    pub fn priority(&self) -> (u64, Reverse<LogId>, u64) {
        (self.weight, Reverse(self.id.log), self.id.index)
    }
}

/// The anchors by serial number. Cloning is O(1).
#[derive(Clone, Default)]
pub(crate) struct AnchorTable {
    first_serial: AnchorSerial,
    /// A confirmed anchor is `None` until it reaches the front.
    nodes: Vector<Option<Arc<AnchorNode>>>,
    counted_count: usize,
    /// The last counted anchor of each log.
    last_serials: OrdMap<LogSlot, AnchorSerial>,
}

impl AnchorTable {
    /// The serial numbers that may be in use.
    pub fn serials(&self) -> std::ops::Range<AnchorSerial> {
        self.first_serial..self.first_serial + self.nodes.len() as u64
    }

    /// The number of counted anchors.
    pub fn counted_count(&self) -> usize {
        self.counted_count
    }

    /// The anchor with `serial`, unless it is confirmed.
    pub fn get(&self, serial: AnchorSerial) -> Option<&Arc<AnchorNode>> {
        let offset = serial.checked_sub(self.first_serial)?;
        self.nodes.get(offset as usize)?.as_ref()
    }

    /// The last counted anchor of each log. Every counted anchor is one, or in the past of one.
    pub fn iter_last_serials(&self) -> impl Iterator<Item = AnchorSerial> {
        self.last_serials.values().copied()
    }

    pub fn push(&mut self, node: AnchorNode) -> AnchorSerial {
        let serial = self.serials().end;
        if node.is_counted {
            self.counted_count += 1;
            self.last_serials.insert(node.slot, serial);
        }
        self.nodes.push_back(Some(Arc::new(node)));
        serial
    }

    pub fn remove(&mut self, serial: AnchorSerial) {
        let offset = (serial - self.first_serial) as usize;
        if let Some(node) = self.nodes[offset].take()
            && node.is_counted
        {
            self.counted_count -= 1;
            if self.last_serials.get(&node.slot) == Some(&serial) {
                self.last_serials.remove(&node.slot);
            }
        }
        while self.nodes.front().is_some_and(Option::is_none) {
            self.nodes.pop_front();
            self.first_serial += 1;
        }
    }

    /// Removes every anchor. Serial numbers are not reused.
    pub fn clear(&mut self) {
        *self = Self {
            first_serial: self.serials().end,
            ..Self::default()
        };
    }
}
