//! The tags of an operation's [fields](kumo_log::field). They are signed, so they never change.
//!
//! Packs compress each tag as one column, so fields that hold the same kind of value share a tag.

// An operation starts with the tag of its type, whose value is 0.
pub const STOCK_RECEIVE: u8 = 0x01;
pub const STOCK_ISSUE: u8 = 0x02;
pub const STOCK_MOVE: u8 = 0x03;
pub const STOCK_ADJUST: u8 = 0x04;
pub const STOCK_COUNT: u8 = 0x05;
pub const STOCK_RESERVE: u8 = 0x06;
pub const STOCK_RELEASE: u8 = 0x07;
pub const TASK_CREATE: u8 = 0x08;
pub const TASK_CLAIM: u8 = 0x09;
pub const TASK_RELEASE: u8 = 0x0a;
pub const TASK_COMPLETE: u8 = 0x0b;
pub const TASK_HANDOFF: u8 = 0x0c;
pub const HANDOFF_OFFER: u8 = 0x0d;
pub const HANDOFF_ACCEPT: u8 = 0x0e;
pub const HANDOFF_CANCEL: u8 = 0x0f;
pub const KV_PUT: u8 = 0x10;
pub const KV_DELETE: u8 = 0x11;
pub const KV_TRANSACT: u8 = 0x12;
pub const CONFLICT_RESOLVE: u8 = 0x13;
pub const BATCH: u8 = 0x14;
pub const CONFLICT_CORRECT: u8 = 0x15;

// Integers. Signed ones are zigzag-encoded.
pub const QUANTITY: u8 = 0x30;
pub const DELTA: u8 = 0x31;
pub const BALANCE: u8 = 0x32;
pub const LIST_LENGTH: u8 = 0x33;
/// Follows [`ENTRY_LOG`].
pub const ENTRY_INDEX: u8 = 0x34;
/// `"absent": true` or `"delete": true`; the value is 0.
pub const NO_VALUE: u8 = 0x35;
/// The tags up to 0x3d are those of each [`Fact`](crate::observed::Fact).
pub const FIRST_OBSERVATION: u8 = 0x36;
pub const INSTANCE: u8 = FIRST_OBSERVATION + crate::observed::Fact::UnmatchedInstance as u8;
/// Follows [`REQUEST`].
pub const REQUEST_INDEX: u8 = 0x3e;

// Byte strings.
pub const SITE: u8 = 0x40;
pub const ITEM: u8 = 0x41;
pub const LOT: u8 = 0x42;
pub const TASK: u8 = 0x43;
pub const HANDOFF: u8 = 0x44;
pub const RESERVATION: u8 = 0x45;
pub const MEMBER: u8 = 0x46;
pub const OPERATOR: u8 = 0x47;
pub const TITLE: u8 = 0x48;
pub const NOTE: u8 = 0x49;
pub const KEY: u8 = 0x4a;
pub const VALUE: u8 = 0x4b;
pub const ENTRY_LOG: u8 = 0x4c;
/// This and the next one are fields of a [`Prefix`](crate::prefix::Prefix).
pub const REQUEST: u8 = 0x4d;
pub const OBSERVED_STATE: u8 = 0x4e;
