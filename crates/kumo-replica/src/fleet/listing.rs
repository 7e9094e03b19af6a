//! The fleet and its merges, as operators see them.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kumo_chain::{Member, Role};
use kumo_log::{EntryId, PublicKey};
use serde::{Deserialize, Serialize};

use super::{
    FleetMonitor, MemberProfile, MergeProgress, absences::Activity, merges::is_log_closed,
};
use crate::bulletins::recipients::{KeyPrefix, compute_key_prefix};
use crate::context::{environment::Environment, storage::ChainStorage};
use crate::rpc::{Call, Method, RpcRequest};
use crate::{context::Context, replication::missing_logs::MemberReports};

/// The most merges in a status.
const MAX_LISTED_MERGES: usize = 8;
/// A hub may learn of the lost link of a removed member this much earlier than of the removal.
const REMOVAL_DELAY_MS: u64 = 2000;

/// Asks a confirmer for the names of the members that have not reported support for this rules version.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OldMembersRequest(pub u32);

impl RpcRequest for OldMembersRequest {
    const METHOD: Method = Method::OLD_MEMBERS;
    type Response = Vec<String>;
}

/// Asks a confirmer for the members of each site, with the seconds since their last contacts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MemberSitesRequest;

impl RpcRequest for MemberSitesRequest {
    const METHOD: Method = Method::MEMBER_SITES;
    type Response = BTreeMap<Option<String>, Vec<(KeyPrefix, Option<u64>)>>;
}

/// Quotes the first ten of `names`, and counts the others.
pub fn format_names(names: &[String]) -> String {
    let mut texts = Vec::from_iter(names.iter().take(10).map(|name| format!("{name:?}")));
    if names.len() > texts.len() {
        texts.push(format!("and {} more", names.len() - texts.len()));
    }
    texts.join(", ")
}

/// What a node knows about one member.
#[derive(Clone, Debug)]
pub struct FleetMember {
    /// Its name, key and roles.
    pub member: Member,
    /// Its site and version at the last contact.
    pub profile: MemberProfile,
    /// Whether it is in contact now.
    pub is_connected: bool,
    /// The time since the last contact, which is 0 while it lasts.
    pub contact_age_ms: Option<u64>,
    /// `contact_age_ms`, or without a contact, the time for which this node has recorded contacts.
    pub min_contact_age_ms: u64,
    /// The time of that contact by this node's present wall clock.
    pub last_contact_ms: Option<i64>,
    /// Its unconfirmed entries that are stored here or were reported.
    pub unconfirmed_count: Option<u64>,
    /// Those of them that are not stored here.
    pub missing_count: u64,
    /// The merge on its uplink.
    pub merge: MergeProgress,
    /// The last report of its site's uplink.
    pub uplink: Option<kumo_sync::budget::SiteReport>,
    /// The bytes of today in that report.
    pub site_bytes_today: Option<u64>,
}

/// A merge in progress.
#[derive(Clone, Debug)]
pub struct SiteMerge {
    /// The member name of this node, or of the relay of another site.
    pub name: Option<String>,
    /// That member's site.
    pub site: Option<String>,
    /// The transfers.
    pub progress: MergeProgress,
}

impl FleetMonitor {
    /// Every current member, by name. A device may never hear of an upgrade, so it marks only the `refused_keys`.
    pub fn list_fleet(
        &self,
        context: &Context,
        refused_keys: &BTreeSet<PublicKey>,
    ) -> Vec<FleetMember> {
        let mut members = self.list_members(&context.storage, &context.env);
        if !context.storage.is_confirmer(&context.env.key()) {
            for state in &mut members {
                state.profile.needs_upgrade &= refused_keys.contains(&state.member.key);
            }
        }
        members
    }

    fn list_members(&self, storage: &ChainStorage, env: &Environment) -> Vec<FleetMember> {
        self.describe_members(storage.chain().membership().members(), storage, env)
    }

