//! Pushing, announcing and sending this node's entries.

use std::{collections::BTreeSet, time::Duration};

use kumo_log::{Head, LogId};

use super::{
    EntryExchange, LocalLogs,
    batch_size::{MIN_UPLINK_BATCH_BYTES, SLOW_UPLINK_BATCH_BYTES, UPLOAD_BATCH_BYTES},
    coded_upload::MIN_STREAM_ENTRIES,
    mesh_upload::MeshAccess,
    session::{Session, is_fresh_range},
};
use crate::{
    replication::{Access, LogRange, Message, Peer, Peers},
    topology::{LinkId, LinkKind},
};

/// How long a new link waits for a route to a majority before a backlog flows away from confirmers.
const NEW_LINK_DELAY: Duration = Duration::from_millis(500);
/// The longest time for which a stream of entries is gathered on a link that leads away from the
/// confirmers. Every receiver pays one signature check per log and push.
const MAX_PUSH_DELAY: Duration = Duration::from_millis(100);
/// A fast link gathers only streams of this many entries per second. Every entry that is in transit during a
/// write adds a head to later entries. See `journal/replication/ordering.md`.
const MIN_GATHERED_ENTRY_RATE: f64 = 100.0;
/// The entry bytes of a batch between confirmers or away from them. Larger batches compress better.
const BATCH_BYTES: usize = 3 << 20;

impl EntryExchange {
    /// Queues the entries that a member asked for.
    pub fn handle_want(
        &mut self,
        link: LinkId,
        sequence: u64,
        ranges: Vec<LogRange>,
        local: &impl LocalLogs,
    ) {
        let session = self.sessions.entry(link).or_default();
        let mut logs = session
            .open_want
            .take()
            .map(|(_, logs)| logs)
            .unwrap_or_default();
        session.is_early_batch_past = true;
        session.early_pending.clear();
        for LogRange { log, mut indexes } in ranges {
            let (available, stored_length) = (local.get_available(&log), indexes.start);
            let early = session.early_ranges.remove(&log);
            if let Some(early) = early.filter(|early| early.contains(&indexes.start)) {
                indexes.start = early.end;
            }
            if session.is_uplink && !available.is_empty() {
                (self.uploaded_lengths).record_request(log, stored_length, indexes.start);
            }
            if available.contains(&indexes.start) && !indexes.is_empty() {
                session.queue_range(log, indexes.start..indexes.end.min(available.end));
            }
            if !available.is_empty() {
                logs.insert(log);
            }
        }
        session.open_want = Some((sequence, logs));
    }

    /// Drops the requested entries below `heads`, which the confirmer on `link` gets from another.
    pub fn skip_entries(&mut self, link: LinkId, heads: &[Head]) {
        let Some(session) = self.sessions.get_mut(&link) else {
            return;
        };
        for Head { log, length } in heads {
            let pending = session.pending.get_mut(log);
            if let Some(indexes) = pending.filter(|indexes| indexes.start < *length) {
                indexes.start = indexes.end.min(*length);
                session.upload.abandon_unsigned_part(log);
            }
        }
        session.pending.retain(|_, indexes| !indexes.is_empty());
    }

    /// Records that the anchored lengths of `logs` grew.
    pub fn record_anchored(&mut self, peers: &Peers, logs: &BTreeSet<LogId>) {
        for (&link, session) in &mut self.sessions {
            if session.is_sharing && self.is_confirmer && is_downward(peers, link) {
                session.unpushed.extend(logs);
            }
        }
    }

