//! What entries of rules versions 1 to 4 need besides their postings, if they are ordered after the raise.

use std::collections::BTreeSet;

use kumo_ledger_frozen::formats::{self as frozen, Identity, Prefix, Tombstone};
use kumo_log::{EntryId, codec};
use kumo_view::{Conflict, Reason, RequestPart, Rows, ViewError, Writer};

use super::Executor;
use crate::migration::LAST_PERIOD_WITH_EARLIER_ROWS;
use crate::operation::{Action, Decision, EARLIER_RULES_PERIOD, Operation, Target};
use crate::rows::{
    AcceptanceSources, DecisionRow, RecountCauses, StockKey, Table, convert_identity, decode_key,
    decode_record,
};

/// The key of the row in which earlier rules record `request` of the member named `writer`, and its bit in that row.
fn locate_request(writer: &[u8], request: RequestPart) -> (Vec<u8>, u64) {
    let identity = Identity::from_value(&(writer, request.request_hash, request.index / 64));
    (
        [&[frozen::Table::Request as u8][..], &identity.to_bytes()].concat(),
        1 << (request.index % 64),
    )
}

fn encode_tombstone_key(id: EntryId) -> Vec<u8> {
    frozen::Table::ConflictTombstone.encode_key(&[id.to_string().as_bytes()])
}

/// Whether `rows` still have the record of an attempt of `request` that was written under earlier rules.
pub(crate) fn has_earlier_request(
    rows: &dyn Rows,
    writer: &Writer,
    request: RequestPart,
) -> Result<bool, ViewError> {
    if writer.periods.current() > LAST_PERIOD_WITH_EARLIER_ROWS {
        return Ok(false);
    }
    let (key, bit) = locate_request(writer.name.as_bytes(), request);
    Ok(rows
        .get(&key)?
        .is_some_and(|value| decode_record(&value).is_ok_and(|mask: u64| mask & bit != 0)))
}

impl Executor<'_> {
    /// Adds the request in the entry's prefix, if any, to the table that version 3 introduced. Fails if it is there.
    #[cold]
    pub(super) fn record_earlier_request(&mut self) -> Result<(), Reason> {
        let Some(request) = Prefix::split_entry(self.bytes)?.0.request else {
            return Ok(());
        };
        if self.period > LAST_PERIOD_WITH_EARLIER_ROWS {
            self.entry_causes |= RecountCauses::POSSIBLE_RETRY;
            return Ok(());
        }
        let (key, bit) = locate_request(self.writer(), request);
        let slot = self.transaction.resolve_key(&key);
        let mask: u64 = self.read_record(slot).unwrap_or(0);
        self.write_record(slot, mask | bit);
        (mask & bit == 0).then_some(()).ok_or(Reason::DUPLICATE)
    }

    /// Returns the stamp of a task or reservation that the current operation creates. The later entries of a version
    /// 3 or 4 backlog know the row by its identity.
    pub(super) fn compute_stamp(&self) -> u64 {
        match Prefix::split_entry(self.bytes) {
            Ok((
                prefix @ Prefix {
                    states: Some(_), ..
                },
                _,
            )) => convert_identity(
                prefix
                    .compute_identity(self.context.id, self.operation_index)
                    .to_bytes(),
            ),
            _ => frozen::compute_row_stamp(b"", self.context.id),
        }
    }

    /// Flags the rows of each offer that `decision` embeds after the operations of its `target`, and returns their names.
    pub(super) fn flag_ended_offers<'b>(
        &mut self,
        decision: &Decision<'b>,
        target: &Target<'_>,
    ) -> BTreeSet<&'b [u8]> {
        let mut names = BTreeSet::new();
        for operation in decision
            .target
            .iter()
            .flat_map(|embedded| &embedded.operations)
            .skip(target.operations.len())
        {
            if let Action::Move(offer) = &operation.action {
                self.flag_route(offer, RecountCauses::DECISION);
                names.extend(offer.shipment().map(|shipment| shipment.name));
            }
        }
        names
    }

    /// Flags the source of each acceptance of version 2 in `target`, whose conflict `id` closes.
    pub(super) fn flag_acceptance_sources(&mut self, id: EntryId, target: &Target<'_>) {
        let slot = self
            .transaction
            .resolve_key(&AcceptanceSources::encode_key(id));
        let Some(AcceptanceSources { sites }) = self.read_record(slot) else {
            return;
        };
        self.transaction.delete(slot);
        let destinations = target
            .operations
            .iter()
            .filter_map(Operation::get_sourceless_destination);
        for (destination, site) in destinations.zip(&sites) {
            if let Some(site) = site {
                self.flag_stock(
                    destination.with_site(site.as_bytes()),
                    RecountCauses::DECISION,
                );
            }
        }
    }

    /// Stores the rows of the corrected conflict `id`, because a `conflict.resolve` of earlier rules names none.
    pub(super) fn write_tombstone(&mut self, id: EntryId, target: &Target<'_>) {
        if !self.has_rules_6()
            || target.writer_period != EARLIER_RULES_PERIOD
            || self.period > LAST_PERIOD_WITH_EARLIER_ROWS
        {
            return;
        }
        let mut stock_keys = BTreeSet::new();
        for operation in &target.operations {
            if let Action::Move(movement) = &operation.action {
                stock_keys.extend(
                    movement
                        .postings()
                        .map(|posting| Table::Stock.encode_key(&posting.key.names())),
                );
            }
        }
        if !stock_keys.is_empty() {
            let tombstone = Tombstone {
                decision: frozen::Decision::Recorded,
                stock_keys,
                movement_hashes: Vec::new(),
            };
            let slot = self.transaction.resolve_key(&encode_tombstone_key(id));
            self.transaction.put(slot, &codec::encode(&tombstone));
        }
    }

    /// Whether the conflict `id` is open, or earlier rules have left its rows in a tombstone.
    pub(super) fn has_earlier_target(&mut self, id: EntryId) -> bool {
        let slot = self.measure_row(|this| this.transaction.resolve_key(&Conflict::encode_key(id)));
        slot.is_some_and(|slot| self.transaction.get(slot).is_some())
            || (self.read_tombstone(id).is_some() && {
                let slot = self.transaction.resolve_key(&DecisionRow::encode_key(id));
                !self.has_rules_6() || self.read_decision_row(slot).is_none()
            })
    }

    /// Returns whether earlier rules recorded the goods of the conflict `id`. A rejected decision flags its rows.
    pub(super) fn check_earlier_decision(&mut self, id: EntryId) -> bool {
        let Some(tombstone) = self.read_tombstone(id) else {
            return false;
        };
        if self.is_rejected() {
            for names in tombstone
                .stock_keys
                .iter()
                .filter_map(|key| decode_key::<3>(key).ok())
            {
                let [site, item, lot] = names.each_ref().map(String::as_bytes);
                self.flag_stock(StockKey { site, item, lot }, RecountCauses::DECISION);
            }
        }
        tombstone.decision == frozen::Decision::Recorded
    }

    fn read_tombstone(&mut self, id: EntryId) -> Option<Tombstone> {
        let key = encode_tombstone_key(id);
        let slot = self.measure_row(|this| this.transaction.resolve_key(&key))?;
        self.read_record(slot)
    }
}
