//! Fetching the positions and outcomes of entries that a snapshot skipped.
//!
//! A device needs those of its own entries, for their receipts. A confirmer needs all, because it serves
//! the whole history and answers the devices. No progress is stored: after a start or an installation, a
//! background scan finds what the view lacks.

use std::time::Duration;

use kumo_chain::ChainState;
use kumo_log::{DecodeError, Domain, EntryId, LogId, PublicKey, codec};
use kumo_sync::{
    replication::{Access, LogRange},
    snapshot::{SnapshotMessage, send_message},
    topology::LinkId,
};
use kumo_view::{ConfirmedOutcome, OutcomeCode, ViewError, ViewKind, ViewReader};

use crate::Replica;

/// Outcomes are checked and requested in aligned pages of the size of the view's rows, so that an
/// imported row never replaces a longer one.
const PAGE_ENTRIES: u64 = 1024;
const MAX_REQUEST_ENTRIES: u64 = 128 * PAGE_ENTRIES;
const MAX_REQUEST_RANGES: usize = 1024;
/// The most pages that one job checks, so that other jobs get their turn.
const MAX_SCANNED_PAGES: usize = 4096;
const MAX_FORWARDING_HOPS: usize = 16;
/// The most requests of peers that wait for a job. Further ones are dropped, and repeated.
const MAX_PENDING_REPLIES: usize = 64;
/// The delay before a request is repeated. It doubles with each attempt.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a jump keeps the old view, whose receipts are tentative, while the outcomes are fetched.
const MAX_INSTALLATION_DELAY: Duration = Duration::from_secs(5);

/// How long a confirmer asks in vain before it recomputes the outcomes from its history.
const REPLAY_DELAY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct OutcomeRepair {
    /// The next entry to check, while a scan is in progress.
    cursor: Option<EntryId>,
    /// The view's store generation, and whether the node was a confirmer, when the last scan began.
    scanned_state: Option<(u64, bool)>,
    is_scanning: bool,
    missing: Vec<LogRange>,
    request_at: Duration,
    attempt_count: u32,
    install_at: Duration,
    /// When outcomes last arrived, or none were missing.
    progressed_at: Duration,
    pending_reply_count: usize,
}

impl OutcomeRepair {
    pub fn describe_problem(&self) -> Option<String> {
        let entry_count: u64 = self
            .missing
            .iter()
            .map(|range| range.indexes.end - range.indexes.start)
            .sum();
        (entry_count > 0).then(|| format!("the outcomes of {entry_count} confirmed entries were skipped by a snapshot, and are fetched from a confirmer"))
    }

    fn add_missing(&mut self, ranges: Vec<LogRange>) {
        self.missing.extend(ranges);
        (self.request_at, self.attempt_count) = (Duration::ZERO, 0);
    }
}

impl Replica {
    /// Requests the outcomes of this node's entries that `chain` confirms and the published view does not.
    pub(super) fn request_skipped_outcomes(&mut self, chain: &ChainState) {
        let Some(view) = self.view.read(ViewKind::Latest) else {
            return;
        };
        let own_logs = chain
            .logs()
            .iter()
            .filter(|(_, state)| state.header.writer == self.key);
        let ranges = own_logs.map(|(log, state)| LogRange {
            log: *log,
            indexes: view.chain().get_log_length(log)..state.length.min(view.get_log_length(log)),
        });
        let ranges: Vec<_> = ranges.filter(|range| !range.indexes.is_empty()).collect();
        if !ranges.is_empty() {
            self.snapshots.outcomes.add_missing(ranges);
            self.snapshots.outcomes.install_at = self.now() + MAX_INSTALLATION_DELAY;
        }
    }

    pub(super) fn is_waiting_for_outcomes(&mut self) -> bool {
        !self.snapshots.outcomes.missing.is_empty()
            && !self.is_due(self.snapshots.outcomes.install_at)
    }

    pub(super) fn advance_outcome_repair(&mut self) {
        // Only a node with a snapshot has skipped or pruned anything.
        if self.snapshots.committed.is_none() {
            return;
        }
        let is_confirmer = self.is_confirmer_key(&self.key);
        let state = self
            .view
            .get_store_generation()
            .map(|generation| (generation, is_confirmer));
        let repair = &mut self.snapshots.outcomes;
        if std::mem::replace(&mut repair.scanned_state, state) != state {
            repair.cursor = Some(EntryId {
                log: LogId::default(),
                index: 0,
            });
        }
        if repair.missing.is_empty() {
            repair.progressed_at = self.time.monotonic;
            return self.start_outcome_scan((!is_confirmer).then_some(self.key));
        }
        let replay_at = repair.progressed_at + REPLAY_DELAY;
        if is_confirmer && self.is_due(replay_at) && self.find_missing_history().is_none() {
            tracing::warn!("no confirmer supplies the skipped outcomes; replaying the history");
            self.view.replay_history();
            (
                self.snapshots.outcomes.missing,
                self.snapshots.outcomes.cursor,
            ) = (Vec::new(), None);
        } else {
            self.send_outcome_request();
        }
    }

