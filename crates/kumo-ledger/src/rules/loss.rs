//! The losses that receipts book, and their acknowledgments.

use kumo_log::{EntryId, codec};
use kumo_view::{Reason, Slot};

use super::{Executor, describe_stock};
use crate::operation::{Movement, MovementKind, Observed, ObservedReceipts};
use crate::reason::INSUFFICIENT_STOCK;
use crate::rows::{LossParts, RecountCauses, StockKey, Table};

/// Returns the receipts that the writer of `movement` saw, if it is an acknowledgment that records them in `observed`.
fn find_observed_receipts<'a>(
    movement: &Movement<'a>,
    observed: &Observed,
) -> Option<ObservedReceipts<'a>> {
    match movement.kind {
        MovementKind::AcknowledgeLoss(_, receipts) => observed.counter.and(Some(receipts)),
        _ => None,
    }
}

impl Executor<'_> {
    /// Returns the slots of the loss row of `key` and of its parts, and those parts.
    fn read_loss_parts(&mut self, key: StockKey<'_>) -> ([Slot; 2], LossParts) {
        let slots =
            [Table::Loss, Table::LossParts].map(|table| self.resolve_row(table, &key.names()));
        let parts = (self.read_record::<LossParts>(slots[1]))
            .filter(|parts| !parts.is_expired(self.period))
            .unwrap_or_else(|| LossParts::new(self.read_record(slots[0]).unwrap_or(0)));
        (slots, parts)
    }

    /// Returns the bytes of the [`ObservedReceipts`] of a new acknowledgment of `key`.
    pub(crate) fn encode_open_receipts(&mut self, key: StockKey<'_>) -> Vec<u8> {
        ObservedReceipts::encode_ids(self.read_loss_parts(key).1.iter_open_receipts())
    }

    /// Whether `movement` acknowledges more than remains of the losses that its writer saw.
    pub(super) fn is_excess_acknowledgment(
        &mut self,
        movement: &Movement<'_>,
        observed: &Observed,
    ) -> bool {
        let receipts = find_observed_receipts(movement, observed);
        matches!(movement.kind, MovementKind::AcknowledgeLoss(..))
            && (movement.loss_postings(self.context.rules_version())).any(|(key, delta)| {
                self.read_loss_parts(key).1.sum_open_parts(receipts) + delta < 0
            })
    }

    /// Returns the excess acknowledgment `movement` with what remains of its loss, if an amendment has reduced that.
    pub(super) fn reduce_acknowledgment<'a>(
        &mut self,
        movement: &Movement<'a>,
        observed: &Observed,
    ) -> Option<Movement<'a>> {
        let receipts = find_observed_receipts(movement, observed)?;
        let (key, _) = movement
            .loss_postings(self.context.rules_version())
            .next()?;
        let loss = self.read_loss_parts(key).1.find_only_loss(receipts)? as u64;
        let mut movement = movement.clone();
        (movement.lines[0].quantity, movement.lines[0].expected) = (loss, loss);
        Some(movement)
    }

    /// Adds `sign` times the loss postings of `movement`, which the entry `id` records with `observed`.
    pub(super) fn post_losses(
        &mut self,
        id: EntryId,
        movement: &Movement<'_>,
        observed: &Observed,
        sign: i64,
    ) {
        let receipts = find_observed_receipts(movement, observed);
        for (key, delta) in movement.loss_postings(self.context.rules_version()) {
            match sign {
                _ if !self.has_rules_6() => self.add_to_loss_row(key, movement, sign, delta),
                1 => self.replace_loss(id, key, [0, delta], receipts, false),
                -1 => self.replace_loss(id, key, [delta, 0], receipts, true),
                _ => {}
            }
        }
    }

    /// Replaces the loss posting of `old` by that of `new`. Both have one line, which the entry `id` records.
    pub(super) fn amend_losses(&mut self, id: EntryId, old: &Movement<'_>, new: &Movement<'_>) {
        let observed = &Observed::default();
        if !self.has_rules_6() {
            self.post_losses(id, old, observed, -1);
            return self.post_losses(id, new, observed, 1);
        }
        let postings =
            [old, new].map(|movement| movement.loss_postings(self.context.rules_version()).next());
        if let Some((key, _)) = postings[0].or(postings[1]) {
            let deltas = postings.map(|posting| posting.map_or(0, |(_, delta)| delta));
            self.replace_loss(id, key, deltas, None, false);
        }
    }

    /// Rules version 5 keeps only a signed sum.
    fn add_to_loss_row(
        &mut self,
        key: StockKey<'_>,
        movement: &Movement<'_>,
        sign: i64,
        delta: i64,
    ) {
        if matches!(movement.kind, MovementKind::AcknowledgeLoss(_, receipts) if !receipts.0.is_empty())
        {
            self.reject(Reason::MALFORMED, || {
                "`observed_receipts` needs rules version 6".into()
            });
        }
        let slot = self.resolve_row(Table::Loss, &key.names());
        let old_loss = self.read_record(slot).unwrap_or(0);
        let loss = self.add_quantity(old_loss, sign * delta);
        if matches!(movement.kind, MovementKind::AcknowledgeLoss(..)) && sign > 0 && loss < 0 {
            self.reject_acknowledgment(key, old_loss);
        }
        self.write_record(slot, loss);
    }

    /// Changes what the entry `id` adds to the loss of `key` from `old` to `new`. Those of an acknowledgment are negative.
    fn replace_loss(
        &mut self,
        id: EntryId,
        key: StockKey<'_>,
        [old, new]: [i64; 2],
        receipts: Option<ObservedReceipts<'_>>,
        is_void: bool,
    ) {
        let (slots, mut parts) = self.read_loss_parts(key);
        let (visible_loss, is_acknowledgment) = (parts.sum_open_parts(receipts), old.min(new) < 0);
        match (is_acknowledgment, new >= old) {
            (false, true) => parts.add_loss(Some(id), new - old),
            (false, false) => {
                if parts.withdraw_loss(id, [old, new], is_void) {
                    self.flag_stock(key, RecountCauses::DECISION);
                }
            }
            (true, true) => parts.reduce_acknowledgment(id, -old, -new),
            (true, false) if old - new > visible_loss => {
                self.reject_acknowledgment(key, visible_loss)
            }
            (true, false) => parts.acknowledge_loss(id, old - new, receipts),
        }
        parts.compact_parts();
        parts.period = self.period;
        let loss = self.add_quantity(parts.sum_open_parts(None), 0);
        self.write_record(slots[0], loss);
        self.transaction.put(slots[1], &codec::encode(&parts));
    }

    fn reject_acknowledgment(&mut self, key: StockKey<'_>, loss: i64) {
        self.reject(INSUFFICIENT_STOCK, || {
            format!("the loss of {} is {}", describe_stock(key), loss.max(0))
        });
    }
}
