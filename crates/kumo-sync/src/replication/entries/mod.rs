//! The exchange of unconfirmed entries.
//!
//! Fresh entries are pushed. A backlog is announced with `Have`, and the receiver asks one peer per log
//! for it with `Want`, so that it crosses a link once however many peers store it.

mod batch_size;
mod coded_upload;
mod early_upload;
mod encoder_load;
mod fetching;
mod fresh_writes;
mod leader_upload;
mod mesh_uplink;
mod mesh_upload;
mod sending;
mod session;
mod upload_reports;

use std::{collections::BTreeMap, ops::Range, time::Duration};

use bytes::Bytes;
use kumo_chain::ChainState;
use kumo_log::{Hash, LogId, Run};

use self::{
    batch_size::UplinkBatchSize, early_upload::UploadedLengths, fetching::Request,
    leader_upload::LeaderUpload, mesh_uplink::MeshUplink, mesh_upload::MeshUpload,
    session::Session, upload_reports::UploadReports,
};
pub use self::{
    coded_upload::{EncodeTask, EncodedBatch},
    upload_reports::UploadReport,
};
use super::{LogRange, Peers};
use crate::{
    snapshot::StoredEntries,
    topology::{LinkId, LinkKind},
};

/// How long a confirmer waits for another's push before it announces or asks.
const MESH_DELAY: Duration = Duration::from_millis(300);

/// Each of 14 other hubs may know of 12,000 unconfirmed logs, of which a checkpoint confirms few.
const COLLECTED_LOGS_PER_CHANGE: usize = 128;

/// The logs that a node stores.
pub trait LocalLogs {
    /// The logs that have unconfirmed entries.
    fn list_logs(&self) -> Vec<LogId>;
    /// The indexes of the entries of `log` that may be sent. They start at its confirmed length.
    fn get_available(&self, log: &LogId) -> Range<u64>;
    /// The length up to which `log` is anchored.
    fn get_anchored_length(&self, log: &LogId) -> u64;
    /// The index of the first entry of `log` that is not stored, unless the log takes no more.
    fn get_first_missing(&self, log: &LogId) -> Option<u64>;
    /// The logs among `logs` that an upload of all of them ends with, if that is known.
    fn list_last_logs(&self, logs: &[LogId]) -> Vec<LogId>;
    /// Encodes the next batch of `pending`, with about `max_bytes` of entries at most. Removes what it
    /// covers or what cannot be sent.
    fn take_batch(
        &mut self,
        pending: &mut BTreeMap<LogId, Range<u64>>,
        max_bytes: usize,
    ) -> Option<Bytes>;
    /// Like [`Self::take_batch`], but returns runs whose entries follow their pending dependencies. The last
    /// run of a log for which `may_split` is true may be unsigned, as earlier ones of `split_logs` were.
    fn take_causal_runs(
        &mut self,
        pending: &mut BTreeMap<LogId, Range<u64>>,
        max_bytes: usize,
        split_logs: &[LogId],
        may_split: impl Fn(&LogId) -> bool,
    ) -> Vec<Run>;
}

/// The state of the entry exchange with every peer.
#[derive(Default)]
pub struct EntryExchange {
    sessions: BTreeMap<LinkId, Session>,
    requests: BTreeMap<LogId, Request>,
    /// The lengths that confirmers will store from waiting batches. No camp is asked for those entries.
    promised_lengths: BTreeMap<LogId, u64>,
    /// Whether this node is a confirmer, which sends its camps whole anchored segments only.
    is_confirmer: bool,
    uplink_batch_size: UplinkBatchSize,
    uploaded_lengths: UploadedLengths,
    upload_reports: UploadReports,
    encode_tasks: Vec<EncodeTask>,
    mesh_uplink: MeshUplink,
    leader_upload: LeaderUpload,
    mesh_upload: Option<MeshUpload>,
    min_stream_entries: Option<u64>,
    max_batch_bytes: Option<usize>,
    /// Until when a confirmer sends its camps no further entries.
    camps_paused_until: Duration,
}

