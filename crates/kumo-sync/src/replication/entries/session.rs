//! What one node knows about one peer's unconfirmed entries.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Deref, DerefMut, Range},
    sync::Mutex,
    time::Duration,
};

use kumo_log::{Hash, LogId};

use super::{coded_upload::CodedUpload, fresh_writes::FreshWrites};
use crate::{
    fetch::RequestTracker,
    replication::{LogRange, Peer},
    snapshot::StoredEntries,
};

/// The most logs that are tracked for one peer. Its offers of further logs are ignored.
const MAX_LOGS_PER_PEER: usize = 100_000;

/// The most entries of one log that are pushed without an announcement, and during a pause.
const MAX_FRESH_ENTRIES: u64 = 256;

/// Whether the entries of one log at `indexes` are fresh writes, and no backlog.
pub(super) fn is_fresh_range(indexes: &Range<u64>) -> bool {
    indexes.end - indexes.start <= MAX_FRESH_ENTRIES
}

/// What one peer has of one log.
#[derive(Default)]
pub(super) struct PeerLog {
    /// The length that the peer stores, or will once the queued batches arrive.
    pub known_length: u64,
    /// The length that the peer knows this node to store.
    pub announced_length: u64,
    /// What the peer can supply.
    pub offer: Range<u64>,
    /// The greatest end of a refused run that has counted as an offer of its predecessors.
    pub refused_length: u64,
    /// The first entry that the peer is known to store, and has not been sent as confirmed.
    pub first_awaited_index: Option<u64>,
}

impl PeerLog {
    /// Records that the peer stores `indexes` as unconfirmed entries.
    pub fn record_stored(&mut self, indexes: &Range<u64>) {
        self.known_length = self.known_length.max(indexes.end);
        if !indexes.is_empty() {
            let first_index = self.first_awaited_index.unwrap_or(indexes.start);
            self.first_awaited_index = Some(first_index.min(indexes.start));
        }
    }
}

/// What one peer has of each log.
#[derive(Default)]
pub(super) struct PeerLogs {
    logs: BTreeMap<LogId, PeerLog>,
    /// The last result of [`Self::count_awaited_entries`] and the last hash of its chain, until `logs` changes. A confirmer
    /// needs it for every link in every pass, and a peer may have thousands of logs.
    awaited_entries: Mutex<Option<(Hash, StoredEntries)>>,
}

impl PeerLogs {
    pub fn count_awaited_entries(
        &self,
        chain_hash: Hash,
        get_confirmed_length: impl Fn(&LogId) -> u64,
    ) -> StoredEntries {
        let mut cached = self
            .awaited_entries
            .lock()
            .expect("counting does not panic");
        if let Some((_, entries)) = cached.filter(|(hash, _)| *hash == chain_hash) {
            return entries;
        }
        let mut entries = StoredEntries::default();
        for (log, state) in &self.logs {
            if let Some(start) = state.first_awaited_index {
                let confirmed_end = get_confirmed_length(log).min(state.known_length);
                entries.count =
                    (entries.count).saturating_add(state.known_length.saturating_sub(start));
                entries.confirmed_count =
                    (entries.confirmed_count).saturating_add(confirmed_end.saturating_sub(start));
            }
        }
        cached.insert((chain_hash, entries)).1
    }
}

impl Deref for PeerLogs {
    type Target = BTreeMap<LogId, PeerLog>;

    fn deref(&self) -> &Self::Target {
        &self.logs
    }
}

impl DerefMut for PeerLogs {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.awaited_entries = Mutex::default();
        &mut self.logs
    }
}

