//! What a driver gives to a [`Replica`](crate::Replica) and gets from it.

use std::time::Duration;

use bytes::Bytes;
use kumo_chain::{Change, ChangeError, Genesis};
use kumo_log::{DatabaseId, EntryId, Hash, Keypair, LogId, PublicKey};
use kumo_store::{StoreError, SyncJob, SyncResult};
use kumo_sync::topology::{Lane, LinkId, LinkKind, MemberSet, ObservedKeys};
use kumo_view::{Reason, ViewError};

use crate::{ChangeOptions, ExportCursor, Job, JobResult, Status};

/// The identity of a replica.
#[derive(Clone, Debug)]
pub struct ReplicaConfig {
    /// The member's key.
    pub keypair: Keypair,
    /// The database that the replica belongs to.
    pub database: DatabaseId,
    /// The database's first record, if the node was created with it. Otherwise a peer supplies it.
    pub genesis: Option<Genesis>,
    /// Replaces [`Genesis::get_planned_confirmer_count`].
    pub planned_confirmer_count: Option<u8>,
    /// Whether the stored files are known to be copies, as after a restore from a backup.
    pub is_data_copied: bool,
    /// The hashes of the takeover checkpoints that the operator has accepted.
    pub accepted_takeovers: Vec<Hash>,
    /// Randomness that is new for each process. Log and ballot nonces derive from it.
    pub seed: [u8; 32],
}

/// An event for the replica.
#[derive(Debug)]
pub enum Input {
    /// A link opened, or changed its kind.
    LinkUp {
        /// The link.
        link: LinkId,
        /// The key that its peer authenticated with.
        peer: PublicKey,
        /// Its role in the topology.
        kind: LinkKind,
    },
    /// The round trip of a link is first known, or has changed.
    LinkMeasured {
        /// The link.
        link: LinkId,
        /// Its round trip with empty queues.
        round_trip: Duration,
    },
    /// The rate at which the peer of a QUIC link receives is first known, or has changed.
    RateMeasured {
        /// The link.
        link: LinkId,
        /// Bytes per second.
        rate: u64,
    },
    /// Nothing has arrived on an open link for several round trips, or that has ended.
    LinkSilenceChanged {
        /// The link.
        link: LinkId,
        /// Whether it is silent.
        is_silent: bool,
    },
    /// A link closed.
    LinkDown {
        /// The link.
        link: LinkId,
    },
    /// A message arrived.
    Message {
        /// The link.
        link: LinkId,
        /// The encoded message.
        bytes: Bytes,
    },
    /// A further part of a bulk message that takes long has arrived.
    BulkProgress {
        /// The link.
        link: LinkId,
    },
    /// Bulk messages left a link's queue.
    BulkDrained {
        /// The link.
        link: LinkId,
        /// The sum of their lengths.
        byte_count: usize,
    },
    /// A received bulk message waits for its [`MessageJob`](crate::MessageJob), or for that of an earlier one.
    BulkQueued {
        /// The link.
        link: LinkId,
        /// The message's length.
        byte_count: usize,
        /// Whether no earlier message of the link waits.
        is_first: bool,
    },
    /// The keys that the transport observes have changed.
    KeysObserved(ObservedKeys),
    /// The outstanding [`Output::Sync`] finished.
    Synced(SyncResult),
    /// The view engine published a view, or finished the installation of a snapshot.
    ViewPublished,
    /// A [`Job`] finished.
    JobFinished(JobResult),
    /// A client's request. Exactly one [`Output::Reply`] answers it.
    Request {
        /// Identifies the reply.
        id: RequestId,
        /// The request.
        request: Request,
    },
}

