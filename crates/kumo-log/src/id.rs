//! Identifiers of databases, logs and entries.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::PublicKey;

/// Text is not a valid identifier.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text:?} is not {expected}")]
pub struct ParseIdError {
    pub(crate) text: String,
    pub(crate) expected: &'static str,
}

/// Implements lowercase hex text for a byte-array newtype, and serde as that text in human-readable
/// formats and as raw bytes in binary ones.
macro_rules! implement_hex {
    ($type:ident, $length:literal, $expected:literal) => {
        impl std::fmt::Display for $type {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                let mut text = [0; 2 * $length];
                hex::encode_to_slice(self.0, &mut text).map_err(|_| std::fmt::Error)?;
                formatter.pad(str::from_utf8(&text).map_err(|_| std::fmt::Error)?)
            }
        }

        impl std::fmt::Debug for $type {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{self:.8}")
            }
        }

        impl std::str::FromStr for $type {
            type Err = $crate::ParseIdError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text)
                    .map(Self)
                    .map_err(|_| $crate::ParseIdError {
                        text: text.to_owned(),
                        expected: $expected,
                    })
            }
        }

        impl serde::Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    self.0.serialize(serializer)
                }
            }
        }

        impl<'de> serde::Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?
                        .parse()
                        .map_err(serde::de::Error::custom)
                } else {
                    <[u8; $length]>::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}
pub(crate) use implement_hex;

/// A 256-bit hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Hash(pub [u8; 32]);
implement_hex!(Hash, 32, "a hash (64 hex digits)");

impl Hash {
    /// Hashes the concatenation of `parts` with BLAKE3, separated from other uses by `context`.
    pub fn compute(context: &'static str, parts: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(context.as_bytes()).update(&[0]);
        for part in parts {
            hasher.update(part);
        }
        Self(hasher.finalize().into())
    }
}

/// The hash of a database's genesis record.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DatabaseId(pub [u8; 32]);
implement_hex!(DatabaseId, 32, "a database id (64 hex digits)");

/// Identifies one incarnation of a writer's log. Ids sort as their hex text does.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct LogId(pub [u8; 16]);
implement_hex!(LogId, 16, "a log id (32 hex digits)");

impl std::hash::Hash for LogId {
    #[inline]
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        state.write_u128(u128::from_le_bytes(self.0));
    }
}

impl Ord for LogId {
    #[inline]
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        u128::from_be_bytes(self.0).cmp(&u128::from_be_bytes(other.0))
    }
}

impl PartialOrd for LogId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

/// What a [`LogId`] is derived from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogHeader {
    /// The key that signs the log.
    pub writer: PublicKey,
    /// Random, and new for each incarnation.
    pub nonce: [u8; 16],
}

impl LogHeader {
    /// The chain hash of the log while it is empty.
    pub fn initial_hash(&self, database: &DatabaseId) -> Hash {
        Hash::compute("kumo log 1", &[&database.0, &self.writer.0, &self.nonce])
    }

    /// The log's id: the first half of its initial chain hash.
    pub fn log_id(&self, database: &DatabaseId) -> LogId {
        let hash = self.initial_hash(database);
        LogId(std::array::from_fn(|index| hash.0[index]))
    }
}

/// A dependency on the first `length` entries of `log`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Head {
    /// The referenced log.
    pub log: LogId,
    /// The number of its entries that are referenced.
    pub length: u64,
}

/// Identifies an entry. Its text is `LOG:INDEX`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EntryId {
    /// The entry's log.
    pub log: LogId,
    /// The entry's 0-based index in that log.
    pub index: u64,
}

impl fmt::Display for EntryId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.log, self.index)
    }
}

impl FromStr for EntryId {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (log, index) = text.split_once(':')?;
            Some(Self {
                log: log.parse().ok()?,
                index: index.parse().ok()?,
            })
        };
        parse().ok_or_else(|| ParseIdError {
            text: text.to_owned(),
            expected: "an entry id (LOG:INDEX)",
        })
    }
}
