//! Who may claim unreserved protected stock. `journal/bugs/escrow-handover.md` explains why `site.set` alone cannot change that.

use kumo_log::codec;
use kumo_view::Slot;

use super::{Executor, describe_stock, quote_name};
use crate::Addition;
use crate::reason::{INSUFFICIENT_STOCK, NOT_OWNER};
use crate::rows::{EscrowRow, ItemRow, RecountCauses, SiteRow, StockKey, StockRow, Table};

impl Executor<'_> {
    /// Whether only another member may claim the unreserved stock of `key`.
    #[inline(always)]
    pub(crate) fn is_in_other_escrow(&mut self, key: StockKey<'_>) -> bool {
        self.is_escrow_owner(key) == Some(false)
    }

    /// Whether the writer is the escrow owner of `key`, if its item is protected.
    #[inline(always)]
    pub(crate) fn is_escrow_owner(&mut self, key: StockKey<'_>) -> Option<bool> {
        let is_protected = self.load_policy_counts().protected_item_count > 0
            && (self.find_record::<ItemRow<'_>>(Table::Item, &[key.item])?).is_protected;
        let writer = self.writer();
        is_protected.then(|| (self.find_escrow(key.site)).is_some_and(|row| row.owner == writer))
    }

    /// Returns the row of `site`, or else the default row.
    pub(crate) fn find_escrow(&mut self, site: &[u8]) -> Option<EscrowRow<'_>> {
        let slot = self.resolve_row(Table::Escrow, &[site]);
        match self.transaction.get(slot).is_some() {
            true => self.read_record(slot),
            false => self.find_record(Table::Escrow, &[EscrowRow::DEFAULT_SITE]),
        }
    }

    /// Makes `owner` the escrow owner of `site`, if no item has ever been protected.
    pub(super) fn initialize_escrow(&mut self, site: &[u8], owner: &[u8]) {
        if self.find_escrow(EscrowRow::DEFAULT_SITE).is_none() {
            self.write_escrow(site, owner);
        }
    }

    /// An admin's node writes the transfer for a member `from` that has lost the writer role. If that member has regained
    /// the role and renewed its row, `granted_at` no longer matches.
    pub(super) fn transfer_escrow(&mut self, site: &[u8], [from, to]: [&[u8]; 2], granted_at: u64) {
        let is_permitted = from == self.writer() || self.context.writer.is_admin;
        let is_merged = self.find_checkpoint_count().is_none();
        let is_replaced = |row: EscrowRow<'_>| {
            row.owner == from
                && (row.granted_at == granted_at || (is_merged && row.granted_at == 0))
        };
        if !is_permitted || !self.find_escrow(site).is_some_and(is_replaced) {
            self.reject(NOT_OWNER, || {
                format!(
                    "`previous_owner` is {}, which must be the escrow owner and the writer",
                    quote_name(from)
                )
            });
        }
        self.write_escrow(site, to);
    }

    fn write_escrow(&mut self, site: &[u8], owner: &[u8]) {
        let granted_at = self.find_checkpoint_count().unwrap_or(0);
        let (slot, stamp) = (
            self.resolve_row(Table::Escrow, &[site]),
            self.compute_stamp(),
        );
        self.transaction.put(
            slot,
            &codec::encode(&EscrowRow {
                stamp,
                granted_at,
                owner,
            }),
        );
    }

    /// Returns the number of this chain's checkpoints that the writer had. The entries of a merged chain count those of
    /// another, so from version 6 on their grants are older than any loss of their holder.
    pub(super) fn find_checkpoint_count(&self) -> Option<u64> {
        let is_unknown = self.context.writer.periods.is_in_gap() && self.has_rules_6();
        (!is_unknown).then_some(self.context.checkpoint_count)
    }

    /// Records that a member may have spent, in lost writes, the goods of any entry before `checkpoint_count` checkpoints.
    pub(super) fn record_owner_loss(&mut self, site: &[u8], owner: &[u8], checkpoint_count: u64) {
        let is_takeover = self.context.writer.is_admin
            && self.find_escrow(site).is_some_and(|row| row.owner == owner);
        if owner != self.writer() && !is_takeover {
            self.reject(NOT_OWNER, || {
                format!(
                    "{} must be the writer, or the escrow owner in an admin's entry",
                    quote_name(owner)
                )
            });
        }
        let slot = self.resolve_row(Table::OwnerLoss, &[site]);
        let count = checkpoint_count.min(self.find_checkpoint_count().unwrap_or(0));
        let count = count.max(self.read_record(slot).unwrap_or(0));
        self.write_record(slot, count);
    }

    /// Flags a protected `row` that the entry counts or gives unreserved stock, if a member may have had that entry before
    /// it lost its writes. Records the age of that stock for a later loss. `slot` has the state before `row`.
    #[inline(never)]
    pub(super) fn flag_late_goods(&mut self, slot: Slot, key: StockKey<'_>, row: &mut StockRow) {
        if self.mode == super::Mode::Precheck {
            self.record_unacknowledged_protection(key.item);
        }
        let old_row = self.read_stock(slot);
        let is_counted = row.counts != old_row.counts.advance(row.period - old_row.period);
        let [old_quantity, quantity] = [&old_row, row].map(StockRow::unreserved_quantity);
        if quantity == 0
            && old_quantity > 0
            && self.has(Addition::UnreservedAge)
            && let Some(is_owner) = self.is_escrow_owner(key)
        {
            let slot = self.resolve_row(Table::UnreservedSince, &key.names());
            let count: u64 = self.read_record(slot).unwrap_or(0);
            // The owner may spend that stock until it has another member's entry, so the age remains.
            match is_owner {
                true => self.transaction.delete(slot),
                false => self.transaction.put(slot, &codec::encode(&count)),
            }
        }
        if (quantity <= old_quantity && !is_counted)
            || !self.has_rules_6()
            || self.is_escrow_owner(key).is_none()
        {
            return;
        }
        self.record_early_stock(key, old_row);
        if quantity > 0 && self.has(Addition::UnreservedAge) {
            let slot = self.resolve_row(Table::UnreservedSince, &key.names());
            let missing_count = if old_quantity == 0 { u64::MAX } else { 0 };
            let count = (self.read_record(slot).unwrap_or(missing_count))
                .min(self.find_checkpoint_count().unwrap_or(0));
            self.transaction.put(slot, &codec::encode(&count));
        }
        let [site_count, mut default_count] = [key.site, EscrowRow::DEFAULT_SITE]
            .map(|site| self.find_record(Table::OwnerLoss, &[site]).unwrap_or(0));
        let own_row: Option<EscrowRow<'_>> = self.find_record(Table::Escrow, &[key.site]);
        if own_row.is_some_and(|row| row.granted_at < default_count) {
            default_count = 0;
        }
        if self.find_checkpoint_count().unwrap_or(0) < site_count.max(default_count) {
            row.add_causes(RecountCauses::REQUESTED, self.context.id);
        }
    }

    /// Follows a draw on `reservation`, or on the writer's share. Every other holder may use all of its rights, so the
    /// writer's must cover all that `row` had reserved beyond its balance.
    #[cold]
    pub(super) fn check_deficit(
        &mut self,
        key: StockKey<'_>,
        reservation: Option<&[u8]>,
        row: &StockRow,
    ) {
        let deficit = row.deficit();
        if deficit > 0
            && self.is_escrow_owner(key).is_some()
            && self.read_reserved_quantity(reservation, key) < deficit
        {
            self.reject(INSUFFICIENT_STOCK, || format!(
                "{} is protected, and has {deficit} less than is reserved, which other members may still take; let their devices reach a hub, or set `override_escrow`",
                describe_stock(key)));
        }
    }

    /// A flag stops a protected row, so a removed key sets none at a site that it could never use. A limit that followed
    /// its enrolment does not show that. `slot` has the state before `row`.
    #[cold]
    pub(super) fn discard_foreign_causes(
        &mut self,
        slot: Slot,
        key: StockKey<'_>,
        row: &mut StockRow,
    ) {
        if self.has_rules_6()
            && self.is_escrow_owner(key).is_some()
            && let limit = self.find_site_limit()
            && limit.is_initial
            && !limit.allows_site(key.site)
        {
            row.copy_causes(&self.read_stock(slot));
        }
    }

    /// Rejects a claim on `key` that exceeds the writer's share by `quantity`.
    #[cold]
    pub(super) fn reject_escrow(&mut self, key: StockKey<'_>, quantity: u64) {
        let writer = self.writer();
        let is_successor = (self.find_record::<SiteRow<'_>>(Table::Site, &[key.site]))
            .is_some_and(|site| site.escrow_owner == Some(writer));
        let owner = quote_name(self.find_escrow(key.site).map_or(b"", |row| row.owner));
        let needs_recount =
            self.mode == super::Mode::Precheck && self.find_stock(key).needs_recount();
        let is_backdated = self.mode == super::Mode::Precheck && self.is_backdated(key);
        let share_advice = self.take_share_advice(key);
        self.reject(NOT_OWNER, || {
            let advice = match share_advice {
                _ if is_backdated => "the other holders may not know the lot's date; let an admin confirm it with `lot.set`, or set `override_escrow`".into(),
                _ if needs_recount => "no share is refilled while its quantity is in doubt; count it with `stock.count`, or set `override_escrow`".into(),
                _ if is_successor => format!("wait until the previous escrow owner {owner} has reconnected or is removed, or set `override_escrow`"),
                Some(advice) => advice,
                None => format!("issue it on the node of the escrow owner {owner}, or set `override_escrow`"),
            };
            format!(
                "{} is protected, and this member's share lacks {quantity}; {advice}",
                describe_stock(key)
            )
        });
    }

    /// Returns the precheck's description of who has the rest of `key`.
    #[cold]
    pub(super) fn take_share_advice(&mut self, key: StockKey<'_>) -> Option<String> {
        self.share_advice.first()?;
        let key = Table::Stock.encode_key(&key.names());
        let index = self
            .share_advice
            .iter()
            .position(|advice| advice.0 == key)?;
        Some(self.share_advice.remove(index).1)
    }
}
