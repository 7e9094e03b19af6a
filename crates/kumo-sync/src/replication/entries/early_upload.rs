//! The first batches on a new link to a confirmer, which are sent before the confirmer's request arrives.
//!
//! The link is idle for that round trip, so a batch that turns out to be useless delays little. Of a backlog, it has
//! only logs whose length at the confirmers is known: those not sent since the last request. See `journal/merge/failover.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use kumo_log::LogId;

use super::{EntryExchange, LocalLogs, coded_upload::MIN_STREAM_ENTRIES};
use crate::{
    replication::{Message, Peers},
    topology::LinkId,
};

/// The entry bytes of a plain batch, which compress to about one round trip of a satellite uplink.
const EARLY_BATCH_BYTES: usize = 192 << 10;
/// The same for all coded batches together.
const EARLY_CODED_BYTES: usize = 736 << 10;
/// Up to this many unconfirmed entries are sent again on a new link. The confirmer may lack them, and would then discard
/// each later push to their logs, and request it one round trip later.
const MAX_REPEATED_ENTRIES: u64 = 256;

/// How much of each log has reached the confirmers, across all links to them.
#[derive(Debug, Default)]
pub(super) struct UploadedLengths {
    by_log: BTreeMap<LogId, UploadedLength>,
    /// Whether the route to a majority leads through another device.
    is_relayed: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct UploadedLength {
    /// The first index of a confirmer's last request.
    stored: u64,
    /// The end of what was sent since. A part of that may be lost.
    sent: u64,
}

impl UploadedLengths {
    /// Once a relay is lost, its upload counts as sent, except for the logs that it would have sent last. A device that
    /// is downloading a snapshot has no checkpoint that shows how far that upload got.
    pub fn set_relayed(&mut self, is_relayed: bool, local: &impl LocalLogs) {
        if !std::mem::replace(&mut self.is_relayed, is_relayed) || is_relayed {
            return;
        }
        let mut logs = local.list_logs();
        logs.retain(|log| count_available(local, log) > MAX_REPEATED_ENTRIES);
        self.remove_confirmed(local);
        let last_logs = BTreeSet::from_iter(local.list_last_logs(&logs));
        for log in logs.into_iter().filter(|log| !last_logs.contains(log)) {
            self.by_log.entry(log).or_default().sent = local.get_available(&log).end;
        }
    }

    fn remove_confirmed(&mut self, local: &impl LocalLogs) {
        self.by_log.retain(|log, _| count_available(local, log) > 0);
    }

    pub fn record_request(&mut self, log: LogId, stored: u64, sent: u64) {
        self.by_log.insert(log, UploadedLength { stored, sent });
    }

    /// Records a batch that reduced the entries to send from `before` to `after`. Returns its entries.
    pub fn record_batch(
        &mut self,
        mut before: BTreeMap<LogId, Range<u64>>,
        after: &BTreeMap<LogId, Range<u64>>,
    ) -> BTreeMap<LogId, Range<u64>> {
        before.retain(|log, indexes| {
            indexes.end = after.get(log).map_or(indexes.end, |rest| rest.start);
            !indexes.is_empty()
        });
        for (log, indexes) in &before {
            self.by_log.entry(*log).or_default().sent = indexes.end;
        }
        before
    }

    /// Lists the entries that the confirmers are known to lack, or all if they are few, and forgets the confirmed logs.
    fn list_missing(&mut self, local: &impl LocalLogs) -> BTreeMap<LogId, Range<u64>> {
        self.remove_confirmed(local);
        let logs = local.list_logs();
        let entry_count: u64 = logs.iter().map(|log| count_available(local, log)).sum();
        let find_missing = |log| {
            let available = local.get_available(&log);
            let length = self.by_log.get(&log).copied().unwrap_or_default();
            let start = length.stored.max(available.start);
            let is_missing = length.sent <= start || entry_count <= MAX_REPEATED_ENTRIES;
            (is_missing && start < available.end).then_some((log, start..available.end))
        };
        logs.into_iter().filter_map(find_missing).collect()
    }
}

fn count_available(local: &impl LocalLogs, log: &LogId) -> u64 {
    let available = local.get_available(log);
    available.end - available.start
}

impl EntryExchange {
    /// Records that the new `link` leads from this device to a confirmer.
    pub fn add_uplink(&mut self, link: LinkId) {
        self.sessions.entry(link).or_default().is_uplink = true;
    }

    /// Whether `link` leads from this device to a confirmer.
    pub fn is_uplink(&self, link: LinkId) -> bool {
        (self.sessions.get(&link)).is_some_and(|session| session.is_uplink)
    }

    /// Sends the next early batch on an uplink whose backlog has just been announced.
    pub(super) fn send_early_batch(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        link: LinkId,
        local: &mut impl LocalLogs,
    ) {
        let (Some(session), Some(peer)) = (self.sessions.get_mut(&link), peers.get(link)) else {
            return;
        };
        if peer.status.is_some_and(|status| status.is_catching_up) {
            // The confirmer may not know this member yet, and then discards its batches.
            session.early_pending.clear();
            session.early_ranges.clear();
        }
        if !session.is_uplink || !session.is_sharing || session.upload.is_encoding() {
            return;
        }
        if session.unannounced.is_empty()
            && !std::mem::replace(&mut session.is_early_batch_past, true)
        {
            session.early_pending = self.uploaded_lengths.list_missing(local);
        }
        let missing = std::mem::take(&mut session.early_pending);
        let max_bytes = self.uplink_batch_size.limit_to_rate(EARLY_CODED_BYTES);
        let max_bytes = max_bytes.saturating_sub(session.upload.count_entry_bytes());
        if missing.is_empty() || max_bytes == 0 {
            return;
        }
        session.early_batch_count += 1;
        let (mut rest, upload) = (missing.clone(), &mut session.upload);
        let min_entry_count = self.min_stream_entries.unwrap_or(MIN_STREAM_ENTRIES);
        let limit =
            (self.uplink_batch_size).limit_to_rate(self.max_batch_bytes.unwrap_or(usize::MAX));
        if upload.is_preferred(now, peers, link, &rest, min_entry_count) {
            let may_split = self.uplink_batch_size.allows_split_runs();
            (self.encode_tasks).extend(upload.create_task(
                now,
                link,
                local,
                &mut rest,
                max_bytes.min(limit),
                may_split,
            ));
            if upload.is_encoding() {
                session.early_pending = rest.clone();
            }
        } else if session.early_batch_count == 1
            && let Some(batch) = local.take_batch(&mut rest, EARLY_BATCH_BYTES.min(limit))
        {
            peers.send(link, &Message::Batch(batch));
        }
        let sent = self.uploaded_lengths.record_batch(missing, &rest);
        (session.fresh_writes).record_bulk_batch(sent.keys().copied());
        session.has_uploaded |= !rest.is_empty();
        for (log, indexes) in sent {
            session
                .early_ranges
                .entry(log)
                .or_insert(indexes.clone())
                .end = indexes.end;
        }
    }
}
