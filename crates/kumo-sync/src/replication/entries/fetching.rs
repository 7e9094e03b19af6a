//! Requesting the entries that peers offer, from one peer per log.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::{EntryId, Head, LogId};

use super::{EntryExchange, LocalLogs, MESH_DELAY};
use crate::{
    fetch::{Backoff, RequestTracker},
    replication::{
        Access, LogRange, Message, Peer, Peers, TopicMessage, admission::HandoverMessage,
    },
    topology::{LinkId, LinkKind},
};

/// How long a peer may deliver nothing before another is asked for the same log.
const STALL_TIMEOUT: Backoff = Backoff::constant(Duration::from_secs(5));
/// The delay before entries that did not arrive are requested again.
const RETRY_DELAY: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(30));
/// How long a confirmer waits for another's offer before it fetches this many entries from a camp.
const LONG_TAIL_DELAY: Duration = Duration::from_secs(2);
const LONG_TAIL_ENTRY_COUNT: u64 = 1 << 19;

/// An upload that delivers nothing for this long counts as abandoned in the fleet's backlog.
const UPLOAD_PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);

/// An outstanding `Want` for one log.
#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub link: LinkId,
    sequence: u64,
    end: u64,
    /// Whether the peer has offered the log since. That `Have` may be newer than the `WantCompleted`.
    is_offered_again: bool,
}

