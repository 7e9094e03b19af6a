//! The keys of the replica's records in storage.

use kumo_log::codec;
use kumo_store::{Storage, StoreError};
use serde::de::DeserializeOwned;

/// A kind of record. Its value is the first byte of the record's key.
#[derive(Clone, Copy, Debug)]
#[repr(u8)]
pub(crate) enum RecordKind {
    /// The key that this hub's operator approved as an admin, its change count, and the wall-clock time of the approval.
    AdminApproval = b'A',
    /// A checkpoint that is accepted but not certified, and its pack, by the checkpoint's hash.
    Body = b'b',
    /// A bulletin that the view has not reached, by its signature.
    Bulletin = b'1',
    /// On a confirmer, an urgent row or a removal, and the checkpoint count at which it first saw that, by their hash.
    UrgentRestriction = b'2',
    /// On a confirmer, the checkpoint count up to which a member has reported all of those, by its key.
    CoveredCount = b'3',
    /// A certificate that contradicts the chain.
    Conflict = b'c',
    /// Present from an operator's choice of this chain until the disk loses data.
    ChosenChain = b'x',
    /// The certified snapshot that this node is downloading.
    DownloadTarget = b'S',
    /// The certified snapshot that this device has yet to build after a step.
    BuildTarget = b's',
    /// A batch with one branch of a forked log, by the log's id.
    ForkEvidence = b'f',
    /// The wall-clock time at which the node last had a route to a confirmer.
    HubContact = b'h',
    /// On a confirmer, the wall-clock time of the newest backup that any confirmer has recorded.
    LastBackup = b'%',
    /// The bytes and the budget of the site's uplink.
    SiteAccount = b'$',
    // The prefixes `t` and `u` belong to `kumo_sync::fleet::table`.
    /// The write that an idempotency key stands for, by the key's hash.
    Idempotency = b'i',
    /// Present if a write with a superseding key was undecidable, and may therefore be saved elsewhere, by that key.
    UndecidedSupersedingKey = b'Y',
    /// A reading of the idempotency clock that follows every record of an earlier release.
    IdempotencyClockStart = b'I',
    /// The number of this member's tagged requests that this disk has saved or reloaded.
    KnownRequestCount = b'q',
    /// The length of a log of this member that this disk has written or scanned, by its id. Only an upgraded database has them.
    KnownLog = b'j',
    /// The time at which a scan found an entry without a request, by its operation's hash and its id.
    UntaggedEntry = b'J',
    /// The newest incarnation that has an operation of this node.
    LastLog = b'l',
    /// The final end of an earlier such incarnation, by the log's id.
    PreviousLog = b'p',
    /// The end of this node's newest membership change.
    LastChange = b'm',
    /// The length of each losing branch that this node has stored, while entries may wait for it.
    DiscardedLengths = b'd',
    /// Own entries whose ids do not name them in the order, by the log's id and the first index.
    DisplacedRange = b'D',
    /// The signed end of entries that a snapshot replaced, by the log's id and that end, until a confirmer has compared it.
    SkippedBranch = b'K',
    /// The longest chain at which this node has appended an entry.
    WrittenChain = b'k',
    /// The confirmers and the removed members of that chain.
    Receivers = b'e',
    /// The newest term of the stored chain, and a checkpoint count in that term.
    LastTerm = b'T',
    /// A checkpoint count at which a member was removed, by its key.
    RemovedKey = b'X',
    // Earlier releases stored records with the prefixes `g` and `V`, so they are not reused.
    /// Present once the node has caught up for the first time.
    HasView = b'r',
    /// The checkpoint count after the last whole bundle that the node imported without a view.
    ImportedCount = b'B',
    /// The checkpoint count that would complete a bundle import after a data loss, until then or until a shutdown.
    UnfinishedImport = b'U',
    /// A write that this disk has saved although an earlier attempt existed, by the first entries of both.
    RepeatedWrite = b'Q',
    /// A write that has decided on an unconfirmed entry, by its first entry.
    TentativeDecision = b'E',
    /// Present on the disk that the key first ran on, which is therefore no wiped one.
    FirstDisk = b'0',
    /// The legacy rows, or else where this node's come from.
    LegacyRows = b'L',
    /// The legacy rows of imported bundles, until rows are certified or the operator selects them.
    LegacyImports = b'O',
    /// One such import as release 0.2.0 stored it, by its hash.
    UnorderedLegacyImport = b'M',
    /// Present from a candidate's answer that it stores all history until it does so as a confirmer.
    Candidacy = b'N',
    /// The membership requests that have added readers, and have yet to promote them.
    PendingPromotions = b'P',
    /// A confirmer's signed statement of which entries of this removed node are rejected.
    Revocation = b'R',
    /// A confirmer's statement of this node's retired logs at the snapshot that it is to install.
    SnapshotLogs = b'G',
    /// Present from a fast-forward past a whole generation until the node has fetched its own retired logs.
    MissingOwnLogs = b'H',
    /// The confirmer's promise and accepted chain.
    Vote = b'v',
    /// Present from a start with an empty, damaged or old disk until the node is `current` again.
    DataLoss = b'w',
    /// The kind of a loss that a start has found, until the node has caught up after it.
    PendingLoss = b'W',
    /// The checkpoint count at the end of the last loss that may have destroyed writes of this node.
    LossEnd = b'Z',
    /// The id and the bytes of a waived operation that this node stored, by that id, until it is saved as a late copy.
    LateCopy = b'C',
}

/// Adds the idempotency keys of `source` to `target`, which replaces it as a node's storage.
pub fn copy_idempotency_records(source: &Storage, target: &mut Storage) -> Result<(), StoreError> {
    let prefix = RecordKind::Idempotency.build_key(&[]);
    let mut records = source.iter_records(&prefix);
    records.try_for_each(|(key, value)| target.put_record(key, value.clone()))
}

impl RecordKind {
    /// The key of the record of this kind that `suffix` identifies.
    pub fn build_key(self, suffix: &[u8]) -> Vec<u8> {
        [&[self as u8], suffix].concat()
    }

    /// Whether the record of this kind that has no suffix exists.
    pub fn is_present(self, storage: &Storage) -> bool {
        storage.get_record(&[self as u8]).is_some()
    }

    /// Creates that record with an empty value or deletes it, unless it is already so.
    pub fn set_present(self, storage: &mut Storage, is_present: bool) -> Result<(), StoreError> {
        match (self.is_present(storage), is_present) {
            (false, true) => storage.put_record(&[self as u8], Vec::new()),
            (true, false) => storage.delete_record(&[self as u8]),
            _ => Ok(()),
        }
    }

    fn decode_value<T: DeserializeOwned>(self, value: &[u8]) -> Option<T> {
        codec::decode_within("record", value, codec::MemoryLimit::Unlimited)
            .inspect_err(|error| {
                tracing::warn!("ignoring a stored record of kind {self:?}: {error}")
            })
            .ok()
    }

    /// Reads and decodes one record.
    pub fn read<T: DeserializeOwned>(self, storage: &Storage, suffix: &[u8]) -> Option<T> {
        self.decode_value(storage.get_record(&self.build_key(suffix))?)
    }

    /// Reads and decodes every record of this kind, with its key.
    pub fn read_all<T: DeserializeOwned>(self, storage: &Storage) -> Vec<(Vec<u8>, T)> {
        let prefix = [self as u8];
        let records = storage.iter_records(&prefix);
        records
            .filter_map(|(key, value)| Some((key.to_vec(), self.decode_value(value)?)))
            .collect()
    }
}
