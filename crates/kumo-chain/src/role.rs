//! What a member may do.

use std::{fmt, str::FromStr};

use kumo_log::Payload;
use serde::{Deserialize, Serialize};

/// A member's permission. Every member may read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Changes membership.
    Admin,
    /// Votes on checkpoints and keeps all history.
    Confirmer,
    /// Writes operations.
    Writer,
    /// Replicates and reads only.
    Reader,
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 4] = [Self::Admin, Self::Confirmer, Self::Writer, Self::Reader];

    /// The role's name in commands and in the API.
    pub fn name(self) -> &'static str {
        match self {
            Self::Admin => "admin",
            Self::Confirmer => "confirmer",
            Self::Writer => "writer",
            Self::Reader => "reader",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.name())
    }
}

impl FromStr for Role {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let role = Self::ALL
            .into_iter()
            .find(|role| role.name().eq_ignore_ascii_case(text));
        role.ok_or_else(|| format!("role {text:?} is not admin, confirmer, writer or reader"))
    }
}

/// A set of roles. It is empty for a key that is not a member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roles(u8);

impl Roles {
    /// Whether `role` is in the set.
    #[inline]
    pub fn contains(self, role: Role) -> bool {
        self.0 & (1 << role as u8) != 0
    }

    /// Whether the set has no role.
    pub fn is_empty(self) -> bool {
        self.iter().next().is_none()
    }

    /// The roles in the set.
    pub fn iter(self) -> impl Iterator<Item = Role> {
        Role::ALL
            .into_iter()
            .filter(move |role| self.contains(*role))
    }

    /// Whether a member with these roles may write an entry with `payload`.
    #[inline]
    pub fn permits(self, payload: &Payload<'_>) -> bool {
        match payload {
            Payload::Operation { .. } => self.contains(Role::Writer),
            Payload::Membership(_) => self.contains(Role::Admin),
            Payload::Anchor(_) | Payload::ForkProof(_) => self.contains(Role::Confirmer),
            Payload::Empty => !self.is_empty(),
        }
    }
}

impl FromIterator<Role> for Roles {
    fn from_iter<I: IntoIterator<Item = Role>>(roles: I) -> Self {
        Self(
            roles
                .into_iter()
                .fold(0, |bits, role| bits | 1 << role as u8),
        )
    }
}

impl<const N: usize> From<[Role; N]> for Roles {
    fn from(roles: [Role; N]) -> Self {
        roles.into_iter().collect()
    }
}
