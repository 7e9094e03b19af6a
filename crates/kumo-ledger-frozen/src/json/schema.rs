//! The JSON fields of each operation type, in the order of their bytes.

use kumo_schema::{Field, Kind, Members, OperationType, ParseError, Presence, Schema};

use crate::observed::FACT_NAMES;
use crate::operation::count_operations;
use crate::tag;

pub const SCHEMA: Schema = Schema {
    types: OPERATION_TYPES,
    prefix: &PREFIX_FIELDS,
    suffix: &[],
    is_well_formed: |bytes| count_operations(bytes).is_some(),
};

pub const ENTRY_ID: Kind = Kind::EntryId {
    index_tag: tag::ENTRY_INDEX,
};
pub const SITE: Field = Field::new_name("site", tag::SITE);
pub const FROM: Field = Field::new_name("from", tag::SITE);
pub const TO: Field = Field::new_name("to", tag::SITE);
pub const ITEM: Field = Field::new_name("item", tag::ITEM);
pub const LOT: Field = Field::new("lot", tag::LOT, Kind::Name { min_bytes: 0 }).into_optional();
pub const QUANTITY: Field = Field::new("quantity", tag::QUANTITY, Kind::Amount { min: 1 });
pub const ACCEPTED: Field =
    Field::new("quantity", tag::QUANTITY, Kind::Amount { min: 0 }).into_optional();
pub const DELTA: Field = Field::new(
    "delta",
    tag::DELTA,
    Kind::Delta {
        is_zero_valid: false,
    },
);
pub const COUNTED: Field = Field::new("counted", tag::BALANCE, Kind::Amount { min: 0 });
pub const OBSERVED_QUANTITY: Field =
    Field::new("observed_quantity", tag::BALANCE, Kind::Amount { min: 0 }).into_optional();
pub const OBSERVED_COUNT_ID: Field =
    Field::new("observed_count_id", tag::ENTRY_LOG, ENTRY_ID).with_presence(Presence::Recorded);
pub const OBSERVATIONS: Field = Field::from_observations(&FACT_FIELDS);
pub const OBSERVED_HANDOFF: Field = Field::from_observations(&OBSERVED_HANDOFF_FIELDS);
pub const INSTANCE: Field =
    Field::new("instance", tag::INSTANCE, Kind::Amount { min: 0 }).into_optional();
pub const OPTIONAL_FROM: Field = FROM.into_optional();
pub const OPTIONAL_TO: Field = TO.into_optional();
pub const OPTIONAL_ITEM: Field = ITEM.into_optional();
pub const RESERVATION: Field = Field::new_name("reservation", tag::RESERVATION);
pub const OPTIONAL_RESERVATION: Field = RESERVATION.into_optional();
pub const HOLDER: Field = Field::new_name("holder", tag::MEMBER).into_optional();
pub const TASK: Field = Field::new_name("task", tag::TASK);
pub const TITLE: Field = Field::new("title", tag::TITLE, Kind::Text);
pub const RECIPIENT: Field = Field::new_name("to", tag::MEMBER);
pub const HANDOFF: Field = Field::new_name("handoff", tag::HANDOFF);
pub const KEY: Field = Field::new_name("key", tag::KEY);
pub const VALUE: Field = Field::new("value", tag::VALUE, Kind::Value);
pub const ID: Field = Field::new("id", tag::ENTRY_LOG, ENTRY_ID);
pub const OPERATIONS: Field = Field::new("operations", tag::LIST_LENGTH, Kind::Operations);
pub const NOTE: Field = Field::new("note", tag::NOTE, Kind::Text).into_optional();
pub const OPERATOR: Field = Field::new_name("operator", tag::OPERATOR).into_optional();

/// What the writer's node may record in any operation.
pub const FACT_FIELDS: [Field; FACT_NAMES.len()] = {
    let mut fields = [ACCEPTED; _];
    let mut index = 0;
    while index < FACT_NAMES.len() {
        fields[index].name = FACT_NAMES[index];
        fields[index].tag = tag::FIRST_OBSERVATION + index as u8;
        index += 1;
    }
    fields
};
/// What follows `observed_instance` in an acceptance or a cancellation.
pub const OBSERVED_HANDOFF_FIELDS: [Field; 5] = [
    Field {
        name: "observed_to",
        ..OPTIONAL_TO
    },
    Field {
        name: "observed_item",
        ..OPTIONAL_ITEM
    },
    Field {
        name: "observed_lot",
        ..LOT
    },
    Field {
        name: "observed_quantity",
        ..ACCEPTED
    },
    Field {
        name: "observed_from",
        ..OPTIONAL_FROM
    },
];

/// The fields of a [`Prefix`](crate::prefix::Prefix), which are members of the entry's outermost object.
pub const PREFIX_FIELDS: [Field; 3] = [
    Field::new("observed_request", tag::REQUEST, Kind::Hex).into_optional(),
    Field::new(
        "observed_request_index",
        tag::REQUEST_INDEX,
        Kind::Amount { min: 0 },
    )
    .into_optional(),
    Field::new("observed_state", tag::OBSERVED_STATE, Kind::Hex).into_optional(),
];

