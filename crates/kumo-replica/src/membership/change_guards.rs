//! Checks that keep a membership request from undoing a removal or a promotion by accident.

use std::collections::BTreeSet;

use kumo_chain::{ChainState, Change, Membership, Role, mark_checked_promotion};
use kumo_log::PublicKey;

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
            if existing.roles.is_empty() && !self.allows_readmission {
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

/// Returns the body of the entry for the requested `changes`, which are valid in `chain`.
pub(crate) fn build_entry_changes(chain: &ChainState, changes: &[Change]) -> Vec<Change> {
    let changes = match chain.rules_version() {
        ..=1 => omit_redundant_changes(chain.membership(), changes),
        _ => changes.to_vec(),
    };
    let (mut seen_names, mut body) = (BTreeSet::new(), Vec::new());
    for change in &changes {
        // A removal has only a name. Restating the member first fails if another key has taken that name.
        if seen_names.insert(change.member_name())
            && let Change::Remove(name) = change
        {
            body.extend(
                chain
                    .membership()
                    .find_member(name)
                    .cloned()
                    .map(Change::Put),
            );
        }
        body.push(change.clone());
    }
    if chain.rules_version() >= 3 {
        mark_checked_promotion(chain.membership(), &mut body);
    }
    body
}

/// The key in `membership` of each name that `changes` remove.
pub(crate) fn list_removed_keys(membership: &Membership, changes: &[Change]) -> Vec<PublicKey> {
    let find_key = |change: &Change| match change {
        Change::Remove(name) => Some(membership.find_member(name)?.key),
        _ => None,
    };
    changes.iter().filter_map(find_key).collect()
}

/// Returns `changes` without those that restate a member of `membership`. Under rules version 1, such a change
/// would readmit the member if a removal that this node does not have yet is confirmed first. A request that
/// changes the confirmers stays whole, so that two concurrent ones never merge into a set that neither named.
fn omit_redundant_changes(membership: &Membership, changes: &[Change]) -> Vec<Change> {
    let changes_confirmers = |change: &Change| {
        matches!(change, Change::Put(member) if member.roles.contains(Role::Confirmer)
            != membership.get_roles(&member.key).contains(Role::Confirmer))
    };
    if changes.iter().any(changes_confirmers) {
        return changes.to_vec();
    }
    let mut seen_names = BTreeSet::new();
    let is_needed = |change: &&Change| match change {
        Change::Put(member) => {
            !seen_names.insert(member.name.clone())
                || membership.find_member(&member.name) != Some(member)
        }
        Change::Remove(name) => {
            seen_names.insert(name.clone());
            true
        }
        _ => true,
    };
    changes.iter().filter(is_needed).cloned().collect()
}

#[cfg(test)]
mod tests {
    use kumo_chain::Member;
    use kumo_log::Keypair;

    use super::*;

    fn build_put(seed: u8, roles: &[Role]) -> Change {
        Change::Put(Member {
            name: seed.to_string(),
            key: Keypair::from_seed([seed; 32]).public_key(),
            roles: roles.iter().copied().collect(),
        })
    }

    #[test]
    fn only_a_change_without_an_effect_is_omitted() {
        let (hub, tablet) = (build_put(1, &Role::ALL), build_put(2, &[Role::Writer]));
        let existing = [hub.clone(), tablet.clone()];
        let membership = Membership::default().apply(&existing, 0).unwrap();
        assert_eq!(omit_redundant_changes(&membership, &existing), []);
        let promotion = [hub.clone(), build_put(2, &[Role::Confirmer])];
        assert_eq!(omit_redundant_changes(&membership, &promotion), promotion);
        for first in [Change::Remove("2".into()), build_put(2, &[Role::Reader])] {
            let changes = [hub.clone(), first, tablet.clone()];
            assert_eq!(omit_redundant_changes(&membership, &changes), changes[1..]);
        }
    }
}
