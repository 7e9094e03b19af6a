//! The policies that admins set, and their checks.

use kumo_log::codec;

use super::{Executor, describe_stock, quote_name};
use crate::operation::{Instance, Movement, MovementKind, Observed, Policy, SiteList};
use crate::reason::{ALREADY_EXISTS, LOT_HELD, NOT_FOUND, NOT_OWNER, SITE_NOT_ALLOWED};
use crate::rows::{
    EscrowRow, HoldRow, ItemRow, LotRow, PolicyCounts, SiteLimit, SiteLimits, SiteRow, StockKey,
    Table, compute_key_id,
};

/// Updates the `count` of rows with a property, for one whose value has changed from `was_set` to `is_set`.
fn update_count(count: &mut u64, was_set: bool, is_set: bool) {
    *count = (*count + u64::from(is_set)).saturating_sub(was_set.into());
}

impl Executor<'_> {
    pub(super) fn set_policy(&mut self, policy: &Policy<'_>, observed: &Observed) {
        // Whoever receives a lot reads its expiry date.
        let is_open_to_writers = matches!(policy, Policy::SetLot { lot, .. } if !lot.is_empty());
        if !self.context.writer.is_admin && !is_open_to_writers {
            self.reject(NOT_OWNER, || "only an admin may change a policy".into());
        }
        let mut counts = *self.load_policy_counts();
        match *policy {
            Policy::SetItem {
                item,
                mut row,
                keeps_protection,
                site_hashes,
            } => {
                let slot = self.resolve_row(Table::Item, &[item]);
                let old_row: ItemRow<'_> = self.read_record(slot).unwrap_or_default();
                row.is_protected |= keeps_protection && old_row.is_protected;
                update_count(
                    &mut counts.protected_item_count,
                    old_row.is_protected,
                    row.is_protected,
                );
                update_count(
                    &mut counts.catalogue_item_count,
                    old_row.starts_catalogue,
                    row.starts_catalogue,
                );
                let was_protected = old_row.is_protected;
                self.transaction.put(slot, &codec::encode(&row));
                if row.is_protected != was_protected && self.has_rules_6() {
                    let site_mask = observed.counter.unwrap_or(u64::MAX);
                    self.record_protection(item, row.is_protected.then_some(site_mask));
                    self.record_protected_sites(item, site_hashes);
                }
                if row.is_protected {
                    self.initialize_escrow(EscrowRow::DEFAULT_SITE, self.writer());
                }
            }
            Policy::SetSite(site, row) => {
                let slot = self.resolve_row(Table::Site, &[site]);
                let old_row: SiteRow<'_> = self.read_record(slot).unwrap_or_default();
                update_count(
                    &mut counts.catalogue_site_count,
                    old_row.starts_catalogue(),
                    row.starts_catalogue(),
                );
                let value = codec::encode(&SiteRow {
                    escrow_owner: row.escrow_owner.or(old_row.escrow_owner),
                    ..row
                });
                self.transaction.put(slot, &value);
                if let Some(owner) = row.escrow_owner {
                    self.initialize_escrow(site, owner);
                }
            }
            Policy::SetLot {
                item,
                lot,
                expires_on,
            } => {
                let mut old_date = None;
                self.update_lot([item, lot], |row| {
                    old_date = row.expires_on.replace(expires_on)
                });
                if self.has_rules_6() {
                    self.record_backdating([item, lot], expires_on, old_date.is_none());
                }
                if !self.context.writer.is_admin && old_date.is_some_and(|date| date != expires_on)
                {
                    self.reject(ALREADY_EXISTS, || {
                        format!(
                            "lot {} has another expiry date, which only an admin may change",
                            quote_name(lot)
                        )
                    });
                }
                if self.has_rules_6()
                    && old_date.is_some_and(|date| date != expires_on)
                    && observed
                        .counter
                        .is_some_and(|counter| counter != LotRow::encode_observed_date(old_date))
                {
                    self.reject(ALREADY_EXISTS, || {
                        format!("lot {} has got another expiry date", quote_name(lot))
                    });
                }
            }
            Policy::HoldLot { hold, item, lot } => {
                self.hold_lot(hold, HoldRow { item, lot });
                update_count(&mut counts.hold_count, false, true);
            }
            Policy::ReleaseHold(hold) => update_count(
                &mut counts.hold_count,
                self.release_hold(hold, observed),
                false,
            ),
            Policy::SetMemberSites { member, sites } => {
                self.set_member_sites(member, sites, observed, &mut counts)
            }
        }
        let slot = self.transaction.resolve_key(PolicyCounts::KEY);
        self.write_record(slot, counts);
        self.policy_counts = Some(counts);
    }

    /// From version 6 on, the limit applies only to the key that its writer saw, if that saw any.
    fn set_member_sites(
        &mut self,
        member: &[u8],
        sites: Option<SiteList<'_>>,
        observed: &Observed,
        counts: &mut PolicyCounts,
    ) {
        let key_id = match observed.instance {
            Some(Instance::Stamp(key_id)) if self.has_rules_6() => key_id,
            _ => SiteLimit::ANY_KEY,
        };
        let is_initial = key_id != SiteLimit::ANY_KEY && observed.counter.is_some();
        if self.has_rules_6() && !is_initial {
            self.record_replaced_limits(member);
        }
        let slot = self.resolve_row(Table::MemberSites, &[member]);
        let limits = SiteLimits(self.transaction.get(slot));
        let is_superseded =
            is_initial && observed.counter != Some(limits.find_limit(key_id).compute_instance());
        let value = limits.encode_with(SiteLimit {
            key_id,
            is_initial,
            sites,
        });
        update_count(
            &mut counts.limited_member_count,
            limits.0.is_some(),
            value.is_some(),
        );
        match value {
            Some(value) => self.transaction.put(slot, &value),
            None => self.transaction.delete(slot),
        }
        if is_superseded {
            self.reject(ALREADY_EXISTS, || {
                format!("member {} has got other sites", quote_name(member))
            });
        }
    }

    /// The holders of a lot's shares had no time to receive a first date that had already passed.
    fn record_backdating(&mut self, names: [&[u8]; 2], expires_on: u64, is_first_date: bool) {
        let slot = self.resolve_row(Table::BackdatedLot, &names);
        let seconds = u64::try_from(self.context.timestamp_ms / 1000).unwrap_or(0);
        if self.context.writer.is_admin {
            self.transaction.delete(slot);
        } else if is_first_date && expires_on < seconds / crate::SECONDS_PER_DAY {
            self.transaction.put(slot, &[1]);
        }
    }

    /// Whether only a member that is no admin has stated the date of the lot of `key`, after that date.
    pub(crate) fn is_backdated(&mut self, key: StockKey<'_>) -> bool {
        let slot = self.resolve_row(Table::BackdatedLot, &[key.item, key.lot]);
        self.transaction.get(slot).is_some()
    }

    fn hold_lot(&mut self, name: &[u8], hold: HoldRow<'_>) {
        let slot = self.resolve_row(Table::Hold, &[name]);
        if self.transaction.get(slot).is_some() {
            self.reject(ALREADY_EXISTS, || {
                format!("a hold named {} is open", quote_name(name))
            });
        }
        let mut value = codec::encode(&hold);
        if self.has_rules_6() {
            codec::write_varint(&mut value, self.compute_stamp());
        }
        self.transaction.put(slot, &value);
        self.update_lot([hold.item, hold.lot], |row| row.hold_count += 1);
    }

    /// Returns whether the hold was open.
    fn release_hold(&mut self, name: &[u8], observed: &Observed) -> bool {
        let slot = self.resolve_row(Table::Hold, &[name]);
        let has_rules_6 = self.has_rules_6();
        let is_observed = |value: &&[u8]| match observed.instance {
            Some(Instance::Stamp(instance)) if has_rules_6 => {
                instance == HoldRow::compute_instance(value)
            }
            _ => true,
        };
        let Some([item, lot]) = (self.transaction.get(slot).filter(is_observed))
            .and_then(|value| HoldRow::decode(value).ok())
            .map(|HoldRow { item, lot }| [item, lot].map(<[u8]>::to_vec))
        else {
            self.reject(NOT_FOUND, || {
                format!("no hold named {} is open", quote_name(name))
            });
            return false;
        };
        self.transaction.delete(slot);
        self.update_lot([&item, &lot], |row| {
            update_count(&mut row.hold_count, true, false)
        });
        true
    }

    fn update_lot(&mut self, names: [&[u8]; 2], update: impl FnOnce(&mut LotRow)) {
        let slot = self.resolve_row(Table::Lot, &names);
        let mut row = self.read_record(slot).unwrap_or_default();
        update(&mut row);
        self.write_record(slot, row);
    }

    #[inline(always)]
    pub(crate) fn load_policy_counts(&mut self) -> &PolicyCounts {
        self.policy_counts.get_or_insert_with(|| {
            let slot = self.transaction.resolve_key(PolicyCounts::KEY);
            let value = self.transaction.get(slot);
            value
                .and_then(|value| crate::rows::decode_record(value).ok())
                .unwrap_or_default()
        })
    }

    #[inline(always)]
    pub(super) fn check_movement_sites(&mut self, movement: &Movement<'_>) {
        if self.load_policy_counts().limited_member_count > 0 {
            movement
                .source
                .into_iter()
                .chain(movement.destination)
                .for_each(|site| self.check_site(site));
            if let MovementKind::AcknowledgeLoss(site, _) = movement.kind {
                self.check_site(site);
            }
            // A third site reports what it got, but only an end of the route can say that more was expected.
            if let MovementKind::Receipt(shipment) = movement.kind
                && (self.has_rules_6() || self.mode == super::Mode::Precheck)
                && movement
                    .lines
                    .iter()
                    .any(|line| line.expected > line.quantity)
                && !self.is_site_allowed(shipment.from)
            {
                self.check_site(shipment.to);
            }
        }
    }

    pub(super) fn check_site(&mut self, site: &[u8]) {
        if !self.is_site_allowed(site) {
            let writer = self.writer();
            self.reject(SITE_NOT_ALLOWED, || format!(
                "member {} may not change the stock of {}; an admin allows that with `member.set_sites`", quote_name(writer), quote_name(site)));
        }
    }

    pub(super) fn is_site_allowed(&mut self, site: &[u8]) -> bool {
        self.load_policy_counts().limited_member_count == 0
            || self.find_site_limit().allows_site(site)
    }

    /// Returns the limit of the writer's key.
    pub(crate) fn find_site_limit(&mut self) -> SiteLimit<'_> {
        let slot = self.resolve_row(Table::MemberSites, &[self.writer()]);
        SiteLimits(self.transaction.get(slot)).find_limit(compute_key_id(&self.context.writer.key))
    }

    #[inline(always)]
    pub(super) fn check_hold(&mut self, key: StockKey<'_>) {
        if self.load_policy_counts().hold_count > 0 && self.find_lot(key).hold_count > 0 {
            self.reject(LOT_HELD, move || {
                format!("an admin has put {} on hold", describe_stock(key))
            });
        }
    }

    pub(crate) fn find_lot(&mut self, key: StockKey<'_>) -> LotRow {
        self.find_record(Table::Lot, &[key.item, key.lot])
            .unwrap_or_default()
    }
}
