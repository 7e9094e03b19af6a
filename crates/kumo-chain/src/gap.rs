//! Checkpoints after which a writer may have seen other entries than those that precede its own.

use crate::{Change, Checkpoint, Membership, RangeWaiver, Role};

/// The start of the log nonce that marks a recovery checkpoint.
pub const RECOVERY_MARKER_PREFIX: &[u8; 8] = b"recovery";

impl Checkpoint {
    /// Whether the checkpoint confirms a waiver, a fork proof or the entries of another chain.
    pub fn has_gap(&self, membership: &Membership) -> bool {
        let mut effects = self.effects.iter();
        effects.any(|effect| effect.changes.is_empty() || effect.closed_log.is_some())
            || self.iter_waivers().next().is_some()
            || self.is_merge(membership)
    }

    /// The waivers of entries that the checkpoint confirms.
    pub fn iter_waivers(&self) -> impl Iterator<Item = &RangeWaiver> {
        let changes = self.effects.iter().flat_map(|effect| &effect.changes);
        changes.filter_map(|change| match change {
            Change::WaiveEntries(waiver) => Some(waiver),
            _ => None,
        })
    }

    /// Whether this is a recovery checkpoint that confirms the entries of another chain.
    pub fn is_merge(&self, membership: &Membership) -> bool {
        self.logs.iter().any(|update| {
            update.header.is_some_and(|header| {
                header.nonce.starts_with(RECOVERY_MARKER_PREFIX)
                    && (membership.get_roles_at(&header.writer, self.index))
                        .contains(Role::Confirmer)
            }) && (self.effects.iter()).all(|effect| effect.entry.log != update.log)
        })
    }
}
