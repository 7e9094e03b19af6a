//! From version 6 on: the start of an item's protection, and the automatic statements with which devices get shares.

use kumo_log::codec;
use kumo_log::field::Value;
use kumo_view::Slot;

use super::{Executor, Mode};
use crate::escrow::{
    ACKNOWLEDGEMENT_NOTE, HOLDER_LOSS_NOTE, LOSS_NOTE, REMOVAL_NOTE, REQUEST_NOTE, ReplacedLimits,
};
use crate::names::iter_fields;
use crate::operation::{Action, Instance, Observed, Operation, Policy, RecountCause, SiteList};
use crate::rows::{
    Counter, EarlyStockRow, ProtectionRow, StockKey, StockRow, Table, compute_key_id,
};
use crate::{Addition, tag};

/// The row of [`Table::Acknowledgement`] with the last [`ProtectionRow::sequence_number`]. No item has an empty name.
const SEQUENCE_KEY: [&[u8]; 2] = [b"", b""];

impl Executor<'_> {
    /// Whether `operation` is a node's acknowledgement of a protection, its request for shares or its notice of a loss.
    /// Such a statement lacks the usual effect of its type.
    pub(crate) fn is_statement(&self, operation: &Operation<'_>) -> bool {
        self.has_rules_6()
            && match operation.action {
                Action::SetPolicy(Policy::SetItem { .. }) => {
                    operation.note == Some(ACKNOWLEDGEMENT_NOTE)
                }
                Action::SetPolicy(Policy::SetMemberSites { .. }) => {
                    operation.note == Some(REQUEST_NOTE)
                }
                Action::TransferEscrow { .. } => operation.note == Some(LOSS_NOTE),
                _ => false,
            }
    }

    /// Stores a [statement](Self::is_statement), which concerns only its writer.
    pub(super) fn record_statement(&mut self, policy: &Policy<'_>, observed: &Observed) {
        match *policy {
            Policy::SetItem { item, .. } => self.record_acknowledgement(item, observed),
            Policy::SetMemberSites { sites, .. } => {
                self.record_requested_sites(sites.unwrap_or_default())
            }
            _ => {}
        }
    }

    /// Records that the writer has received the protection of `item` whose stamp is in `observed`.
    pub(super) fn record_acknowledgement(&mut self, item: &[u8], observed: &Observed) {
        let writer = self.context.writer;
        let name = ProtectionRow::format_key_name(&writer.name, &writer.key);
        self.record_stamp(
            Table::Acknowledgement,
            [item, name.as_bytes()],
            observed.counter,
        );
        if let Some(Instance::Stamp(stamp)) = observed.instance
            && let Some(mut row) = self.find_protection(item)
            && row.stamp == stamp
            && row.confirmed_count.is_none()
        {
            row.confirmed_count = self.find_checkpoint_count();
            let slot = self.resolve_row(Table::Protection, &[item]);
            self.transaction.put(slot, &codec::encode(&row));
        }
    }

    /// Replaces the sites whose shares the writer requests.
    pub(super) fn record_requested_sites(&mut self, sites: SiteList<'_>) {
        let slot = self.resolve_row(Table::ShareRequest, &[self.writer()]);
        let key_id = compute_key_id(&self.context.writer.key);
        self.transaction
            .put(slot, &codec::encode(&(key_id, sites.0)));
    }

    /// Records that the owner of `stock` has found no obstacle to the protection in `observed`, or has flagged it.
    pub(super) fn record_first_grant(&mut self, stock: StockKey<'_>, observed: &Observed) {
        if self.has_rules_6() && self.is_escrow_owner(stock) == Some(true) {
            self.record_stamp(
                Table::FirstGrant,
                [stock.item, stock.site],
                observed.counter,
            );
        }
    }

    /// Records the cause that the `note` of an adjustment by 0 names.
    #[cold]
    pub(super) fn record_recount_note(&mut self, stock: StockKey<'_>, note: Option<&[u8]>) {
        match note {
            Some(REMOVAL_NOTE) => self.record_recount_request(stock, RecountCause::Removal),
            Some(HOLDER_LOSS_NOTE) => self.record_recount_request(stock, RecountCause::HolderLoss),
            _ => {}
        }
    }

    /// Records the `cause` of a node's recount request, so that its planner does not repeat it.
    pub(super) fn record_recount_request(&mut self, stock: StockKey<'_>, cause: RecountCause) {
        match cause {
            RecountCause::Removal => {
                let counter = self.find_pending_protection(stock);
                self.record_first_grant(
                    stock,
                    &Observed {
                        counter,
                        ..Observed::default()
                    },
                );
            }
            RecountCause::HolderLoss => {
                let slot = self.resolve_row(
                    Table::OwnerLoss,
                    &[stock.site, stock.item, stock.lot, self.writer()],
                );
                self.write_record(slot, self.find_checkpoint_count().unwrap_or(0));
            }
        }
    }

    /// Stores the stamp of the protection that the operation's writer saw, if the item `names[0]` has had one.
    fn record_stamp(&mut self, table: Table, names: [&[u8]; 2], stamp: Option<u64>) {
        if let Some(stamp) = stamp
            && self.find_protection(names[0]).is_some()
        {
            let slot = self.resolve_row(table, &names);
            self.transaction.put(slot, &codec::encode(&stamp));
        }
    }

    /// Records that the protection of `item` starts, with stock at the sites of `site_mask`, or ends without a mask.
    pub(super) fn record_protection(&mut self, item: &[u8], site_mask: Option<u64>) {
        let last_version = self.find_protection(item).map_or(0, |row| row.version);
        // The rows have no version for a start under earlier rules.
        let version = match site_mask {
            Some(_) => last_version + 1,
            None => (last_version | 1) + 1,
        };
        let site_mask = site_mask.unwrap_or(0);
        let mut sequence_number = 0;
        if site_mask != 0 {
            let slot = self.resolve_row(Table::Acknowledgement, &SEQUENCE_KEY);
            sequence_number = self.read_record(slot).unwrap_or(0u64) + 1;
            self.write_record(slot, sequence_number);
        }
        let row = ProtectionRow {
            sequence_number,
            version,
            confirmed_count: None,
            period: self.context.writer.periods.find_period(u64::MAX),
            stamp: self.compute_stamp(),
            checkpoint_count: self.find_checkpoint_count().unwrap_or(0),
            site_mask,
        };
        let slot = self.resolve_row(Table::Protection, &[item]);
        self.transaction.put(slot, &codec::encode(&row));
    }

    /// Replaces the [hashes](ProtectionRow::is_site_listed) of the sites that had `item` before its protection.
    pub(super) fn record_protected_sites(&mut self, item: &[u8], site_hashes: &[u8]) {
        let slot = self.resolve_row(Table::FirstGrant, &[item, b""]);
        match site_hashes {
            [] => self.transaction.delete(slot),
            _ => self.transaction.put(slot, site_hashes),
        }
    }

    /// Keeps the [`Table::MemberSites`] value of `member` before its first change after each protection of existing stock.
    /// The row has an empty item name, and lists each value with the [`ProtectionRow::sequence_number`] at its change.
    pub(super) fn record_replaced_limits(&mut self, member: &[u8]) {
        let Some(sequence_number) = self.find_record::<u64>(Table::Acknowledgement, &SEQUENCE_KEY)
        else {
            return;
        };
        let slot = self.resolve_row(Table::MemberSites, &[member]);
        let value = self.transaction.get(slot).map(<[u8]>::to_vec);
        let slot = self.resolve_row(Table::Acknowledgement, &[b"", member]);
        let mut records: ReplacedLimits = self.read_record(slot).unwrap_or_default();
        if records
            .last()
            .is_none_or(|record| record.0 != sequence_number)
        {
            records.push((sequence_number, value));
            self.transaction.put(slot, &codec::encode(&records));
        }
    }

    pub(crate) fn find_protection(&mut self, item: &[u8]) -> Option<ProtectionRow> {
        self.find_record(Table::Protection, &[item])
    }

    /// Returns the [stamp of the wait](EarlyStockRow::compute_wait_stamp) of `key`, if its site may have had stock before
    /// the protection and has had no grant since.
    pub(crate) fn find_pending_protection(&mut self, key: StockKey<'_>) -> Option<u64> {
        let row = (self.find_protection(key.item)).filter(|row| row.site_mask != 0)?;
        let has_every_site = row.has_every_site(self.context.rules_version());
        let stamp = match has_every_site {
            true => self.find_early_stock(key, row.stamp).1.compute_wait_stamp(),
            false => row.stamp,
        };
        let is_pending = self.find_record(Table::FirstGrant, &[key.item, key.site]) != Some(stamp)
            && (has_every_site || self.has_seen_stock(key, &row));
        is_pending.then_some(stamp)
    }

    /// Whether the writer of `protection` may have seen stock at the site of `key`.
    pub(crate) fn has_seen_stock(&mut self, key: StockKey<'_>, protection: &ProtectionRow) -> bool {
        let slot = self.resolve_row(Table::FirstGrant, &[key.item, b""]);
        protection.has_site(self.transaction.get(slot), key.site)
    }

    fn find_early_stock(&mut self, key: StockKey<'_>, stamp: u64) -> (Slot, EarlyStockRow) {
        let slot = self.resolve_row(Table::EarlyStock, &[key.item, key.site]);
        (
            slot,
            EarlyStockRow::select_row(self.read_record(slot), stamp),
        )
    }

    fn encode_protection_stamp(&mut self, item: &[u8]) -> [u8; 4] {
        (self.find_protection(item).map_or(0, |row| row.stamp) as u32).to_be_bytes()
    }

    /// Whether the entry records that its writer had the protection of `item`.
    pub(super) fn has_recorded_protection(&mut self, item: &[u8]) -> bool {
        let stamp = self.encode_protection_stamp(item);
        iter_fields(self.bytes).any(|field| {
            matches!(field, (tag::PROTECTIONS, Value::Bytes(stamps)) if stamps.as_chunks().0.contains(&stamp))
        })
    }

    /// Makes the precheck record that.
    pub(super) fn record_known_protection(&mut self, item: &[u8]) {
        let stamp = self.encode_protection_stamp(item);
        if self.has(Addition::KnownProtections) && !self.recorded_protections.contains(&stamp) {
            self.recorded_protections.push(stamp);
        }
    }

    /// Returns the stamp of the protection of `item`, if that has every site, and whether the writer has acknowledged it.
    fn find_acknowledgement(&mut self, item: &[u8]) -> Option<(u64, bool)> {
        let (writer, version) = (self.context.writer, self.context.rules_version());
        let row = (self.find_protection(item)).filter(|row| row.has_every_site(version))?;
        let name = ProtectionRow::format_key_name(&writer.name, &writer.key);
        let stamp = self.find_record(Table::Acknowledgement, &[item, name.as_bytes()]);
        Some((row.stamp, stamp == Some(row.stamp)))
    }

    /// Makes the precheck record a protection of `item` that its writer has not acknowledged. After a merge, any change
    /// of a row may increase its unreserved stock.
    #[cold]
    pub(super) fn record_unacknowledged_protection(&mut self, item: &[u8]) {
        if let Some((_, false)) = self.find_acknowledgement(item) {
            self.record_known_protection(item);
        }
    }

    /// Follows a count of the protected row `key`, or an increase of its unreserved stock. It had `old_row` before. A
    /// writer that lacked the protection may issue those goods, so its site waits for acknowledgements, also once more.
    pub(super) fn record_early_stock(&mut self, key: StockKey<'_>, mut old_row: StockRow) {
        let Some((stamp, is_acknowledged)) = self.find_acknowledgement(key.item) else {
            return;
        };
        let is_early = !is_acknowledged
            && self.mode != Mode::Precheck
            && !self.has_recorded_protection(key.item);
        // The result must not depend on whether the view has collected the row.
        old_row.advance_to(self.period);
        let is_new = old_row.balance == 0
            && old_row.reports == Counter::default()
            && self.find_pending_protection(key).is_some();
        if is_new {
            let slot = self.resolve_row(Table::EarlyStock, &[key.item, key.site, key.lot]);
            self.write_record(slot, stamp);
        }
        if is_early {
            let (slot, mut row) = self.find_early_stock(key, stamp);
            row.has_early_inflow = true;
            self.write_record(slot, row);
        }
    }

    /// Whether a merge lets a claim take unreserved stock of `key`, because its writer may not have had the protection.
    pub(super) fn may_precede_protection(&mut self, key: StockKey<'_>) -> bool {
        self.mode == Mode::Apply
            && !self.transaction.is_rejected_by_writer()
            && self.find_pending_protection(key).is_some()
    }
}
