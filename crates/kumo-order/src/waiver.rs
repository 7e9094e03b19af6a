//! Waivers, which let a checkpoint confirm entries whose dependency is lost.
//!
//! A waiver is an empty entry of an admin or a confirmer. Each of its heads of length 0 names a waived
//! log. In the checkpoint that confirms the waiver, and in no other, an entry may have a head past the
//! confirmed end of a waived log. The log stays open, so an entry that turns up later is ordered as usual.

use std::collections::BTreeSet;

use kumo_chain::{ChainState, Role, Roles};
use kumo_log::{Entry, Head, LogId, Payload, PublicKey, Slice};

/// The heads of a waiver of `logs`, by ascending log id.
pub fn build_waiver_heads(logs: &BTreeSet<LogId>) -> Vec<Head> {
    logs.iter().map(|&log| Head { log, length: 0 }).collect()
}

/// The logs that `entry` waives if its writer has `roles`.
#[inline]
pub fn iter_waived_logs(entry: Entry<'_>, roles: Roles) -> impl Iterator<Item = LogId> {
    let is_waiver = matches!(entry.payload, Payload::Empty) && can_waive(roles);
    let heads = is_waiver.then_some(entry.heads).into_iter().flatten();
    heads.filter(|head| head.length == 0).map(|head| head.log)
}

pub(crate) fn can_waive(roles: Roles) -> bool {
    roles.contains(Role::Admin) || roles.contains(Role::Confirmer)
}

/// The logs that are waived in the checkpoint after `base`, given its slices with their writers.
pub(crate) fn collect_waived_logs<'a>(
    base: &ChainState,
    slices: impl Iterator<Item = (PublicKey, &'a Slice)>,
) -> BTreeSet<LogId> {
    let mut logs = BTreeSet::new();
    for (writer, slice) in slices {
        let roles = base.membership().get_roles(&writer);
        let entries = slice.entries.iter();
        logs.extend(entries.flat_map(|entry| iter_waived_logs(entry, roles)));
    }
    logs
}
