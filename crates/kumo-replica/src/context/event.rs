//! What one component reports to the others.

use kumo_chain::Certificate;
use kumo_log::{Head, LogId, PublicKey, Run};
use kumo_sync::{replication::Probe, topology::LinkId};

use crate::context::group_commit::Waiter;

/// A component's output. The replica routes events in the order of their emission, and routes all of them
/// before the next step, input or output.
#[derive(Debug)]
pub(crate) enum Event {
    /// The certified chain started or grew.
    ChainChanged,
    /// The local state machine tried to commit checkpoints, so it needs no auxiliary source of them.
    CommitAttempted,
    /// A valid certificate contradicts the chain.
    CertificateConflicted(Certificate),
    /// The peer of this link, or else a bundle, supplied the takeover with this code, which the operator has not accepted.
    TakeoverRefused(Option<LinkId>, kumo_log::Hash),
    /// A bundle had this manifest, whose signatures are not verified yet.
    SnapshotImported(kumo_sync::snapshot::SharedSnapshot),
    /// The stored entries changed.
    EntriesChanged,
    /// Storage maintenance moved entries out of memory.
    EntriesSpilled,
    /// The chain knows further retired logs, so storage accepts their entries.
    LogsLearned,
    /// Storage accepted a peer's entries.
    BatchStored,
    /// Storage refused a peer's entries.
    BatchRefused,
    /// These verified runs contradict the stored or the confirmed branch of their log.
    ForkDetected(Vec<Run>),
    /// The evidence of a fork of this log is kept.
    ForkRecorded(LogId),
    /// The chain confirmed other branches than the stored ones, which had these ends.
    BranchesDiscarded(Vec<Head>),
    /// The chain confirmed another branch than these entries of this node's key.
    OwnEntriesDiscarded(kumo_view::DisplacedRange),
    /// The members changed, or this node's state that the transport gets with them.
    MembersChanged,
    /// A probe reached this node.
    ProbeArrived(Probe),
    /// This node may answer the probe.
    ProbeSucceeded(Probe),
    /// An admin states that the disks of the processes with these nonces are intact.
    DisksTrusted {
        admin: PublicKey,
        process_nonces: Vec<u64>,
    },
    /// A request or a response is to be sent.
    Rpc(super::calls::RpcCommand),
    /// The peer of `link` broke the protocol or exhausted its quota.
    LinkFailed { link: LinkId, cause: String },
    /// `waiter` needs storage to be durable up to `sequence`.
    SyncRequired { sequence: u64, waiter: Waiter },
    /// The changes before the waiter are durable, or it is a reply with a storage error.
    WaiterReleased(Waiter),
}