/// An action for the driver.
#[derive(Debug)]
pub enum Output {
    /// Sends a message.
    Send {
        /// The link.
        link: LinkId,
        /// The lane on that link.
        lane: Lane,
        /// The encoded message.
        bytes: Bytes,
    },
    /// See [`Topology::set_link_stalled`](kumo_sync::topology::Topology::set_link_stalled).
    LinkStallChanged {
        /// The upstream link.
        link: LinkId,
        /// Whether this node makes no progress through it.
        is_stalled: bool,
    },
    /// See [`Topology::set_hub_behind`](kumo_sync::topology::Topology::set_hub_behind).
    HubBehind {
        /// The link to the hub.
        link: LinkId,
        /// The further hubs that it reports as behind.
        other_hubs: Vec<PublicKey>,
    },
    /// Closes a link.
    Close {
        /// The link.
        link: LinkId,
    },
    /// Runs the job off the replica's thread. At most one is outstanding.
    Sync(SyncJob),
    /// Runs the job on a background thread of low priority.
    Job(Job),
    /// Runs the job at once, in parallel with others. Confirmation waits for it.
    Compute(Job),
    /// Answers a request.
    Reply {
        /// The request's id.
        id: RequestId,
        /// The answer.
        reply: Result<Reply, RequestError>,
    },
    /// Gives the members, first when they are known and then after each change.
    MembershipChanged(MemberSet),
    /// Says whether reads may be served, first at open and then after each change.
    Readable(bool),
}

/// Chosen by the driver to match a reply with its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// What a client asks for.
#[derive(Clone, Debug)]
pub enum Request {
    /// Saves one entry per operation, all or none. Answered with [`Reply::Written`] once durable.
    Write {
        /// The application's encodings of the operations.
        operations: Vec<Vec<u8>>,
        /// Whether to save nothing if the latest view rejects an operation.
        precheck: bool,
        /// Makes a retry save nothing.
        idempotency: Option<Idempotency>,
    },
    /// Saves nothing. Answered with [`Reply::IssuedKey`].
    IssueKey {
        /// The number of operations of the write that the key is for.
        operation_count: usize,
        /// The hash of its request's body.
        body: Hash,
    },
    /// Saves one membership entry after a round trip through a confirmer majority. Answered with
    /// [`Reply::Written`] once durable; the changes take effect when the entry is confirmed.
    ChangeMembership(Vec<Change>, ChangeOptions),
    /// Adds the holder of an invitation, as [`Self::ChangeMembership`] does. An empty entry is confirmed
    /// first, so that `earlier_key_count` is compared with every change that was confirmed before the request.
    EnrolMember {
        /// The new member.
        member: kumo_chain::Member,
        /// The number of keys that had the member's name when the invitation was created.
        earlier_key_count: u64,
    },
    /// Saves a waiver, whose checkpoint confirms the entries that wait for lost entries of these logs.
    /// Answered with [`Reply::Written`] once durable.
    WaiveLogs(crate::Waiver),
    /// Answered with [`Reply::Status`].
    GetStatus,
    /// Records the present as the time of the last backup. Answered with [`Reply::Done`] once durable.
    RecordBackup,
    /// Answered with [`Reply::Fleet`].
    ListFleet,
    /// Answered with [`Reply::Fleet`], which has the removed writers whose entries this node may lack.
    ListRemovedWriters {
        /// The earliest removal, by the wall clock.
        start_ms: i64,
    },
    /// Makes a `recovering` confirmer `current` on the operator's word.
    TrustDisk {
        /// Whether to do so even if the node knows that its disk lost data.
        accepts_data_loss: bool,
    },
    /// Sends an admin's word to the rebooted confirmers with these names. Repeat it while it is
    /// answered with [`RequestError::HubNotCurrent`].
    TrustHubs(Vec<String>),
    /// Carries out a decision of this confirmer's operator beyond the fault model.
    Recover(crate::OperatorRequest),
    /// Stops reporting the data that the disk has lost so far. Answered once durable.
    AcknowledgeLoss,
    /// Lets this confirmer choose without the legacy rows, if it waits for them. That can change confirmed outcomes.
    DiscardLegacyRows,
    /// Reads the next records of a bundle. Answered with [`Reply::Records`].
    ExportRecords {
        /// The `next` of the previous reply, or `None` to begin.
        cursor: Option<ExportCursor>,
        /// The index of the first checkpoint to export. The default is the first one stored, and unless that is 0, the
        /// bundle then has a view.
        first_checkpoint: Option<u64>,
        /// Whether the stored snapshot replaces the history before it, if there is one.
        starts_at_view: bool,
    },
    /// Reports an attempt to import a file, which may be no bundle. On a node that has lost data or has no view, it acts
    /// as [`Request::BeginImport`].
    AnnounceImport,
    /// Reports that a bundle has a valid header. It is unfinished until [`Request::FinishImport`].
    BeginImport,
    /// Reports how far the bundle of the last [`Request::BeginImport`] reaches. If its import fails, no shorter bundle
    /// replaces it. Answered once durable.
    StateImportLength {
        /// The number of checkpoints that its exporter had, or `u64::MAX` if the bundle does not state it.
        checkpoint_count: u64,
    },
    /// Verifies and stores one record of a bundle. Answered with [`Reply::Imported`] once durable.
    ImportRecord(Bytes),
    /// Stores the checkpoints that an imported record left missing. Send such records after the bundle's end, the
    /// last one first, and repeat one that is answered with [`RequestError::Overloaded`].
    BackfillRecord(Bytes),
    /// Reports that every record of a bundle was imported.
    FinishImport {
        /// The greatest `checkpoint_count` of their replies.
        checkpoint_count: u64,
    },
    /// Looks up the write that this disk has saved under an idempotency key, whatever its body. Answered with
    /// [`Reply::Written`], or with [`Reply::Done`] if there is no record of one.
    FindWrite(kumo_log::Hash),
    /// Makes the devices in reach [exchange their unconfirmed entries](kumo_sync::replication::SharingRequest).
    ShareSiteEntries,
    /// Answered with [`Reply::RepeatedWrites`].
    ListRepeatedWrites,
    /// Deletes an item of that list. Answered once durable.
    ForgetRepeatedWrite(RepeatedWrite),
    /// Answered with [`Reply::TentativeDecisions`].
    ListTentativeDecisions,
    /// Deletes an item of that list. Answered once durable.
    ForgetTentativeDecision(TentativeDecision),
    /// Asks a confirmer for the decisions of stored entries, which the view's receipts then have. Answered at once.
    RequestDecisions {
        /// The entries.
        range: kumo_sync::replication::LogRange,
        /// Whether a client waits for them. Otherwise they may be gathered with others.
        is_awaited: bool,
    },
    /// Sends an [`RpcRequest`](crate::RpcRequest) to another member. Answered with [`Reply::Answer`].
    Call(crate::OutgoingCall),
    /// Gives the answer, if any, to the previous [`Reply::Query`]. Answered with the next one.
    ServeQuery(Option<Bytes>),
}

