//! A range of executed, unconfirmed entries in the form in which it is spilled.
//!
//! ```text
//! varint log count, then 16 bytes for each log id
//! varint entry count, then each entry's varint index in that list
//! rows by ascending key: key, value before the segment, varint write count,
//!                        then each write's varint entry offset and value
//! ```
//!
//! A key is a varint length and its bytes. A value is 0 for an absent row, or its varint length plus
//! one and its bytes. An uncached value before the segment is the varint [`ROW_HASH_TAG`] and its row's hash.

use hashbrown::HashMap;
use kumo_log::{
    DecodeError, LogId,
    codec::{read_array, read_bytes, read_varint, write_varint},
};

use super::window::{Version, Window};
use crate::{
    AdditiveHash,
    execution::{RowChanges, SlotTable},
};

/// Exceeds the length of every value.
const ROW_HASH_TAG: u64 = 1 << 32;

/// A decoded segment, which can be confirmed piece by piece or undone without running a rule.
pub(super) struct Segment {
    /// The log of each entry, as an index in `logs`.
    order: Vec<u32>,
    logs: Vec<LogId>,
    rows: Vec<u8>,
}

impl Segment {
    /// Removes the first `count` entries of `window`, which must then be compacted. Returns their encoding
    /// and their changes.
    ///
    /// The changes have every written row, even if it ends with its first value: confirming part of the
    /// segment changes the row below it.
    pub fn encode_prefix(window: &mut Window, count: usize) -> (Vec<u8>, RowChanges) {
        let mut output = Vec::new();
        write_order(&mut output, window.iter_logs().take(count));
        let mut writes = Vec::with_capacity(count);
        window.remove_prefix(count, |_, offset, version| {
            writes.push((offset as u32, *version))
        });
        let table = window.table();
        let writes = sort_writes(writes, table);
        let (mut changes, mut start) = (RowChanges::default(), 0);
        for group in writes.chunk_by(|a, b| a.1.slot == b.1.slot) {
            for index in start..start + group.len() {
                table.prefetch_keys(index, |index| Some(writes.get(index)?.1.slot));
            }
            start += group.len();
            let (first, last) = (group[0].1, group[group.len() - 1].1);
            let key = table.get_key(first.slot);
            write_varint(&mut output, key.len() as u64);
            output.extend_from_slice(key);
            match table.get_uncached_hash(first.before) {
                Some(hash) => {
                    write_varint(&mut output, ROW_HASH_TAG);
                    output.extend_from_slice(&hash.to_le_bytes());
                }
                None => write_value(&mut output, table.read_value(&first.before)),
            }
            write_varint(&mut output, group.len() as u64);
            for (offset, version) in group {
                write_varint(&mut output, u64::from(*offset));
                write_value(&mut output, table.read_value(&version.after));
            }
            changes.hash_change += table.hash_change(first.slot, first.before, last.after);
            changes.layer.push(key, table.read_value(&last.after));
        }
        (output, changes)
    }

    pub fn decode(mut bytes: &[u8]) -> Result<Self, DecodeError> {
        let input = &mut bytes;
        let logs = (0..read_varint(input)?).map(|_| read_array(input).map(LogId));
        let logs: Vec<_> = logs.collect::<Result<_, _>>()?;
        let order = (0..read_varint(input)?).map(|_| match read_varint(input)? {
            index if index < logs.len() as u64 => Ok(index as u32),
            _ => Err(DecodeError::Invalid("segment log index")),
        });
        let order = order.collect::<Result<_, _>>()?;
        let rows = bytes.to_vec();
        Ok(Self { order, logs, rows })
    }

    pub fn entry_count(&self) -> usize {
        self.order.len()
    }

    /// The log of each entry from `offset` on.
    pub fn iter_logs(&self, offset: usize) -> impl Iterator<Item = LogId> {
        let order = self.order.iter().skip(offset);
        order.map(|&index| self.logs[index as usize])
    }