    fn start_outcome_scan(&mut self, writer: Option<PublicKey>) {
        let repair = &mut self.snapshots.outcomes;
        if repair.is_scanning || repair.cursor.is_none() {
            return;
        }
        let Some(view) = self.view.read(ViewKind::Confirmed) else {
            return;
        };
        let Some(cursor) = repair.cursor.take() else {
            return;
        };
        repair.is_scanning = true;
        self.start_job(
            move || find_missing_pages(&view, writer, cursor),
            |replica, (missing, next)| {
                let repair = &mut replica.snapshots.outcomes;
                repair.is_scanning = false;
                repair.cursor = repair.cursor.or(next);
                repair.add_missing(missing);
            },
        );
    }

    /// Asks the confirmers that this node is linked to in turn, or else its route to them.
    fn send_outcome_request(&mut self) {
        if !self.is_due(self.snapshots.outcomes.request_at) {
            return;
        }
        let attempt_count = self.snapshots.outcomes.attempt_count;
        let Some(link) = self.select_outcome_source(attempt_count as usize) else {
            return;
        };
        let repair = &mut self.snapshots.outcomes;
        let ranges = limit_ranges(&repair.missing);
        let timeout = REQUEST_TIMEOUT * (1 << attempt_count.min(8));
        let request_at = self.time.monotonic + timeout.min(MAX_REQUEST_TIMEOUT);
        (repair.request_at, repair.attempt_count) = (request_at, attempt_count + 1);
        send_message(
            &mut self.peers,
            link,
            SnapshotMessage::OutcomeRequest {
                return_path: Vec::new(),
                ranges,
            },
        );
        self.wake_at(request_at);
    }

    fn select_outcome_source(&self, attempt_count: usize) -> Option<LinkId> {
        let is_source = |link, key| self.is_confirmer_key(key) || self.peers.is_upward(link);
        let sources = self
            .peers
            .iter()
            .filter(|(link, peer)| is_source(*link, &peer.key));
        let links: Vec<_> = sources.map(|(link, _)| link).collect();
        links.get(attempt_count.checked_rem(links.len())?).copied()
    }

    pub(super) fn handle_outcome_request(
        &mut self,
        link: LinkId,
        mut return_path: Vec<u64>,
        ranges: Vec<LogRange>,
    ) {
        let ranges = limit_ranges(&ranges);
        if return_path.len() >= MAX_FORWARDING_HOPS {
            return;
        }
        if !self.is_confirmer_key(&self.key) {
            return_path.push(link.0);
            if let Some(source) = self
                .select_outcome_source(0)
                .filter(|source| *source != link)
            {
                send_message(
                    &mut self.peers,
                    source,
                    SnapshotMessage::OutcomeRequest {
                        return_path,
                        ranges,
                    },
                );
            }
            return;
        }
        let has_room = self.snapshots.outcomes.pending_reply_count < MAX_PENDING_REPLIES;
        let Some(view) = self.view.read(ViewKind::Confirmed).filter(|_| has_room) else {
            return;
        };
        self.snapshots.outcomes.pending_reply_count += 1;
        self.start_job(
            move || encode_outcomes(&view, &ranges),
            move |replica, outcomes| {
                replica.snapshots.outcomes.pending_reply_count -= 1;
                let signature = replica.config.keypair.sign(
                    Domain::Outcomes,
                    &replica.config.database,
                    &outcomes,
                );
                let (signer, outcomes) = (replica.key, outcomes.into());
                replica.send_outcome_reply(
                    link,
                    SnapshotMessage::OutcomeReply {
                        return_path,
                        signer,
                        outcomes,
                        signature,
                    },
                );
            },
        );
    }

    /// Drops the reply if the peer is no member, or the link's queue holds many already.
    fn send_outcome_reply(&mut self, link: LinkId, reply: SnapshotMessage) {
        if self
            .peers
            .get(link)
            .is_some_and(|peer| peer.access == Access::Member && peer.has_reply_capacity())
        {
            send_message(&mut self.peers, link, reply);
        }
    }

    pub(super) fn handle_outcome_reply(&mut self, mut reply: SnapshotMessage) {
        let SnapshotMessage::OutcomeReply {
            return_path,
            signer,
            outcomes,
            signature,
        } = &mut reply
        else {
            return;
        };
        // `return_path` is not signed, so its length bounds how often a replayed reply is forwarded.
        if return_path.len() < MAX_FORWARDING_HOPS
            && self.is_confirmer_key(signer)
            && signer.verify(Domain::Outcomes, &self.config.database, outcomes, signature)
        {
            match return_path.pop().map(LinkId) {
                Some(link) if self.can_forward_outcomes(link, outcomes) => {
                    self.send_outcome_reply(link, reply)
                }
                Some(_) => {}
                None => self.import_outcomes(outcomes),
            }
        }
    }

