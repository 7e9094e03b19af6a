//! The start of a protection. A writer that has not received it may issue all the stock that it knows of, so nobody
//! else gets that stock until each writer that may use its site has acknowledged the protection.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::rc::Rc;

use kumo_chain::{Member, Membership, Role};
use kumo_view::{Conflict, Rows, ViewError, Writer};

use super::encoding::encode_recount_request;
use super::protected_sites::AwaitedMembers;
use super::{MAX_UNLIMITED_HOLDER_COUNT, Planner, Policies, list_stock_sites, scan_prefix};
use crate::operation::{Action, RecountCause, SiteList, get_writer_period, visit_operations};
use crate::rows::{
    ConflictOrigin, OwnSiteRow, ProtectionRow, RecountCauses, SiteLimits, StockKey, StockRow,
    Table, WriterPeriod, compute_key_id, decode_key, decode_record,
};

/// The `note` of the adjustments by 0 for an [`Obstacle`].
const RECOUNT_NOTE: &[u8] = b"automatic recount request: goods may have left before the protection";

/// Earlier values of a row of [`Table::MemberSites`], each with the last [`ProtectionRow::sequence_number`] before its change.
pub(crate) type ReplacedLimits = Vec<(u64, Option<Vec<u8>>)>;

/// Why the stock that preceded a protection cannot be spent yet.
pub(crate) enum Obstacle {
    /// This writer may still issue it as unprotected.
    UnawareDevice(String),
    /// A merge has rejected outflows of these lots while they were unprotected, so their rows lack a flag.
    Conflicts(BTreeSet<Vec<u8>>),
    /// These members have lost the writer role before they acknowledged the protection, and may have issued any lot.
    FormerDevice(Vec<String>),
}

/// See [`Planner::find_obstacle`].
pub(crate) fn find_obstacle(
    rows: &dyn Rows,
    membership: &Membership,
    writer: &Writer,
    role_start: u64,
    [site, item]: [&[u8]; 2],
) -> Result<Option<Obstacle>, ViewError> {
    let policies = Policies::load(rows, membership)?;
    let planner = Planner {
        role_start,
        ..Planner::new(rows, membership, &policies, writer)
    };
    planner.find_obstacle(site, item)
}

/// Whether `row` has a count that a movement with `observed_counts` had not seen. For an outdated movement, the rules
/// also assume that of each count in its own period.
fn has_certain_later_count(row: &StockRow, observed_counts: u64, writer: WriterPeriod) -> bool {
    row.is_repost_skipped(observed_counts, writer, crate::RULES_VERSION_6)
        && (!writer.is_outdated
            || row.count_period > writer.period
            || row.count_since(row.counts, writer.period) > observed_counts)
}

/// What a current or former member could do at the start of a protection, and can do now.
struct MemberHistory<'a> {
    member: &'a Member,
    /// Whether it was or is an unlimited hub.
    is_unlimited_hub: bool,
    /// The [`SiteList`] of its limit then, and now.
    limits: [Option<Cow<'a, [u8]>>; 2],
    may_have_moved: bool,
    may_have_missed_protection: bool,
}

pub(super) struct MemberHistories<'a> {
    members: Vec<MemberHistory<'a>>,
    /// The unlimited devices at the start of the protection, and now.
    unlimited_counts: [usize; 2],
}

