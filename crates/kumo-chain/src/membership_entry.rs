//! The body of a membership entry.

use std::collections::BTreeSet;

use kumo_log::{DecodeError, PublicKey, codec};

use crate::{Change, MAX_CHANGES, Membership, Role};

/// Format 1 is a bare list of changes. An empty list, followed by the version, introduces format 2.
const FORMAT_PREFIX: &[u8] = &[0, 2];

/// An admin's request, which applies whole or not at all.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MembershipEntry {
    /// The changes, in the order in which they apply.
    pub changes: Vec<Change>,
    /// The keys that had the removed names on the admin's node.
    pub removed_keys: BTreeSet<PublicKey>,
}

impl MembershipEntry {
    /// The entry for `changes` of an admin whose node has `membership`.
    pub fn new(membership: &Membership, changes: Vec<Change>) -> Self {
        Self {
            removed_keys: membership.collect_removed_keys(&changes),
            changes,
        }
    }

    /// The body of the entry.
    pub fn encode(&self) -> Vec<u8> {
        let fields = codec::encode(&(&self.changes, &self.removed_keys));
        [FORMAT_PREFIX, &fields].concat()
    }

    /// Decodes a body of the present format.
    pub fn decode(body: &[u8]) -> Result<Self, DecodeError> {
        let fields = (body.strip_prefix(FORMAT_PREFIX))
            .ok_or(DecodeError::Invalid("membership entry format"))?;
        check_change_count(fields)?;
        let (changes, removed_keys) = codec::decode("membership entry", fields)?;
        Ok(Self {
            changes,
            removed_keys,
        })
    }

    /// Like [`Self::decode`], but also reads format 1.
    pub fn decode_any_format(body: &[u8]) -> Result<Self, DecodeError> {
        if body.starts_with(FORMAT_PREFIX) {
            return Self::decode(body);
        }
        let changes = decode_first_format(body)?;
        let removed_keys =
            (0..changes.len()).filter_map(|index| find_removed_key(&changes[index..]));
        Ok(Self {
            removed_keys: removed_keys.collect(),
            changes: iter_effective_changes(&changes).cloned().collect(),
        })
    }
}

/// The changes that the body of a membership entry requests, in any format.
pub fn decode_changes(body: &[u8]) -> Result<Vec<Change>, DecodeError> {
    Ok(MembershipEntry::decode_any_format(body)?.changes)
}

/// Omits the markers of format 1, which its effects repeat: the `Put` that states the key of the next
/// change's removal, and the repetition of a promotion.
pub fn iter_effective_changes(changes: &[Change]) -> impl Iterator<Item = &Change> {
    changes.iter().enumerate().filter_map(|(index, change)| {
        let rest = &changes[index..];
        let is_repeated = matches!(rest, [Change::Put(first), Change::Put(second), ..]
            if first == second && first.roles.contains(Role::Confirmer));
        (!is_repeated && find_removed_key(rest).is_none()).then_some(change)
    })
}

/// Decodes a body of format 1, with its markers.
pub(crate) fn decode_first_format(body: &[u8]) -> Result<Vec<Change>, DecodeError> {
    check_change_count(body)?;
    codec::decode("membership changes", body)
}

fn find_removed_key(changes: &[Change]) -> Option<PublicKey> {
    match changes {
        [Change::Put(member), Change::Remove(name), ..] if member.name == *name => Some(member.key),
        _ => None,
    }
}

fn check_change_count(bytes: &[u8]) -> Result<(), DecodeError> {
    let (change_count, _) = codec::decode_prefix("change_count", bytes)?;
    codec::check_limit("change_count", change_count, MAX_CHANGES).map(drop)
}
