//! Keys that a node issued. The view keeps their used sequence numbers until the end of the next period.
//!
//! From request version 2 on, a block that another log has written never expires, since the series' own log may merge at any later time.

use std::ops::Range;

use kumo_chain::Periods;
use kumo_log::{PublicKey, codec::write_varint};

use super::{Attempt, BLOCK_LENGTH, encode_member_key, ranges, read_integer};
use crate::{
    Context, KeyList, Slot, Transaction,
    rows::{LATE_USE_PREFIX, SEQUENCE_PREFIX},
};

/// A block has a sequence number's offset plus this if a write has superseded the key that starts at that number.
/// From request version 3 on, it has that for each number of the key.
const SUPERSEDED_OFFSET: u64 = BLOCK_LENGTH;
/// It has the offset plus this if a late use of that key has counted an operation other than the first.
const CONTINUED_OFFSET: u64 = 2 * BLOCK_LENGTH;
/// The period of a block that never expires.
const PERMANENT_PERIOD: u64 = u32::MAX as u64;

#[derive(Clone, Copy)]
pub(super) struct IssuedRequest {
    pub series: u64,
    pub sequence: u64,
    /// The checkpoint count at which the key was issued, if this is a **late use**: one outside the series' log.
    pub issue_count: Option<u64>,
    /// The operation's index in its write. It is 0 unless this is a late use under request version 2.
    pub index: u64,
}

impl IssuedRequest {
    #[inline]
    pub fn new(series: u64, sequence: u64) -> Self {
        Self {
            series,
            sequence,
            issue_count: None,
            index: 0,
        }
    }

    #[inline]
    pub fn declare_key(&self, member: &PublicKey, keys: &mut KeyList) {
        keys.push_with(|key| {
            key.extend_from_slice(&encode_member_key(SEQUENCE_PREFIX, member));
            key.extend_from_slice(&self.series.to_le_bytes());
            write_varint(key, self.sequence / BLOCK_LENGTH);
        });
    }

    #[inline]
    pub fn is_in_block(&self, block: Option<&[u8]>) -> bool {
        self.has_offset(block, 0)
    }

    #[inline]
    fn has_offset(&self, block: Option<&[u8]>, offset: u64) -> bool {
        block.is_some_and(|mut block| {
            read_integer(&mut block);
            ranges::contains_value(block, self.sequence % BLOCK_LENGTH + offset)
        })
    }

    /// Returns the request of the write's first operation, and the slot of its block.
    #[cold]
    fn resolve_first_operation(
        &self,
        member: &PublicKey,
        rows: &mut impl Transaction,
    ) -> (Self, Slot) {
        let first = Self::new(self.series, self.sequence.saturating_sub(self.index));
        let mut keys = KeyList::default();
        first.declare_key(member, &mut keys);
        let slot = rows.resolve_key(keys.iter().next().unwrap_or_default());
        (first, slot)
    }

    /// Returns the slot of each block that has one of the `operation_count - 1` numbers after this one, and their offsets in it.
    #[cold]
    fn resolve_later_operations(
        &self,
        operation_count: u64,
        member: &PublicKey,
        rows: &mut impl Transaction,
    ) -> Vec<(Slot, Range<u64>)> {
        let (mut start, end) = (self.sequence + 1, self.sequence + operation_count);
        let mut blocks = Vec::new();
        while start < end {
            let offset = start % BLOCK_LENGTH;
            let length = (end - start).min(BLOCK_LENGTH - offset);
            let (_, slot) = Self::new(self.series, start).resolve_first_operation(member, rows);
            blocks.push((slot, offset..offset + length));
            start += length;
        }
        blocks
    }

    /// Classifies a write that supersedes the one which starts with this request, and has `operation_count` operations.
    #[cold]
    pub fn classify_superseding_attempt(
        &self,
        operation_count: u64,
        context: &Context<'_>,
        request_version: u32,
        rows: &mut impl Transaction,
    ) -> Attempt {
        let (_, slot) = self.resolve_first_operation(&context.writer.key, rows);
        let block = rows.get(slot);
        if self.has_offset(block, SUPERSEDED_OFFSET) {
            Attempt::First
        } else if self.is_in_block(block)
            || self.has_offset(block, CONTINUED_OFFSET)
            || (self
                .resolve_later_operations(operation_count, &context.writer.key, rows)
                .into_iter())
            .any(|(slot, offsets)| {
                let mut block = rows.get(slot).unwrap_or_default();
                read_integer(&mut block);
                ranges::contains_any(block, offsets)
            })
        {
            Attempt::Conflicting
        } else {
            self.classify_attempt(context, request_version, rows, slot)
        }
    }

