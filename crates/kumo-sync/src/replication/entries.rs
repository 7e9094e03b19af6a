//! The exchange of unconfirmed entries.
//!
//! Fresh entries are pushed. A backlog is announced with `Have`, and the receiver asks one peer per log
//! for it with `Want`, so that it crosses a link once however many peers store it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use kumo_log::{Head, LogId};

use super::{Access, LogRange, Message, Peer, Peers};
use crate::topology::{LinkId, LinkKind};

/// The most entries of one log that are pushed without an announcement, except between confirmers.
const MAX_PUSHED_ENTRIES: u64 = 256;
/// The most logs that are tracked for one peer. A peer that announces more is asked for the rest later.
const MAX_LOGS_PER_PEER: usize = 100_000;
/// How long a confirmer waits for another's push before it announces or asks.
const MESH_DELAY: Duration = Duration::from_millis(300);
/// How long a new link waits for a route to a majority before a backlog flows away from confirmers.
const NEW_LINK_DELAY: Duration = Duration::from_millis(500);
/// The longest time for which a stream of entries is gathered on a link that leads away from the
/// confirmers. Every receiver pays one signature check per log and push.
const MAX_PUSH_DELAY: Duration = Duration::from_millis(100);
/// How long a peer may deliver nothing before another is asked for the same log.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The first and the longest delay before entries that did not arrive are requested again.
const RETRY_DELAYS: Range<Duration> = Duration::from_millis(250)..Duration::from_secs(30);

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
    /// Encodes the next batch of `pending`, and removes what it covers or what cannot be sent.
    fn take_batch(&mut self, pending: &mut BTreeMap<LogId, Range<u64>>) -> Option<Bytes>;
}

/// What one peer has of one log.
#[derive(Debug, Default)]
struct PeerLog {
    /// The length that the peer stores, or will once the queued batches arrive.
    known_length: u64,
    /// The length that the peer knows this node to store.
    announced_length: u64,
    /// What the peer can supply.
    offer: Range<u64>,
}

#[derive(Debug, Default)]
struct Session {
    logs: BTreeMap<LogId, PeerLog>,
    is_sharing: bool,
    /// Whether only anchored entries are shared.
    is_anchored_only: bool,
    /// Logs that grew, and are to be pushed.
    unpushed: BTreeSet<LogId>,
    pushed_at: Duration,
    /// Doubles while pushes follow each other closely, and is zero after a pause.
    push_delay: Duration,
    /// Logs that grew, and are to be announced at `announce_at`.
    unannounced: BTreeSet<LogId>,
    announce_at: Duration,
    /// Entries to send.
    pending: BTreeMap<LogId, Range<u64>>,
    /// The peer's newest `Want`, and the logs of those not yet completed.
    open_want: Option<(u64, BTreeSet<LogId>)>,
    /// Logs to ask the peer for, and when.
    missing: BTreeMap<LogId, Duration>,
    request_at: Duration,
    want_count: u64,
    progress_at: Duration,
    retry_delay: Duration,
}

impl Session {
    fn get_log(&mut self, log: LogId) -> Option<&mut PeerLog> {
        let has_room = self.logs.len() < MAX_LOGS_PER_PEER || self.logs.contains_key(&log);
        has_room.then(|| self.logs.entry(log).or_default())
    }

    fn record_offer(&mut self, range: LogRange, due_at: Duration) {
        let Some(state) = self.get_log(range.log) else {
            return;
        };
        state.known_length = state.known_length.max(range.indexes.end);
        state.offer = range.indexes;
        self.missing.entry(range.log).or_insert(due_at);
        self.request_at = self.request_at.min(due_at);
    }

    fn queue_range(&mut self, log: LogId, indexes: Range<u64>) {
        let state = self.logs.entry(log).or_default();
        state.known_length = state.known_length.max(indexes.end);
        state.announced_length = state.announced_length.max(indexes.end);
        let pending = self.pending.entry(log).or_insert(indexes.clone());
        *pending = pending.start.min(indexes.start)..pending.end.max(indexes.end);
    }

