//! The tags of an operation's [fields](kumo_log::field). They are signed, so they never change.
//!
//! The codecs compress each tag as one column, so fields that hold the same kind of value share a tag.

#![allow(missing_docs)]

pub use kumo_ledger_frozen::formats::tag::*;

// An operation starts with the tag of its type.
pub const ENTRY_AMEND: u8 = 0x00;
pub const SHIPMENT_DISPATCH: u8 = 0x16;
pub const SHIPMENT_RECEIVE: u8 = 0x17;
pub const SHIPMENT_JOIN: u8 = 0x18;
pub const LOSS_ACKNOWLEDGE: u8 = 0x19;
pub const ENTRY_REVERSE: u8 = 0x1a;
pub const STOCK_RECONCILE: u8 = 0x1b;
pub const ITEM_SET: u8 = 0x1c;
pub const LOT_SET: u8 = 0x1d;
pub const LOT_HOLD: u8 = 0x1e;
pub const LOT_RELEASE: u8 = 0x1f;
pub const MEMBER_SET_SITES: u8 = 0x20;
pub const SITE_SET: u8 = 0x21;
pub const CLOCK_VERIFY: u8 = 0x22;
pub const ESCROW_TRANSFER: u8 = 0x23;
pub const LAST_TYPE: u8 = ESCROW_TRANSFER;

// Every integer tag is in use, so further types are **extended**. They take the numbers from `FIRST_EXTENDED_TYPE` on, and
// `write_type` encodes them.
pub use kumo_schema::{EXTENDED_TYPE, FIRST_EXTENDED_TYPE, TYPE, write_type};
pub const KV_PATCH: u8 = 0x80;
pub const ORDER_CREATE: u8 = 0x81;
pub const ORDER_APPROVE: u8 = 0x82;
pub const ORDER_CLOSE: u8 = 0x83;

pub const ESCROW_REQUEST: u8 = 0xc0;
pub const ESCROW_ACKNOWLEDGE: u8 = 0xc1;
pub const ESCROW_LOSS: u8 = 0xc2;
pub const ESCROW_RECOUNT: u8 = 0xc3;
pub const ESCROW_DIVIDE: u8 = 0xc4;
pub const ESCROW_GRANT: u8 = 0xc5;
pub const ESCROW_RETURN: u8 = 0xc6;
pub const ESCROW_DEMAND: u8 = 0xc7;
pub const ESCROW_OFFER: u8 = 0xc8;
pub const ESCROW_ACCEPT: u8 = 0xc9;

// Integers that a client sets.
pub const OCCURRED_AT: u8 = 0x24;
pub const DATE: u8 = OCCURRED_AT;
pub const REQUESTS_RECOUNT: u8 = 0x25;
pub const OVERRIDE_ESCROW: u8 = 0x2b;
pub const COMPLETED: u8 = 0x2c;
/// Any other boolean.
pub const BOOLEAN: u8 = 0x2d;
/// The length of a list of sites.
pub const SITE_COUNT: u8 = 0x2e;

// Integers that the writer's node records.
pub const COUNTS: u8 = 0x26;
/// The one other counter that an operation records: `reports`, `receipts`, `flags` or the number of decisions.
pub const COUNTER: u8 = 0x27;
pub const COUNTED_POSTING: u8 = 0x28;
pub const RECOUNT_CAUSES: u8 = 0x29;
pub const GUARANTEED: u8 = 0x2a;
pub const PERIOD: u8 = 0x2f;
pub const UNCONFIRMED_CLOCK: u8 = 0x3f;

// Byte strings.
pub const HOLD: u8 = 0x4f;
pub const REASON: u8 = 0x50;
pub const UNIT: u8 = 0x51;
pub const BARCODE: u8 = 0x52;
pub const WAYBILL: u8 = 0x53;
pub const ORDER: u8 = 0x56;
/// The stamps of protections that the writer had. It follows the entry's operations.
pub const PROTECTIONS: u8 = 0x70;
/// Evidence about the writer's clock. It may be an entry's last field, and the rules ignore it.
pub const CLOCK: u8 = 0x54;
