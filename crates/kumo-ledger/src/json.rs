//! Conversion between the JSON of the API and operation bytes. The schema includes that of each earlier version.

use kumo_ledger_frozen::formats::schema::{self as frozen, *};
use kumo_schema::{Field, Kind, Members, OperationType, ParseError, Schema};
use serde_json::value::RawValue;

use crate::escrow::{ACKNOWLEDGEMENT_NOTE, RELEASE_NOTE, REQUEST_NOTE};
use crate::operation::{EARLIER_RULES_PERIOD, get_writer_period, is_well_formed};
use crate::tag;

/// Validates a client's operation and returns its bytes.
pub fn parse_operation(json: &[u8]) -> Result<Vec<u8>, ParseError> {
    let mut output = Vec::with_capacity(json.len().min(crate::MAX_OPERATION_BYTES));
    parse_operation_into(json, &mut output).map(|()| output)
}

/// Like [`parse_operation`], but appends to `output`, which an error leaves unchanged.
pub fn parse_operation_into(json: &[u8], output: &mut Vec<u8>) -> Result<(), ParseError> {
    SCHEMA.parse_json(json, output, false)
}

/// Parses an operation as history returns it, with the fields that its writer's node recorded.
pub fn parse_recorded_operation(json: &[u8]) -> Result<Vec<u8>, ParseError> {
    let mut output = Vec::new();
    SCHEMA.parse_json(json, &mut output, true).map(|()| output)
}

/// Appends an operation as it was written, to `output`. Other bytes become `{"type": "malformed", "bytes": HEX}`.
pub fn write_operation_json(operation: &[u8], output: &mut Vec<u8>) {
    select_schema(operation).write_json(operation, output);
}

/// Returns what [`write_operation_json`] writes, as a value that serde embeds unchanged.
pub fn format_operation(operation: &[u8]) -> Box<RawValue> {
    select_schema(operation).format_operation(operation)
}

/// Returns the JSON Schema of a client's operation.
pub fn build_operation_schema() -> serde_json::Value {
    SCHEMA.build_json_schema()
}

/// An entry of an earlier version keeps the JSON that its release gave it.
fn select_schema(operation: &[u8]) -> &'static Schema {
    match get_writer_period(operation) == EARLIER_RULES_PERIOD
        && (frozen::SCHEMA.is_well_formed)(operation)
    {
        true => &frozen::SCHEMA,
        false => &SCHEMA,
    }
}

pub(crate) fn find_type(type_tag: u8) -> Option<&'static OperationType> {
    TYPES.iter().find(|candidate| candidate.tag == type_tag)
}

const SCHEMA: Schema = Schema {
    types: TYPES,
    prefix: &PREFIX_FIELDS,
    suffix: &[
        define_optional("observed_protections", tag::PROTECTIONS, Kind::Hex),
        define_optional("observed_clock", tag::CLOCK, Kind::Hex),
    ],
    is_well_formed,
};

const fn define_optional(name: &'static str, tag: u8, kind: Kind) -> Field {
    Field::new(name, tag, kind).into_optional()
}

const fn define_lines(fields: &'static [Field]) -> Field {
    Field::new(
        "lines",
        tag::LIST_LENGTH,
        Kind::Objects {
            fields,
            min_length: 1,
        },
    )
}

const AMOUNT: Kind = Kind::Amount { min: 0 };
const SIGNED: Kind = Kind::Delta {
    is_zero_valid: true,
};

