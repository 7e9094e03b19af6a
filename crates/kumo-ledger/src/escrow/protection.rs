//! The start of a protection. A device that has not received it may issue all the stock that it knows of, so nobody
//! else gets that stock until each device of its site has acknowledged the protection.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use kumo_chain::{Member, Membership, Role};
use kumo_log::field::{write_bytes, write_integer};
use kumo_view::{Conflict, Rows, ViewError, Writer};

use super::{Planner, Policies, encode_recount_request, list_stock_sites, scan_prefix};
use crate::operation::{Action, SiteList, get_writer_period, visit_operations};
use crate::rows::{
    ProtectionRow, RecountCauses, SiteLimits, StockKey, StockRow, Table, WriterPeriod,
    compute_key_id, decode_key, decode_record,
};
use crate::tag;

/// The `note` of an `item.set` that changes nothing, and states that its writer has received the item's protection.
pub(crate) const ACKNOWLEDGEMENT_NOTE: &[u8] =
    b"automatic acknowledgement of the protection; it changes no item";

/// The `note` of the adjustments by 0 for an [`Obstacle`].
const RECOUNT_NOTE: &[u8] = b"automatic recount request: goods may have left before the protection";

/// The `note` of the last adjustment by 0 for an [`Obstacle::FormerDevice`], which ends that obstacle.
pub(crate) const REMOVAL_NOTE: &[u8] =
    b"automatic recount request: a device was removed before it had received the protection";

/// Earlier values of a row of [`Table::MemberSites`], each with the last [`ProtectionRow::sequence_number`] before its change.
pub(crate) type ReplacedLimits = Vec<(u64, Option<Vec<u8>>)>;

/// Returns the [`ProtectionRow::site_mask`] of the sites that have a stock row of `item`.
pub(crate) fn compute_site_mask(rows: &dyn Rows, item: &[u8]) -> Result<u64, ViewError> {
    let mut mask = 0;
    for site in list_stock_sites(rows)? {
        scan_prefix(
            rows,
            &Table::Stock.encode_key(&[&site, item, b""]),
            |_, _| {
                mask |= ProtectionRow::compute_site_bit(&site);
                Ok(())
            },
        )?;
    }
    Ok(mask)
}

/// Why the stock that preceded a protection cannot be spent yet.
pub(crate) enum Obstacle {
    /// This device of the site may still issue it as unprotected.
    UnawareDevice(String),
    /// A merge has rejected outflows of these lots while they were unprotected, so their rows lack a flag.
    Conflicts(BTreeSet<Vec<u8>>),
    /// This device of the site has lost the writer role before it acknowledged the protection, and may have issued any lot.
    FormerDevice(String),
}

/// See [`Planner::find_obstacle`].
pub(crate) fn find_obstacle(
    rows: &dyn Rows,
    membership: &Membership,
    writer: &Writer,
    [site, item]: [&[u8]; 2],
) -> Result<Option<Obstacle>, ViewError> {
    let policies = Policies::load(rows, membership)?;
    let planner = Planner::new(rows, membership, &policies, writer);
    planner.find_obstacle(site, item, &planner.list_holders(site))
}