/// A write of which a reload of idempotency keys has found another attempt, with the same [tag](kumo_view::ClientTag::tag).
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct RepeatedWrite {
    /// The first entry of each attempt, in ascending order. Either may have only the first of the operations.
    pub attempts: [EntryId; 2],
}

/// A write with an operation that [decides on](kumo_view::HistoryService::list_decided_entries) an unconfirmed entry.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub struct TentativeDecision {
    /// The length of the view that it was written on.
    pub view_length: u64,
    /// Its first entry.
    pub first: EntryId,
    /// The number of its entries.
    pub entry_count: u64,
}

/// Identifies a write across retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Idempotency {
    /// The hash of the client's key, or a key that the node issued.
    pub key: Hash,
    /// The hash of the request's body, which a retry must repeat.
    pub body: Hash,
}

/// The answer to a [`Request`].
#[derive(Clone, Debug)]
pub enum Reply {
    /// Consecutive entries of one log are saved.
    Written {
        /// The first entry.
        first: EntryId,
        /// The number of entries.
        entry_count: u64,
        /// Whether an earlier request with the same idempotency key saved them.
        is_retry: bool,
    },
    /// An idempotency key that adds almost nothing to entries and views.
    IssuedKey(Idempotency),
    /// The node's status.
    Status(Box<Status>),
    /// Every current member, by name.
    Fleet(Vec<crate::FleetMember>),
    /// The writes that this node has saved although an earlier attempt existed. Views may have applied both.
    RepeatedWrites(Vec<RepeatedWrite>),
    /// The writes of this node that have decided on unconfirmed entries, oldest first.
    TentativeDecisions(Vec<TentativeDecision>),
    /// Part of a bundle.
    Records {
        /// The records, in the order in which to import them.
        records: Vec<Bytes>,
        /// Continues the export, unless it is complete.
        next: Option<ExportCursor>,
        /// The state after the node's last checkpoint.
        chain: Box<kumo_chain::ChainState>,
    },
    /// A record of a bundle is stored.
    Imported {
        /// The index after its last checkpoint, or 0 if it had none.
        checkpoint_count: u64,
        /// Whether some of them are not stored yet, so that [`Request::BackfillRecord`] must follow.
        needs_backfill: bool,
    },
    /// The view of a bundle is being installed. Repeat the [`Request::ImportRecord`] after a moment.
    ViewPending,
    /// The number of further confirmers that must approve.
    MissingApprovals(usize),
    /// A member's query, for this confirmer to answer.
    Query(Bytes),
    /// A confirmer's answer, unless none gave one.
    Answer(Option<Bytes>),
    /// The request was carried out.
    Done,
}