#[derive(Default)]
pub(super) struct Session {
    pub logs: PeerLogs,
    /// The chain changes since confirmed logs were last removed from `logs`.
    pub chain_change_count: usize,
    pub is_sharing: bool,
    /// Whether only anchored entries are shared.
    pub is_anchored_only: bool,
    /// Logs that grew, and are to be pushed.
    pub unpushed: BTreeSet<LogId>,
    pub pushed_at: Duration,
    /// When new entries were last pushed to a hub.
    pub uploaded_at: Option<Duration>,
    /// Doubles while pushes follow each other closely, and is zero after a pause or once the stream is sparse.
    pub push_delay: Duration,
    /// Logs that grew, and are to be announced at `announce_at`.
    pub unannounced: BTreeSet<LogId>,
    pub announce_at: Duration,
    /// Entries to send.
    pub pending: BTreeMap<LogId, Range<u64>>,
    /// Whether the peer is a confirmer that pushes its batches to no other.
    pub needs_forwarding: bool,
    /// Whether the link leads from this device to a confirmer.
    pub is_uplink: bool,
    /// Whether that confirmer has asked for fresh writes only.
    pub is_paused: bool,
    pub upload: CodedUpload,
    pub fresh_writes: FreshWrites,
    /// Whether the early batches have begun, or a request has made them needless.
    pub is_early_batch_past: bool,
    /// The entries that further early batches may have.
    pub early_pending: BTreeMap<LogId, Range<u64>>,
    pub early_batch_count: usize,
    /// The entries of the early batches. The peer's first request for a log was made without them.
    pub early_ranges: BTreeMap<LogId, Range<u64>>,
    /// Whether this node has sent a backlog of several batches to a confirmer on this link.
    pub has_uploaded: bool,
    /// The peer's newest `Want`, and the logs of those not yet completed.
    pub open_want: Option<(u64, BTreeSet<LogId>)>,
    /// Logs to ask the peer for, and when.
    pub missing: BTreeMap<LogId, Duration>,
    pub request_at: Duration,
    pub want_count: u64,
    /// The progress and the failures of all `Want` messages on this link.
    pub wants: RequestTracker,
}

impl Session {
    pub fn get_log(&mut self, log: LogId) -> Option<&mut PeerLog> {
        let has_room = self.logs.len() < MAX_LOGS_PER_PEER || self.logs.contains_key(&log);
        has_room.then(|| self.logs.entry(log).or_default())
    }

    pub fn record_offer(&mut self, range: LogRange, due_at: Duration) {
        let Some(state) = self.get_log(range.log) else {
            return;
        };
        state.record_stored(&range.indexes);
        state.offer = range.indexes;
        self.missing.entry(range.log).or_insert(due_at);
        self.request_at = self.request_at.min(due_at);
    }

    pub fn queue_range(&mut self, log: LogId, indexes: Range<u64>) {
        let state = self.logs.entry(log).or_default();
        state.record_stored(&indexes);
        state.announced_length = state.announced_length.max(indexes.end);
        let pending = self.pending.entry(log).or_insert(indexes.clone());
        *pending = pending.start.min(indexes.start)..pending.end.max(indexes.end);
    }

    /// Whether entries wait for the link to `peer`.
    pub fn is_sending(&self, peer: &Peer) -> bool {
        !self.pending.is_empty() || self.upload.is_encoding() || !peer.is_drained()
    }

    /// Whether entries are pending that may be sent on the bulk lane now.
    pub fn has_sendable_entries(&self) -> bool {
        (self.pending.iter()).any(|(log, indexes)| {
            (!self.is_paused || is_fresh_range(indexes)) && !self.fresh_writes.has_log(log)
        })
    }

    /// Removes the pending entries that wait for the end of a pause or for the control lane, and returns them.
    pub fn take_waiting_entries(&mut self) -> BTreeMap<LogId, Range<u64>> {
        let is_waiting = |log: &LogId, indexes: &mut Range<u64>| {
            (self.is_paused && !is_fresh_range(indexes)) || self.fresh_writes.has_log(log)
        };
        self.pending.extract_if(.., is_waiting).collect()
    }

    /// The part of `available` that the peer neither stores nor knows this node to store.
    pub fn get_unreported(&self, log: &LogId, available: &Range<u64>) -> Range<u64> {
        let state = self.logs.get(log);
        let reported = state.map_or(0, |state| state.known_length.max(state.announced_length));
        available.start.max(reported)..available.end
    }
}