impl Planner<'_> {
    /// Returns what precedes the first grant of `item` at `site`, which has `holders`.
    pub(super) fn find_obstacle(
        &self,
        site: &[u8],
        item: &[u8],
        holders: &[&str],
    ) -> Result<Option<Obstacle>, ViewError> {
        let Some(protection) = self.find_pending_protection(site, item)? else {
            return Ok(None);
        };
        let initial_holders = self.list_initial_holders(site, protection)?;
        for holder in holders.iter().chain(&initial_holders) {
            if self.is_unaware(holder, item, protection)? {
                return Ok(Some(Obstacle::UnawareDevice((*holder).to_owned())));
            }
        }
        if let Some(name) =
            self.find_former_device(site, item, protection, holders, &initial_holders)?
        {
            return Ok(Some(Obstacle::FormerDevice(name.to_owned())));
        }
        let keys = (self.list_conflicted_rows()?.iter())
            .filter(|names| names[0] == site && names[1] == item);
        let lots = BTreeSet::from_iter(keys.map(|[_, _, lot]| lot.clone()));
        Ok((!lots.is_empty()).then_some(Obstacle::Conflicts(lots)))
    }

    /// Returns the protection of `item`, if `site` had stock before it and has had no grant since.
    fn find_pending_protection(
        &self,
        site: &[u8],
        item: &[u8],
    ) -> Result<Option<&ProtectionRow>, ViewError> {
        let Some(protection) =
            (self.policies.protections.get(item)).filter(|row| row.has_site(site))
        else {
            return Ok(None);
        };
        let stamp = self.read_stamp(Table::FirstGrant, [item, site])?;
        Ok((stamp != Some(protection.stamp)).then_some(protection))
    }

    /// Returns the members that would have got shares at `site` with the roles and site limits at the start of `protection`.
    fn list_initial_holders(
        &self,
        site: &[u8],
        protection: &ProtectionRow,
    ) -> Result<Vec<&str>, ViewError> {
        let (mut writers, mut key_ids) = (Vec::new(), BTreeMap::new());
        for member in self.membership.all_members() {
            let roles = (self.membership).get_roles_at(&member.key, protection.checkpoint_count);
            if !roles.contains(Role::Writer) {
                continue;
            }
            let (name, key_id) = (member.name.as_str(), compute_key_id(&member.key));
            let mut records = self
                .policies
                .replaced_limits
                .get(name)
                .into_iter()
                .flatten();
            let value;
            let sites = match records.find(|record| record.0 >= protection.sequence_number) {
                Some((_, value)) => SiteLimits(value.as_deref()).find_limit(key_id).sites,
                None if member.roles.is_empty() => {
                    value = (self.rows).get(&Table::MemberSites.encode_key(&[name.as_bytes()]))?;
                    SiteLimits(value.as_deref()).find_limit(key_id).sites
                }
                None => (self.policies.member_sites.get(name)).map(|sites| SiteList(sites)),
            };
            if sites.is_none_or(|sites| sites.contains(site)) {
                writers.push((name, sites.is_some(), roles.contains(Role::Confirmer)));
                key_ids.insert(name, key_id);
            }
        }
        let (candidates, needs_request) = self.select_candidates(site, writers);
        let mut holders = Vec::new();
        for name in candidates {
            if !needs_request || self.has_requested_site(name, key_ids[name], site)? {
                holders.push(name);
            }
        }
        Ok(holders)
    }

    /// Whether the key with `key_id`, which may be removed, has requested the shares of `site`.
    fn has_requested_site(&self, name: &str, key_id: u64, site: &[u8]) -> Result<bool, ViewError> {
        if (self.membership.find_member(name))
            .is_some_and(|member| compute_key_id(&member.key) == key_id)
        {
            let sites = self.policies.requested_sites.get(name);
            return Ok(sites.is_some_and(|sites| SiteList(sites).contains(site)));
        }
        let value = (self.rows).get(&Table::ShareRequest.encode_key(&[name.as_bytes()]))?;
        let request: Option<(u64, &[u8])> = value.as_deref().map(decode_record).transpose()?;
        Ok(request.is_some_and(|(id, sites)| id == key_id && SiteList(sites).contains(site)))
    }

    /// Returns the recount requests that end `obstacle`.
    pub(super) fn plan_recounts(
        &self,
        site: &[u8],
        item: &[u8],
        obstacle: Obstacle,
    ) -> Result<Vec<Vec<u8>>, ViewError> {
        let (mut lots, mut last_note) = (BTreeSet::new(), RECOUNT_NOTE);
        match obstacle {
            Obstacle::UnawareDevice(_) => {}
            Obstacle::Conflicts(conflicted_lots) => lots = conflicted_lots,
            Obstacle::FormerDevice(_) => {
                last_note = REMOVAL_NOTE;
                scan_prefix(
                    self.rows,
                    &Table::Stock.encode_key(&[site, item, b""]),
                    |key, _| {
                        let [_, _, lot] = decode_key(key)?;
                        lots.insert(lot.into());
                        Ok(())
                    },
                )?;
            }
        }
        Ok(Vec::from_iter(lots.iter().map(|lot| {
            let note = if lots.last() == Some(lot) {
                last_note
            } else {
                RECOUNT_NOTE
            };
            encode_recount_request(StockKey { site, item, lot }, note)
        })))
    }

    /// Returns a device that would be among the `holders` of `site`, but has lost the writer role without an acknowledgement.
    fn find_former_device(
        &self,
        site: &[u8],
        item: &[u8],
        protection: &ProtectionRow,
        holders: &[&str],
        initial_holders: &[&str],
    ) -> Result<Option<&str>, ViewError> {
        let (membership, count) = (self.membership, protection.checkpoint_count);
        for member in membership.all_members() {
            let roles = membership.get_roles_at(&member.key, count);
            let role_start = membership.find_role_start(&member.key, Role::Writer, u64::MAX);
            let was_writer = roles.contains(Role::Writer);
            // The protection may have been confirmed after an enrolment that its writer had not seen.
            let is_later_writer = membership.is_removed_after(&member.key, count)
                && membership.has_ever_had_role(&member.key, Role::Writer)
                && !membership.has_ever_had_role(&member.key, Role::Confirmer);
            if !(was_writer || is_later_writer)
                || role_start.is_some_and(|start| start <= count)
                || self.has_acknowledged(member, item, protection)?
            {
                continue;
            }
            if was_writer && initial_holders.contains(&member.name.as_str()) {
                return Ok(Some(&member.name));
            }
            if roles.contains(Role::Confirmer) {
                continue;
            }
            let value = self
                .rows
                .get(&Table::MemberSites.encode_key(&[member.name.as_bytes()]))?;
            let limit = SiteLimits(value.as_deref()).find_limit(compute_key_id(&member.key));
            let is_site_device = match limit.sites {
                // Only an invitation's limit shows that the device has not been moved.
                Some(sites) => sites.contains(site) || !limit.is_initial,
                None => {
                    (holders.iter()).all(|holder| !self.policies.member_sites.contains_key(*holder))
                        && (!self.list_candidates(site).1
                            || self.has_requested_site(
                                &member.name,
                                compute_key_id(&member.key),
                                site,
                            )?)
                }
            };
            if is_site_device {
                return Ok(Some(&member.name));
            }
        }
        Ok(None)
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
                        )
                    }));
                }
            });
            ControlFlow::Continue(())
        })?;
        let mut keys = BTreeSet::new();
        for (names, observed_counts, period) in outflows {
            let value = self
                .rows
                .get(&Table::Stock.encode_key(&names.each_ref().map(Vec::as_slice)))?;
            let writer_period = WriterPeriod {
                period,
                is_outdated: self.periods.is_period_outdated(period),
            };
            if let Some(row) = value.as_deref().map(StockRow::decode).transpose()?
                && !row.needs_recount()
                && !row.is_repost_skipped(observed_counts, writer_period, crate::RULES_VERSION_6)
            {
                keys.insert(names);
            }
        }
        Ok(self.conflicted_rows.get_or_init(|| keys))
    }

    pub(super) fn plan_acknowledgements(&self) -> Result<Vec<Vec<u8>>, ViewError> {
        let (mut operations, policies) = (Vec::new(), self.policies);
        // Nobody waits for a hub that owns every site.
        let is_sole_owner = policies.default_owner == self.writer
            && policies.owners.values().all(|owner| owner == self.writer);
        let member = (self.membership.find_member(self.writer))
            .filter(|member| !(is_sole_owner && member.roles.contains(Role::Confirmer)));
        let Some(member) = member else {
            return Ok(operations);
        };
        for (item, protection) in &policies.protections {
            if protection.site_mask != 0
                && let Some(role_start) = self.find_first_role_start(member, protection)
                && !self.has_acknowledged(member, item, protection)?
            {
                if self.role_start > role_start.max(protection.checkpoint_count)
                    && self.is_unaware(self.writer, item, protection)?
                {
                    operations.extend(self.plan_loss_recounts(item)?);
                }
                let mut bytes = Vec::new();
                write_integer(&mut bytes, tag::ITEM_SET, 0);
                write_bytes(&mut bytes, tag::ITEM, item);
                write_bytes(&mut bytes, tag::NOTE, ACKNOWLEDGEMENT_NOTE);
                operations.push(bytes);
            }
        }
        Ok(operations)
    }

    /// Flags the rows of `item` that wait for this node, which may have issued them as unprotected in lost writes.
    fn plan_loss_recounts(&self, item: &[u8]) -> Result<Vec<Vec<u8>>, ViewError> {
        let mut operations = Vec::new();
        for site in list_stock_sites(self.rows)? {
            if self.can_draw(self.writer, &site)
                && let Some(protection) = self.find_pending_protection(&site, item)?
                && (self.list_holders(&site).contains(&self.writer)
                    || (self.list_initial_holders(&site, protection)?).contains(&self.writer))
            {
                self.visit_unreserved_rows(&site, [&item.to_vec()], |stock, row| {
                    if !row.recount_causes().contains(RecountCauses::REQUESTED) {
                        operations.push(encode_recount_request(stock, RECOUNT_NOTE));
                    }
                    Ok(())
                })?;
            }
        }
        Ok(operations)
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

    /// Whether `name` may have been a writer before `protection` was confirmed, and has not acknowledged it.
    fn is_unaware(
        &self,
        name: &str,
        item: &[u8],
        protection: &ProtectionRow,
    ) -> Result<bool, ViewError> {
        let member = self.membership.find_member(name).filter(|member| {
            (self.find_first_role_start(member, protection)).is_some_and(|start| {
                start <= protection.checkpoint_count
                    || self.periods.find_period(start) <= protection.period
            })
        });
        member.map_or(Ok(false), |member| {
            Ok(!self.has_acknowledged(member, item, protection)?)
        })
    }

    fn read_stamp(&self, table: Table, names: [&[u8]; 2]) -> Result<Option<u64>, ViewError> {
        let value = self.rows.get(&table.encode_key(&names))?;
        Ok(value.as_deref().map(decode_record).transpose()?)
    }
}
