//! Orders and verifies self-contained slices, such as the pack of a checkpoint.

use std::{collections::BTreeSet, convert::Infallible};

use kumo_chain::{ChainState, Checkpoint, Effect, LogUpdate};
use kumo_log::{EntryId, Head, LogHeader, LogId, Payload, Slice, extend_chain};

use crate::{
    merge::{EntrySource, LogRange, Merger},
    recovery::has_marker,
    waiver::collect_waived_logs,
};

/// Locates an entry in a list of slices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntryLocation {
    /// The index of the slice.
    pub slice: u32,
    /// The offset of the entry in that slice.
    pub offset: u32,
}

/// Why slices are not the valid content of a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SliceError {
    /// The slices are not exactly the new range of each log in the checkpoint.
    #[error("slices of checkpoint {0} do not match its logs")]
    Ranges(u64),
    /// The entries do not lead to the chain hash that the checkpoint pins.
    #[error("entries of log {0} do not match the chain hash in the checkpoint")]
    ChainHash(LogId),
    /// The entry's writer lacks the needed role, or the entry names a later checkpoint.
    #[error("entry {0} is not valid at its checkpoint_count")]
    InvalidEntry(EntryId),
    /// An entry depends on one that is not in its cut.
    #[error("a cut of checkpoint {0} is not causally closed")]
    NotClosed(u64),
    /// The effects are not those of the entries.
    #[error("effects of checkpoint {0} do not follow from its entries")]
    Effects(u64),
}

/// Reads slices, and treats `is_emitted_outside` as the state before them.
struct SliceSource<'a, F> {
    slices: &'a [Slice],
    is_emitted_outside: F,
}

impl<F: Fn(Head) -> bool> EntrySource for SliceSource<'_, F> {
    type Error = Infallible;

    #[inline]
    fn load_bytes(&mut self, key: u32, index: u64) -> Result<&[u8], Infallible> {
        let slice = &self.slices[key as usize];
        Ok(slice.entries.get_bytes((index - slice.start) as usize))
    }

    #[inline]
    fn is_emitted_outside(&self, head: Head) -> bool {
        (self.is_emitted_outside)(head)
    }
}

/// Orders `slices`, at most one per log, as one segment.
///
/// A dependency outside the slices counts as emitted. Any prefix of the result is a closed cut, and
/// ordering the prefix and the rest separately gives the same result. Entries on a dependency cycle,
/// which no node holds, are omitted.
pub fn order_segment(slices: &[Slice]) -> Vec<EntryLocation> {
    let ranges = (0..).zip(slices);
    let ranges = ranges.map(|(key, slice)| LogRange::new(slice.log, key, slice.start, slice.end()));
    let mut order = Vec::with_capacity(count_entries(slices));
    emit_ranges(slices, ranges.collect(), |_| true, &mut order);
    order
}

/// Orders the pack of `checkpoint` cut by cut. `slices` are sorted by log id.
pub fn order_checkpoint(checkpoint: &Checkpoint, slices: &[Slice]) -> Vec<EntryLocation> {
    if checkpoint.inner_cuts.is_empty() {
        return order_segment(slices);
    }
    emit_cuts(checkpoint, slices, None)
}

/// Checks that `slices` are the content of `checkpoint`, which follows `base`: their ranges and chain
/// hashes, their writers' roles, the closure of each cut, and the effects. The last three do not apply
/// to a [recovery](crate::recovery) checkpoint, whose entries follow another chain.
///
/// The caller checks `pack_hash`, and that `base.apply(checkpoint)` succeeds.
pub fn verify_slices(
    base: &ChainState,
    checkpoint: &Checkpoint,
    slices: &[Slice],
) -> Result<(), SliceError> {
    if slices.len() != checkpoint.logs.len() {
        return Err(SliceError::Ranges(checkpoint.index));
    }
    let base = &base.with_restored_logs(checkpoint);
    let is_recovery = has_marker(base, checkpoint);
    for (slice, update) in slices.iter().zip(&checkpoint.logs) {
        let header = find_header(base, update).ok_or(SliceError::Ranges(checkpoint.index))?;
        let (start, hash) = match base.logs().get(&update.log) {
            Some(state) => (state.length, state.hash),
            None => (0, header.initial_hash(base.database())),
        };
        if (slice.log, slice.start, slice.end()) != (update.log, start, update.length) {
            return Err(SliceError::Ranges(checkpoint.index));
        }
        if extend_chain(hash, &slice.entries) != update.hash {
            return Err(SliceError::ChainHash(update.log));
        }
        if is_recovery {
            continue;
        }
        for (offset, entry) in slice.entries.iter().enumerate() {
            let roles = base
                .membership()
                .get_roles_at(&header.writer, entry.checkpoint_count);
            if entry.checkpoint_count > checkpoint.index || !roles.permits(&entry.payload) {
                return Err(SliceError::InvalidEntry(slice.get_id(offset)));
            }
        }
    }
    if !is_recovery {
        return verify_cuts_and_effects(base, checkpoint, slices);
    }
    let is_ordered = order_checkpoint(checkpoint, slices).len() == count_entries(slices);
    is_ordered
        .then_some(())
        .ok_or(SliceError::NotClosed(checkpoint.index))
}