/// Why a request was refused. Nothing was saved, except as stated.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    /// The node has no usable view.
    #[error("this node is catching up and has no usable view yet")]
    CatchingUp,
    /// The node lacks the writer role.
    #[error("this node does not have the writer role")]
    NotWriter,
    /// The node lacks the admin role.
    #[error("this node does not have the admin role")]
    NotAdmin,
    /// The precheck failed.
    #[error("the latest view rejects the operation at index {index}: {}", message.as_deref().unwrap_or(reason.name()))]
    Rejected {
        /// The operation's index in the request.
        index: usize,
        /// Why the view rejects it.
        reason: Reason,
        /// The application's explanation.
        message: Option<String>,
    },
    /// The write may be a retry of an attempt that neither this node nor the view has a record of.
    #[error(
        "this node cannot tell whether a write with this idempotency key was saved; check the history, and repeat a missing write with a newly issued key"
    )]
    RetryUndecidable {
        /// The entries that may include that attempt.
        candidates: Vec<kumo_sync::replication::LogRange>,
    },
    /// This attempt is refused for the given cause, but the node may have lost an earlier one with the same key.
    #[error(
        "{0}; this node has lost data, so an earlier attempt with this idempotency key may be saved: connect it to a hub, and retry with the same key; if that is refused too, look for the write in the history"
    )]
    EarlierAttemptPossible(Box<RequestError>),
    /// The idempotency key was used with another body.
    #[error("the idempotency key was already used with another body")]
    IdempotencyMismatch,
    /// An operation, or the request up to it, is above a size limit.
    #[error("the request reaches {byte_count} bytes at index {index}, above the size limit")]
    EntryTooLarge {
        /// The operation's index in the request.
        index: usize,
        /// The size that is above the limit.
        byte_count: usize,
    },
    /// An operation uses too many bytes of stored values.
    #[error("{}", ViewError::RowsTooLarge)]
    RowsTooLarge {
        /// The operation's index in the request.
        index: usize,
    },
    /// The request has no operation or change, or too many.
    #[error("item count {0} is outside the limits of one request")]
    ItemCount(usize),
    /// An imported entry may be a confirmed one of a retired log. The node asks a confirmer, so a retry can succeed.
    #[error(
        "entries of log {0} were not imported, because only a hub knows whether they are confirmed, and none has answered; connect this node, or import the bundle on a hub"
    )]
    UnknownLog(kumo_log::LogId),
    /// No confirmer majority answered.
    #[error("no confirmer majority is reachable, so nothing was changed")]
    NoQuorum,
    /// A new confirmer must replicate first.
    #[error(
        "member {name:?} has not caught up yet; start that node, upgrade it if it runs an earlier release, and retry"
    )]
    NotCaughtUp {
        /// The new confirmer.
        name: String,
    },
    /// A confirmer would leave, and no majority of the remaining ones has shown that it stores the history.
    #[error(
        "most of the remaining hubs must be reachable and store all history, which is not shown for {}; run `kumo status` there, and retry",
        names.join(", ")
    )]
    HistoryNotReplicated {
        /// The remaining confirmers that have not shown it.
        names: Vec<String>,
    },
    /// The changes would leave confirmers that have not shown that they implement the rules.
    #[error(
        "every hub must support rules version {rules_version}, which is not shown for {}; upgrade and connect each, or demote it with `kumo member add --demote`",
        names.join(", ")
    )]
    OldConfirmers {
        /// The version after the changes.
        rules_version: u32,
        /// The confirmers that are too old, or did not answer.
        names: Vec<String>,
    },
    /// The changes would give the database more confirmers than its plan.
    #[error(
        "the database would have more hubs than {name:?} has planned; remove a hub first, or raise `planned_hubs` in the kumo.toml of this node and of every hub, restart them, and replace their backups"
    )]
    PlanExceeded {
        /// The node whose plan is exceeded.
        name: String,
    },
    /// A new confirmer is no member yet, and is linked to no member.
    #[error(
        "the new confirmer {name:?} is not connected; start that node with a member as its peer, and retry"
    )]
    NotConnected {
        /// The new confirmer.
        name: String,
    },
    /// The change is accepted and incomplete. New confirmers that were no members have been added as
    /// readers, and this process appends the change once they have caught up.
    #[error(
        "{name:?} is added as a reader, and the change follows once it has caught up; check its roles if this node restarts before that"
    )]
    PromotionPending {
        /// A new confirmer.
        name: String,
        /// The entry that added the readers.
        enrolment: EntryId,
    },
    /// The change has added its new confirmers as readers, and cannot complete.
    #[error(
        "{name:?} was added as a reader, but is not promoted: {cause}; that reader is removed again"
    )]
    PromotionAbandoned {
        /// A new reader.
        name: String,
        /// Why the rest of the change is refused.
        cause: Box<RequestError>,
    },
    /// Another request changed the same members while this node or new confirmers caught up.
    #[error("another request changed these members while this node or a new confirmer caught up")]
    Superseded,
    /// This node's earlier entry, which may change the same members, is not confirmed yet.
    #[error("the change must follow this node's entry {0}, which is not confirmed yet; retry")]
    EarlierEntryPending(EntryId),
    /// The change would readmit a removed key, which its options do not allow.
    #[error("the key of {name:?} was removed, and returns only with the option readmit")]
    RemovedKey {
        /// The removed member.
        name: String,
    },
    /// The change would take the role `confirmer` from a member, which its options do not allow.
    #[error(
        "{name:?} would lose the role confirmer; list that role too, or give the option demote"
    )]
    ConfirmerDemotion {
        /// The confirmer.
        name: String,
    },
    /// The membership changes are invalid.
    #[error(transparent)]
    Change(#[from] ChangeError),
    /// A waiver names a log for which no entry waits, or whose entries a peer offers.
    #[error(
        "the hub knows of no lost entry of log {0} that another waits for; `kumo status` on a hub lists the missing logs"
    )]
    LogNotMissing(LogId),
    /// A site has announced the missing entries of the log.
    #[error(
        "the entries of log {log} are not lost: the upload of member {name:?} was interrupted; connect that member or the other devices of its site, which may have a copy. If its device is destroyed, repeat the waiver with `--destroyed {name:?}`, and remove the member only afterwards"
    )]
    UploadInterrupted {
        /// The log to be waived.
        log: LogId,
        /// Its writer.
        name: String,
    },
    /// A member that may have stored the missing entries of the log has not reported that it lacks them.
    #[error(
        "member {name:?} may store the entries of log {log}; connect it, and read its status. If its device is destroyed, repeat the waiver with `--destroyed {name:?}`, and remove the member only afterwards"
    )]
    CopyPossible {
        /// The log to be waived.
        log: LogId,
        /// That member.
        name: String,
    },
    /// A checkpoint with the waiver would confirm no waiting entry.
    #[error(
        "the waiver would confirm no waiting entry; name every missing log that `kumo status` on a hub lists, once their stored entries are confirmed"
    )]
    WaiverIneffective,
    /// The disk is full or failed. After a failed sync, the write may or may not have been saved.
    #[error("{0}")]
    Storage(String),
    /// The write is saved and takes effect, but the disk has refused its second copy.
    #[error(
        "the disk has refused the second copy of this node's unconfirmed writes; free disk space, and retry with the same idempotency key"
    )]
    MirrorIncomplete,
    /// An export needs the checkpoints at these indexes.
    #[error(
        "checkpoints {start} to {last} are pruned, missing or damaged on this node; export on a hub that has them, or pass --from-checkpoint {end} to leave them out",
        start = .0.start, last = .0.end - 1, end = .0.end
    )]
    HistoryMissing(std::ops::Range<u64>),
    /// A confirmer that has lost data exports no backup.
    #[error(
        "this hub has lost data, so its backup may lack confirmed entries; export on another hub, or pass --from-checkpoint 0 to copy what it has"
    )]
    BackupIncomplete,
    /// A restore of this confirmer's backup would lack the certified rows of the 0.2.0 preview.
    #[error(
        "the hubs have yet to certify the hidden rows of the 0.2.0 preview, without which a backup cannot be restored; repeat the export once a majority of them is upgraded, or pass --from-checkpoint 0 to copy what this hub has"
    )]
    LegacyRowsUncertified,
    /// A removed confirmer receives no checkpoints, so it exports no backup.
    #[error(
        "this hub was removed, so its backup would lack later entries; export on another hub, or pass --from-checkpoint 0 to copy what it has"
    )]
    BackupOutdated,
    /// A bundle's record cannot be imported.
    #[error("{0}")]
    InvalidRecord(String),
    /// No hash links a bundle's history, which ends at this checkpoint index, to the hub's chain.
    #[error(
        "the history up to checkpoint {0} was not stored: this hub lacks the next checkpoint, so it cannot tell that history from an abandoned chain's; to restore it, first import a bundle that has the later checkpoints"
    )]
    UnlinkedHistory(u64),
    /// A bundle's record is stored, except for entries that follow a missing entry of their log.
    #[error("{0}")]
    DetachedEntries(String),
    /// No report shows that a hub of [`Request::TrustHubs`] is `current`.
    #[error(
        "hub {0:?} has not reported that it trusts its disk; check that it runs and is reachable"
    )]
    HubNotCurrent(String),
    /// A name of [`Request::TrustHubs`] is no confirmer's.
    #[error("member {0:?} is not a confirmer")]
    NotConfirmer(String),
    /// A hub of [`Request::TrustHubs`] knows that its disk is not intact.
    #[error(
        "hub {0:?} has lost data, and could confirm over entries that it lacks; connect the node with the most checkpoints, and only then run `kumo confirmer trust-disk --accept-data-loss` on that hub"
    )]
    HubLostData(String),
    /// The disk cannot be trusted, because it has only part of a bundle.
    #[error(
        "a bundle is only partly imported; import the whole bundle, or shut this node down and start it to do without the rest. A file of release 0.3.0 or earlier states no length, so after its failure, import the whole bundle and then restart the node too"
    )]
    ImportUnfinished,
    /// The disk cannot be trusted, because this linked member has only part of a bundle.
    #[error(
        "{0:?} has imported only part of a bundle, or is linked to a node that has; import the whole bundle there, or shut that node down and start it to do without the rest; if it is a lost device, run `kumo storage acknowledge-loss` on the hub that it is linked to"
    )]
    PeerImportUnfinished(String),
    /// Trusting the disk would not remove this cause of a confirmer's fault.
    #[error("trusting the disk does not help: {0}")]
    TrustIneffective(String),
    /// This peer has more checkpoints, and has yet to say whether they extend this hub's chain.
    #[error(
        "{0:?} reports more checkpoints than this hub has, and has not compared the chains; repeat the command, or disconnect that node to give up their confirmed entries"
    )]
    ComparisonPending(String),
    /// A recovery checkpoint was not confirmed in time, and may still be.
    #[error(
        "the hubs have not confirmed the recovery yet; check `kumo status`, and repeat the command on each hub where you ran it"
    )]
    RecoveryPending,
    /// Too many requests are in progress.
    #[error("too many requests are in progress; retry")]
    Overloaded,
}

impl From<StoreError> for RequestError {
    fn from(error: StoreError) -> Self {
        Self::Storage(error.to_string())
    }
}

impl From<ViewError> for RequestError {
    fn from(error: ViewError) -> Self {
        Self::Storage(error.to_string())
    }
}

/// Why a replica cannot start.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The stored data, or the given genesis record, is of another database.
    #[error("the data belongs to database {actual}, but the identity is for {expected}")]
    WrongDatabase {
        /// The data's database.
        actual: DatabaseId,
        /// The identity's database.
        expected: DatabaseId,
    },
    /// Storage failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The boot marker cannot be written.
    #[error("cannot write the boot marker: {0}")]
    Marker(#[from] std::io::Error),
}