impl<'a> Planner<'a> {
    /// Returns what precedes the first grant of `item` at `site`.
    pub(super) fn find_obstacle(
        &self,
        site: &[u8],
        item: &[u8],
    ) -> Result<Option<Obstacle>, ViewError> {
        let Some(protection) = self.find_pending_protection(site, item)? else {
            return Ok(None);
        };
        let mut former_names = Vec::new();
        for member in self.list_possible_spenders(site, item, protection)? {
            if self.has_acknowledged(member, item, protection)? {
                continue;
            }
            let is_former = self.find_first_role_start(member, protection).is_none();
            // An owner has the protection, but its acknowledgement follows the recount requests for its lost writes.
            let is_awaited_owner = member.name == self.writer
                && self.is_awaited()
                && self.has_later_loss(member, protection);
            if !is_former && member.name == self.policies.get_owner(site) && !is_awaited_owner {
                continue;
            } else if !is_former {
                return Ok(Some(Obstacle::UnawareDevice(member.name.clone())));
            }
            former_names.push(member.name.clone());
        }
        if !former_names.is_empty() {
            return Ok(Some(Obstacle::FormerDevice(former_names)));
        }
        let keys = (self.list_conflicted_rows()?.iter())
            .filter(|names| names[0] == site && names[1] == item);
        let lots = BTreeSet::from_iter(keys.map(|[_, _, lot]| lot.clone()));
        Ok((!lots.is_empty()).then_some(Obstacle::Conflicts(lots)))
    }

    /// Returns the protection of `item`, if `site` may have had stock before it and has had no grant since.
    pub(super) fn find_pending_protection(
        &self,
        site: &[u8],
        item: &[u8],
    ) -> Result<Option<&ProtectionRow>, ViewError> {
        let Some(protection) =
            (self.policies.protections.get(item)).filter(|row| row.site_mask != 0)
        else {
            return Ok(None);
        };
        let stamp = (self.read_early_stock(site, item, protection)?).compute_wait_stamp();
        let is_pending = self.read_stamp(Table::FirstGrant, [item, site])? != Some(stamp)
            && (protection.has_every_site(self.rules_version)
                || self.has_seen_stock(site, item, protection)?);
        Ok(is_pending.then_some(protection))
    }