const COMPLETED: Field = define_optional("completed", tag::COMPLETED, Kind::Boolean);
const OVERRIDE: Field = define_optional("override_escrow", tag::OVERRIDE_ESCROW, Kind::Boolean);
const OCCURRED_AT: Field = define_optional("occurred_at", tag::OCCURRED_AT, Kind::Time);
const REASON: Field = Field::new_name("reason", tag::REASON).into_optional();
const SITES: Field = define_optional("sites", tag::SITE_COUNT, Kind::List(&SITE));
const BEFORE_COUNT: Field = SITES.with_name("before_count");
const RECOUNT: Field = define_optional("requests_recount", tag::REQUESTS_RECOUNT, Kind::Boolean);
const FIRST_EXPIRING: Field = define_optional("first_expiring", tag::BOOLEAN, Kind::Boolean);
const ADDITIONAL: Field = FIRST_EXPIRING.with_name("additional");
const SHIPMENT: Field = HANDOFF.with_name("shipment");
const RECEIPT: Field = HANDOFF.with_name("receipt");
const WAYBILL: Field = Field::new_name("waybill", tag::WAYBILL).into_optional();
const DISPATCHED_LINES: Field = define_lines(&[ITEM, LOT, QUANTITY]);
const RECEIVED_LINES: Field = define_lines(&[
    ITEM,
    LOT,
    Field::new("expected", tag::QUANTITY, AMOUNT),
    Field::new("quantity", tag::QUANTITY, AMOUNT),
    define_optional("sent", tag::BALANCE, Kind::Amount { min: 1 }),
]);
const PATCH: Field = VALUE.with_name("patch");
const ORDER: Field = Field::new_name("order", tag::ORDER);
const OPTIONAL_ORDER: Field = ORDER.into_optional();
const ORDERED_LINES: Field = define_lines(&[ITEM, QUANTITY]);
const APPROVED_LINES: Field =
    define_lines(&[ITEM, Field::new("quantity", tag::QUANTITY, AMOUNT)]).into_optional();
const CLOSES: Field = COMPLETED.with_name("closes");
const PERIOD: Field = Field::new("period", tag::PERIOD, SIGNED);
const RECONCILED_LINES: Field = define_lines(&[
    SITE,
    ITEM,
    LOT,
    Field::new("delta", tag::DELTA, SIGNED),
    Field::new("counts", tag::COUNTS, AMOUNT),
    Field::new("flags", tag::COUNTER, AMOUNT),
    Field::new("needs_recount", tag::BOOLEAN, Kind::Boolean),
    define_optional("inferred", tag::BOOLEAN, Kind::Boolean),
    OCCURRED_AT.with_name("counted_at"),
]);
const NAME: Field = TITLE.with_name("name").into_optional();
const UNIT: Field = Field::new_name("unit", tag::UNIT).into_optional();
const BARCODE: Field = Field::new_name("barcode", tag::BARCODE).into_optional();
const PROTECTED: Field = define_optional("protected", tag::BOOLEAN, Kind::Boolean);
const EXPIRES_ON: Field = Field::new("expires_on", tag::DATE, Kind::Date);
const HOLD: Field = Field::new_name("hold", tag::HOLD);
const MEMBER: Field = Field::new_name("member", tag::MEMBER);
const ESCROW_OWNER: Field = MEMBER.with_name("escrow_owner").into_optional();
const OPTIONAL_SITE: Field = SITE.into_optional();
const PREVIOUS_OWNER: Field = MEMBER.with_name("previous_owner");
const PREVIOUS_GRANT: Field = Field::new("previous_grant", tag::COUNTER, AMOUNT);
const NEXT_OWNER: Field = MEMBER.with_name("owner");
const OWN_SITE: Field = OPTIONAL_SITE.with_name("own_site");
const REQUESTED_SITES: Field = Field::new("sites", tag::SITE_COUNT, Kind::List(&SITE));
const CLAIMED_GRANT: Field = define_optional("claimed_grant", tag::BALANCE, AMOUNT);
const CHECKPOINT_COUNT: Field = PREVIOUS_GRANT.with_name("checkpoint_count");
const CAUSE: Field = Field::new_name("cause", tag::REASON);
const SHARE_HOLDER: Field = MEMBER.with_name("holder");
const SHARES: Field = Field::new(
    "shares",
    tag::LIST_LENGTH,
    Kind::Objects {
        fields: &[SHARE_HOLDER, QUANTITY],
        min_length: 0,
    },
);
const DEMANDED_QUANTITY: Field = Field::new("quantity", tag::QUANTITY, AMOUNT);
const DEMAND: Field = PREVIOUS_GRANT.with_name("demand");
const DEADLINE: Field = Field::new("deadline_ms", tag::BALANCE, AMOUNT);

