//! Sends and receives a connection's bulk channel as segments, once it has further subflows.

use std::time::Duration;

use bytes::{Buf, Bytes};
use kumo_log::codec;

use super::{
    Channel, Connection, LinkError, Report,
    frame::Frame,
    inbox::Item,
    load::{RECEIVED, SENT},
    outbox::Outbox,
};
use crate::multipath::{
    SubflowId,
    message::{Packet, SubflowKey},
    receiver::SegmentReceiver,
    sender::SegmentSender,
};

/// The index of the reader that parses the frames of segments.
pub(super) const SEGMENT_READER: usize = 2;

/// The state of a connection's subflows.
#[derive(Default)]
pub(super) struct Subflows {
    /// Present if the peer's release has subflows.
    pub key: Option<SubflowKey>,
    /// From the first further subflow on, with the bulk messages. The connection's own bulk channel then has packets.
    pub sender: Option<(SegmentSender, Outbox)>,
    /// Whether [`Frame::Segmented`] has yet to be sent.
    pub is_unannounced: bool,
    pub receiver: SegmentReceiver,
    /// Whether the peer has sent that frame.
    pub is_receiving: bool,
    /// The rest of the segment that is being parsed.
    frames: Bytes,
    /// The statuses and control messages that were queued, and those that were delivered.
    pub control_counts: [u64; 2],
}

impl Connection {
    /// The queue of the bulk messages.
    pub(super) fn get_bulk_outbox(&mut self) -> &mut Outbox {
        match &mut self.subflows.sender {
            Some((_, outbox)) => outbox,
            None => &mut self.outbox,
        }
    }

    /// The index of the reader that assembles the bulk messages.
    pub(super) fn get_bulk_reader_index(&self) -> usize {
        match self.subflows.is_receiving {
            true => SEGMENT_READER,
            false => self.carrier.get_bulk_index(),
        }
    }

    pub(super) fn add_subflow(&mut self, id: SubflowId) -> Result<(), LinkError> {
        if self.subflows.sender.is_none() {
            let sender = SegmentSender::new(self.window.base_round_trip());
            self.subflows.sender = Some((sender, self.outbox.split_bulk_channel()));
            self.subflows.is_unannounced = true;
            // The announcement precedes the next bulk message, and no segment may be assigned to this connection.
            let receiver = &mut self.subflows.receiver;
            let packet = Packet::Acknowledgment(receiver.build_acknowledgment(SubflowId::PRIMARY));
            (self.outbox).push(Channel::Bulk, codec::encode(&packet).into())?;
        }
        if let Some((sender, _)) = &mut self.subflows.sender {
            sender.add_subflow(id);
        }
        Ok(())
    }

    pub(super) fn remove_subflow(&mut self, id: SubflowId) {
        if let Some((sender, _)) = &mut self.subflows.sender {
            sender.remove_subflow(id);
        }
        self.subflows.receiver.remove_subflow(id);
    }

    /// Handles a sealed packet of a further subflow. A forwarder that alters one ends only its own subflow.
    pub(super) fn handle_sealed_packet(&mut self, id: SubflowId, bytes: &[u8]) {
        let (Some(key), Some((sender, _))) = (&self.subflows.key, &self.subflows.sender) else {
            return;
        };
        if !sender.has_subflow(id) {
            return;
        }
        let packet = key.open_packet(bytes).map_err(LinkError::from);
        if let Err(error) = packet.and_then(|packet| self.handle_packet(id, packet)) {
            tracing::debug!(link = self.link.0, ?id, %error, "closing a subflow");
            self.remove_subflow(id);
            self.report(Report::SubflowFailed(id));
        }
    }

    pub(super) fn handle_packet(&mut self, id: SubflowId, packet: Packet) -> Result<(), LinkError> {
        match (packet, &mut self.subflows.sender) {
            (Packet::Segment(segment), _) => {
                self.record_further_bytes(RECEIVED, id, segment.frames.len() as u64);
                if let Some(acknowledgment) = self.subflows.receiver.insert_segment(id, segment)? {
                    self.send_packet(id, Packet::Acknowledgment(acknowledgment))?;
                }
            }
            (Packet::Acknowledgment(acknowledgment), Some((sender, _))) => {
                let now = self.started_at.elapsed();
                let byte_count = sender.handle_acknowledgment(now, id, acknowledgment)?;
                self.record_further_bytes(SENT, id, byte_count);
            }
            (Packet::Acknowledgment(_), None) => {}
        }
        Ok(())
    }

