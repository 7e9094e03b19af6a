//! Removes the readers that a failed or lost promotion has added, so that they keep no access.

use kumo_chain::{Change, MembershipEntry};
use kumo_log::Payload;

use super::MembershipChanges;
use crate::{context::Context, local_log::writer::LocalWriter};

impl MembershipChanges {
    /// Appends the removal of each of this node's candidates that no request and no unconfirmed entry names.
    pub(super) fn remove_abandoned_candidates(
        &mut self,
        Context { storage, env, .. }: &mut Context,
        writer: &mut LocalWriter,
    ) -> Result<(), crate::RequestError> {
        let sponsor = env.key();
        let candidates = storage.chain().membership().iter_candidates(sponsor);
        for candidate in Vec::from_iter(candidates.cloned()) {
            let mut requested = self.requests.values().flat_map(|request| &request.changes);
            let is_requested =
                requested.any(|change| change.member_name() == Some(&candidate.name));
            let key = candidate.key;
            // Without `removed_keys`, a concurrent change of the reader prevails over its removal.
            let entry = MembershipEntry {
                changes: vec![
                    Change::Remove(candidate.name),
                    Change::MarkCandidate { key, sponsor },
                ],
                removed_keys: Default::default(),
            };
            let own_changes = &mut self.own_changes;
            own_changes.restore_entries(storage, sponsor)?;
            if !is_requested
                && own_changes
                    .find_unconfirmed_entry(storage, &entry.changes)
                    .is_none()
            {
                let id = writer.write_control_entry(
                    storage,
                    env,
                    &[],
                    Payload::Membership(&entry.encode()),
                )?;
                own_changes.record_entry(storage, id, &entry.changes);
            }
        }
        Ok(())
    }
}