impl EntryExchange {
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
            if let Some(request) = self.requests.get_mut(&range.log) {
                request.is_offered_again |= request.link == link;
            }
            // A later batch on the bulk lane can overtake this message.
            let offered_end = session
                .logs
                .get(&range.log)
                .map_or(0, |state| state.offer.end);
            range.indexes.end = range.indexes.end.max(offered_end);
            session.record_offer(range, due_at);
        }
    }

    /// The ends of the logs that the peer of `link` offers.
    pub fn iter_offers(&self, link: LinkId) -> impl Iterator<Item = Head> {
        let logs = self
            .sessions
            .get(&link)
            .into_iter()
            .flat_map(|session| session.logs.iter());
        logs.map(|(log, state)| Head {
            log: *log,
            length: state.offer.end,
        })
    }

    /// The unconfirmed entries that devices offer. Those that are not stored count only while their upload makes
    /// progress, or while it waits for this node, which `is_waiting` says.
    pub fn count_offered_entries(
        &self,
        now: Duration,
        peers: &Peers,
        is_waiting: impl Fn(LinkId) -> bool,
        local: &impl LocalLogs,
    ) -> u64 {
        let mut counts = BTreeMap::new();
        for (link, session) in &self.sessions {
            let is_device =
                |peer: &&Peer| peer.kind != LinkKind::Mesh && peer.access == Access::Member;
            let Some(peer) = peers.get(*link).filter(is_device) else {
                continue;
            };
            let progress_at = session.wants.progress_at().max(peer.bulk_progress_at);
            let is_active = is_waiting(*link) || now < progress_at + UPLOAD_PROGRESS_TIMEOUT;
            for (log, state) in session.logs.iter() {
                let available = local.get_available(log);
                let end = match is_active && local.get_first_missing(log).is_some() {
                    true => state.offer.end,
                    false => state.offer.end.min(available.end),
                };
                let count: &mut u64 = counts.entry(log).or_default();
                *count = end.saturating_sub(available.start).max(*count);
            }
        }
        counts.into_values().fold(0, u64::saturating_add)
    }

    /// Replaces the promised lengths, and has the camps skip what was requested below them.
    pub fn set_promised_lengths(&mut self, peers: &mut Peers, lengths: BTreeMap<LogId, u64>) {
        let mut skipped = BTreeMap::<LinkId, Vec<Head>>::new();
        for (&log, &length) in &lengths {
            if let Some(request) = self.requests.get(&log)
                && self.promised_lengths.get(&log) < Some(&length)
                && (peers.get(request.link)).is_some_and(|peer| peer.kind != LinkKind::Mesh)
            {
                skipped
                    .entry(request.link)
                    .or_default()
                    .push(Head { log, length });
            }
        }
        for (link, heads) in skipped {
            peers.send(link, &HandoverMessage::Skip(heads).to_message());
        }
        self.promised_lengths = lengths;
        self.recheck_offers();
    }

    /// Whether a linked peer offers the entry `id`.
    pub fn is_offered(&self, id: EntryId) -> bool {
        let mut states = self
            .sessions
            .values()
            .filter_map(|session| session.logs.get(&id.log));
        states.any(|state| state.offer.contains(&id.index))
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
            session.wants.reset_failures();
            return;
        }
        session.wants.record_failure();
        for (log, request) in unmet {
            let offer = session
                .logs
                .get(&log)
                .filter(|_| request.is_offered_again)
                .map(|state| state.offer.clone());
            let mut indexes = ranges.remove(&log).or(offer).unwrap_or_default();
            if let Some(state) = session.logs.get(&log).filter(|_| !indexes.is_empty())
                && (request.is_offered_again || state.offer.end > request.end)
            {
                // A `Have` on the control lane can overtake this message.
                indexes.end = indexes.end.max(state.offer.end);
            }
            session.missing.remove(&log);
            session.record_offer(
                LogRange { log, indexes },
                now + compute_retry_delay(&session.wants),
            );
        }
        self.recheck_offers();
    }

    /// Requests the refused entries again at `now`, since the cause of their refusal may have ended.
    pub fn reset_retry_delays(&mut self, now: Duration) {
        for session in self.sessions.values_mut() {
            if session.wants.failure_count() > 0 {
                session.wants.reset_failures();
                session.request_at = session.request_at.min(now);
                for due_at in session.missing.values_mut() {
                    *due_at = now.min(*due_at);
                }
            }
        }
    }

    /// Records that a run which ends at `head` arrived on `link`, stored or not.
    pub fn record_received(&mut self, now: Duration, link: LinkId, head: Head, is_stored: bool) {
        let session = self.sessions.entry(link).or_default();
        session.wants.record_progress(now);
        let Some(state) = session.get_log(head.log) else {
            return;
        };
        state.record_stored(&(head.length.saturating_sub(1)..head.length));
        // A removed node repeats its upload, also after it has answered that it lacks the predecessors.
        if !is_stored && head.length > state.offer.end.max(state.refused_length) {
            state.refused_length = head.length;
            let range = LogRange {
                log: head.log,
                indexes: state.offer.start..head.length,
            };
            session.record_offer(range, now + compute_retry_delay(&session.wants));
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

    /// When a confirmer may ask a new link from a camp for a long tail. After a partition, the camp's
    /// hub usually offers the same tail a moment later, over a much faster link.
    fn find_long_tail_time(
        &self,
        now: Duration,
        peers: &Peers,
        link: LinkId,
        local: &impl LocalLogs,
    ) -> Option<Duration> {
        let (peer, session) = (peers.get(link)?, self.sessions.get(&link)?);
        let time = peer.opened_at + LONG_TAIL_DELAY;
        if !self.is_confirmer || peer.kind == LinkKind::Mesh || now >= time {
            return None;
        }
        let count_missing = |log| {
            let offer = &session.logs.get(log)?.offer;
            offer
                .end
                .checked_sub(local.get_first_missing(log)?.max(offer.start))
        };
        let counts = session.missing.keys().filter_map(count_missing);
        (counts.fold(0, u64::saturating_add) >= LONG_TAIL_ENTRY_COUNT).then_some(time)
    }

    /// Asks the peer of `link` for the offered entries that no other peer is delivering.
    pub(super) fn request_missing(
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
        if peers.is_download_paused()
            || peers
                .get(link)
                .is_none_or(|peer| peer.access == Access::Unknown)
        {
            return Duration::MAX;
        }
        if now < request_at {
            return request_at;
        }
        if let Some(time) = self.find_long_tail_time(now, peers, link, local) {
            return time;
        }
        let Some(mut session) = self.sessions.remove(&link) else {
            return Duration::MAX;
        };
        let sequence = session.want_count + 1;
        let is_mesh = (peers.get(link)).is_some_and(|peer| peer.kind == LinkKind::Mesh);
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
                Some(request) if peers.get(request.link).is_some_and(|peer| peer.is_silent) => {}
                Some(request) => {
                    let other = self.sessions.get(&request.link);
                    let deadline =
                        other.and_then(|other| get_failover_time(&other.wants, peers, link));
                    ready_at = ready_at.max(deadline.unwrap_or(now));
                }
                None => {}
            }
            if let Some(length) = self.promised_lengths.get(log).filter(|_| !is_mesh) {
                start = start.max(*length);
            }
            let end = offer.end;
            if now < ready_at {
                request_at = request_at.min(ready_at);
            } else if (offer.start..end).contains(&start) {
                ranges.push(LogRange {
                    log: *log,
                    indexes: start..end,
                });
                self.requests.insert(
                    *log,
                    Request {
                        link,
                        sequence,
                        end,
                        is_offered_again: false,
                    },
                );
            }
            true
        });
        session.request_at = request_at;
        if !ranges.is_empty() {
            session.want_count = sequence;
            session.wants.start_request(now, link);
            peers.send(link, &Message::Want { sequence, ranges });
        }
        self.sessions.insert(link, session);
        request_at
    }
}

/// When the peer of `link` is asked for entries that the source of `wants` has yet to deliver. Unless it is
/// nearer, the links may share their bottleneck, so a second copy would only delay the message that is arriving.
fn get_failover_time(wants: &RequestTracker, peers: &Peers, link: LinkId) -> Option<Duration> {
    let (source, candidate) = (peers.get(wants.source()?)?, peers.get(link)?);
    let is_nearer = (candidate.estimate.is_local() && !source.estimate.is_local())
        || (candidate.kind == LinkKind::Mesh && source.kind != LinkKind::Mesh);
    match is_nearer || source.access != Access::Member {
        true => wants.get_failover_deadline(peers, STALL_TIMEOUT),
        false => wants.get_deadline(peers, STALL_TIMEOUT),
    }
}

fn compute_retry_delay(wants: &RequestTracker) -> Duration {
    let doubling_count = wants.failure_count().checked_sub(1);
    doubling_count.map_or(Duration::ZERO, |count| RETRY_DELAY.compute_delay(count))
}
