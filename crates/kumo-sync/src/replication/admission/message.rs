//! The messages of admission. A node of release 0.4.0 skips them.

use kumo_log::PublicKey;
use serde::{Deserialize, Serialize};

use crate::replication::{Topic, TopicMessage};

/// A message of a confirmer about the backlogs that wait for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdmissionMessage {
    /// Whether the receiver is to send only fresh writes: a device because its earlier batches still wait for credit, and a
    /// confirmer because the sender's chain is behind.
    UploadPaused(bool),
    /// To another confirmer: the unconfirmed entries that the sender's camps have announced.
    Backlog(u64),
    /// To another confirmer.
    ViewLag(LagReport),
    /// To a device: the views of the sender and of these confirmers are far behind the others, which would serve it sooner.
    ViewBehind(Vec<PublicKey>),
}

/// How far a confirmer's view is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LagReport {
    /// The length of its chain.
    pub confirmed_length: u64,
    /// The entries that its view lacks of the longest chain that it knows of.
    pub lag_count: u64,
}

impl TopicMessage for AdmissionMessage {
    const TOPIC: Topic = Topic::ADMISSION;
}