    pub(super) fn start_receiving_segments(
        &mut self,
        stream_index: usize,
    ) -> Result<(), LinkError> {
        if self.subflows.key.is_none() || stream_index != self.get_bulk_reader_index() {
            return Err(LinkError::Protocol(
                "segments are announced on the wrong stream",
            ));
        }
        let [streams @ .., segments] = &mut self.readers;
        (streams[stream_index].inbox).move_bulk_channel(&mut segments.inbox);
        self.subflows.is_receiving = true;
        Ok(())
    }

    fn send_packet(&mut self, id: SubflowId, packet: Packet) -> Result<(), LinkError> {
        match (&packet, &self.subflows.key) {
            (_, Some(key)) if id != SubflowId::PRIMARY => self.report(Report::SubflowPacket {
                id,
                is_acknowledgment: matches!(packet, Packet::Acknowledgment(_)),
                bytes: key.seal_packet(&packet),
            }),
            (Packet::Acknowledgment(acknowledgment), _) => {
                // It supersedes any earlier one, which bounds the queue of a peer that does not read.
                (self.signals).retain(|frame| !matches!(frame, Frame::Acknowledgment(_)));
                self.signals.push(Frame::Acknowledgment(*acknowledgment));
            }
            (Packet::Segment(_), _) => {
                (self.outbox).push(Channel::Bulk, codec::encode(&packet).into())?;
            }
        }
        Ok(())
    }

    /// Sends the segments that the subflows have room for.
    pub(super) fn send_segments(&mut self, now: Duration) -> Result<(), LinkError> {
        while let Some((sender, outbox)) = &mut self.subflows.sender {
            let mut drained_lengths = Vec::new();
            let take_frames = |length: usize| {
                let mut frames = Vec::new();
                while frames.len() < length && outbox.has_bulk_messages() {
                    let rest = length - frames.len();
                    drained_lengths.extend(outbox.write_frame(Channel::Bulk, rest, &mut frames));
                }
                (!frames.is_empty()).then(|| frames.into())
            };
            let is_writable = !self.outbox.has_bulk_messages();
            let control_count = self.subflows.control_counts[SENT];
            let Some((id, segment)) =
                sender.poll_segment(now, is_writable, control_count, take_frames)
            else {
                break;
            };
            for byte_count in drained_lengths {
                self.report(Report::BulkDrained { byte_count });
            }
            self.send_packet(id, Packet::Segment(segment))?;
        }
        Ok(())
    }

    /// Delivers the bulk messages that the segments so far complete.
    pub(super) fn parse_segments(&mut self, now: Duration) -> Result<(), LinkError> {
        while self.subflows.is_receiving && !self.readers[SEGMENT_READER].is_blocked() {
            let subflows = &mut self.subflows;
            if subflows.frames.is_empty() {
                let control_count = subflows.control_counts[RECEIVED];
                let Some(frames) = subflows.receiver.take_frames(control_count) else {
                    break;
                };
                subflows.frames = frames;
            }
            let mut input = &subflows.frames[..];
            let item = self.readers[SEGMENT_READER].inbox.parse(&mut input)?;
            let consumed_count = subflows.frames.len() - input.len();
            subflows.frames.advance(consumed_count);
            match item {
                Some(Item::Message(message)) if message.channel == Channel::Bulk => {
                    self.handle_message(SEGMENT_READER, message)?;
                }
                Some(_) => return Err(LinkError::Protocol("a segment has no bulk frames")),
                None => {}
            }
            if self.readers[SEGMENT_READER].poll_bulk_progress(now) {
                self.report_bulk_progress(SEGMENT_READER);
            }
        }
        match self.subflows.receiver.poll_window_update() {
            Some(update) => self.send_packet(SubflowId::PRIMARY, Packet::Acknowledgment(update)),
            None => Ok(()),
        }
    }
}