const COUNT_ID: Field = Field::from_observations(&[OBSERVED_COUNT_ID.into_optional()]);
/// These rules identify a count by its number in the writer period, so `observed_count_id` needs no bytes.
const COUNT_NUMBER: Field = Field::from_observations(&[define_optional(
    OBSERVED_COUNT_ID.name,
    tag::COUNTS,
    Kind::Ordinal,
)]);
const OBSERVED_RECEIPTS: Field = Field::from_observations(&[define_optional(
    "observed_receipts",
    tag::COUNTS,
    Kind::Repeated(&AMOUNT),
)]);
const RECORDED: Field = Field::from_observations(&[
    define_lines(&[LOT, QUANTITY])
        .with_name("observed_lots")
        .into_optional(),
    define_optional("observed_counts", tag::COUNTS, Kind::Repeated(&AMOUNT)),
    define_optional(
        "observed_before_count",
        tag::COUNTED_POSTING,
        Kind::Repeated(&AMOUNT),
    ),
    define_optional("observed_counter", tag::COUNTER, AMOUNT),
    define_optional("observed_recount_causes", tag::RECOUNT_CAUSES, AMOUNT),
    define_optional("observed_guaranteed", tag::GUARANTEED, Kind::Flag),
    define_optional(
        "observed_unconfirmed_clock",
        tag::UNCONFIRMED_CLOCK,
        Kind::Flag,
    ),
]);
const TARGET: Field = Field::from_observations(&[
    OPERATIONS.with_name("observed_operations").into_optional(),
    PERIOD.with_name("observed_target_period").into_optional(),
    OCCURRED_AT.with_name("observed_target_time"),
]);
const AMENDED_QUANTITY: Field = define_optional("quantity", tag::QUANTITY, AMOUNT);
const AMENDED_EXPECTED: Field = define_optional("expected", tag::BALANCE, AMOUNT);

/// Defines a type whose fields are followed by the recorded ones, the note and the operator.
macro_rules! define_type {
    ($name:literal, $tag:ident: $($field:ident)* $(; $recorded:ident)?) => {
        OperationType {
            name: $name,
            tag: tag::$tag,
            fields: &[$($field,)* OBSERVATIONS, $($recorded,)? RECORDED, NOTE, OPERATOR],
            check_members: None,
        }
    };
}

/// Inserts the fields of any movement after those in brackets.
macro_rules! define_movement {
    ($name:literal, $tag:ident: [$($field:ident)*] $($rest:tt)*) => {
        define_type!($name, $tag: $($field)* OCCURRED_AT REASON BEFORE_COUNT RECOUNT $($rest)*)
    };
}

