//! The messages that move steps.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Encoding, StepId};
use crate::{
    replication::{Topic, TopicMessage},
    topology::Lane,
};

/// A message about steps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StepMessage {
    /// Allows steps, or with `None` refuses them. The supplier forgets what it has sent before.
    Request {
        /// Increases with each request on the link.
        sequence: u32,
        /// What the sender has.
        request: Option<StepRequest>,
    },
    /// If views of the sender or of its site fall behind their checkpoints, the least checkpoint count among them.
    Overloaded(Option<u64>),
    /// One frame of a step.
    Frame {
        /// That of the last request.
        sequence: u32,
        /// The step.
        id: StepId,
        /// The encoding of its pieces.
        encoding: Encoding,
        /// The frame's index.
        index: u32,
        /// An encoded [`StepFrame`](super::StepFrame).
        bytes: Bytes,
    },
    /// The supplier sends no more of the step in progress.
    Cancel,
}

/// What a node that accepts steps has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepRequest {
    /// The checkpoint count that it reaches with the steps that have arrived, or 0 if there is none to install.
    pub end_count: u64,
    /// The step that follows those, if a part has arrived.
    pub partial: Option<PartialStep>,
}

/// The stored part of a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartialStep {
    /// The step.
    pub id: StepId,
    /// The encoding of its pieces.
    pub encoding: Encoding,
    /// The number of its frames.
    pub frame_count: u32,
}

impl TopicMessage for StepMessage {
    const TOPIC: Topic = Topic::STEPS;

    fn lane(&self) -> Lane {
        match self {
            Self::Frame { .. } | Self::Cancel => Lane::Bulk,
            Self::Request { .. } | Self::Overloaded(_) => Lane::Control,
        }
    }
}