impl EntryExchange {
    /// Sets whether this node is a confirmer.
    pub fn set_confirmer(&mut self, is_confirmer: bool) {
        if is_confirmer != self.is_confirmer {
            self.is_confirmer = is_confirmer;
            self.sessions
                .values_mut()
                .for_each(|session| session.is_sharing = false);
        }
    }

    /// Has a confirmer push and announce nothing to its camps before `time`.
    pub fn pause_downstream_until(&mut self, time: Duration) {
        self.camps_paused_until = time;
    }

    /// Forgets a closed link. What was requested there is requested elsewhere.
    pub fn remove_link(&mut self, link: LinkId) {
        if self
            .sessions
            .remove(&link)
            .is_some_and(|session| session.has_uploaded)
        {
            self.uplink_batch_size.record_lost_link();
        }
        self.requests.retain(|_, request| request.link != link);
        self.recheck_offers();
    }

    /// Checks every unmet offer again, since confirmed or stored lengths have fast-forwarded.
    pub fn recheck_offers(&mut self) {
        self.sessions
            .values_mut()
            .for_each(|session| session.request_at = Duration::ZERO);
    }

    /// Records a [`Message::ForwardBatches`](super::Message::ForwardBatches).
    pub fn set_forwarding(&mut self, link: LinkId, is_enabled: bool) {
        self.sessions.entry(link).or_default().needs_forwarding = is_enabled;
    }

    /// Records an [`AdmissionMessage::UploadPaused`](super::admission::AdmissionMessage::UploadPaused).
    pub fn set_upload_paused(&mut self, link: LinkId, is_paused: bool) {
        self.sessions.entry(link).or_default().is_paused = is_paused;
    }

    /// Lowers the entry bytes of each batch to `byte_count`.
    pub fn set_max_batch_bytes(&mut self, byte_count: usize) {
        self.max_batch_bytes = Some(byte_count);
    }

    /// Records that `log` grew, by entries from `source` or by local ones.
    pub fn record_stored(
        &mut self,
        now: Duration,
        peers: &Peers,
        log: LogId,
        source: Option<LinkId>,
    ) {
        let is_pushed_by_source = source.is_some_and(|link| {
            peers
                .get(link)
                .is_some_and(|peer| peer.kind == LinkKind::Mesh)
                && (self.sessions.get(&link)).is_none_or(|session| !session.needs_forwarding)
        });
        for (&link, session) in &mut self.sessions {
            let Some(peer) = peers.get(link) else {
                continue;
            };
            let is_mesh = peer.kind == LinkKind::Mesh;
            if let Some(due_at) = session.missing.get_mut(&log) {
                *due_at = if is_mesh {
                    now + MESH_DELAY
                } else {
                    (*due_at).min(now)
                };
                session.request_at = session.request_at.min(*due_at);
            }
            if !session.is_sharing || Some(link) == source {
                continue;
            }
            if is_mesh && is_pushed_by_source {
                if session.unannounced.is_empty() {
                    session.announce_at = now + MESH_DELAY;
                }
                session.unannounced.insert(log);
            } else {
                session.unpushed.insert(log);
            }
        }
    }

    /// Forgets what was said about `log`, whose local branch was discarded.
    pub fn reset_log(&mut self, log: LogId) {
        self.requests.remove(&log);
        for session in self.sessions.values_mut() {
            session.pending.remove(&log);
            session.early_pending.remove(&log);
            session.early_ranges.remove(&log);
            if let Some(state) = session.logs.remove(&log) {
                session.record_offer(
                    LogRange {
                        log,
                        indexes: state.offer,
                    },
                    Duration::ZERO,
                );
            }
        }
    }

    /// The length of `log` that the peer of `link` stores once the queued messages have arrived.
    pub fn get_known_length(&self, link: LinkId, log: &LogId) -> u64 {
        let Some(session) = self.sessions.get(&link) else {
            return 0;
        };
        match session.pending.get(log) {
            Some(pending) => pending.start,
            None => session.logs.get(log).map_or(0, |state| state.known_length),
        }
    }

