//! Keeps a node that is too old for the rules from being a confirmer, by a raise or by a promotion.
//!
//! Each such request asks the running processes, since a node may have been downgraded after any earlier report.

use std::collections::BTreeMap;

use kumo_chain::{Membership, Role};
use kumo_log::PublicKey;
use kumo_sync::replication::{Probe, ProbeCondition};

use super::hub_changes::build_probe;
use crate::{
    RequestError,
    context::{environment::Environment, storage::ChainStorage},
};

/// Asks `candidate` whether it implements the rules version of `next`.
pub(crate) fn build_rules_probe(
    env: &mut Environment,
    candidate: PublicKey,
    next: &Membership,
) -> Probe {
    build_probe(
        env,
        Some(candidate),
        ProbeCondition::RulesVersion(get_rules_version(next)),
    )
}

fn get_rules_version(membership: &Membership) -> u32 {
    membership.get_rules_version_at(u64::MAX)
}

/// The answers to the rules probes of one attempt of a request.
#[derive(Debug, Default)]
pub(crate) struct RulesSupport {
    answers: BTreeMap<PublicKey, bool>,
}

impl RulesSupport {
    /// Records the answer of `key`, and returns whether it is new.
    pub fn record_answer(&mut self, key: PublicKey, is_supported: bool) -> bool {
        self.answers.insert(key, is_supported) != Some(is_supported)
    }

    /// The confirmers of `next` that must still answer: all for a raise, and otherwise the new ones.
    /// It fails if one has answered that it is too old.
    pub fn list_awaited_confirmers(
        &self,
        storage: &ChainStorage,
        next: &Membership,
    ) -> Result<Vec<PublicKey>, RequestError> {
        let is_raise = get_rules_version(next) > storage.chain().rules_version();
        let mut keys = next.get_keys_with_role(Role::Confirmer);
        keys.retain(|key| {
            (is_raise || !storage.is_confirmer(key)) && self.answers.get(key) != Some(&true)
        });
        let (old_keys, awaited_keys): (Vec<_>, _) =
            (keys.into_iter()).partition(|key| self.answers.contains_key(key));
        match old_keys.is_empty() {
            true => Ok(awaited_keys),
            false => Err(build_old_confirmers_error(next, &old_keys)),
        }
    }
}

pub(crate) fn build_old_confirmers_error(next: &Membership, keys: &[PublicKey]) -> RequestError {
    let members = keys.iter().filter_map(|key| next.get_member(key));
    RequestError::OldConfirmers {
        rules_version: get_rules_version(next),
        names: members.map(|member| member.name.clone()).collect(),
    }
}
