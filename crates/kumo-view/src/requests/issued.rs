//! Keys that a node issued. The view keeps their used sequence numbers until the end of the next period.

use kumo_chain::Periods;
use kumo_log::{PublicKey, codec::write_varint};

use super::{Attempt, BLOCK_LENGTH, encode_member_key, ranges, read_integer};
use crate::{
    Context, KeyList, Slot, Transaction,
    rows::{LATE_USE_PREFIX, SEQUENCE_PREFIX},
};

pub(super) struct IssuedRequest {
    pub series: u64,
    pub sequence: u64,
    /// The checkpoint count at which the key was issued, if this is a **late use**: one outside the series' log.
    pub issue_count: Option<u64>,
}

impl IssuedRequest {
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
        block.is_some_and(|mut block| {
            read_integer(&mut block);
            ranges::contains_value(block, self.sequence % BLOCK_LENGTH)
        })
    }

    /// The row with the last period of a late use of this series, or under request version 1 of any.
    fn resolve_late_use(
        &self,
        context: &Context<'_>,
        request_version: u32,
        rows: &mut impl Transaction,
    ) -> Slot {
        let key = encode_member_key(LATE_USE_PREFIX, &context.writer.key);
        match request_version {
            ..=1 => rows.resolve_key(&key),
            _ => rows.resolve_key(&[&key[..], &self.series.to_le_bytes()].concat()),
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
        // No other attempt is ordered before this period.
        let periods = &context.writer.periods;
        let first_period = periods.find_index(self.issue_count.unwrap_or(context.checkpoint_count));
        if !is_period_expired(first_period, periods) {
            return Attempt::First;
        }
        // A log uses each of its numbers once, so only a late use can precede an old backlog's.
        let late_periods = (1..=request_version).filter_map(|version| {
            let slot = self.resolve_late_use(context, version, rows);
            rows.get(slot).map(|mut value| read_integer(&mut value))
        });
        let late_period = late_periods.max();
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
        write_varint(value, context.writer.periods.index());
        if self.issue_count.is_some() {
            let slot = self.resolve_late_use(context, request_version, rows);
            rows.put(slot, value);
        }

        let mut block = rows.get(slot).unwrap_or_default();
        read_integer(&mut block);
        ranges::insert_value(block, self.sequence % BLOCK_LENGTH, value);
        rows.put(slot, value);
    }
}

/// Whether a row of sequence numbers with `value` was last written before the previous period.
pub(crate) fn is_block_expired(mut value: &[u8], periods: &Periods) -> bool {
    is_period_expired(read_integer(&mut value), periods)
}

#[inline]
fn is_period_expired(index: u64, periods: &Periods) -> bool {
    index + 1 < periods.index()
}
