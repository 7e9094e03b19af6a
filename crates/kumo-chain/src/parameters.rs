//! The engine's settings that every node derives from the chain, whatever the application.

use std::marker::PhantomData;

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

/// The protocol version of all history that releases up to 0.2.0 confirmed.
pub const FIRST_PROTOCOL_VERSION: u32 = 1;
/// The newest protocol version. A new database starts at it, and a leader raises an existing one to it.
pub const PROTOCOL_VERSION: u32 = 2;
/// The period length of a database that states none: about seven days of 1,200 devices.
pub const DEFAULT_PERIOD_LENGTH: u64 = 1 << 24;

/// The engine's settings at one checkpoint count. The default is that of a new database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parameters {
    /// The version of the engine's rules, which is independent of the application's `rules_version`.
    pub protocol_version: u32,
    /// The number of confirmed entries in one period.
    pub period_length: u64,
}

impl Parameters {
    /// The parameters of a database that a release up to 0.2.0 created.
    pub const FIRST: Self = Self {
        protocol_version: FIRST_PROTOCOL_VERSION,
        period_length: DEFAULT_PERIOD_LENGTH,
    };

    pub(crate) fn has_periods(self) -> bool {
        self.protocol_version > FIRST_PROTOCOL_VERSION
    }
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            protocol_version: PROTOCOL_VERSION,
            ..Self::FIRST
        }
    }
}

/// The last field of a hashed record that had no version tag under protocol version 1.
///
/// That field was a list that is never empty, so an empty list introduces the later format.
pub(crate) enum VersionedField<Item, Later> {
    First(Vec<Item>),
    Later(Later),
}

impl<Item: Serialize, Later: Serialize> Serialize for VersionedField<Item, Later> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::First(items) => items.serialize(serializer),
            Self::Later(value) => (Vec::<Item>::new(), value).serialize(serializer),
        }
    }
}

impl<'de, Item: Deserialize<'de>, Later: Deserialize<'de>> Deserialize<'de>
    for VersionedField<Item, Later>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, FieldVisitor(PhantomData))
    }
}

struct FieldVisitor<Item, Later>(PhantomData<(Item, Later)>);

impl<'de, Item: Deserialize<'de>, Later: Deserialize<'de>> Visitor<'de>
    for FieldVisitor<Item, Later>
{
    type Value = VersionedField<Item, Later>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a list, and a value if the list is empty")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
        let value = match fields.next_element::<Vec<Item>>()? {
            Some(items) if items.is_empty() => fields.next_element()?.map(VersionedField::Later),
            items => items.map(VersionedField::First),
        };
        value.ok_or_else(|| A::Error::invalid_length(0, &self))
    }
}
