//! Omits other nodes' backlogs from the view's target until they are confirmed.
//!
//! A write follows everything that its node has shown, so it would otherwise wait for the upload of a backlog that its node
//! only relays. A hub would execute each entry again after every checkpoint. See `journal/merge/hidden-backlogs.md`.

use std::collections::BTreeMap;

use kumo_log::{LogId, Payload, PublicKey};
use kumo_order::{NewEntries, TailSnapshot};

use crate::Application;

/// This many entry bytes count as one entry, so that large values form a backlog too.
const BYTES_PER_ENTRY: u64 = 256;
/// A log's fresh writes are at most the size of a backlog divided by this.
const FRESH_SIZE_DIVISOR: u64 = 4;
/// Hidden entries are searched for urgent operations in slices of this length.
const SCAN_ENTRY_COUNT: u64 = 1024;

/// Which backlogs a view omits while they are unconfirmed. It never omits an entry that it has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BacklogFilter {
    /// The entries of this key are always shown, with their dependencies.
    pub own_key: PublicKey,
    /// Set on a device, whose clerks must see what their neighbors write. It hides only logs whose next entry has an earlier
    /// timestamp than this, and nothing once it holds a hidden urgent operation or a new anchor.
    pub max_timestamp_ms: Option<i64>,
}

/// The part of a target that is shown.
pub(super) struct ShownTarget {
    pub snapshot: TailSnapshot,
    /// The held entries that `snapshot` omits. There is at least one.
    pub hidden_count: u64,
}

#[derive(Default)]
pub(super) struct HiddenBacklogs {
    /// Each log is hidden until it is confirmed up to this length, so that no small rest counts as fresh writes.
    ends: BTreeMap<LogId, u64>,
    /// The length up to which each hidden log is known to have no urgent operation.
    scanned_lengths: BTreeMap<LogId, u64>,
}

impl HiddenBacklogs {
    /// Returns `base` with the checkpoints and the fresh writes of `target`, or `None` if all of `target` is to be shown.
    /// `base` has everything that was shown. New entries form a backlog from `min_entry_count` on, which counts only
    /// those past `uploaded_lengths`.
    pub fn select_shown(
        &mut self,
        application: &dyn Application,
        filter: Option<BacklogFilter>,
        uploaded_lengths: &BTreeMap<LogId, u64>,
        (base, target): (&TailSnapshot, &TailSnapshot),
        min_entry_count: u64,
    ) -> Option<ShownTarget> {
        let Self {
            ends,
            scanned_lengths,
        } = std::mem::take(self);
        let filter = filter.filter(|_| !target.has_staged_writes())?;
        let is_device = filter.max_timestamp_ms.is_some();
        if is_device && target.has_new_anchor(base) {
            return None;
        }
        let (own, foreign): (Vec<_>, Vec<_>) =
            (target.iter_new_entries(base)).partition(|new| new.writer == filter.own_key);
        let is_recent = |new: &&NewEntries| {
            filter.max_timestamp_ms.is_some_and(|max_timestamp_ms| {
                let start = new.indexes.start;
                let slice = target.load_slice(&new.log, start..start + 1).ok().flatten();
                slice.is_none_or(|slice| slice.entries.get(0).timestamp_ms >= max_timestamp_ms)
            })
        };
        let (recent, earlier): (Vec<_>, Vec<_>) = foreign.iter().partition(is_recent);
        let compute_size =
            |new: &NewEntries, start: u64| match new.indexes.end.saturating_sub(start) {
                count if count == 0 || count >= min_entry_count => count,
                count => count.max(
                    target.count_run_bytes(new.slot, start..new.indexes.end) / BYTES_PER_ENTRY,
                ),
            };
        let mut total_size = 0;
        earlier.iter().find(|new| {
            let uploaded_length = uploaded_lengths.get(&new.log).copied().unwrap_or(0);
            total_size += compute_size(new, new.indexes.start.max(uploaded_length));
            total_size >= min_entry_count
        })?;

        let is_hidden = |new: &NewEntries| ends.get(&new.log) > Some(&new.indexes.start);
        let candidates = earlier.iter().filter(|new| !is_hidden(new));
        let mut sizes =
            Vec::from_iter(candidates.map(|new| (compute_size(new, new.indexes.start), new.log)));
        sizes.sort_unstable();
        let mut fresh_size = 0;
        let fresh = sizes.into_iter().map_while(|(size, log)| {
            fresh_size += size;
            (size <= min_entry_count / FRESH_SIZE_DIVISOR && fresh_size < min_entry_count)
                .then_some(log)
        });
        let logs = Vec::from_iter(own.iter().chain(recent).map(|new| new.log).chain(fresh));
        let mut snapshot = base.with_checkpoints(target.chain(), target)?;
        // The round with the whole target meets the same error, and reports it.
        snapshot.add_entries(target, &logs).ok()?;

        let count_hidden = |new: &NewEntries| {
            new.indexes.start + new.held_count - snapshot.get_held_length(&new.log)
        };
        if own.iter().any(|new| count_hidden(new) > 0) {
            return None;
        }
        let mut hidden_count = 0;
        for new in &foreign {
            if let count @ 1.. = count_hidden(new) {
                hidden_count += count;
                if is_device {
                    let end = new.indexes.start + new.held_count;
                    let start = (end - count)
                        .max(scanned_lengths.get(&new.log).map_or(0, |length| *length));
                    if has_urgent_operation(application, target, &new.log, start..end) {
                        return None;
                    }
                    self.scanned_lengths.insert(new.log, end);
                }
                let end = ends.get(&new.log).filter(|_| is_hidden(new));
                (self.ends).insert(new.log, *end.unwrap_or(&new.indexes.end));
            }
        }
        (hidden_count > 0).then_some(ShownTarget {
            snapshot,
            hidden_count,
        })
    }
}

/// Whether an entry of `log` at `indexes` is an urgent operation, such as a recall, or cannot be read.
fn has_urgent_operation(
    application: &dyn Application,
    target: &TailSnapshot,
    log: &LogId,
    indexes: std::ops::Range<u64>,
) -> bool {
    let is_urgent = |payload: Payload<'_>| matches!(payload, Payload::Operation { bytes, .. } if application.is_urgent_operation(bytes));
    (indexes.clone().step_by(SCAN_ENTRY_COUNT as usize)).any(|start| {
        let slice = target.load_slice(log, start..indexes.end.min(start + SCAN_ENTRY_COUNT));
        (slice.ok().flatten())
            .is_none_or(|slice| slice.entries.iter().any(|entry| is_urgent(entry.payload)))
    })
}