    /// The entries that the peer of `link` stores and has not been sent as confirmed, and those of them that `chain`
    /// confirms. A log's first push counts as one entry.
    pub fn count_awaited_entries(&self, link: LinkId, chain: &ChainState) -> StoredEntries {
        self.count_awaited_entries_at(link, chain.last_hash(), |log| chain.get_log_length(log))
    }

    /// The same for the chain that ends with `chain_hash`.
    pub(super) fn count_awaited_entries_at(
        &self,
        link: LinkId,
        chain_hash: Hash,
        get_confirmed_length: impl Fn(&LogId) -> u64,
    ) -> StoredEntries {
        let count = |session: &Session| {
            (session.logs).count_awaited_entries(chain_hash, get_confirmed_length)
        };
        self.sessions.get(&link).map(count).unwrap_or_default()
    }

    /// Calls [`Self::forget_confirmed`] for a peer that gets no checkpoints from this node, where that only frees memory.
    /// It visits a bounded number of logs per call on average.
    pub fn collect_garbage(&mut self, link: LinkId, local: &impl LocalLogs) {
        let Some(session) = self.sessions.get_mut(&link) else {
            return;
        };
        session.chain_change_count += 1;
        if session.chain_change_count * COLLECTED_LOGS_PER_CHANGE >= session.logs.len() {
            session.chain_change_count = 0;
            self.forget_confirmed(link, local);
        }
    }

    /// Forgets what the peer of `link` has of logs that are now wholly confirmed.
    pub fn forget_confirmed(&mut self, link: LinkId, local: &impl LocalLogs) {
        let Some(Session {
            logs,
            missing,
            pending,
            ..
        }) = self.sessions.get_mut(&link)
        else {
            return;
        };
        logs.retain(|log, state| {
            let is_open = local.get_first_missing(log).is_some();
            let length = state.known_length.max(state.announced_length);
            let confirmed_length = local.get_available(log).start;
            state.first_awaited_index = state
                .first_awaited_index
                .map(|index| index.max(confirmed_length));
            is_open && length > confirmed_length
        });
        missing.retain(|log, _| logs.contains_key(log));
        pending.retain(|log, _| logs.contains_key(log));
    }

    /// Sends the announcements, requests and batches that are due. Returns when to call again.
    pub fn advance(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        local: &mut impl LocalLogs,
    ) -> Duration {
        let links: Vec<_> = peers.iter().map(|(link, _)| link).collect();
        let mut deadline = Duration::MAX;
        let is_relayed =
            !self.is_confirmer && peers.route().is_some_and(|link| !self.is_uplink(link));
        self.uploaded_lengths.set_relayed(is_relayed, local);
        for &link in &links {
            self.sessions.entry(link).or_default();
            deadline = deadline.min(self.report_growth(now, peers, link, local));
        }
        self.measure_mesh_uplink(now, peers);
        let speed = self.mesh_uplink.get_speed(peers);
        deadline = deadline.min(self.leader_upload.update_receiver(
            now,
            peers,
            speed,
            &self.sessions,
            local,
        ));
        deadline = deadline.min(self.update_mesh_upload(now, peers, local));
        for link in links {
            if let Some(peer) = peers.get(link).filter(|_| self.is_uplink(link)) {
                self.uplink_batch_size.record_estimate(&peer.estimate);
            }
            deadline = deadline.min(self.send_fresh_writes(now, peers, link, local));
            self.send_early_batch(now, peers, link, local);
            if self.send_next_batch(now, peers, link, local) {
                deadline = deadline.min(now);
            }
            deadline = deadline.min(self.end_idle_stream(now, peers, link));
            deadline = deadline.min(self.request_missing(now, peers, link, local));
        }
        self.measure_mesh_uplink(now, peers);
        deadline.min(self.send_upload_reports(now, peers, local))
    }
}
