//! Removes the readers that a failed promotion has added, so that they keep no access.

use kumo_chain::{Change, MembershipEntry};
use kumo_log::Payload;

use super::{PendingChange, list_named_members, own_changes::OwnChanges};
use crate::{RequestError, context::Context, local_log::writer::LocalWriter};

impl PendingChange {
    pub(super) fn is_abandoned(&self) -> bool {
        self.enrolment
            .as_ref()
            .is_some_and(|enrolment| enrolment.is_abandoned)
    }

    /// Appends the removal of each reader that no other request has named. Returns whether none is left to remove.
    pub(super) fn remove_readers(
        &self,
        Context { storage, env, .. }: &mut Context,
        writer: &mut LocalWriter,
        own_changes: &mut OwnChanges,
    ) -> bool {
        if own_changes
            .find_unconfirmed_entry(storage, &self.changes)
            .is_some()
        {
            return false;
        }
        let members = list_named_members(storage.chain().membership(), &self.changes);
        let is_unchanged_reader = |index: usize| {
            (self.enrolment.iter()).any(|enrolment| {
                enrolment
                    .members
                    .each_ref()
                    .map(|list| list[index] == members[index])
                    == [false, true]
            })
        };
        let readers = (0..members.len())
            .filter(|index| is_unchanged_reader(*index))
            .filter_map(|index| members[index].as_ref());
        // Without `removed_keys`, a concurrent change of a reader prevails over its removal.
        let entry = MembershipEntry {
            changes: readers
                .map(|(member, _)| Change::Remove(member.name.clone()))
                .collect(),
            removed_keys: Default::default(),
        };
        if entry.changes.is_empty() {
            return true;
        }
        let result =
            writer.write_control_entry(storage, env, &[], Payload::Membership(&entry.encode()));
        if let Ok(id) = result {
            own_changes.record_entry(storage, id, &entry.changes);
        }
        result == Err(RequestError::NotAdmin)
    }
}