    /// The part of `available` that the peer neither stores nor knows this node to store.
    fn get_unreported(&self, log: &LogId, available: &Range<u64>) -> Range<u64> {
        let state = self.logs.get(log);
        let reported = state.map_or(0, |state| state.known_length.max(state.announced_length));
        available.start.max(reported)..available.end
    }
}

/// An outstanding `Want` for one log.
#[derive(Clone, Copy, Debug)]
struct Request {
    link: LinkId,
    sequence: u64,
    end: u64,
}

/// The state of the entry exchange with every peer.
#[derive(Debug, Default)]
pub struct EntryExchange {
    sessions: BTreeMap<LinkId, Session>,
    requests: BTreeMap<LogId, Request>,
    /// Whether this node is a confirmer, which sends its camps whole anchored segments only.
    is_confirmer: bool,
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

    /// Forgets a closed link. What was requested there is requested elsewhere.
    pub fn remove_link(&mut self, link: LinkId) {
        self.sessions.remove(&link);
        self.requests.retain(|_, request| request.link != link);
        self.recheck_offers();
    }

    /// Checks every unmet offer again, since confirmed or stored lengths have jumped.
    pub fn recheck_offers(&mut self) {
        self.sessions
            .values_mut()
            .for_each(|session| session.request_at = Duration::ZERO);
    }

