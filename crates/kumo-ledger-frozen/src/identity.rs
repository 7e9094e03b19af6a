//! The 128-bit identities of rules version 3.

use std::ops::AddAssign;

use kumo_log::codec;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

/// Identifies an operation or, as a wrapping sum, a set of operations in any order. The empty set is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Option<[u8; 16]>", into = "Option<[u8; 16]>")]
pub struct Identity(u128);

impl Identity {
    pub const ZERO: Self = Self(0);
    /// Stands for a set that was not recorded, and equals no sum.
    pub const UNKNOWN: Self = Self(u128::MAX);

    pub fn from_value(value: &impl Serialize) -> Self {
        Self(xxh3_128(&codec::encode(value)))
    }

    pub fn from_bytes(bytes: [u8; 16]) -> Self {
        Self(u128::from_le_bytes(bytes))
    }

    pub fn to_bytes(self) -> [u8; 16] {
        self.0.to_le_bytes()
    }
}

impl AddAssign for Identity {
    fn add_assign(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }
}

impl From<Option<[u8; 16]>> for Identity {
    fn from(bytes: Option<[u8; 16]>) -> Self {
        Self::from_bytes(bytes.unwrap_or_default())
    }
}

impl From<Identity> for Option<[u8; 16]> {
    fn from(identity: Identity) -> Self {
        (identity != Identity::ZERO).then(|| identity.to_bytes())
    }
}
