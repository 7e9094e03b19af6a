//! The errors that end a connection.

use std::io;

use kumo_log::DecodeError;

use super::frame::Channel;

/// The most bytes queued on one channel. A peer that falls further behind is disconnected.
pub(super) const MAX_QUEUED_BYTES: usize = 128 << 20;

/// Why a connection ended.
#[derive(Debug, thiserror::Error)]
pub(crate) enum LinkError {
    #[error("the peer was silent for too long")]
    Timeout,
    #[error("the path drops every large packet")]
    BlackHole,
    #[error("the peer closed the connection")]
    Closed,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("protocol violation: {0}")]
    Protocol(&'static str),
    #[error("a message of {1} bytes is above the limit of channel {0:?}")]
    MessageTooLarge(Channel, usize),
    #[error("more than {MAX_QUEUED_BYTES} bytes are queued on channel {0:?}")]
    QueueFull(Channel),
    #[error("a message of {0} bytes exceeds the memory budget for unknown keys")]
    UnknownKeyBudget(usize),
}

impl LinkError {
    pub(super) fn check_message_length(channel: Channel, length: usize) -> Result<(), Self> {
        match length > channel.max_message_bytes() {
            true => Err(Self::MessageTooLarge(channel, length)),
            false => Ok(()),
        }
    }
}