    /// Records what the peer of `link` can supply.
    pub fn handle_have(
        &mut self,
        now: Duration,
        peers: &Peers,
        link: LinkId,
        ranges: Vec<LogRange>,
    ) {
        let Some(peer) = peers.get(link) else { return };
        let due_at = if peer.kind == LinkKind::Mesh {
            now + MESH_DELAY
        } else {
            now
        };
        let session = self.sessions.entry(link).or_default();
        for mut range in ranges {
            // A later batch on the bulk lane can overtake this message.
            let offered_end = session
                .logs
                .get(&range.log)
                .map_or(0, |state| state.offer.end);
            range.indexes.end = range.indexes.end.max(offered_end);
            session.record_offer(range, due_at);
        }
    }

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
        for LogRange { log, indexes } in ranges {
            let available = local.get_available(&log);
            if available.contains(&indexes.start) && !indexes.is_empty() {
                session.queue_range(log, indexes.start..indexes.end.min(available.end));
            }
            if !available.is_empty() {
                logs.insert(log);
            }
        }
        session.open_want = Some((sequence, logs));
    }

    /// Ends the requests up to `sequence` on `link`. What did not arrive, and is still on offer, is
    /// requested again after a delay.
    pub fn handle_want_completed(
        &mut self,
        now: Duration,
        link: LinkId,
        sequence: u64,
        ranges: Vec<LogRange>,
        local: &impl LocalLogs,
    ) {
        let Some(session) = self.sessions.get_mut(&link) else {
            return;
        };
        let mut ranges: BTreeMap<_, _> = ranges.into_iter().map(|r| (r.log, r.indexes)).collect();
        let completed = self.requests.extract_if(.., |_, request| {
            request.link == link && request.sequence <= sequence
        });
        let is_unmet = |(log, request): &(LogId, Request)| {
            local
                .get_first_missing(log)
                .is_some_and(|index| index < request.end)
        };
        let unmet: Vec<_> = completed.filter(is_unmet).collect();
        if unmet.is_empty() {
            session.retry_delay = Duration::ZERO;
            return;
        }
        session.retry_delay = (session.retry_delay * 2).clamp(RETRY_DELAYS.start, RETRY_DELAYS.end);
        for (log, _) in unmet {
            let mut indexes = ranges.remove(&log).unwrap_or_default();
            if let Some(state) = session.logs.get(&log).filter(|_| !indexes.is_empty()) {
                // A `Have` on the control lane can overtake this message.
                indexes.end = indexes.end.max(state.offer.end);
            }
            session.missing.remove(&log);
            session.record_offer(LogRange { log, indexes }, now + session.retry_delay);
        }
        self.recheck_offers();
    }

    /// Records that a run which ends at `head` arrived on `link`, stored or not.
    pub fn record_received(&mut self, now: Duration, link: LinkId, head: Head, is_stored: bool) {
        let session = self.sessions.entry(link).or_default();
        session.progress_at = now;
        let Some(state) = session.get_log(head.log) else {
            return;
        };
        state.known_length = state.known_length.max(head.length);
        if !is_stored && head.length > state.offer.end {
            let range = LogRange {
                log: head.log,
                indexes: state.offer.start..head.length,
            };
            session.record_offer(range, now + session.retry_delay);
        }
    }

    /// Records that `log` grew, by entries from `source` or by local ones.
    pub fn record_stored(
        &mut self,
        now: Duration,
        peers: &Peers,
        log: LogId,
        source: Option<LinkId>,
    ) {
        let is_from_mesh = source
            .and_then(|link| peers.get(link))
            .is_some_and(|peer| peer.kind == LinkKind::Mesh);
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
            if is_mesh && is_from_mesh {
                if session.unannounced.is_empty() {
                    session.announce_at = now + MESH_DELAY;
                }
                session.unannounced.insert(log);
            } else {
                session.unpushed.insert(log);
            }
        }
    }

    /// Records that the anchored lengths grew.
    pub fn record_anchored(&mut self, peers: &Peers, local: &impl LocalLogs) {
        let mut logs = None;
        for (&link, session) in &mut self.sessions {
            if session.is_sharing && self.is_confirmer && is_downward(peers, link) {
                session
                    .unpushed
                    .extend(logs.get_or_insert_with(|| local.list_logs()).iter());
            }
        }
    }

    /// Forgets what was said about `log`, whose local branch was discarded.
    pub fn reset_log(&mut self, log: LogId) {
        self.requests.remove(&log);
        for session in self.sessions.values_mut() {
            session.pending.remove(&log);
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

    /// Asks the peer of `link` for the last entry of each of `heads`, although it is stored. Lengths
    /// alone cannot show that the peer has another branch of a log; the run that it sends does.
    pub fn request_stored_entries(&mut self, peers: &mut Peers, link: LinkId, heads: &[Head]) {
        let session = self.sessions.entry(link).or_default();
        session.want_count += 1;
        let describe = |head: &Head| LogRange {
            log: head.log,
            indexes: head.length.saturating_sub(1)..head.length,
        };
        let (sequence, ranges) = (session.want_count, heads.iter().map(describe).collect());
        peers.send(link, &Message::Want { sequence, ranges });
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

    /// Whether the peer of `link` is known to have an entry that it has not seen confirmed.
    pub fn is_awaiting_confirmation(&self, link: LinkId) -> bool {
        self.sessions
            .get(&link)
            .is_some_and(|session| !session.logs.is_empty())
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
            is_open && length > local.get_available(log).start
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
        for link in links {
            self.sessions.entry(link).or_default();
            deadline = deadline.min(self.report_growth(now, peers, link, local));
            self.send_batches(peers, link, local);
            deadline = deadline.min(self.request_missing(now, peers, link, local));
        }
        deadline
    }

    /// Pushes or announces the logs that grew.
    fn report_growth(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        link: LinkId,
        local: &impl LocalLogs,
    ) -> Duration {
        let (Some(session), Some(peer)) = (self.sessions.get_mut(&link), peers.get(link)) else {
            return Duration::MAX;
        };
        let is_downward = is_downward(peers, link);
        update_sharing(
            session,
            peer,
            peers.shares_entries_with(link),
            is_downward,
            local,
        );
        let is_anchored_only = self.is_confirmer && is_downward;
        let was_anchored_only = std::mem::replace(&mut session.is_anchored_only, is_anchored_only);
        if session.is_sharing && was_anchored_only && !is_anchored_only {
            session.unannounced.extend(local.list_logs());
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
        let push_at = session.pushed_at + session.push_delay;
        if is_downward && !session.unpushed.is_empty() {
            if now < push_at {
                return push_at;
            }
            session.push_delay = match now < push_at + session.push_delay.max(MAX_PUSH_DELAY / 16) {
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
            if peer.kind == LinkKind::Mesh || indexes.end - indexes.start <= MAX_PUSHED_ENTRIES {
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

    fn send_batches(&mut self, peers: &mut Peers, link: LinkId, local: &mut impl LocalLogs) {
        let Some(session) = self.sessions.get_mut(&link) else {
            return;
        };
        while !session.pending.is_empty() && peers.get(link).is_some_and(Peer::has_bulk_capacity) {
            match local.take_batch(&mut session.pending) {
                Some(batch) => peers.send(link, &Message::Batch(batch)),
                None => session.pending.clear(),
            }
        }
        if let Some((sequence, logs)) = session.open_want.take_if(|_| session.pending.is_empty()) {
            let describe = |log| LogRange {
                log,
                indexes: local.get_available(&log),
            };
            let ranges = logs.into_iter().map(describe).collect();
            peers.send(link, &Message::WantCompleted { sequence, ranges });
        }
    }

    /// Asks the peer of `link` for the offered entries that no other peer is delivering.
    fn request_missing(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        link: LinkId,
        local: &impl LocalLogs,
    ) -> Duration {
        let request_at = self
            .sessions
            .get(&link)
            .map_or(Duration::MAX, |s| s.request_at);
        if peers
            .get(link)
            .is_none_or(|peer| peer.access == Access::Unknown)
        {
            return Duration::MAX;
        }
        if now < request_at {
            return request_at;
        }
        let Some(mut session) = self.sessions.remove(&link) else {
            return Duration::MAX;
        };
        let sequence = session.want_count + 1;
        let (mut ranges, mut request_at) = (Vec::new(), Duration::MAX);
        session.missing.retain(|log, due_at| {
            let offer = session
                .logs
                .get(log)
                .map_or(0..0, |state| state.offer.clone());
            let Some(mut start) = local
                .get_first_missing(log)
                .filter(|start| *start < offer.end)
            else {
                return false;
            };
            let mut ready_at = *due_at;
            match self.requests.get(log).filter(|request| request.end > start) {
                Some(request) if request.link == link => start = request.end,
                Some(request) => {
                    let other = self.sessions.get(&request.link);
                    ready_at = ready_at.max(other.map_or(now, |s| s.progress_at + STALL_TIMEOUT));
                }
                None => {}
            }
            if now < ready_at {
                request_at = request_at.min(ready_at);
            } else if offer.contains(&start) {
                ranges.push(LogRange {
                    log: *log,
                    indexes: start..offer.end,
                });
                self.requests.insert(
                    *log,
                    Request {
                        link,
                        sequence,
                        end: offer.end,
                    },
                );
            }
            true
        });
        session.request_at = request_at;
        if !ranges.is_empty() {
            (session.want_count, session.progress_at) = (sequence, now);
            peers.send(link, &Message::Want { sequence, ranges });
        }
        self.sessions.insert(link, session);
        request_at
    }
}

/// Whether `link` leads away from the confirmers.
fn is_downward(peers: &Peers, link: LinkId) -> bool {
    !peers.is_upward(link)
        && peers
            .get(link)
            .is_some_and(|peer| peer.kind != LinkKind::Mesh)
}

/// Announces the backlog when sharing begins, and abandons the transfer when it ends.
fn update_sharing(
    session: &mut Session,
    peer: &Peer,
    is_sharing: bool,
    is_downward: bool,
    local: &impl LocalLogs,
) {
    if is_sharing == session.is_sharing {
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