    /// The writers that were removed from the wall clock time `start_ms` on, while this node may have lacked their entries.
    pub fn list_removed_writers(
        &self,
        start_ms: i64,
        storage: &ChainStorage,
        env: &Environment,
    ) -> Vec<FleetMember> {
        let (membership, now_ms) = (
            storage.chain().membership(),
            self.table.get_time_ms(env.time()),
        );
        let max_age_ms = env.time().wall_clock_ms.saturating_sub(start_ms);
        let members = self.table.removals().iter().filter_map(|(key, removal)| {
            let is_selected = now_ms.saturating_sub(removal.time_ms) <= max_age_ms
                && membership.has_ever_had_role(key, Role::Writer);
            membership.get_member(key).filter(|_| is_selected)
        });
        let mut states = self.describe_members(members, storage, env);
        states.retain(|state| {
            let removal = &self.table.removals()[&state.member.key];
            let age_ms = removal.record.get_age_ms(removal.time_ms);
            state.missing_count > 0 || age_ms.is_none_or(|age_ms| age_ms > REMOVAL_DELAY_MS)
        });
        states
    }

    fn describe_members<'a>(
        &self,
        members: impl Iterator<Item = &'a Member>,
        storage: &ChainStorage,
        env: &Environment,
    ) -> Vec<FleetMember> {
        let mut stored_counts = BTreeMap::<PublicKey, u64>::new();
        for (_, header, lengths) in storage.graph().iter_logs() {
            *stored_counts.entry(header.writer).or_default() += lengths.stored - lengths.confirmed;
        }
        let now_ms = self.table.get_time_ms(env.time());
        let describe_member = |member: &Member| {
            let removal =
                (self.table.removals().get(&member.key)).filter(|_| member.roles.is_empty());
            let mut record = (removal.map(|removal| &removal.record))
                .or(self.table.records().get(&member.key))
                .cloned()
                .unwrap_or_default();
            let mut merge = self
                .table
                .merges()
                .get(&member.key)
                .copied()
                .unwrap_or_default();
            if member.key == env.key() {
                (record.profile, record.is_connected, merge) =
                    (self.profile.clone(), true, self.own_merge);
            }
            let heads = record
                .backlog
                .iter()
                .filter(|head| !is_log_closed(storage, &head.log));
            let missing_count = heads
                .map(|head| {
                    head.length
                        .saturating_sub(storage.graph().get_stored_length(&head.log))
                })
                .fold(0, u64::saturating_add);
            let count =
                missing_count.saturating_add(stored_counts.get(&member.key).copied().unwrap_or(0));
            let contact_age_ms = record.get_age_ms(now_ms);
            FleetMember {
                member: member.clone(),
                uplink: None,
                site_bytes_today: None,
                profile: record.profile,
                is_connected: record.is_connected,
                contact_age_ms,
                min_contact_age_ms: contact_age_ms.unwrap_or(now_ms.max(0) as u64),
                last_contact_ms: contact_age_ms
                    .map(|age_ms| env.time().wall_clock_ms.saturating_sub_unsigned(age_ms)),
                unconfirmed_count: (count > 0 || contact_age_ms.is_some()).then_some(count),
                missing_count,
                merge,
            }
        };
        members.map(describe_member).collect()
    }

    /// Omits the devices that are long gone, if this hub `has_quorum` and so knows of their activity.
    pub fn answer_old_members_request(
        &mut self,
        call: Call<OldMembersRequest>,
        has_quorum: bool,
        context: &mut Context,
    ) {
        let mut members = self.list_members(&context.storage, &context.env);
        members.retain(|state| state.profile.rules_version < Some(call.request.0));
        let mut checkpoint_indexes = BTreeMap::<PublicKey, u64>::new();
        for (_, state) in context.storage.chain().logs().iter() {
            let index = checkpoint_indexes.entry(state.header.writer).or_default();
            *index = state.checkpoint_index.max(*index);
        }
        members.retain(|state| {
            let key = state.member.key;
            let activity = Activity {
                contact_age: state.contact_age_ms.map(Duration::from_millis),
                checkpoint_index: checkpoint_indexes.get(&key).copied(),
            };
            let is_absent = self
                .absences
                .record_activity(key, activity, context.env.now());
            !(is_absent && has_quorum) || context.storage.is_confirmer(&key)
        });
        members.sort_by_key(|state| !context.storage.is_confirmer(&state.member.key));
        let names = members.into_iter().map(|state| state.member.name).collect();
        call.responder.send_response(&mut context.env, &names);
    }

    pub fn answer_member_sites_request(
        &self,
        call: Call<MemberSitesRequest>,
        context: &mut Context,
    ) {
        let mut sites = BTreeMap::<_, Vec<_>>::new();
        for state in self.list_members(&context.storage, &context.env) {
            let seconds = state.contact_age_ms.map(|age_ms| age_ms / 1000);
            let members = sites.entry(state.profile.site).or_default();
            members.push((compute_key_prefix(&state.member.key), seconds));
        }
        call.responder.send_response(&mut context.env, &sites);
    }

    /// The greatest confirmed length that a peer has told this node to reach.
    pub fn get_target_length(&self) -> u64 {
        let reports = self.links.values().map(|state| state.received_progress);
        reports
            .map(|report| report.confirmed_length)
            .max()
            .unwrap_or(0)
    }

    /// Names those of the refused `keys` that have not been upgraded since.
    pub fn describe_outdated_members(
        &self,
        storage: &ChainStorage,
        keys: &BTreeSet<PublicKey>,
    ) -> Option<String> {
        let needs_upgrade = |key: &&PublicKey| {
            (self.table.records().get(key)).is_some_and(|record| record.profile.needs_upgrade)
        };
        let names = Vec::from_iter(
            keys.iter()
                .filter(needs_upgrade)
                .filter_map(|key| storage.find_name(key)),
        );
        (!names.is_empty()).then(|| format!("these members run a release that cannot connect: {}; upgrade each, or import its bundle to merge its writes", format_names(&names)))
    }

    /// This node's merge, then those with the largest remaining uploads, then the slowest.
    pub fn list_merges(&self, storage: &ChainStorage, env: &Environment) -> Vec<SiteMerge> {
        let mut merges = Vec::from_iter(self.table.merges().iter().filter_map(|(key, merge)| {
            Some((*key, &self.table.records().get(key)?.profile, merge))
        }));
        merges.sort_by_key(|(.., merge)| {
            Reverse((
                merge.upload.map(|upload| upload.remaining_count),
                merge.get_seconds_left(),
            ))
        });
        let own =
            (self.own_merge.is_active()).then_some((env.key(), &self.profile, &self.own_merge));
        let listed = own.into_iter().chain(merges).take(MAX_LISTED_MERGES);
        Vec::from_iter(listed.map(|(key, profile, progress)| SiteMerge {
            name: storage.find_name(&key),
            site: profile.site.clone(),
            progress: *progress,
        }))
    }
}

impl MemberReports for FleetMonitor {
    fn change_count(&self) -> u64 {
        self.table.change_count()
    }

    fn has_lost_contact(&self, key: &PublicKey) -> bool {
        (self.table.records().get(key))
            .is_some_and(|record| !record.is_connected && record.get_age_ms(0).is_some())
    }

    fn is_connected(&self, key: &PublicKey) -> bool {
        (self.table.records().get(key)).is_some_and(|record| record.is_connected)
    }

    fn find_announced_writer<'a>(
        &self,
        storage: &'a ChainStorage,
        id: EntryId,
    ) -> Option<&'a kumo_chain::Member> {
        (self.table.iter_announcements(id.log))
            .filter(|(_, length)| id.index < *length)
            .filter_map(|(key, _)| storage.chain().membership().get_member(&key))
            .find(|member| !member.roles.is_empty())
    }
}