    /// Whether this node knows the members at the position of every encoded outcome.
    fn can_forward_outcomes(&self, link: LinkId, mut input: &[u8]) -> bool {
        let chain = self.storage.chain();
        let version = self.member_updates.get_version(chain);
        let known_length = (self.snapshots.iter_disclosable(link, version))
            .map(|snapshot| snapshot.manifest.confirmed_length)
            .fold(chain.map_or(0, ChainState::confirmed_length), u64::max);
        std::iter::from_fn(|| decode_outcomes(&mut input).ok())
            .flat_map(|(_, outcomes)| outcomes)
            .all(|outcome| outcome.position < known_length)
    }

    fn import_outcomes(&mut self, mut input: &[u8]) {
        let repair = &mut self.snapshots.outcomes;
        while let Ok((first, outcomes)) = decode_outcomes(&mut input) {
            let mut ranges = repair.missing.iter_mut();
            let Some(range) =
                ranges.find(|range| (range.log, range.indexes.start) == (first.log, first.index))
            else {
                continue;
            };
            range.indexes.start += outcomes.len() as u64;
            self.view.import_outcomes(first, outcomes);
            repair.progressed_at = self.time.monotonic;
            // The confirmer that answered is asked again at once.
            if std::mem::take(&mut repair.request_at) > Duration::ZERO {
                repair.attempt_count = repair.attempt_count.saturating_sub(1);
            }
        }
        repair.missing.retain(|range| !range.indexes.is_empty());
    }
}

/// The prefix of `ranges` that fits one request.
fn limit_ranges(ranges: &[LogRange]) -> Vec<LogRange> {
    let mut remaining_count = MAX_REQUEST_ENTRIES;
    let limit = |LogRange { log, indexes }: &LogRange| {
        let count = indexes
            .end
            .saturating_sub(indexes.start)
            .min(remaining_count / PAGE_ENTRIES * PAGE_ENTRIES);
        remaining_count -= count;
        (count > 0).then(|| LogRange {
            log: *log,
            indexes: indexes.start..indexes.start + count,
        })
    };
    ranges
        .iter()
        .take(MAX_REQUEST_RANGES)
        .map_while(limit)
        .collect()
}

/// Checks the logs of `writer`, or all, from `cursor` on. Returns the pages that lack an outcome, and
/// the next cursor.
fn find_missing_pages(
    view: &ViewReader,
    writer: Option<PublicKey>,
    cursor: EntryId,
) -> (Vec<LogRange>, Option<EntryId>) {
    let logs = view.chain().logs().range(cursor.log..);
    let logs = logs.filter(|(_, state)| writer.is_none_or(|writer| writer == state.header.writer));
    let mut pages = logs.flat_map(|(&log, state)| {
        let first_index = if log == cursor.log { cursor.index } else { 0 };
        let starts = (first_index..state.length).step_by(PAGE_ENTRIES as usize);
        starts.map(move |start| LogRange {
            log,
            indexes: start..state.length.min(start + PAGE_ENTRIES),
        })
    });
    let mut missing: Vec<LogRange> = Vec::new();
    for page in pages.by_ref().take(MAX_SCANNED_PAGES) {
        if !matches!(
            view.read_outcomes(page.log, page.indexes.clone()),
            Err(ViewError::Pruned(_))
        ) {
            continue;
        }
        match missing
            .last_mut()
            .filter(|last| (last.log, last.indexes.end) == (page.log, page.indexes.start))
        {
            Some(last) => last.indexes.end = page.indexes.end,
            None => missing.push(page),
        }
    }
    (
        missing,
        pages.next().map(|page| EntryId {
            log: page.log,
            index: page.indexes.start,
        }),
    )
}

/// Encodes each of `ranges` that `view` has completely: its first entry and its length, then the
/// position difference and the outcome of each entry.
fn encode_outcomes(view: &ViewReader, ranges: &[LogRange]) -> Vec<u8> {
    let mut output = Vec::new();
    for LogRange { log, indexes } in ranges {
        let outcomes = view
            .read_outcomes(*log, indexes.clone())
            .unwrap_or_default();
        if outcomes.len() as u64 != indexes.end - indexes.start {
            continue;
        }
        output.extend(codec::encode(&(log, indexes.start, outcomes.len() as u64)));
        let mut previous_position = 0;
        for ConfirmedOutcome { position, outcome } in outcomes {
            codec::write_varint(&mut output, position.wrapping_sub(previous_position));
            output.push(outcome.0);
            previous_position = position;
        }
    }
    output
}

fn decode_outcomes(input: &mut &[u8]) -> Result<(EntryId, Vec<ConfirmedOutcome>), DecodeError> {
    let (log, index, count);
    ((log, index, count), *input) = codec::decode_prefix("outcome range", input)?;
    let mut position = 0_u64;
    let outcomes = (0..codec::check_limit("outcome_count", count, input.len())?).map(|_| {
        position = position.wrapping_add(codec::read_varint(input)?);
        Ok(ConfirmedOutcome {
            position,
            outcome: OutcomeCode(codec::read_byte(input)?),
        })
    });
    Ok((
        EntryId { log, index },
        outcomes.collect::<Result<_, DecodeError>>()?,
    ))
}