    /// The changes from the rows after `from` entries to those after `to` entries, in either direction. Returns
    /// `None` if they restore a value of which the segment has only the hash.
    pub fn compute_changes(
        &self,
        from: usize,
        to: usize,
    ) -> Result<Option<RowChanges>, DecodeError> {
        let mut changes = RowChanges::default();
        let input = &mut &self.rows[..];
        let mut previous_key = None;
        while !input.is_empty() {
            let key_length = read_varint(input)?;
            let key = read_bytes(input, key_length)?;
            if previous_key.replace(key) >= Some(key) {
                return Err(DecodeError::Invalid("segment key order"));
            }
            let before_hash = read_row_hash(input)?;
            let before = match before_hash {
                Some(_) => None,
                None => read_value(input)?,
            };
            let (mut old, mut new) = (before, before);
            let (mut old_hash, mut new_hash) = (before_hash, before_hash);
            let mut is_written = false;
            for _ in 0..read_varint(input)? {
                let (offset, value) = (read_varint(input)?, read_value(input)?);
                is_written |= (from as u64..to as u64).contains(&offset);
                if offset < from as u64 {
                    (old, old_hash) = (value, None);
                }
                if offset < to as u64 {
                    (new, new_hash) = (value, None);
                }
            }
            if (old, old_hash) != (new, new_hash) {
                if new_hash.is_some() {
                    return Ok(None);
                }
                changes.hash_change +=
                    AdditiveHash::from_change(key, old, new) - old_hash.unwrap_or_default();
                changes.layer.push(key, new);
            } else if is_written {
                changes.restored_keys.push(key.into());
            }
        }
        Ok(Some(changes))
    }
}

fn write_order(output: &mut Vec<u8>, order: impl Iterator<Item = LogId>) {
    let mut indexes = HashMap::<_, _, foldhash::fast::RandomState>::default();
    let (mut logs, mut encoded_order, mut entry_count) = (Vec::new(), Vec::new(), 0);
    for log in order {
        let index = *indexes.entry(log).or_insert_with(|| {
            logs.push(log.0);
            logs.len() - 1
        });
        write_varint(&mut encoded_order, index as u64);
        entry_count += 1;
    }
    write_varint(output, logs.len() as u64);
    output.extend_from_slice(logs.as_flattened());
    write_varint(output, entry_count);
    output.extend_from_slice(&encoded_order);
}

/// Sorts `writes` by key, and keeps the order of those to one key.
fn sort_writes(writes: Vec<(u32, Version)>, table: &SlotTable) -> Vec<(u32, Version)> {
    // Each slot's number of writes, and then the index for its next one.
    let mut indexes = vec![0_u32; table.slot_count()];
    for (_, version) in &writes {
        indexes[version.slot as usize] += 1;
    }
    let mut slots: Vec<_> = (0..indexes.len() as u32)
        .filter(|&slot| indexes[slot as usize] > 0)
        .collect();
    table.sort_slots(&mut slots);
    let mut next_index = 0;
    for slot in slots {
        next_index += std::mem::replace(&mut indexes[slot as usize], next_index);
    }
    let mut sorted = writes.clone();
    for write in writes {
        let index = &mut indexes[write.1.slot as usize];
        sorted[*index as usize] = write;
        *index += 1;
    }
    sorted
}

fn write_value(output: &mut Vec<u8>, value: Option<&[u8]>) {
    write_varint(output, value.map_or(0, |value| value.len() as u64 + 1));
    output.extend_from_slice(value.unwrap_or_default());
}

/// Reads a row's hash, if `input` starts with one.
fn read_row_hash(input: &mut &[u8]) -> Result<Option<AdditiveHash>, DecodeError> {
    let mut remaining_input = *input;
    if read_varint(&mut remaining_input)? != ROW_HASH_TAG {
        return Ok(None);
    }
    *input = remaining_input;
    Ok(Some(AdditiveHash::from_le_bytes(read_array(input)?)))
}

fn read_value<'a>(input: &mut &'a [u8]) -> Result<Option<&'a [u8]>, DecodeError> {
    let length = read_varint(input)?.checked_sub(1);
    length.map(|length| read_bytes(input, length)).transpose()
}

/// Decodes a spilled segment, and checks that undoing it reverses applying it.
#[cfg(feature = "fuzzing")]
pub fn check_segment(bytes: &[u8]) {
    let Ok(segment) = Segment::decode(bytes) else {
        return;
    };
    let count = segment.entry_count();
    assert_eq!(segment.iter_logs(0).count(), count);
    if let Ok(Some(mut changes)) = segment.compute_changes(0, count)
        && let Some(undo) = segment.compute_changes(count, 0).expect("the rows decoded")
    {
        changes.hash_change += undo.hash_change;
        assert_eq!(changes.hash_change, AdditiveHash::default());
    }
}
