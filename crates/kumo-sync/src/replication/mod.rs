//! Replication of checkpoints and unconfirmed entries over any connected graph of links.
//!
//! [`Peers`] tracks what each peer has and where a confirmer majority is. [`Subscriptions`] moves
//! checkpoints, [`EntryExchange`] moves unconfirmed entries, and [`ProbeRouter`] routes the round
//! trips that precede a membership change. They decide what to send; the caller reads and stores the
//! data.

mod bulk_queue;
mod compact_checkpoints;
mod entries;
mod link_estimate;
mod message;
mod peers;
mod probes;
mod subscriptions;
#[cfg(test)]
mod tests;
mod topic;

pub use entries::{EncodeTask, EncodedBatch, EntryExchange, LocalLogs};
pub use link_estimate::{LinkEstimate, MAX_SLOW_RATE};
pub use message::{
    CheckpointItem, Envelope, LogRange, MESSAGE_FORMAT_VERSION, MergedCheckpoints, Message, Status,
};
pub use peers::{Access, ChainRelation, Peer, Peers, Transmit};
pub use probes::{Probe, ProbeAnswer, ProbeCondition, ProbeReply, ProbeRouter};
pub use subscriptions::{Subscriber, Subscriptions};
pub use topic::{Topic, TopicMessage};