/// The part of [`verify_slices`] that remains for entries that a graph holds.
pub(crate) fn verify_cuts_and_effects(
    base: &ChainState,
    checkpoint: &Checkpoint,
    slices: &[Slice],
) -> Result<(), SliceError> {
    let mut order = emit_cuts(checkpoint, slices, Some((base, &BTreeSet::new())));
    // Finding waivers parses every entry, and nearly every checkpoint is closed without them.
    if order.len() != count_entries(slices) {
        let pairs = checkpoint.logs.iter().zip(slices);
        let pairs = pairs.filter_map(|(log, slice)| Some((find_header(base, log)?.writer, slice)));
        let waived_logs = collect_waived_logs(base, pairs);
        order = emit_cuts(checkpoint, slices, Some((base, &waived_logs)));
    }
    if order.len() != count_entries(slices) {
        return Err(SliceError::NotClosed(checkpoint.index));
    }
    if !base.verify_effects(
        iter_entries(base, &checkpoint.logs, slices, &order),
        &checkpoint.effects,
    ) {
        return Err(SliceError::Effects(checkpoint.index));
    }
    Ok(())
}

/// The effects of the entries at `order`. `slices` correspond to `logs`.
pub(crate) fn derive_effects(
    base: &ChainState,
    logs: &[LogUpdate],
    slices: &[Slice],
    order: &[EntryLocation],
) -> Vec<Effect> {
    base.derive_effects(iter_entries(base, logs, slices, order))
}

/// The entries at `order` that may have an effect, and possibly others, with their writers. `slices` correspond to `logs`.
fn iter_entries<'a>(
    base: &ChainState,
    logs: &[LogUpdate],
    slices: &'a [Slice],
    order: &[EntryLocation],
) -> impl Iterator<Item = (EntryId, kumo_log::PublicKey, kumo_log::Entry<'a>)> + Clone {
    // An operation has no effect. Reading a slice in sequence is several times faster than reading it in `order`.
    let find_relevant_header = |(log, Slice { entries, .. }): (_, &Slice)| {
        let is_operation =
            |offset| matches!(entries.get_payload(offset), Payload::Operation { .. });
        find_header(base, log).filter(|_| !(0..entries.len()).all(is_operation))
    };
    let headers = Vec::from_iter(logs.iter().zip(slices).map(find_relevant_header));
    order.iter().filter_map(move |location| {
        let (slice, offset) = (&slices[location.slice as usize], location.offset as usize);
        let writer = headers[location.slice as usize]?.writer;
        Some((slice.get_id(offset), writer, slice.entries.get(offset)))
    })
}

/// Whether the checkpoints of `chain` satisfy a dependency on `head`.
pub(crate) fn is_confirmed(chain: &ChainState, head: Head) -> bool {
    let state = chain.logs().get(&head.log);
    head.length == 0 || state.is_some_and(|state| state.is_closed || head.length <= state.length)
}

fn find_header(base: &ChainState, update: &LogUpdate) -> Option<LogHeader> {
    let state = base.logs().get(&update.log);
    state.map(|state| state.header).or(update.header)
}

fn count_entries(slices: &[Slice]) -> usize {
    slices.iter().map(|slice| slice.entries.len()).sum()
}

/// Emits each cut. With `base`, it stops at the first cut that has a dependency outside itself, the
/// earlier cuts, the chain of `base` and the waived logs of `base`.
fn emit_cuts(
    checkpoint: &Checkpoint,
    slices: &[Slice],
    base: Option<(&ChainState, &BTreeSet<LogId>)>,
) -> Vec<EntryLocation> {
    let find_slice = |log: &LogId| slices.binary_search_by_key(log, |slice| slice.log).ok();
    let last_cut: Vec<_> = slices
        .iter()
        .map(|slice| Head {
            log: slice.log,
            length: slice.end(),
        })
        .collect();
    let mut lengths: Vec<u64> = slices.iter().map(|slice| slice.start).collect();
    let mut order = Vec::with_capacity(count_entries(slices));
    let mut expected_count = 0;
    for cut in checkpoint.inner_cuts.iter().chain([&last_cut]) {
        let mut ranges = Vec::with_capacity(cut.len());
        for head in cut {
            let Some(key) = find_slice(&head.log) else {
                continue;
            };
            let (start, end) = (lengths[key], head.length.min(slices[key].end()));
            if start < end {
                ranges.push(LogRange::new(head.log, key as u32, start, end));
                expected_count += (end - start) as usize;
                lengths[key] = end;
            }
        }
        let is_emitted_outside = |head: Head| {
            base.is_none_or(|(base, waived_logs)| {
                find_slice(&head.log).is_some_and(|key| head.length <= lengths[key])
                    || is_confirmed(base, head)
                    || waived_logs.contains(&head.log)
// Only the leader, which held the entry, has to know a retired log.
|| (find_slice(&head.log).is_none() && !base.is_log_known(&head.log, 0))
            })
        };
        emit_ranges(slices, ranges, is_emitted_outside, &mut order);
        if order.len() != expected_count {
            break;
        }
    }
    order
}

fn emit_ranges(
    slices: &[Slice],
    ranges: Vec<LogRange>,
    is_emitted_outside: impl Fn(Head) -> bool,
    order: &mut Vec<EntryLocation>,
) {
    let mut source = SliceSource {
        slices,
        is_emitted_outside,
    };
    let Ok(mut merger) = Merger::new(ranges, &mut source);
    while let Ok(Some(item)) = merger.emit_next(&mut source) {
        order.push(EntryLocation {
            slice: item.key,
            offset: (item.index - slices[item.key as usize].start) as u32,
        });
    }
}
