//! A `handoff.accept` ends its line. If its writer had not seen the offer, rules version 6 amends its `expected` once
//! the offer is ordered, which books the rest as a loss.

use kumo_log::{EntryId, codec};
use kumo_view::Slot;

use super::Executor;
use super::decision::Repost;
use crate::operation::{
    Action, EARLIER_RULES_PERIOD, Line, Lines, Movement, MovementKind, Operation, Shipment,
};
use crate::rows::{AmendedLine, DecisionRow, EarlyAcceptance, TransitLine, TransitRow};
use crate::tag;

impl Executor<'_> {
    /// Runs after the transit posting of `operation`. `slot` has its transit row. A correction passes its `repost`.
    #[inline]
    fn settle_early_acceptance(
        &mut self,
        slot: Slot,
        operation: &Operation<'_>,
        repost: Option<Repost>,
    ) {
        if operation.type_tag != tag::HANDOFF_ACCEPT || operation.observed.instance.is_some() {
            return;
        }
        let Action::Move(receipt) = &operation.action else {
            return;
        };
        let Some((shipment, posting)) = receipt.shipment().zip(receipt.transit_postings().next())
        else {
            return;
        };
        if !self.has_rules_6()
            || receipt.options.is_additional
            || repost
                .map_or(self.writer_period, |repost| repost.writer_period)
                .period
                == EARLIER_RULES_PERIOD
        {
            return;
        }
        let acceptance = EarlyAcceptance {
            id: repost.map_or(self.context.id, |repost| repost.target_id),
            target_index: repost.map_or(self.target_index, |repost| repost.target_index),
            line_hash: posting.hash_names(),
        };
        // An amendment of the conflict has stated what it expected.
        let is_amended = repost.is_some() && {
            let slot = self
                .transaction
                .resolve_key(&DecisionRow::encode_key(acceptance.id));
            let row = self.read_decision_row(slot).unwrap_or_default();
            (row.amended_lines.iter()).any(|line| line.indexes[0] == acceptance.target_index)
        };
        if is_amended {
            return;
        }
        let value = self.transaction.get(slot).unwrap_or_default().to_vec();
        let mut row = TransitRow::decode(&value).unwrap_or_default();
        if row.get_quantity(&posting) == posting.quantity
            && row.early_acceptances.len() < crate::MAX_LIST_LENGTH
        {
            row.early_acceptances.push(acceptance);
            return self.transaction.put(slot, &row.encode());
        }
        self.end_accepted_line(
            slot,
            shipment.name,
            acceptance,
            posting,
            repost.map(|repost| repost.target_index),
        );
    }

    /// Leaves the rest of its line in transit, because an amendment has stated what the entry `id` expected of `name`.
    pub(super) fn forget_early_acceptance(&mut self, name: &[u8], id: EntryId) {
        if let Some((slot, value)) = self.copy_transit(name)
            && let Ok(mut row) = TransitRow::decode(&value)
            && !row.early_acceptances.is_empty()
        {
            row.early_acceptances
                .retain(|acceptance| acceptance.id != id);
            self.transaction.put(slot, &row.encode());
        }
    }

    /// Posts the transit of `operation`, which is `movement`, to the row in `slot`. Then ends the lines that an early
    /// acceptance has. A correction passes its `repost`.
    #[inline]
    pub(super) fn post_shipment(
        &mut self,
        slot: Slot,
        name: &[u8],
        movement: &Movement<'_>,
        operation: &Operation<'_>,
        repost: Option<Repost>,
    ) {
        let mut accepted_lines = Vec::new();
        if matches!(movement.kind, MovementKind::Dispatch(_))
            && let row = self.read_transit(slot)
            && !row.early_acceptances.is_empty()
        {
            for posting in movement.transit_postings() {
                let (line_hash, quantity) = (posting.hash_names(), row.get_quantity(&posting));
                let acceptance = (row.early_acceptances.iter())
                    .find(|acceptance| acceptance.line_hash == line_hash);
                accepted_lines.extend(acceptance.map(|&acceptance| {
                    (
                        acceptance,
                        TransitLine {
                            quantity,
                            ..posting
                        },
                    )
                }));
            }
        }
        self.post_transit(
            slot,
            name,
            operation.find_waybill(),
            movement.transit_postings(),
        );
        for (acceptance, posting) in accepted_lines {
            self.end_accepted_line(
                slot,
                name,
                acceptance,
                posting,
                repost.map(|repost| repost.target_index),
            );
        }
        self.settle_early_acceptance(slot, operation, repost);
    }

    /// Adds what remains in transit of the line of `posting` to the `expected` of `acceptance`, which has posted that.
    /// A correction passes the `target_index` of its current operation.
    #[cold]
    fn end_accepted_line(
        &mut self,
        slot: Slot,
        name: &[u8],
        acceptance: EarlyAcceptance,
        posting: TransitLine<'_>,
        target_index: Option<usize>,
    ) {
        let remainder = self.read_transit(slot).get_quantity(&posting);
        if remainder <= 0 {
            return;
        }
        let decision_slot = self
            .transaction
            .resolve_key(&DecisionRow::encode_key(acceptance.id));
        let mut row = self.read_decision_row(decision_slot).unwrap_or_default();
        let (indexes, expected) = (
            [acceptance.target_index, 0],
            posting.quantity.unsigned_abs(),
        );
        let amended_line = row
            .amended_lines
            .extract_if(.., |line| line.indexes == indexes)
            .next();
        let quantity = amended_line.map_or(expected, |line| line.quantity);
        let TransitLine {
            from,
            to,
            item,
            lot,
            ..
        } = posting;
        let [old, new] = [expected, expected + remainder as u64].map(|expected| Movement {
            kind: MovementKind::Receipt(Shipment { name, from, to }),
            source: None,
            destination: Some(to),
            lines: Lines::One(Line {
                expected,
                ..Line::new(item, lot, quantity)
            }),
            reservation: None,
            options: Default::default(),
        });
        self.post_transit_difference(acceptance.id, &old, &new);
        let [old_loss, new_loss] =
            [&old, &new].map(|receipt| receipt.lines[0].compute_loss(self.context.rules_version()));
        if let Some(effect) = self.record_effect(new.lines[0].get_key(to), [0; 2]) {
            (effect.loss, effect.target_index) = (new_loss - old_loss, target_index);
            effect.is_remainder = true;
        }
        // `decision_count` stays, so that a decision of the acceptance's writer contradicts nothing.
        row.amended_lines.push(AmendedLine {
            indexes,
            quantity,
            expected: new.lines[0].expected,
        });
        row.period = self.period;
        self.transaction.put(decision_slot, &codec::encode(&row));
    }
}