#[rustfmt::skip]
const TYPES: &[OperationType] = &[
    define_movement!("stock.receive", STOCK_RECEIVE: [SITE ITEM LOT QUANTITY]),
    define_movement!("stock.issue", STOCK_ISSUE:
        [SITE ITEM LOT QUANTITY OPTIONAL_RESERVATION FIRST_EXPIRING COMPLETED OVERRIDE] INSTANCE)
        .with_check(check_lot_selection),
    define_movement!("stock.move", STOCK_MOVE:
        [FROM TO ITEM LOT QUANTITY OPTIONAL_RESERVATION COMPLETED OVERRIDE] INSTANCE),
    define_movement!("stock.adjust", STOCK_ADJUST: [SITE ITEM LOT DELTA COMPLETED OVERRIDE]),
    define_type!("stock.count", STOCK_COUNT: SITE ITEM LOT COUNTED OCCURRED_AT OBSERVED_QUANTITY COUNT_ID INSTANCE; COUNT_NUMBER)
        .with_check(reset_recorded_count),
    define_type!("stock.reserve", STOCK_RESERVE: RESERVATION SITE ITEM LOT QUANTITY HOLDER),
    define_type!("stock.release", STOCK_RELEASE: RESERVATION INSTANCE).with_check(check_note),
    define_type!("task.create", TASK_CREATE: TASK SITE TITLE),
    define_type!("task.claim", TASK_CLAIM: TASK INSTANCE),
    define_type!("task.release", TASK_RELEASE: TASK INSTANCE),
    define_type!("task.complete", TASK_COMPLETE: TASK INSTANCE),
    define_type!("task.handoff", TASK_HANDOFF: TASK RECIPIENT INSTANCE),
    define_movement!("handoff.offer", HANDOFF_OFFER:
        [HANDOFF FROM TO ITEM LOT QUANTITY OPTIONAL_RESERVATION COMPLETED OVERRIDE] INSTANCE),
    define_movement!("handoff.accept", HANDOFF_ACCEPT:
        [HANDOFF OPTIONAL_FROM OPTIONAL_TO OPTIONAL_ITEM LOT ACCEPTED ADDITIONAL] INSTANCE; OBSERVED_HANDOFF)
        .with_check(check_waybill_content),
    define_movement!("handoff.cancel", HANDOFF_CANCEL: [HANDOFF] INSTANCE; OBSERVED_HANDOFF),
    define_movement!("shipment.dispatch", SHIPMENT_DISPATCH:
        [SHIPMENT FROM TO DISPATCHED_LINES WAYBILL OPTIONAL_ORDER COMPLETED OVERRIDE]),
    define_movement!("shipment.receive", SHIPMENT_RECEIVE: [SHIPMENT FROM TO SITE RECEIVED_LINES WAYBILL ADDITIONAL CLOSES] INSTANCE),
    define_type!("shipment.join", SHIPMENT_JOIN: SHIPMENT RECEIPT),
    define_type!("loss.acknowledge", LOSS_ACKNOWLEDGE: SITE ITEM LOT QUANTITY REASON; OBSERVED_RECEIPTS),
    define_type!("order.create", ORDER_CREATE: SITE ORDER FROM ORDERED_LINES),
    define_type!("order.approve", ORDER_APPROVE: SITE ORDER APPROVED_LINES),
    define_type!("order.close", ORDER_CLOSE: SITE ORDER),
    define_type!("kv.put", KV_PUT: KEY VALUE),
    define_type!("kv.patch", KV_PATCH: KEY PATCH),
    define_type!("kv.delete", KV_DELETE: KEY),
    define_type!("kv.transact", KV_TRANSACT: CONDITIONS MUTATIONS),
    define_type!("conflict.resolve", CONFLICT_RESOLVE: ID TARGET),
    define_type!("conflict.correct", CONFLICT_CORRECT: ID TARGET),
    define_type!("entry.reverse", ENTRY_REVERSE: ID TARGET),
    define_type!("entry.amend", ENTRY_AMEND: ID OPTIONAL_SITE ITEM LOT AMENDED_QUANTITY AMENDED_EXPECTED TARGET)
        .with_check(check_amended_figures),
    define_type!("stock.reconcile", STOCK_RECONCILE: PERIOD RECONCILED_LINES).with_check(check_automatic_type),
    define_type!("item.set", ITEM_SET: ITEM NAME UNIT BARCODE PROTECTED).with_check(check_note),
    define_type!("lot.set", LOT_SET: ITEM LOT EXPIRES_ON),
    define_type!("lot.hold", LOT_HOLD: HOLD ITEM LOT),
    define_type!("lot.release", LOT_RELEASE: HOLD),
    define_type!("member.set_sites", MEMBER_SET_SITES: MEMBER SITES).with_check(check_note),
    define_type!("site.set", SITE_SET: SITE NAME ESCROW_OWNER),
    define_type!("escrow.transfer", ESCROW_TRANSFER: OPTIONAL_SITE PREVIOUS_OWNER NEXT_OWNER PREVIOUS_GRANT).with_check(check_automatic_type),
    define_type!("escrow.request", ESCROW_REQUEST: OWN_SITE REQUESTED_SITES CLAIMED_GRANT).with_check(check_automatic_type),
    define_type!("escrow.acknowledge", ESCROW_ACKNOWLEDGE: ITEM).with_check(check_automatic_type),
    define_type!("escrow.loss", ESCROW_LOSS: OPTIONAL_SITE MEMBER CHECKPOINT_COUNT).with_check(check_automatic_type),
    define_type!("escrow.recount", ESCROW_RECOUNT: SITE ITEM LOT CAUSE).with_check(check_automatic_type),
    define_type!("escrow.divide", ESCROW_DIVIDE: SITE ITEM LOT SHARES).with_check(check_automatic_type),
    define_type!("escrow.grant", ESCROW_GRANT: SITE ITEM LOT SHARES).with_check(check_automatic_type),
    define_type!("escrow.return", ESCROW_RETURN: SITE ITEM LOT SHARE_HOLDER QUANTITY).with_check(check_automatic_type),
    define_type!("escrow.demand", ESCROW_DEMAND: SITE ITEM LOT DEMANDED_QUANTITY).with_check(check_automatic_type),
    define_type!("escrow.offer", ESCROW_OFFER: SITE ITEM LOT MEMBER DEMAND DEADLINE).with_check(check_automatic_type),
    define_type!("escrow.accept", ESCROW_ACCEPT: SITE ITEM LOT SHARES).with_check(check_automatic_type),
    define_type!("clock.verify", CLOCK_VERIFY:).with_check(check_automatic_type),
    // After the list, a note could not be told from that of the last operation.
    OperationType { name: "batch", tag: tag::BATCH, fields: &[NOTE, OPERATOR, OPERATIONS], check_members: None },
];

