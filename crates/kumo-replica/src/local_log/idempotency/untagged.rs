//! Retries of writes that a release before 0.3.0 saved. Their entries are **untagged**: only the writer's disk had the key.
//!
//! A disk that did not write such an entry cannot tell its retry from an equal, new write, so it refuses both. To find
//! those entries, it records which of its member's logs it has written or scanned.

use kumo_chain::{ChainState, get_birth_count, has_zero_birth_mark};
use kumo_log::{Head, LogHeader, LogId, PublicKey, codec};
use kumo_order::TailSnapshot;
use kumo_store::{RecordChange, Storage};
use kumo_view::tag_scan::TAGGED_PROTOCOL_VERSION;

use super::list_member_logs;
use crate::context::{records::RecordKind, storage::ChainStorage};

/// The keys of earlier releases expire after this period. Periods count from the upgrade, whose raise may end the first.
const LAST_PERIOD_INDEX: u64 = 2;

/// Whether a client may still retry a write that an earlier release saved in the database of `chain`.
pub(super) fn has_untagged_keys(chain: &ChainState) -> bool {
    let membership = chain.membership();
    membership.find_protocol_start(TAGGED_PROTOCOL_VERSION) != Some(0)
        && chain.get_periods_at(chain.checkpoint_count()).index() <= LAST_PERIOD_INDEX
}

/// Whether the new log with `header` needs a [mark](has_zero_birth_mark) in its nonce. That shows to a node which has
/// lost every record that the log has no untagged entry.
pub(crate) fn needs_tagged_mark(chain: &ChainState, header: &LogHeader) -> bool {
    has_untagged_keys(chain) && get_birth_count(header) == 0 && !has_zero_birth_mark(header)
}

/// The number of entries of `log` that this disk has written or scanned.
pub(super) fn get_known_length(storage: &Storage, log: LogId) -> u64 {
    RecordKind::KnownLog.read(storage, &log.0).unwrap_or(0)
}

pub(super) fn build_known_record(end: Head) -> RecordChange {
    RecordChange::put(
        &RecordKind::KnownLog.build_key(&end.log.0),
        codec::encode(&end.length),
    )
}

/// The ends of the logs of `member` in `tail` that may have untagged entries which this disk does not know.
pub(super) fn list_unknown_ends(
    storage: &Storage,
    tail: &TailSnapshot,
    member: PublicKey,
) -> Vec<Head> {
    if !has_untagged_keys(tail.chain()) {
        return Vec::new();
    }
    (list_member_logs(tail, member).into_iter())
        .map(|range| Head {
            log: range.log,
            length: range.indexes.end,
        })
        .filter(|end| get_known_length(storage, end.log) < end.length)
        .filter(|end| {
            !(tail.find_header(&end.log)).is_some_and(|header| has_zero_birth_mark(&header))
        })
        .collect()
}

/// The record to store with the entries that this process appends after `head`.
pub(crate) fn build_log_start_record(chain: &ChainState, head: Head) -> Option<RecordChange> {
    (head.length == 0 && has_untagged_keys(chain)).then(|| {
        build_known_record(Head {
            length: u64::MAX,
            ..head
        })
    })
}

/// At a start, counts the entries that an earlier release left on this disk as known, or deletes the expired records.
pub(crate) fn update_known_logs(storage: &mut ChainStorage, member: PublicKey) {
    let records = RecordKind::KnownLog.read_all::<u64>(storage);
    let changes = if !has_untagged_keys(storage.chain()) {
        Vec::from_iter(records.iter().map(|(key, _)| RecordChange::delete(key)))
    } else if records.is_empty() && RecordKind::LastLog.is_present(storage) {
        let ends = list_unknown_ends(storage, storage.graph().tail(), member);
        ends.into_iter().map(build_known_record).collect()
    } else {
        Vec::new()
    };
    if !changes.is_empty()
        && let Err(error) = storage.change_records(changes)
    {
        tracing::warn!("cannot record the logs that this disk has written: {error}");
    }
}
