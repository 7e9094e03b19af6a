//! Replication of checkpoints and unconfirmed entries over any connected graph of links.
//!
//! [`Peers`] tracks what each peer has and where a confirmer majority is. [`Subscriptions`] moves
//! checkpoints, [`EntryExchange`] moves unconfirmed entries, and [`ProbeRouter`] routes the round
//! trips that precede a membership change. They decide what to send; the caller reads and stores the
//! data.

pub mod admission;
mod batch_error;
mod bulk_queue;
pub mod checkpoint_limits;
pub mod coded_fanout;
pub mod coded_intake;
mod compact_checkpoints;
pub mod decoder_load;
pub mod early_checkpoints;
mod entries;
pub mod follow_pacer;
pub mod header_transfers;
mod link_estimate;
pub mod log_lookup;
pub mod merged_checkpoints;
mod message;
mod peers;
mod probes;
pub mod quotas;
mod site_sharing;
pub mod stored_logs;
mod subscriptions;
#[cfg(test)]
mod tests;
mod topic;
pub mod uncertified_chain;

pub use batch_error::BatchError;
pub use entries::{EncodeTask, EncodedBatch, EntryExchange, LocalLogs, UploadReport};
pub use link_estimate::{LinkEstimate, MAX_SLOW_RATE};
pub use message::{
    CheckpointItem, Envelope, LogRange, MESSAGE_FORMAT_VERSION, MergedCheckpoints, Message, Status,
};
pub use peers::{Access, ChainRelation, Peer, Peers, Transmit};
pub use probes::{Probe, ProbeAnswer, ProbeCondition, ProbeReply, ProbeRouter};
pub use site_sharing::SharingRequest;
pub use subscriptions::{Subscriber, Subscriptions};
pub use topic::{Topic, TopicMessage};