    /// Pushes or announces the logs that grew.
    pub(super) fn report_growth(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        link: LinkId,
        local: &impl LocalLogs,
    ) -> Duration {
        let is_excluded = self.get_mesh_access(peers, link) == MeshAccess::Excluded;
        let (Some(session), Some(peer)) = (self.sessions.get_mut(&link), peers.get(link)) else {
            return Duration::MAX;
        };
        let is_downward = is_downward(peers, link);
        update_sharing(
            session,
            peer,
            peers.shares_entries_with(link) && !is_excluded,
            is_downward,
            local,
        );
        let is_anchored_only = self.is_confirmer && is_downward;
        let was_anchored_only = std::mem::replace(&mut session.is_anchored_only, is_anchored_only);
        if session.is_sharing && was_anchored_only && !is_anchored_only {
            session.unannounced.extend(local.list_logs());
        }
        if is_anchored_only && session.is_sharing && now < self.camps_paused_until {
            return self.camps_paused_until;
        }
        let get_shared = |log: &LogId| {
            let available = local.get_available(log);
            let limit = if is_anchored_only {
                local.get_anchored_length(log)
            } else {
                u64::MAX
            };
            available.start..available.end.min(limit)
        };
        if session.is_uplink && !session.unpushed.is_empty() {
            let upload_at = (session.uploaded_at).map(|time| time + peers.get_upload_gathering());
            match upload_at.filter(|time| now < *time) {
                Some(time) => return time,
                None => session.uploaded_at = Some(now),
            }
        }
        let push_at = session.pushed_at + session.push_delay;
        if is_downward && !session.unpushed.is_empty() {
            if now < push_at {
                return push_at;
            }
            let ranges =
                (session.unpushed.iter()).map(|log| session.get_unreported(log, &get_shared(log)));
            let entry_count: u64 = ranges
                .map(|range| range.end.saturating_sub(range.start))
                .sum();
            let elapsed_seconds = (now - session.pushed_at).as_secs_f64();
            let is_dense = entry_count as f64 >= MIN_GATHERED_ENTRY_RATE * elapsed_seconds;
            let is_continued = now < push_at + session.push_delay.max(MAX_PUSH_DELAY / 16);
            session.push_delay = match is_continued && (is_dense || peer.estimate.is_slow()) {
                true => (session.push_delay * 2).clamp(MAX_PUSH_DELAY / 16, MAX_PUSH_DELAY),
                false => Duration::ZERO,
            };
            session.pushed_at = now;
        }
        for log in std::mem::take(&mut session.unpushed) {
            let indexes = session.get_unreported(&log, &get_shared(&log));
            if indexes.is_empty() || session.unannounced.contains(&log) {
                continue;
            }
            if peer.kind == LinkKind::Mesh || is_fresh_range(&indexes) {
                (session.fresh_writes).record_push(log, &session.pending);
                session.queue_range(log, indexes);
            } else {
                session.unannounced.insert(log);
            }
        }
        if session.unannounced.is_empty() {
            return Duration::MAX;
        }
        if now < session.announce_at {
            return session.announce_at;
        }
        let mut ranges = Vec::new();
        for log in std::mem::take(&mut session.unannounced) {
            let indexes = get_shared(&log);
            if !session.get_unreported(&log, &indexes).is_empty() {
                session.logs.entry(log).or_default().announced_length = indexes.end;
                ranges.push(LogRange { log, indexes });
            }
        }
        if !ranges.is_empty() {
            peers.send(link, &Message::Have(ranges));
        }
        Duration::MAX
    }

