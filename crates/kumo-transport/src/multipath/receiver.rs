//! Restores the order of the segments that arrive on a link's subflows.

use std::collections::BTreeMap;

use bytes::Bytes;
use kumo_log::DecodeError;

use super::{
    REORDER_WINDOW_BYTES, SubflowId,
    message::{Acknowledgment, Segment},
};

/// The memory that a waiting segment is assumed to need besides its frames.
pub(super) const SEGMENT_OVERHEAD_BYTES: u64 = 128;

#[derive(Debug, Default)]
pub(crate) struct SegmentReceiver {
    waiting: BTreeMap<u64, Segment>,
    waiting_bytes: u64,
    next_sequence: u64,
    consumed_bytes: u64,
    /// The value of `consumed_bytes` in the last acknowledgment on the primary subflow. Another may be lost.
    announced_bytes: u64,
    segment_counts: BTreeMap<SubflowId, u64>,
}

impl SegmentReceiver {
    /// Returns the acknowledgment to send on `subflow`, if `segment` needs one.
    pub fn insert_segment(
        &mut self,
        subflow: SubflowId,
        segment: Segment,
    ) -> Result<Option<Acknowledgment>, DecodeError> {
        let needs_acknowledgment = segment.needs_acknowledgment;
        if segment.sequence >= self.next_sequence && !self.waiting.contains_key(&segment.sequence) {
            self.waiting_bytes += segment.frames.len() as u64 + SEGMENT_OVERHEAD_BYTES;
            if self.waiting_bytes > 2 * REORDER_WINDOW_BYTES {
                return Err(DecodeError::Invalid("segment beyond the reorder window"));
            }
            self.waiting.insert(segment.sequence, segment);
        }
        *self.segment_counts.entry(subflow).or_default() += u64::from(needs_acknowledgment);
        Ok(needs_acknowledgment.then(|| self.build_acknowledgment(subflow)))
    }

    pub fn remove_subflow(&mut self, subflow: SubflowId) {
        self.segment_counts.remove(&subflow);
    }

    /// Removes the next frames, if they have arrived and follow at most `control_count` control messages.
    pub fn take_frames(&mut self, control_count: u64) -> Option<Bytes> {
        let entry = self.waiting.first_entry().filter(|entry| {
            *entry.key() == self.next_sequence && entry.get().control_count <= control_count
        })?;
        let frames = entry.remove().frames;
        let byte_count = frames.len() as u64 + SEGMENT_OVERHEAD_BYTES;
        self.next_sequence += 1;
        self.waiting_bytes -= byte_count;
        self.consumed_bytes += byte_count;
        Some(frames)
    }

    /// Returns the acknowledgment for the primary subflow that reopens the sender's window, if one is due.
    pub fn poll_window_update(&mut self) -> Option<Acknowledgment> {
        (self.consumed_bytes >= self.announced_bytes + REORDER_WINDOW_BYTES / 4)
            .then(|| self.build_acknowledgment(SubflowId::PRIMARY))
    }

    pub fn has_waiting_segments(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn build_acknowledgment(&mut self, subflow: SubflowId) -> Acknowledgment {
        if subflow == SubflowId::PRIMARY {
            self.announced_bytes = self.consumed_bytes;
        }
        Acknowledgment {
            segment_count: self.segment_counts.get(&subflow).copied().unwrap_or(0),
            consumed_bytes: self.consumed_bytes,
        }
    }
}
