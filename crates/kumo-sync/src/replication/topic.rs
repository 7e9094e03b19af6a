//! Messages whose types belong to the components of the replica.

use kumo_log::codec;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::Message;
use crate::topology::Lane;

/// Identifies the type of the body of a [`Message::Topic`].
///
/// A receiver skips a topic that it does not know, so a later release can add optional messages without a new
/// version of the link protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topic(pub u16);

impl Topic {
    /// Requests and responses, which members forward.
    pub const RPC: Self = Self(0);
    /// Compares two nodes' confirmed chains and views.
    pub const CHAIN_COMPARISON: Self = Self(1);
    /// The last checkpoint that a subscriber holds without a certificate.
    pub const UNCERTIFIED_END: Self = Self(2);
    /// Finds the history before a gap that every confirmer has.
    pub const HISTORY_GAP: Self = Self(3);
    /// A decision of the operator of the sending confirmer.
    pub const OPERATOR_REQUEST: Self = Self(4);
    /// Tells a removed member which of its entries are rejected.
    pub const REVOCATION: Self = Self(6);
    /// Proves to a removed member that the sender is a member.
    pub const MEMBERSHIP_PROOF: Self = Self(7);
    /// Members in contact and the progress of merges, for operators.
    pub const FLEET: Self = Self(8);
    /// A confirmer's health and its lagging camps, for operators.
    pub const HUB_REPORT: Self = Self(29);
    /// Whether a non-member's import of a bundle is unfinished.
    pub const IMPORT_NOTICE: Self = Self(9);
    /// Pauses of uploads, and the size of each confirmer's backlog.
    pub const ADMISSION: Self = Self(10);
    /// Steps of rows.
    pub const STEPS: Self = Self(12);
    /// Decisions, urgent rows and removals, ahead of their checkpoints.
    pub const BULLETIN: Self = Self(15);
    /// Entries that wait at one confirmer while their camp uploads to another.
    pub const HANDOVER: Self = Self(17);
    /// The unconfirmed entries that a site's relay has uploaded.
    pub const UPLOAD_REPORT: Self = Self(18);
    /// The bytes and the budget of a site's uplink, and what its clients wait for.
    pub const BUDGET: Self = Self(21);
    /// Devices exchange unconfirmed entries while a write waits for them.
    pub const SITE_SHARING: Self = Self(23);
}

/// The type of the messages of one [`Topic`].
pub trait TopicMessage: Serialize + DeserializeOwned {
    /// The topic.
    const TOPIC: Topic;

    /// The lane that the message travels on.
    fn lane(&self) -> Lane {
        Lane::Control
    }

    /// Encodes `self` as the body of a [`Message::Topic`].
    fn to_message(&self) -> Message {
        Message::Topic {
            topic: Self::TOPIC,
            is_bulk: self.lane() == Lane::Bulk,
            body: codec::encode(self).into(),
        }
    }
}
