//! Describes the JSON members of each operation type, in the order of their bytes.

use kumo_log::field::{write_bytes, write_integer};

use crate::{Members, ParseError};

pub(crate) const MAX_INTEGER: i64 = crate::limits::MAX_QUANTITY as i64;
pub(crate) const BATCH_TYPE: &str = "batch";
/// Shows the value of an entry's type field minus 1, unless that value is 0.
pub(crate) const PERIOD_MEMBER: &str = "observed_period";
pub(crate) const SECONDS_PER_DAY: i64 = 86_400;

/// A type with this or a greater number starts with a field of the tag [`EXTENDED_TYPE`], and then one of the tag [`TYPE`].
pub const FIRST_EXTENDED_TYPE: u8 = 0x80;
/// It is also the tag of a type, none of whose operations continues with [`TYPE`].
pub const EXTENDED_TYPE: u8 = 0x1f;
/// Its value is one byte, the number of an extended type.
pub const TYPE: u8 = 0x55;

/// Appends the start of an operation of the type `type_tag`, whose first field has `value`.
#[inline]
pub fn write_type(output: &mut Vec<u8>, type_tag: u8, value: u64) {
    if type_tag < FIRST_EXTENDED_TYPE {
        return write_integer(output, type_tag, value);
    }
    write_integer(output, EXTENDED_TYPE, value);
    write_bytes(output, TYPE, &[type_tag]);
}

/// The operations of one version of the rules.
pub struct Schema {
    /// Every type.
    pub types: &'static [OperationType],
    /// The recorded fields before an entry's operation, which are members of its outermost object.
    pub prefix: &'static [Field],
    /// The same after the operation.
    pub suffix: &'static [Field],
    /// Whether the rules can decode an entry's bytes.
    pub is_well_formed: fn(&[u8]) -> bool,
}

/// Checks or changes an operation's members before they are encoded. The flag says whether they are from history.
pub type MemberCheck = fn(&mut Members<'_>, bool) -> Result<(), ParseError>;

/// The operations with one `type`.
pub struct OperationType {
    /// The value of `type`.
    pub name: &'static str,
    /// The tag of the first field, or a number from [`FIRST_EXTENDED_TYPE`] on.
    pub tag: u8,
    /// The other fields.
    pub fields: &'static [Field],
    /// Enforces what relates several members.
    pub check_members: Option<MemberCheck>,
}

impl OperationType {
    /// Sets `check_members`.
    pub const fn with_check(mut self, check: MemberCheck) -> Self {
        self.check_members = Some(check);
        self
    }
}

/// A member of a JSON object, and its field.
pub struct Field {
    /// The member's name.
    pub name: &'static str,
    /// The field's tag.
    pub tag: u8,
    /// The values that it has.
    pub kind: Kind,
    /// Whether it may be left out.
    pub presence: Presence,
}

/// The values of a [`Field`].
#[derive(Clone, Copy)]
pub enum Kind {
    /// A string that is normalized to NFC.
    Name {
        /// Its least length.
        min_bytes: usize,
    },
    /// A string that is kept as written.
    Text,
    /// An integer of up to [`MAX_QUANTITY`](crate::limits::MAX_QUANTITY).
    Amount {
        /// Its least value.
        min: i64,
    },
    /// An integer of at most [`MAX_QUANTITY`](crate::limits::MAX_QUANTITY) in magnitude.
    Delta {
        /// Whether it may be 0.
        is_zero_valid: bool,
    },
    /// Any JSON.
    Value,
    /// `true`, stored as 0.
    Flag,
    /// Shows the integer of the next field as a string, or as `null` if it is 0. It has no bytes of its own.
    Ordinal,
    /// `false` or `true`, stored as 0 or 1.
    Boolean,
    /// An RFC 3339 time, stored as Unix seconds.
    Time,
    /// `YYYY-MM-DD`, stored as days since 1970.
    Date,
    /// `LOG:INDEX`, stored as two fields.
    EntryId {
        /// The tag of the second field.
        index_tag: u8,
    },
    /// Bytes as hexadecimal digits.
    Hex,
    /// An array of values, stored after their number.
    List(&'static Field),
    /// An array of values that have the field's own tag, stored without their number.
    Repeated(&'static Kind),
    /// An array of objects, stored after their number.
    Objects {
        /// The fields of each.
        fields: &'static [Field],
        /// Their least number.
        min_length: usize,
    },
    /// An array of operations, stored after their number.
    Operations,
    /// Stands for members that the writer's node records, whose names start with `observed_`. A client may send back
    /// an operation from history or a conflict. They are then dropped, and its node records them again.
    Observations(&'static [Field]),
}

/// Whether a [`Field`] may be left out.
#[derive(Clone, Copy, PartialEq)]
pub enum Presence {
    /// It may not.
    Required,
    /// It may.
    Optional,
    /// An object has exactly one of its fields with this presence.
    Alternative,
    /// The writer's node adds the field. History shows it, as `null` if it is missing.
    Recorded,
}

impl Field {
    /// Returns a required field.
    pub const fn new(name: &'static str, tag: u8, kind: Kind) -> Self {
        Self {
            name,
            tag,
            kind,
            presence: Presence::Required,
        }
    }

    /// Returns a required name that is not empty.
    pub const fn new_name(name: &'static str, tag: u8) -> Self {
        Self::new(name, tag, Kind::Name { min_bytes: 1 })
    }

    /// Returns one of several fields that exclude each other.
    pub const fn new_alternative(name: &'static str, tag: u8, kind: Kind) -> Self {
        Self::new(name, tag, kind).with_presence(Presence::Alternative)
    }

    /// Returns the [`Kind::Observations`] of `fields`.
    pub const fn from_observations(fields: &'static [Field]) -> Self {
        Self::new("observed_*", 0, Kind::Observations(fields)).with_presence(Presence::Recorded)
    }

    /// Sets `presence`.
    pub const fn with_presence(self, presence: Presence) -> Self {
        Self { presence, ..self }
    }

    /// Sets `name`.
    pub const fn with_name(self, name: &'static str) -> Self {
        Self { name, ..self }
    }

    /// Makes the field optional.
    pub const fn into_optional(self) -> Self {
        self.with_presence(Presence::Optional)
    }
}