    fn load_member_histories(
        &self,
        item: &[u8],
        protection: &ProtectionRow,
    ) -> Result<Rc<MemberHistories<'a>>, ViewError> {
        if let Some(histories) = self.member_histories.borrow().get(item) {
            return Ok(histories.clone());
        }
        let (mut members, mut unlimited_counts) = (Vec::new(), [0; 2]);
        for member in self.membership.all_members() {
            let (name, key_id) = (member.name.as_str(), compute_key_id(&member.key));
            let initial_roles =
                (self.membership).get_roles_at(&member.key, protection.checkpoint_count);
            let (sites, may_have_moved) = match self.find_first_role_start(member, protection) {
                Some(_) => {
                    let sites = self.policies.member_sites.get(name);
                    (sites.map(|sites| Cow::from(&sites[..])), false)
                }
                None => {
                    let value =
                        (self.rows).get(&Table::MemberSites.encode_key(&[name.as_bytes()]))?;
                    let limit = SiteLimits(value.as_deref()).find_limit(key_id);
                    // Only an invitation's limit shows that a former writer has not been moved.
                    (
                        limit.sites.map(|sites| sites.0.to_vec().into()),
                        !limit.is_initial,
                    )
                }
            };
            let initial_sites = (self.policies.replaced_limits.get(name).into_iter())
                .flatten()
                .find(|record| record.0 >= protection.sequence_number)
                .map_or(sites.clone(), |(_, value)| {
                    let limit = SiteLimits(value.as_deref()).find_limit(key_id);
                    limit.sites.map(|sites| sites.0.into())
                });
            let mut is_unlimited_hub = false;
            let states = [(initial_roles, &initial_sites), (member.roles, &sites)];
            for (count, (roles, sites)) in unlimited_counts.iter_mut().zip(states) {
                let is_hub = roles.contains(Role::Confirmer);
                *count += usize::from(roles.contains(Role::Writer) && !is_hub && sites.is_none());
                is_unlimited_hub |= is_hub && sites.is_none();
            }
            members.push(MemberHistory {
                member,
                is_unlimited_hub,
                limits: [initial_sites, sites],
                may_have_moved,
                may_have_missed_protection: self.may_have_missed_protection(member, protection),
            });
        }
        let histories = Rc::new(MemberHistories {
            members,
            unlimited_counts,
        });
        (self.member_histories.borrow_mut()).insert(item.to_vec(), histories.clone());
        Ok(histories)
    }

    /// Returns the current and former members that may have written at `site` before they had `protection`, and may know
    /// stock of `item` there.
    fn list_possible_spenders(
        &self,
        site: &[u8],
        item: &[u8],
        protection: &ProtectionRow,
    ) -> Result<Vec<&'a Member>, ViewError> {
        let has_stock = match self.select_awaited_members(site, item, protection)? {
            AwaitedMembers::None => return Ok(Vec::new()),
            members => members == AwaitedMembers::All,
        };
        let histories = self.load_member_histories(item, protection)?;
        let [mut spenders, mut unlimited_devices, mut unlimited_hubs]: [Vec<_>; 3] =
            Default::default();
        let mut has_limited_member = false;
        for history @ MemberHistory { member, limits, .. } in &histories.members {
            let has_site = (limits.each_ref()).map(|sites| {
                sites
                    .as_ref()
                    .is_some_and(|sites| SiteList(sites).contains(site))
            });
            has_limited_member |= has_site == [true; 2] && member.roles.contains(Role::Writer);
            if !history.may_have_missed_protection {
                continue;
            } else if has_site.contains(&true)
                || history.may_have_moved && limits.iter().any(Option::is_some)
            {
                spenders.push(*member);
            } else if history.is_unlimited_hub {
                unlimited_hubs.push(*member);
            } else if limits.contains(&None) {
                unlimited_devices.push(*member);
            }
        }
        if has_stock || !has_limited_member && histories.unlimited_counts[0] == 0 {
            spenders.extend(unlimited_hubs);
        }
        let owner = self.policies.get_owner(site);
        let owner_count = usize::from(
            !self.has_role(owner, Role::Confirmer)
                && !self.policies.member_sites.contains_key(owner),
        );
        // One of so many devices is always offline, so the wait would never end.
        let needs_request = !has_stock && has_limited_member
            || (histories.unlimited_counts.iter())
                .all(|&count| count > MAX_UNLIMITED_HOLDER_COUNT + owner_count);
        let has_site_device = self.iter_site_devices(site).next().is_some();
        for member in unlimited_devices {
            let is_visitor = !has_stock
                && has_site_device
                && self
                    .membership
                    .get_roles(&member.key)
                    .contains(Role::Writer)
                && self.policies.find_own_site(&member.name).is_some();
            if !(needs_request || is_visitor)
                || self.has_requested_site(&member.name, compute_key_id(&member.key), site)?
            {
                spenders.push(member);
            }
        }
        Ok(spenders)
    }

    /// Whether `member` may have had the writer role after `protection` was written, and before it was confirmed.
    fn may_have_missed_protection(&self, member: &Member, protection: &ProtectionRow) -> bool {
        let (membership, count) = (self.membership, protection.checkpoint_count);
        let initial_roles = membership.get_roles_at(&member.key, count);
        if initial_roles.contains(Role::Writer) {
            return true;
        }
        let next_count =
            (protection.confirmed_count).map_or(u64::MAX, |count| count.saturating_add(1));
        if !membership.has_role_before(&member.key, Role::Writer, next_count) {
            return false;
        }
        match membership.find_role_start(&member.key, Role::Writer, u64::MAX) {
            Some(start) => self.periods.find_period(start) <= protection.period,
            None => {
                membership.is_removed_after(&member.key, count)
                    || initial_roles.is_empty() && !member.roles.is_empty()
            }
        }
    }

    /// Whether the key with `key_id`, which may be removed, has requested the shares of `site`.
    fn has_requested_site(&self, name: &str, key_id: u64, site: &[u8]) -> Result<bool, ViewError> {
        if (self.membership.find_member(name))
            .is_some_and(|member| compute_key_id(&member.key) == key_id)
        {
            let request = self.policies.requests.get(name);
            return Ok(request.is_some_and(|request| request.has_site(site)));
        }
        let read_row = |table: Table| self.rows.get(&table.encode_key(&[name.as_bytes()]));
        let values = [read_row(Table::ShareRequest)?, read_row(Table::OwnSite)?];
        let request: Option<(u64, &[u8])> = values[0].as_deref().map(decode_record).transpose()?;
        let row: Option<OwnSiteRow<'_>> = values[1].as_deref().map(decode_record).transpose()?;
        Ok(
            request.is_some_and(|(id, sites)| id == key_id && SiteList(sites).contains(site))
                || row.is_some_and(|row| (row.key_id, row.site) == (key_id, site)),
        )
    }

    /// Returns the recount requests that end `obstacle`.
    pub(super) fn plan_recounts(
        &self,
        site: &[u8],
        item: &[u8],
        obstacle: Obstacle,
    ) -> Result<Vec<Vec<u8>>, ViewError> {
        let (mut lots, mut is_removal) = (BTreeSet::new(), false);
        match obstacle {
            Obstacle::UnawareDevice(_) => {}
            Obstacle::Conflicts(conflicted_lots) => lots = conflicted_lots,
            Obstacle::FormerDevice(names) => {
                is_removal = true;
                scan_prefix(
                    self.rows,
                    &Table::Stock.encode_key(&[site, item, b""]),
                    |key, _| {
                        let [_, _, lot] = decode_key(key)?;
                        lots.insert(lot.into());
                        Ok(())
                    },
                )?;
                for name in names.iter().filter(|_| !lots.is_empty()) {
                    if let Some(notice) = self.plan_loss_notice(site, name, self.writer)? {
                        return Ok(notice);
                    }
                }
            }
        }
        Ok(Vec::from_iter(lots.iter().map(|lot| {
            let stock = StockKey { site, item, lot };
            // The last request ends the obstacle.
            match is_removal && Some(lot) == lots.last() {
                true => self.encode_recorded_recount(stock, RecountCause::Removal),
                false => encode_recount_request(stock, RECOUNT_NOTE),
            }
        })))
    }

    /// Returns the site, item and lot of each protected row from which an open conflict takes goods, unless it has a flag
    /// or a later count.
    fn list_conflicted_rows(&self) -> Result<&BTreeSet<[Vec<u8>; 3]>, ViewError> {
        if let Some(keys) = self.conflicted_rows.get() {
            return Ok(keys);
        }
        let mut outflows = Vec::new();
        Conflict::scan(self.rows, None, |conflict| {
            let period = get_writer_period(conflict.operation);
            let _ = visit_operations(conflict.operation, |operation| {
                if let Action::Move(movement) = &operation.action {
                    let postings = (movement.postings()).filter(|posting| {
                        posting.delta < 0
                            && self.policies.protected_items.contains(posting.key.item)
                    });
                    outflows.extend(postings.map(|posting| {
                        (
                            posting.key.names().map(<[u8]>::to_vec),
                            posting.observed_counts,
                            period,
                            conflict.id,
                        )
                    }));
                }
            });
            ControlFlow::Continue(())
        })?;
        let mut keys = BTreeSet::new();
        for (names, observed_counts, period, id) in outflows {
            let value = self
                .rows
                .get(&Table::Stock.encode_key(&names.each_ref().map(Vec::as_slice)))?;
            let writer_period =
                ConflictOrigin::describe_period(id, period, self.periods, self.rows)?;
            if let Some(row) = value.as_deref().map(StockRow::decode).transpose()?
                && !row.needs_recount()
                && !has_certain_later_count(&row, observed_counts, writer_period)
            {
                keys.insert(names);
            }
        }
        Ok(self.conflicted_rows.get_or_init(|| keys))
    }

    /// Whether a protection can wait for this node. None waits for a hub that owns every site.
    fn is_awaited(&self) -> bool {
        let policies = self.policies;
        !(policies.default_owner == self.writer
            && policies.owners.values().all(|owner| owner == self.writer)
            && self.has_role(self.writer, Role::Confirmer))
    }

    /// Whether this node, of `member`, has lost data since `protection` was written.
    fn has_later_loss(&self, member: &Member, protection: &ProtectionRow) -> bool {
        (self.find_first_role_start(member, protection))
            .is_some_and(|start| self.role_start > start.max(protection.checkpoint_count))
    }

    /// The default owner also states that a protection is confirmed. Until a node does, a new member prolongs the wait.
    pub(super) fn plan_acknowledgements(&self) -> Result<Vec<Vec<u8>>, ViewError> {
        let (mut operations, policies) = (Vec::new(), self.policies);
        let Some(member) = self.membership.find_member(self.writer) else {
            return Ok(operations);
        };
        let is_default_owner = policies.default_owner == self.writer;
        let is_awaited = self.is_awaited();
        for (item, protection) in &policies.protections {
            if protection.site_mask != 0
                && self.find_first_role_start(member, protection).is_some()
                && let has_acknowledged = self.has_acknowledged(member, item, protection)?
                && (is_awaited && !has_acknowledged
                    || is_default_owner && protection.confirmed_count.is_none())
                // After a wipe, this node would catch up without an unconfirmed protection, which another may still have.
                && self.is_confirmed(item, protection)?
            {
                if !has_acknowledged
                    && self.has_later_loss(member, protection)
                    && !self.plan_loss_recounts(member, item, &mut operations)?
                {
                    continue;
                }
                operations.push(self.encode_acknowledgement(item));
            }
        }
        Ok(operations)
    }

    /// Flags the rows of `item` that wait for this node's `member`, which may have issued them as unprotected in lost
    /// writes. Returns whether its acknowledgement may follow `operations`.
    fn plan_loss_recounts(
        &self,
        member: &Member,
        item: &[u8],
        operations: &mut Vec<Vec<u8>>,
    ) -> Result<bool, ViewError> {
        let (mut sites, mut are_notices_confirmed) = (Vec::new(), true);
        for site in list_stock_sites(self.rows)? {
            if let Some(protection) = self.find_pending_protection(&site, item)?
                && (self.list_possible_spenders(&site, item, protection)?.iter())
                    .any(|spender| spender.key == member.key)
            {
                if let Some(mut notice) = self.plan_loss_notice(&site, self.writer, self.writer)? {
                    notice.retain(|notice| !operations.contains(notice));
                    operations.extend(notice);
                    are_notices_confirmed = false;
                }
                sites.push(site);
            }
        }
        for site in sites.iter().filter(|_| are_notices_confirmed) {
            self.visit_doubtful_rows([site, site], [&item.to_vec()], |stock, row| {
                if !row.recount_causes().contains(RecountCauses::REQUESTED) {
                    operations.push(encode_recount_request(stock, RECOUNT_NOTE));
                }
            })?;
        }
        Ok(are_notices_confirmed)
    }

    /// Returns the start of the writer role of `member`, unless it has lost the role that it had before `protection`.
    fn find_first_role_start(&self, member: &Member, protection: &ProtectionRow) -> Option<u64> {
        let find_start =
            |count| (self.membership).find_role_start(&member.key, Role::Writer, count);
        find_start(u64::MAX).filter(|start| {
            find_start(protection.checkpoint_count).is_none_or(|first_start| first_start == *start)
        })
    }

    fn has_acknowledged(
        &self,
        member: &Member,
        item: &[u8],
        protection: &ProtectionRow,
    ) -> Result<bool, ViewError> {
        let name = ProtectionRow::format_key_name(&member.name, &member.key);
        Ok(
            self.read_stamp(Table::Acknowledgement, [item, name.as_bytes()])?
                == Some(protection.stamp),
        )
    }

    fn read_stamp(&self, table: Table, names: [&[u8]; 2]) -> Result<Option<u64>, ViewError> {
        let value = self.rows.get(&table.encode_key(&names))?;
        Ok(value.as_deref().map(decode_record).transpose()?)
    }
}