pub const CONDITION_FIELDS: &[Field] = &[
    KEY,
    Field::new_alternative("equals", tag::VALUE, Kind::Value),
    Field::new_alternative("absent", tag::NO_VALUE, Kind::Flag),
];
pub const MUTATION_FIELDS: &[Field] = &[
    KEY,
    Field::new_alternative("put", tag::VALUE, Kind::Value),
    Field::new_alternative("delete", tag::NO_VALUE, Kind::Flag),
    Field::new_alternative(
        "add",
        tag::DELTA,
        Kind::Delta {
            is_zero_valid: true,
        },
    ),
];
pub const CONDITIONS: Field = Field::new(
    "conditions",
    tag::LIST_LENGTH,
    Kind::Objects {
        fields: CONDITION_FIELDS,
        min_length: 0,
    },
);
pub const MUTATIONS: Field = Field::new(
    "mutations",
    tag::LIST_LENGTH,
    Kind::Objects {
        fields: MUTATION_FIELDS,
        min_length: 0,
    },
);

/// Defines a type whose fields are followed by the observations, the note and the operator.
macro_rules! define_type {
    ($name:literal, $tag:ident: $($field:ident)* $(; $recorded:ident)?) => {
        OperationType { name: $name, tag: tag::$tag, fields: &[$($field,)* OBSERVATIONS, $($recorded,)? NOTE, OPERATOR], check_members: None }
    };
}

pub(super) const OPERATION_TYPES: &[OperationType] = &[
    define_type!("stock.receive", STOCK_RECEIVE: SITE ITEM LOT QUANTITY),
    define_type!("stock.issue", STOCK_ISSUE: SITE ITEM LOT QUANTITY OPTIONAL_RESERVATION INSTANCE),
    define_type!("stock.move", STOCK_MOVE: FROM TO ITEM LOT QUANTITY OPTIONAL_RESERVATION INSTANCE),
    define_type!("stock.adjust", STOCK_ADJUST: SITE ITEM LOT DELTA),
    define_type!("stock.count", STOCK_COUNT: SITE ITEM LOT COUNTED OBSERVED_QUANTITY OBSERVED_COUNT_ID INSTANCE)
        .with_check(reset_resent_count),
    define_type!("stock.reserve", STOCK_RESERVE: RESERVATION SITE ITEM LOT QUANTITY HOLDER),
    define_type!("stock.release", STOCK_RELEASE: RESERVATION INSTANCE),
    define_type!("task.create", TASK_CREATE: TASK SITE TITLE),
    define_type!("task.claim", TASK_CLAIM: TASK INSTANCE),
    define_type!("task.release", TASK_RELEASE: TASK INSTANCE),
    define_type!("task.complete", TASK_COMPLETE: TASK INSTANCE),
    define_type!("task.handoff", TASK_HANDOFF: TASK RECIPIENT INSTANCE),
    define_type!("handoff.offer", HANDOFF_OFFER: HANDOFF FROM TO ITEM LOT QUANTITY OPTIONAL_RESERVATION INSTANCE),
    define_type!("handoff.accept", HANDOFF_ACCEPT: HANDOFF OPTIONAL_FROM OPTIONAL_TO OPTIONAL_ITEM LOT ACCEPTED INSTANCE; OBSERVED_HANDOFF)
        .with_check(check_waybill_content),
    define_type!("handoff.cancel", HANDOFF_CANCEL: HANDOFF INSTANCE; OBSERVED_HANDOFF),
    define_type!("kv.put", KV_PUT: KEY VALUE),
    define_type!("kv.delete", KV_DELETE: KEY),
    define_type!("kv.transact", KV_TRANSACT: CONDITIONS MUTATIONS),
    define_type!("conflict.resolve", CONFLICT_RESOLVE: ID),
    define_type!("conflict.correct", CONFLICT_CORRECT: ID),
    // After the list, a note could not be told from that of the last operation.
    OperationType {
        name: "batch",
        tag: tag::BATCH,
        fields: &[NOTE, OPERATOR, OPERATIONS],
        check_members: None,
    },
];

/// An acceptance by content needs all of it.
pub fn check_waybill_content(
    members: &mut Members<'_>,
    _is_recorded: bool,
) -> Result<(), ParseError> {
    let given = ["from", "to", "item", "lot"]
        .into_iter()
        .find(|name| members.contains(name));
    let missing = ["from", "to", "item", "quantity"]
        .into_iter()
        .find(|name| !members.contains(name));
    given.zip(missing).map_or(Ok(()), |(given, missing)| {
        Err(ParseError::new(format!("is missing, and required with `{given}`")).add_parent(missing))
    })
}

/// Only a count from history or a conflict has `observed_count_id`. Another count may have corrected the same error,
/// so its `observed_quantity` is discarded too. Stock may have moved since, so it gets an `instance` that matches no
/// row, which requests a recount.
pub fn reset_resent_count(members: &mut Members<'_>, is_recorded: bool) -> Result<(), ParseError> {
    if !is_recorded
        && members.contains("observed_quantity")
        && members.take("observed_count_id").is_some()
    {
        members.take("observed_quantity");
        let instance = members.take("instance").unwrap_or("0");
        members.push("instance", instance);
    }
    Ok(())
}
