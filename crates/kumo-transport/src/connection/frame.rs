//! The frames of a connection. `docs/formats/transport.md` describes them.

use kumo_log::codec;
use serde::{Deserialize, Serialize};

use super::path_hint::PathHint;
use crate::{
    MAX_MESSAGE_BYTES,
    multipath::message::{Acknowledgment, MAX_SEGMENT_BYTES},
};

/// The most unused offers on one connection.
pub(super) const MAX_OFFERS: usize = 8;

/// An ordered sequence of messages within a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Channel {
    /// The topology's statuses.
    Status,
    /// The replica's control lane.
    Control,
    /// Address records.
    Gossip,
    /// The replica's bulk lane.
    Bulk,
    /// The measurement of uplinks, and the packets that a device forwards for its relay.
    Uplinks,
}

impl Channel {
    /// By descending priority.
    pub const ALL: [Self; 5] = [
        Self::Status,
        Self::Control,
        Self::Gossip,
        Self::Uplinks,
        Self::Bulk,
    ];

    /// Whether no later bulk message overtakes a message of this channel.
    pub fn precedes_bulk(self) -> bool {
        matches!(self, Self::Status | Self::Control)
    }

    pub fn max_message_bytes(self) -> usize {
        match self {
            Self::Status | Self::Gossip => 16 << 10,
            Self::Uplinks => MAX_SEGMENT_BYTES + (1 << 10),
            Self::Control | Self::Bulk => MAX_MESSAGE_BYTES,
        }
    }
}

/// A number of bytes at the start of the message that has a given digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Prefix {
    pub digest: [u8; 16],
    pub length: u32,
}

/// Identifies a message for resumption. The replica authenticates the content, so the digest only
/// has to detect accidents.
pub(crate) fn compute_digest(message: &[u8]) -> [u8; 16] {
    xxhash_rust::xxh3::xxh3_128(message).to_le_bytes()
}

/// A frame's header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Frame {
    /// Starts a message. The first `chunk_length` bytes after the `skipped` ones follow.
    Start {
        channel: Channel,
        message_length: u32,
        chunk_length: u32,
        /// Set if the message is resumable. The length is 0, or that of an offered prefix.
        skipped: Option<Prefix>,
    },
    /// The next `chunk_length` bytes of the channel's message follow.
    Continue { channel: Channel, chunk_length: u32 },
    /// Requests a pong, and promises that the sender is never silent for more than `interval_ms`.
    Ping { interval_ms: u16 },
    /// Answers the oldest `ping_count` unanswered pings. The last of them arrived `arrival_ms`
    /// after the sender's start of the connection.
    Pong { ping_count: u32, arrival_ms: u64 },
    /// The sender has this prefix of a bulk message from an earlier connection.
    Offer(Prefix),
    /// What the sender measured on its previous uplink.
    PathHint(PathHint),
    /// On QUIC's bulk stream: the frames after this one follow the first `control_offset` bytes of the
    /// control stream. A bulk message thus never overtakes a status or a control message.
    Barrier { control_offset: u64 },
    /// From here on, each message of the bulk channel is a packet of the primary subflow. The frames of the
    /// segments continue the channel's earlier frames.
    Segmented,
    /// Acknowledges segments of the primary subflow.
    Acknowledgment(Acknowledgment),
}

impl Frame {
    /// Appends the header's length as one byte, and the header.
    pub fn encode(&self, output: &mut Vec<u8>) {
        let header = codec::encode(self);
        output.push(header.len() as u8);
        output.extend_from_slice(&header);
    }
}