/// A client could otherwise change any stock, vouch for a wrong clock, or replace an escrow owner that still spends offline.
fn check_automatic_type(_: &mut Members<'_>, is_recorded: bool) -> Result<(), ParseError> {
    let message = "is written only by a node; change stock with `stock.adjust`, or an `escrow_owner` with `site.set`";
    is_recorded
        .then_some(())
        .ok_or_else(|| ParseError::new(message).add_parent("type"))
}

/// The rules give an operation with one of these notes another effect than that of its type.
fn check_note(members: &mut Members<'_>, is_recorded: bool) -> Result<(), ParseError> {
    let Some(value) = members.take(NOTE.name) else {
        return Ok(());
    };
    members.push(NOTE.name, value);
    let is_automatic = serde_json::from_str::<String>(value).is_ok_and(|note| {
        [ACKNOWLEDGEMENT_NOTE, RELEASE_NOTE, REQUEST_NOTE].contains(&note.as_bytes())
    });
    let message = "marks an automatic entry, which only a node writes; change or omit it";
    (is_recorded || !is_automatic)
        .then_some(())
        .ok_or_else(|| ParseError::new(message).add_parent(NOTE.name))
}

fn check_amended_figures(members: &mut Members<'_>, _: bool) -> Result<(), ParseError> {
    (members.contains("quantity") || members.contains("expected"))
        .then_some(())
        .ok_or_else(|| ParseError::new("is required without `expected`").add_parent("quantity"))
}

fn check_lot_selection(members: &mut Members<'_>, is_recorded: bool) -> Result<(), ParseError> {
    let Some(value) = members.take(FIRST_EXPIRING.name) else {
        return Ok(());
    };
    members.push(FIRST_EXPIRING.name, value);
    match ["lot", "reservation"]
        .into_iter()
        .find(|name| value == "true" && !is_recorded && members.contains(name))
    {
        Some(name) => Err(ParseError::new("is not allowed with `first_expiring`").add_parent(name)),
        None => Ok(()),
    }
}

/// Makes a count that a client sends back from history or a conflict stale, whichever version recorded it.
fn reset_recorded_count(members: &mut Members<'_>, is_recorded: bool) -> Result<(), ParseError> {
    if members.contains("observed_counts") || members.contains("observed_counter") {
        members.take(OBSERVED_COUNT_ID.name);
        if !is_recorded {
            members.push(OBSERVED_COUNT_ID.name, "null");
        }
    }
    reset_resent_count(members, is_recorded)
}
