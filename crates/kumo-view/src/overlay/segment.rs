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
//! one and its bytes.

use hashbrown::HashMap;
use kumo_log::{
    DecodeError, LogId,
    codec::{read_array, read_bytes, read_varint, write_varint},
};

use super::window::{Version, Window};
use crate::{AdditiveHash, execution::RowChanges, rows::Layer};

/// A decoded segment, which can be confirmed piece by piece or undone without running a rule.
pub(super) struct Segment {
    /// The log of each entry, as an index in `logs`.
    order: Vec<u32>,
    logs: Vec<LogId>,
    rows: Vec<u8>,
}

impl Segment {
    /// Removes the first `count` entries of `window`. Returns their encoding and their changes.
    ///
    /// The changes have every written row, even if it ends with its first value: confirming part of the
    /// segment changes the row below it.
    pub fn encode_prefix(window: &mut Window, count: usize) -> (Vec<u8>, RowChanges) {
        let mut output = Vec::new();
        write_order(&mut output, window.iter_logs().take(count));
        let mut writes = Vec::with_capacity(count);
        let hash_change = window
            .take_prefix(count, |offset, version| {
                writes.push((offset as u32, *version));
            })
            .hash_change;
        let mut layer = Layer::default();
        let table = window.table();
        let (mut slots, first_writes, next_writes) = link_writes(&writes, table.slot_count());
        table.sort_slots(&mut slots);
        for slot in slots {
            let key = table.get_key(slot);
            write_varint(&mut output, key.len() as u64);
            output.extend_from_slice(key);
            let first = first_writes[slot as usize];
            let indexes = std::iter::successors(first, |&index| next_writes[index as usize]);
            let chain = indexes.map(|index| &writes[index as usize]);
            if let Some((_, version)) = chain.clone().next() {
                write_value(&mut output, table.read_value(&version.before));
            }
            write_varint(&mut output, chain.clone().count() as u64);
            let mut after = None;
            for (offset, version) in chain {
                after = table.read_value(&version.after);
                write_varint(&mut output, u64::from(*offset));
                write_value(&mut output, after);
            }
            layer.push(key, after);
        }
        (output, RowChanges { layer, hash_change })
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

    /// The changes from the rows after `from` entries to those after `to` entries, in either direction.
    pub fn compute_changes(&self, from: usize, to: usize) -> Result<RowChanges, DecodeError> {
        let mut changes = RowChanges::default();
        let input = &mut &self.rows[..];
        while !input.is_empty() {
            let key_length = read_varint(input)?;
            let key = read_bytes(input, key_length)?;
            let before = read_value(input)?;
            let (mut old, mut new) = (before, before);
            for _ in 0..read_varint(input)? {
                let (offset, value) = (read_varint(input)?, read_value(input)?);
                old = if offset < from as u64 { value } else { old };
                new = if offset < to as u64 { value } else { new };
            }
            if old != new {
                changes.hash_change += AdditiveHash::from_change(key, old, new);
                changes.layer.push(key, new);
            }
        }
        Ok(changes)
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

/// Returns the written slots, the index of each slot's first write, and the index of each write's
/// successor in the same slot.
fn link_writes(
    writes: &[(u32, Version)],
    slot_count: usize,
) -> (Vec<u32>, Vec<Option<u32>>, Vec<Option<u32>>) {
    let (mut slots, mut first_writes) = (Vec::new(), vec![None; slot_count]);
    let mut next_writes = vec![None; writes.len()];
    for (index, (_, version)) in writes.iter().enumerate().rev() {
        next_writes[index] = first_writes[version.slot as usize].replace(index as u32);
        if next_writes[index].is_none() {
            slots.push(version.slot);
        }
    }
    (slots, first_writes, next_writes)
}

fn write_value(output: &mut Vec<u8>, value: Option<&[u8]>) {
    write_varint(output, value.map_or(0, |value| value.len() as u64 + 1));
    output.extend_from_slice(value.unwrap_or_default());
}

fn read_value<'a>(input: &mut &'a [u8]) -> Result<Option<&'a [u8]>, DecodeError> {
    let length = read_varint(input)?.checked_sub(1);
    length.map(|length| read_bytes(input, length)).transpose()
}
