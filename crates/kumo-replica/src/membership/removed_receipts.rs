//! The final receipts of a removed node, which gets no checkpoint that would show them.

use std::{collections::BTreeSet, sync::Arc};

use kumo_log::{EntryId, Hash, Head, LogId, PublicKey, codec};
use kumo_store::{HistoryReader, Storage};
use kumo_sync::replication::LogRange;
use kumo_view::{ReportedOutcomes, ViewHandle, ViewReader};

use crate::{
    context::{Context, jobs::OutcomePage, records::RecordKind},
    membership::signed_revocation::{find_confirmed_hash, find_stored_hash},
};

/// The most logs and the most outcomes in one answer.
const MAX_RANGE_COUNT: usize = 256;
const MAX_OUTCOME_COUNT: u64 = 16_384;
const RECORD_SUFFIX: &[u8] = b"o";

/// The outcomes that this node has received since its removal.
#[derive(Default)]
pub(super) struct RemovedReceipts {
    outcomes: ReportedOutcomes,
    /// The own logs of which a clone's branch is confirmed.
    lost_logs: BTreeSet<LogId>,
    /// The storage sequence number of the record of `outcomes`, until that is durable and the view has them.
    pending_sequence: Option<u64>,
}

impl RemovedReceipts {
    pub fn open(storage: &Storage) -> Self {
        let outcomes: Option<ReportedOutcomes> =
            RecordKind::Revocation.read(storage, RECORD_SUFFIX);
        Self {
            pending_sequence: outcomes.is_some().then_some(0),
            outcomes: outcomes.unwrap_or_default(),
            ..Self::default()
        }
    }

    /// The own entries that have neither a checkpoint nor a reported outcome.
    pub fn list_missing_ranges(&self, Context { storage, env, .. }: &Context) -> Vec<LogRange> {
        let logs = storage
            .graph()
            .iter_logs()
            .filter(|(log, header, _)| header.writer == env.key() && !self.lost_logs.contains(log));
        logs.map(|(log, _, lengths)| LogRange {
            log,
            indexes: self.outcomes.get_end(log).max(lengths.confirmed)..lengths.stored,
        })
        .filter(|range| !range.indexes.is_empty())
        .take(MAX_RANGE_COUNT)
        .collect()
    }

    /// Stores the `pages` that describe this node's branches. Those that storage refuses are requested again.
    pub fn store_pages(&mut self, context: &mut Context, pages: Vec<OutcomePage>) {
        let mut outcomes = self.outcomes.clone();
        for (first, items, hash) in pages {
            let end = Head {
                log: first.log,
                length: first.index.saturating_add(items.len() as u64),
            };
            match find_stored_hash(&context.storage, end) {
                Some(own_hash) if own_hash != hash => drop(self.lost_logs.insert(end.log)),
                Some(_) if end.length > outcomes.get_end(end.log) => {
                    outcomes
                        .pages
                        .retain(|id, _| id.log != first.log || *id < first);
                    outcomes.pages.insert(first, Arc::new(items));
                }
                _ => {}
            }
        }
        self.store_outcomes(&mut context.storage, outcomes);
    }

    /// Gives `view` the outcomes once they are durable.
    pub fn publish_outcomes(&mut self, storage: &Storage, view: &ViewHandle) {
        if self
            .pending_sequence
            .take_if(|sequence| *sequence <= storage.durable_sequence())
            .is_some()
        {
            view.set_reported_outcomes(self.outcomes.clone());
        }
    }

    fn store_outcomes(&mut self, storage: &mut Storage, outcomes: ReportedOutcomes) {
        let key = RecordKind::Revocation.build_key(RECORD_SUFFIX);
        if outcomes != self.outcomes && storage.put_record(&key, codec::encode(&outcomes)).is_ok() {
            (self.outcomes, self.pending_sequence) = (outcomes, Some(storage.sequence()));
        }
    }
}

/// Reads the confirmed outcomes of the entries of `writer` in `ranges`.
pub(super) fn read_pages(
    history: &HistoryReader,
    reader: &ViewReader,
    writer: PublicKey,
    ranges: &[LogRange],
) -> Vec<OutcomePage> {
    let mut remaining_count = MAX_OUTCOME_COUNT;
    let read_page = |LogRange { log, indexes }: &LogRange| {
        let length = indexes
            .end
            .min(indexes.start.saturating_add(remaining_count));
        if indexes.start >= length.min(reader.get_log_length(log)) {
            return None;
        }
        let (end, hash): (Head, Hash) =
            find_confirmed_hash(history, reader.chain(), writer, Head { log: *log, length })
                .ok()??;
        let items = reader.read_outcomes(*log, indexes.start..end.length).ok()?;
        remaining_count -= items.len() as u64;
        Some((
            EntryId {
                log: *log,
                index: indexes.start,
            },
            items,
            hash,
        ))
    };
    ranges
        .iter()
        .take(MAX_RANGE_COUNT)
        .filter_map(read_page)
        .collect()
}
