//! Short identifiers of counts, and of the tasks, handoffs and reservations that share a name.
//!
//! An entry id would add about 18 bytes to each row and operation. `journal/ledger/ledger-rules-2.md` has the sizes.

use kumo_log::{EntryId, codec};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::MAX_QUANTITY;
use crate::rows::{Inflows, Reservation, RowBuffer, StockKey, Table, Task};

const STAMP_BITS: u32 = 21;
const UUID_CHECKSUM_BITS: u32 = 5;
const COUNT_LOG_BITS: u32 = 14;
const COUNT_NUMBER_BITS: u32 = 35;
const UUID_DIGIT_COUNT: usize = 32;

/// Returns a value above 0 that differs between the entries of one log, and almost always between logs.
pub(super) fn compute_stamp(id: EntryId) -> u64 {
    1 + xxh3_64(&id.log.0).wrapping_add(id.index) % ((1 << STAMP_BITS) - 1)
}

/// Returns the stamp of the row `name` that entry `id` creates. A name with a UUID identifies its instance
/// by itself, and gets 0.
pub fn compute_row_stamp(name: &[u8], id: EntryId) -> u64 {
    if has_uuid(name) { 0 } else { compute_stamp(id) }
}

/// Returns the stamp of the count `id` on a row whose last count had `previous_stamp`. The rows of one
/// stocktake get equal stamps, which compress well.
pub(super) fn compute_count_stamp(previous_stamp: u64, id: EntryId) -> u64 {
    let number = (previous_stamp >> COUNT_LOG_BITS) % (1 << COUNT_NUMBER_BITS) + 1;
    number << COUNT_LOG_BITS | xxh3_64(&id.log.0) >> (u64::BITS - COUNT_LOG_BITS)
}

/// Returns the task's stamp, or a checksum of its site and title if it has none.
pub fn compute_task_instance(name: &[u8], task: &Task<'_>) -> u64 {
    if task.stamp != 0 {
        return task.stamp;
    }
    let bit_count = match has_uuid(name) {
        true => UUID_CHECKSUM_BITS,
        false => STAMP_BITS,
    };
    xxh3_64_with_seed(task.title, xxh3_64(task.site)) >> (u64::BITS - bit_count)
}

/// Returns the API's `instance` for a `row` of `table`: a checksum of its stamp and immutable fields.
pub(crate) fn compute_instance_checksum(table: Table, row: &[u8]) -> Option<u64> {
    let immutable_row = match table {
        Table::Task => Task {
            owner: None,
            ..Task::decode(row).ok()?
        }
        .encode(),
        Table::Reservation => Reservation {
            quantity: 0,
            ..Reservation::decode(row).ok()?
        }
        .encode(),
        _ => RowBuffer::from_slice(row),
    };
    Some(xxh3_64(&immutable_row) & MAX_QUANTITY)
}

/// Returns the API's `instance` for the `row` of `stock`, whose site has the row `inflows`. Every movement and
/// count changes it, even a rejected one or one that a later one reverses.
pub(crate) fn compute_stock_checksum(
    stock: &StockKey<'_>,
    row: Option<&[u8]>,
    inflows: Option<&[u8]>,
) -> Option<u64> {
    let mut tracking_fields = row.unwrap_or_default();
    let [quantity, _reserved] =
        [(); 2].map(|()| codec::read_varint(&mut tracking_fields).unwrap_or(0));
    let inflow_count = match tracking_fields {
        [] => Inflows::decode(inflows.unwrap_or_default())
            .ok()?
            .get_inflow_count(stock),
        _ => 0,
    };
    Some(xxh3_64(&codec::encode(&(quantity, inflow_count, tracking_fields))) & MAX_QUANTITY)
}

/// Whether `name` has 32 hexadecimal digits with only hyphens between them.
pub fn has_uuid(name: &[u8]) -> bool {
    // Most UUIDs are whole names or their ends. These sums are vectorized.
    if let Some(end) = name.last_chunk::<{ UUID_DIGIT_COUNT + 4 }>() {
        let count =
            |matches: fn(&u8) -> bool| end.iter().map(|byte| u8::from(matches(byte))).sum::<u8>();
        if (count(u8::is_ascii_hexdigit), count(|&byte| byte == b'-'))
            == (UUID_DIGIT_COUNT as u8, 4)
        {
            return true;
        }
    }
    let mut digit_count = 0;
    name.len() >= UUID_DIGIT_COUNT
        && name.iter().any(|&byte| {
            let is_digit = byte.is_ascii_hexdigit();
            digit_count =
                (digit_count + usize::from(is_digit)) * usize::from(is_digit | (byte == b'-'));
            digit_count == UUID_DIGIT_COUNT
        })
}