    /// Sends at most one batch, since encoding it delays local writes. Returns whether another is due.
    pub(super) fn send_next_batch(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        link: LinkId,
        local: &mut impl LocalLogs,
    ) -> bool {
        let is_waiting = self.get_mesh_access(peers, link) != MeshAccess::Served;
        let (Some(session), Some(peer)) = (self.sessions.get_mut(&link), peers.get(link)) else {
            return false;
        };
        let min_entry_count = self.min_stream_entries.unwrap_or(MIN_STREAM_ENTRIES);
        let is_coded = !session.pending.is_empty()
            && (session.upload).is_preferred(now, peers, link, &session.pending, min_entry_count);
        let queue_limit = self.uplink_batch_size.get_queue_limit();
        let has_capacity = |peer: &Peer| {
            peer.has_bulk_capacity() && (!is_coded || peer.count_queued_bytes() < queue_limit)
        };
        let is_batch_due = |session: &Session, peers: &Peers| {
            session.has_sendable_entries()
                && !is_waiting
                && !session.upload.is_encoding()
                && peers.get(link).is_some_and(has_capacity)
        };
        if is_batch_due(session, peers) {
            let (is_uplink, is_slow_link) = (session.is_uplink, peer.estimate.is_slow());
            let is_mesh = peer.kind == LinkKind::Mesh;
            let max_bytes = match peers.is_upward(link) {
                // The link's rate is measured, and the receiver forwards, in whole batches.
                _ if self.leader_upload.get_forwarder() == Some(link) => SLOW_UPLINK_BATCH_BYTES,
                _ if self.leader_upload.receiver() == Some(link)
                    || (self.mesh_upload).is_some_and(|upload| upload.receiver == link) =>
                {
                    MIN_UPLINK_BATCH_BYTES
                }
                true if is_uplink => self.uplink_batch_size.get_batch_bytes(),
                true => UPLOAD_BATCH_BYTES,
                false => BATCH_BYTES,
            };
            let max_bytes = max_bytes.min(self.max_batch_bytes.unwrap_or(usize::MAX));
            if !is_coded {
                let (pending, early_ranges) = (&mut session.pending, &mut session.early_ranges);
                (session.upload).end_stream(peers, link, pending, early_ranges);
            }
            let mut waiting_entries = session.take_waiting_entries();
            let (upload, pending) = (&mut session.upload, &mut session.pending);
            let upward_pending =
                (is_uplink || (!is_mesh && peers.is_upward(link))).then(|| pending.clone());
            let is_taken = if is_coded {
                let may_split = self.uplink_batch_size.allows_split_runs();
                let task = upload.create_task(now, link, local, pending, max_bytes, may_split);
                task.map(|task| self.encode_tasks.push(task)).is_some()
            } else {
                let batch = local.take_batch(pending, max_bytes);
                if let Some(batch) = batch.as_ref().filter(|_| is_mesh) {
                    self.leader_upload.record_batch(now, peers, batch.len());
                }
                batch
                    .map(|batch| peers.send(link, &Message::Batch(batch)))
                    .is_some()
            };
            if !is_taken {
                pending.clear();
            }
            if let Some(before) = &upward_pending {
                let sent =
                    (before.iter()).filter(|(log, indexes)| pending.get(log) != Some(indexes));
                (session.fresh_writes).record_bulk_batch(sent.map(|(log, _)| *log));
            }
            if let Some(before) = upward_pending.filter(|_| is_uplink) {
                self.uploaded_lengths.record_batch(before, pending);
                if !pending.is_empty() {
                    session.has_uploaded = true;
                    // The small first batches of a stream do not show that this link lasts.
                    if !is_coded || session.upload.count_entry_bytes() >= SLOW_UPLINK_BATCH_BYTES {
                        self.uplink_batch_size.record_full_batch(is_slow_link);
                    }
                }
            }
            session.pending.append(&mut waiting_entries);
        }
        let is_complete = session.pending.is_empty() && !session.upload.is_encoding();
        if let Some((sequence, logs)) = session.open_want.take_if(|_| is_complete) {
            let describe = |log| LogRange {
                log,
                indexes: local.get_available(&log),
            };
            let ranges = logs.into_iter().map(describe).collect();
            peers.send(link, &Message::WantCompleted { sequence, ranges });
        }
        is_batch_due(session, peers)
    }

    /// Frees the models of a coded stream that has nothing more to send. Returns when to call again.
    pub(super) fn end_idle_stream(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        link: LinkId,
    ) -> Duration {
        let session = self.sessions.get_mut(&link);
        let Some(session) = session.filter(|session| session.pending.is_empty()) else {
            return Duration::MAX;
        };
        if now >= session.upload.get_idle_deadline() {
            (session.upload).end_stream(
                peers,
                link,
                &mut session.pending,
                &mut session.early_ranges,
            );
        }
        session.upload.get_idle_deadline()
    }
}

/// Whether `link` leads away from the confirmers.
fn is_downward(peers: &Peers, link: LinkId) -> bool {
    !peers.is_upward(link)
        && peers
            .get(link)
            .is_some_and(|peer| peer.kind != LinkKind::Mesh)
}

/// Announces the backlog when sharing begins, and abandons the transfer when it ends or the peer is no member.
fn update_sharing(
    session: &mut Session,
    peer: &Peer,
    is_sharing: bool,
    is_downward: bool,
    local: &impl LocalLogs,
) {
    if is_sharing == session.is_sharing && peer.access == Access::Member {
        return;
    }
    session.is_sharing = is_sharing;
    if is_sharing {
        session.unannounced = local.list_logs().into_iter().collect();
        session.announce_at = peer.opened_at + NEW_LINK_DELAY * u32::from(is_downward);
        return;
    }
    session.unpushed.clear();
    session.unannounced.clear();
    for (log, pending) in std::mem::take(&mut session.pending) {
        if let Some(state) = session.logs.get_mut(&log) {
            (state.known_length, state.announced_length) = (pending.start, pending.start);
        }
    }
    if let Some((_, logs)) = &mut session.open_want {
        logs.clear();
    }
}