    /// Records that a write which supersedes the one that starts with this request has counted, unless that one was first.
    #[cold]
    pub fn record_superseding_use(
        &self,
        operation_count: u64,
        context: &Context<'_>,
        request_version: u32,
        rows: &mut impl Transaction,
        value: &mut Vec<u8>,
    ) {
        if self.classify_superseding_attempt(operation_count, context, request_version, rows)
            != Attempt::Conflicting
        {
            let (_, slot) = self.resolve_first_operation(&context.writer.key, rows);
            let is_recorded = self.has_offset(rows.get(slot), SUPERSEDED_OFFSET);
            self.insert_offset(PERMANENT_PERIOD, rows, (slot, SUPERSEDED_OFFSET), value);
            if is_recorded {
                return;
            }
            for (slot, offsets) in
                self.resolve_later_operations(operation_count, &context.writer.key, rows)
            {
                let mut block = rows.get(slot).unwrap_or_default();
                read_integer(&mut block);
                value.clear();
                write_varint(value, PERMANENT_PERIOD);
                ranges::insert_range(
                    block,
                    offsets.start + SUPERSEDED_OFFSET..offsets.end + SUPERSEDED_OFFSET,
                    value,
                );
                rows.put(slot, value);
            }
        }
    }

    #[inline]
    pub fn classify_attempt(
        &self,
        context: &Context<'_>,
        request_version: u32,
        rows: &mut impl Transaction,
        slot: Slot,
    ) -> Attempt {
        if self.is_in_block(rows.get(slot)) {
            return Attempt::Duplicate;
        }
        let (first, first_slot) = match self.index {
            0 => (*self, slot),
            _ => self.resolve_first_operation(&context.writer.key, rows),
        };
        if first.has_offset(rows.get(first_slot), SUPERSEDED_OFFSET) {
            return Attempt::Conflicting;
        }
        // No other attempt is ordered before this period.
        let periods = &context.writer.periods;
        let first_period = periods.find_index(self.issue_count.unwrap_or(context.checkpoint_count));
        if !is_period_expired(first_period, periods) {
            return Attempt::First;
        }
        // A late use follows the end of its key's process, so none of request version 1 has a key of a process that saw version 2.
        if self.issue_count.is_none()
            && request_version > 1
            && periods.follows_last_raise(context.checkpoint_count)
        {
            return Attempt::First;
        }
        // A log uses each of its numbers once, so only a late use can precede an old backlog's.
        let slot = resolve_late_use(context, rows);
        let late_period = rows.get(slot).map(|mut value| read_integer(&mut value));
        match self.issue_count.is_some() || late_period >= Some(first_period) {
            true => Attempt::Undecidable,
            false => Attempt::First,
        }
    }

    #[inline]
    pub fn record_use(
        &self,
        context: &Context<'_>,
        request_version: u32,
        rows: &mut impl Transaction,
        slot: Slot,
        value: &mut Vec<u8>,
    ) {
        let mut period = context.writer.periods.index();
        if self.issue_count.is_some() && request_version > 1 {
            period = PERMANENT_PERIOD;
        } else if self.issue_count.is_some() {
            write_varint(value, period);
            let slot = resolve_late_use(context, rows);
            rows.put(slot, value);
        }
        if self.index > 0 {
            let (first, slot) = self.resolve_first_operation(&context.writer.key, rows);
            first.insert_offset(period, rows, (slot, CONTINUED_OFFSET), value);
        }
        self.insert_offset(period, rows, (slot, 0), value);
    }

    #[inline]
    fn insert_offset(
        &self,
        period: u64,
        rows: &mut impl Transaction,
        (slot, offset): (Slot, u64),
        value: &mut Vec<u8>,
    ) {
        value.clear();
        let mut block = rows.get(slot).unwrap_or_default();
        let period = match read_integer(&mut block) {
            PERMANENT_PERIOD => PERMANENT_PERIOD,
            _ => period,
        };
        write_varint(value, period);
        ranges::insert_value(block, self.sequence % BLOCK_LENGTH + offset, value);
        rows.put(slot, value);
    }
}

/// The row with the last period of any late use by the writer's member under request version 1.
fn resolve_late_use(context: &Context<'_>, rows: &mut impl Transaction) -> Slot {
    rows.resolve_key(&encode_member_key(LATE_USE_PREFIX, &context.writer.key))
}

/// Whether a row of sequence numbers with `value` was last written before the previous period.
pub(crate) fn is_block_expired(mut value: &[u8], periods: &Periods) -> bool {
    is_period_expired(read_integer(&mut value), periods)
}

#[inline]
fn is_period_expired(index: u64, periods: &Periods) -> bool {
    index + 1 < periods.index()
}
