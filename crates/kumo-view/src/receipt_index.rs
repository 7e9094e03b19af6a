//! Rows that map a confirmed entry's id to its position and outcome. They are local to a node.
//!
//! ```text
//! key    0xf8, 16-byte log id, 8-byte big-endian index after the row's last entry
//! value  varint entry count, then for each entry: varint position delta, 1-byte outcome code
//! ```

use std::ops::{ControlFlow, Range};

use kumo_log::{DecodeError, EntryId, LogId, codec};
use serde::{Deserialize, Serialize};

use crate::{
    OutcomeCode, Rows, ViewError,
    execution::OrderedBatch,
    rows::{Layer, RECEIPT_PREFIX},
};

const MAX_ROW_ENTRIES: usize = 1024;

/// Where a confirmed entry is, and what the view did with it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfirmedOutcome {
    /// The entry's position in the order.
    pub position: u64,
    /// Its outcome.
    pub outcome: OutcomeCode,
}

fn encode_key(log: LogId, end: u64) -> [u8; 25] {
    let mut key = [RECEIPT_PREFIX; 25];
    key[1..17].copy_from_slice(&log.0);
    key[17..].copy_from_slice(&end.to_be_bytes());
    key
}

/// Returns the rows for every entry of `batch`, given their `outcomes` by position.
pub(crate) fn index_batch(batch: &OrderedBatch, outcomes: &[OutcomeCode]) -> Layer {
    let mut slice_indexes: Vec<_> = (0..batch.slices.len()).collect();
    slice_indexes
        .sort_unstable_by_key(|&index| (batch.slices[index].log, batch.slices[index].start));
    let mut slice_starts = vec![0; batch.slices.len()];
    let mut entry_count = 0;
    for &index in &slice_indexes {
        slice_starts[index] = entry_count;
        entry_count += batch.slices[index].entries.len();
    }
    let mut offsets_by_id = vec![0_u32; entry_count];
    for (batch_offset, &kumo_order::EntryLocation { slice, offset }) in
        batch.order.iter().enumerate()
    {
        offsets_by_id[slice_starts[slice as usize] + offset as usize] = batch_offset as u32;
    }
    let mut layer = Layer::default();
    let get_log = |index: &usize| batch.slices[*index].log;
    for group in slice_indexes.chunk_by(|a, b| get_log(a) == get_log(b)) {
        let first = batch.slices[group[0]].get_id(0);
        let count = (batch.slices[group[group.len() - 1]].end() - first.index) as usize;
        let offsets = offsets_by_id[slice_starts[group[0]]..][..count].iter();
        let items = offsets.map(|&offset| ConfirmedOutcome {
            position: batch.start + u64::from(offset),
            outcome: outcomes[offset as usize],
        });
        push_rows(&mut layer, first, items);
    }
    layer
}

/// Appends the rows for consecutive entries of one log, the first of which is `first`.
pub(crate) fn push_rows(
    layer: &mut Layer,
    first: EntryId,
    mut items: impl ExactSizeIterator<Item = ConfirmedOutcome>,
) {
    let (mut end, mut value) = (first.index, Vec::new());
    while let count @ 1.. = items.len().min(MAX_ROW_ENTRIES) {
        value.clear();
        codec::write_varint(&mut value, count as u64);
        let mut previous_position = 0;
        for item in items.by_ref().take(count) {
            codec::write_varint(&mut value, item.position.wrapping_sub(previous_position));
            value.push(item.outcome.0);
            previous_position = item.position;
        }
        end += count as u64;
        layer.push(&encode_key(first.log, end), Some(&value));
    }
}

/// Returns the outcome of each entry of `log` in `indexes` that `rows` has one for.
pub(crate) fn read_outcomes(
    rows: &dyn Rows,
    log: LogId,
    indexes: Range<u64>,
) -> Result<Vec<Option<ConfirmedOutcome>>, ViewError> {
    let mut found = vec![None; indexes.end.saturating_sub(indexes.start) as usize];
    if found.is_empty() {
        return Ok(found);
    }
    let start = encode_key(log, indexes.start + 1);
    let end = encode_key(log, indexes.end.saturating_add(MAX_ROW_ENTRIES as u64));
    let (mut missing_count, mut result) = (found.len(), Ok(()));
    rows.scan(&start, Some(&end), &mut |key, value| {
        result = decode_row(key, value, |index, item| {
            if indexes.contains(&index) {
                let previous = found[(index - indexes.start) as usize].replace(item);
                missing_count -= usize::from(previous.is_none());
            }
        });
        match result.is_ok() && missing_count > 0 {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        }
    })?;
    result?;
    Ok(found)
}

/// Returns the deletions of the rows whose entries are all before `position`, except those of the logs
/// that `is_kept` accepts.
pub(crate) fn prune_rows(
    rows: &dyn Rows,
    position: u64,
    is_kept: impl Fn(&LogId) -> bool,
) -> Result<Layer, ViewError> {
    let mut layer = Layer::default();
    let end = [RECEIPT_PREFIX + 1];
    rows.scan(&[RECEIPT_PREFIX], Some(&end), &mut |key, value| {
        let mut is_old = true;
        let _ = decode_row(key, value, |_, item| is_old &= item.position < position);
        if is_old && !decode_key(key).is_ok_and(|(log, _)| is_kept(&log)) {
            layer.push(key, None);
        }
        ControlFlow::Continue(())
    })?;
    Ok(layer)
}

/// Whether a row has an entry before `position`.
pub(crate) fn starts_before(key: &[u8], value: &[u8], position: u64) -> bool {
    let mut is_before = false;
    let _ = decode_row(key, value, |_, item| is_before |= item.position < position);
    is_before
}

/// Returns the log and the end index of a row.
pub(crate) fn decode_key(mut key: &[u8]) -> Result<(LogId, u64), DecodeError> {
    codec::read_byte(&mut key)?;
    let log = LogId(codec::read_array(&mut key)?);
    Ok((log, u64::from_be_bytes(codec::read_array(&mut key)?)))
}

fn decode_row(
    key: &[u8],
    mut value: &[u8],
    mut visit: impl FnMut(u64, ConfirmedOutcome),
) -> Result<(), DecodeError> {
    let (_, end) = decode_key(key)?;
    let start = end.checked_sub(codec::read_varint(&mut value)?);
    let mut position = 0_u64;
    for index in start.ok_or(DecodeError::Invalid("receipt row"))?..end {
        position = position.wrapping_add(codec::read_varint(&mut value)?);
        let outcome = OutcomeCode(codec::read_byte(&mut value)?);
        visit(index, ConfirmedOutcome { position, outcome });
    }
    Ok(())
}
