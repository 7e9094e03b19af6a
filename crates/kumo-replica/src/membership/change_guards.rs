//! Checks that keep a membership request from undoing a removal or a promotion by accident.

use kumo_chain::{Change, Membership, Role};

use crate::RequestError;

/// What a membership request may do besides adding, removing and changing members. The default is neither.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct ChangeOptions {
    /// Whether a removed key may become a member again.
    pub allows_readmission: bool,
    /// Whether a confirmer's new roles may lack `confirmer`.
    pub allows_demotion: bool,
}

impl ChangeOptions {
    /// Allows every valid change.
    pub const UNRESTRICTED: Self = Self {
        allows_readmission: true,
        allows_demotion: true,
    };

    /// Returns the error for the first of `changes` that these options do not allow in `membership`.
    pub(crate) fn check_changes(
        self,
        membership: &Membership,
        changes: &[Change],
    ) -> Result<(), RequestError> {
        for change in changes {
            let Change::Put(member) = change else {
                continue;
            };
            let Some(existing) = membership.get_member(&member.key) else {
                continue;
            };
            let name = member.name.clone();
            // No admin has decided on the removal of a candidate.
            if existing.roles.is_empty()
                && !self.allows_readmission
                && !membership.is_candidate(&member.key)
            {
                return Err(RequestError::RemovedKey { name });
            }
            let is_demoted =
                existing.roles.contains(Role::Confirmer) && !member.roles.contains(Role::Confirmer);
            if is_demoted && !self.allows_demotion {
                return Err(RequestError::ConfirmerDemotion { name });
            }
        }
        Ok(())
    }
}
