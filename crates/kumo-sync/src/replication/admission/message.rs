//! The messages of admission. A node of release 0.4.0 skips them.

use serde::{Deserialize, Serialize};

use crate::replication::{Topic, TopicMessage};

/// A message of a confirmer about the backlogs that wait for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdmissionMessage {
    /// To a device: whether it is to send only fresh writes, because its earlier batches still wait for credit.
    UploadPaused(bool),
    /// To another confirmer: the unconfirmed entries that the sender's camps have announced.
    Backlog(u64),
    /// To another confirmer: the confirmed entries that the sender's view lacks.
    ViewLag(u64),
    /// To a device: the sender's view is far behind those of most confirmers, which would serve the device sooner.
    ViewBehind,
}

impl TopicMessage for AdmissionMessage {
    const TOPIC: Topic = Topic::ADMISSION;
}
