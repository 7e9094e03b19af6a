//! The JSON fields of each operation type, in the order of their bytes.

use crate::observed::FACT_NAMES;
use crate::{MAX_QUANTITY, tag};

pub(super) struct OperationType {
    pub name: &'static str,
    pub tag: u8,
    pub fields: &'static [Field],
}

pub(super) struct Field {
    pub name: &'static str,
    pub tag: u8,
    pub kind: Kind,
    pub presence: Presence,
}

#[derive(Clone, Copy)]
pub(super) enum Kind {
    /// A string that is normalized to NFC.
    Name { min_bytes: usize },
    /// A string that is kept as written.
    Text,
    /// An integer from `min` to [`MAX_QUANTITY`].
    Amount { min: i64 },
    /// An integer of at most [`MAX_QUANTITY`] in magnitude.
    Delta { is_zero_valid: bool },
    /// Any JSON.
    Value,
    /// `true`.
    Flag,
    /// `LOG:INDEX`.
    EntryId,
    /// Bytes as hexadecimal digits.
    Hex,
    /// An array of objects with these fields.
    Objects(&'static [Field]),
    /// An array of operations.
    Operations,
    /// Stands for all the members of [`Observed`](crate::observed::Observed).
    Observations,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Presence {
    Required,
    Optional,
    /// An object has exactly one of its fields with this presence.
    Alternative,
    /// The writer's node adds the field. History shows it, as `null` if it is missing.
    Recorded,
}

pub(super) const MAX_INTEGER: i64 = MAX_QUANTITY as i64;

impl Field {
    const fn new(name: &'static str, tag: u8, kind: Kind) -> Self {
        Self {
            name,
            tag,
            kind,
            presence: Presence::Required,
        }
    }

    const fn new_name(name: &'static str, tag: u8) -> Self {
        Self::new(name, tag, Kind::Name { min_bytes: 1 })
    }

    const fn with_presence(self, presence: Presence) -> Self {
        Self { presence, ..self }
    }

    const fn into_optional(self) -> Self {
        self.with_presence(Presence::Optional)
    }

    const fn new_alternative(name: &'static str, tag: u8, kind: Kind) -> Self {
        Self::new(name, tag, kind).with_presence(Presence::Alternative)
    }
}

const SITE: Field = Field::new_name("site", tag::SITE);
const FROM: Field = Field::new_name("from", tag::SITE);
const TO: Field = Field::new_name("to", tag::SITE);
const ITEM: Field = Field::new_name("item", tag::ITEM);
const LOT: Field = Field::new("lot", tag::LOT, Kind::Name { min_bytes: 0 }).into_optional();
const QUANTITY: Field = Field::new("quantity", tag::QUANTITY, Kind::Amount { min: 1 });
const ACCEPTED: Field =
    Field::new("quantity", tag::QUANTITY, Kind::Amount { min: 0 }).into_optional();
const DELTA: Field = Field::new(
    "delta",
    tag::DELTA,
    Kind::Delta {
        is_zero_valid: false,
    },
);
const COUNTED: Field = Field::new("counted", tag::BALANCE, Kind::Amount { min: 0 });
const OBSERVED_QUANTITY: Field =
    Field::new("observed_quantity", tag::BALANCE, Kind::Amount { min: 0 }).into_optional();
const OBSERVED_COUNT_ID: Field = Field::new("observed_count_id", tag::ENTRY_LOG, Kind::EntryId)
    .with_presence(Presence::Recorded);
const OBSERVATIONS: Field = Field::new("observed_*", tag::FIRST_OBSERVATION, Kind::Observations)
    .with_presence(Presence::Recorded);
const INSTANCE: Field =
    Field::new("instance", tag::INSTANCE, Kind::Amount { min: 0 }).into_optional();
const OPTIONAL_FROM: Field = FROM.into_optional();
const OPTIONAL_TO: Field = TO.into_optional();
const OPTIONAL_ITEM: Field = ITEM.into_optional();
const RESERVATION: Field = Field::new_name("reservation", tag::RESERVATION);
const OPTIONAL_RESERVATION: Field = RESERVATION.into_optional();
const HOLDER: Field = Field::new_name("holder", tag::MEMBER).into_optional();
const TASK: Field = Field::new_name("task", tag::TASK);
const TITLE: Field = Field::new("title", tag::TITLE, Kind::Text);
const RECIPIENT: Field = Field::new_name("to", tag::MEMBER);
const HANDOFF: Field = Field::new_name("handoff", tag::HANDOFF);
const KEY: Field = Field::new_name("key", tag::KEY);
const VALUE: Field = Field::new("value", tag::VALUE, Kind::Value);
const ID: Field = Field::new("id", tag::ENTRY_LOG, Kind::EntryId);
const OPERATIONS: Field = Field::new("operations", tag::LIST_LENGTH, Kind::Operations);
const NOTE: Field = Field::new("note", tag::NOTE, Kind::Text).into_optional();
const OPERATOR: Field = Field::new_name("operator", tag::OPERATOR).into_optional();

/// What the writer's node may record in any operation.
pub(super) const FACT_FIELDS: [Field; FACT_NAMES.len()] = {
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
pub(super) const OBSERVED_HANDOFF_FIELDS: [Field; 5] = [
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
pub(super) const PREFIX_FIELDS: [Field; 3] = [
    Field::new("observed_request", tag::REQUEST, Kind::Hex).into_optional(),
    Field::new(
        "observed_request_index",
        tag::REQUEST_INDEX,
        Kind::Amount { min: 0 },
    )
    .into_optional(),
    Field::new("observed_state", tag::OBSERVED_STATE, Kind::Hex).into_optional(),
];

const CONDITION_FIELDS: &[Field] = &[
    KEY,
    Field::new_alternative("equals", tag::VALUE, Kind::Value),
    Field::new_alternative("absent", tag::NO_VALUE, Kind::Flag),
];
const MUTATION_FIELDS: &[Field] = &[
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
const CONDITIONS: Field = Field::new(
    "conditions",
    tag::LIST_LENGTH,
    Kind::Objects(CONDITION_FIELDS),
);
const MUTATIONS: Field = Field::new(
    "mutations",
    tag::LIST_LENGTH,
    Kind::Objects(MUTATION_FIELDS),
);

/// Defines a type whose fields are followed by the observations, the note and the operator.
macro_rules! define_type {
    ($name:literal, $tag:ident: $($field:ident)*) => {
        OperationType { name: $name, tag: tag::$tag, fields: &[$($field,)* OBSERVATIONS, NOTE, OPERATOR] }
    };
}

pub(super) const OPERATION_TYPES: &[OperationType] = &[
    define_type!("stock.receive", STOCK_RECEIVE: SITE ITEM LOT QUANTITY),
    define_type!("stock.issue", STOCK_ISSUE: SITE ITEM LOT QUANTITY OPTIONAL_RESERVATION INSTANCE),
    define_type!("stock.move", STOCK_MOVE: FROM TO ITEM LOT QUANTITY OPTIONAL_RESERVATION INSTANCE),
    define_type!("stock.adjust", STOCK_ADJUST: SITE ITEM LOT DELTA),
    define_type!("stock.count", STOCK_COUNT: SITE ITEM LOT COUNTED OBSERVED_QUANTITY OBSERVED_COUNT_ID INSTANCE),
    define_type!("stock.reserve", STOCK_RESERVE: RESERVATION SITE ITEM LOT QUANTITY HOLDER),
    define_type!("stock.release", STOCK_RELEASE: RESERVATION INSTANCE),
    define_type!("task.create", TASK_CREATE: TASK SITE TITLE),
    define_type!("task.claim", TASK_CLAIM: TASK INSTANCE),
    define_type!("task.release", TASK_RELEASE: TASK INSTANCE),
    define_type!("task.complete", TASK_COMPLETE: TASK INSTANCE),
    define_type!("task.handoff", TASK_HANDOFF: TASK RECIPIENT INSTANCE),
    define_type!("handoff.offer", HANDOFF_OFFER: HANDOFF FROM TO ITEM LOT QUANTITY OPTIONAL_RESERVATION INSTANCE),
    define_type!("handoff.accept", HANDOFF_ACCEPT: HANDOFF OPTIONAL_FROM OPTIONAL_TO OPTIONAL_ITEM LOT ACCEPTED INSTANCE),
    define_type!("handoff.cancel", HANDOFF_CANCEL: HANDOFF INSTANCE),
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
    },
];
