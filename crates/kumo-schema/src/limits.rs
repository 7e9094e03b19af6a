//! Limits of operations. They are part of the rules: changing one needs a new rules version.

/// The longest name (site, item, lot, key and so on), in bytes of NFC-normalized UTF-8.
pub const MAX_NAME_BYTES: usize = 128;
/// The longest title or note, in bytes of UTF-8.
pub const MAX_TEXT_BYTES: usize = 1024;
/// The largest quantity, balance and counter: the largest integer that JavaScript reads exactly.
pub const MAX_QUANTITY: u64 = (1 << 53) - 1;
/// The largest value, in bytes of JSON without whitespace and unnecessary escapes.
pub const MAX_VALUE_BYTES: usize = 64 << 10;
/// From rules version 3 on, the most bytes of stored values under the keys that one entry names.
pub const MAX_NAMED_VALUE_BYTES: usize = 128 << 20;
/// The most arrays and objects around any part of a value.
pub const MAX_VALUE_DEPTH: usize = 64;
/// The most operations in a batch, and the most conditions or mutations in a transaction.
pub const MAX_LIST_LENGTH: usize = 1000;
/// The largest encoded operation that a client may write. It leaves room in an entry for the heads,
/// and for what the writer's node records.
pub const MAX_OPERATION_BYTES: usize = kumo_log::MAX_ENTRY_BYTES - (128 << 10);
/// The latest time in an operation, in Unix seconds: 9999-12-30T00:00:00Z.
pub const MAX_TIME: u64 = 253_402_128_000;
