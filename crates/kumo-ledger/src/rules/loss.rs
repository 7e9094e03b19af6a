//! The losses that receipts book, and their acknowledgments.

use kumo_log::{EntryId, codec};
use kumo_view::Slot;

use super::{Executor, describe_stock};
use crate::operation::{Movement, MovementKind, Observed};
use crate::reason::INSUFFICIENT_STOCK;
use crate::rows::{LossParts, StockKey, Table};

/// The loss row of one key, and its parts.
struct LossAccount {
    slots: [Slot; 2],
    loss: i64,
    parts: Option<LossParts>,
}

impl LossAccount {
    fn get_subtracted_quantity(&self) -> i64 {
        (self.parts.as_ref()).map_or(0, |parts| parts.subtracted_quantity)
    }

    /// Returns what remains of the losses that the writer of an acknowledgment with `observed` saw.
    fn compute_visible_loss(&self, observed: &Observed) -> i64 {
        observed.counter.map_or(self.loss, |total| {
            self.loss.min(total as i64 - self.get_subtracted_quantity())
        })
    }
}

impl Executor<'_> {
    fn read_loss_account(&mut self, key: StockKey<'_>) -> LossAccount {
        let slots =
            [Table::Loss, Table::LossParts].map(|table| self.resolve_row(table, &key.names()));
        LossAccount {
            slots,
            loss: self.read_record(slots[0]).unwrap_or(0),
            parts: (self.read_record::<LossParts>(slots[1]))
                .filter(|parts| !parts.is_expired(self.period)),
        }
    }

    /// Returns the `counter` of an acknowledgment: the loss of `key` plus what has been subtracted from it.
    pub(crate) fn sum_booked_losses(&mut self, key: StockKey<'_>) -> Option<u64> {
        let account = self.read_loss_account(key);
        let total = (account.loss.max(0)).saturating_add(account.get_subtracted_quantity());
        Some(total as u64).filter(|&total| total <= crate::MAX_QUANTITY && self.has_rules_6())
    }

    /// Whether `movement` acknowledges more than remains of the losses that its writer saw.
    pub(super) fn is_excess_acknowledgment(
        &mut self,
        movement: &Movement<'_>,
        observed: &Observed,
    ) -> bool {
        matches!(movement.kind, MovementKind::AcknowledgeLoss(_))
            && (movement.loss_postings(self.context.rules_version())).any(|(key, delta)| {
                self.read_loss_account(key).compute_visible_loss(observed) + delta < 0
            })
    }

    /// Adds `sign` times the loss postings of `movement`, which the entry `id` records with `observed`.
    pub(super) fn post_losses(
        &mut self,
        id: EntryId,
        movement: &Movement<'_>,
        observed: &Observed,
        sign: i64,
    ) {
        for (key, delta) in movement.loss_postings(self.context.rules_version()) {
            match sign {
                _ if !self.has_rules_6() => self.add_to_loss_row(key, movement, sign, delta),
                1 => self.replace_loss(id, key, [0, delta], observed),
                -1 => self.replace_loss(id, key, [delta, 0], observed),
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
            self.replace_loss(id, key, deltas, observed);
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
        let slot = self.resolve_row(Table::Loss, &key.names());
        let old_loss = self.read_record(slot).unwrap_or(0);
        let loss = self.add_quantity(old_loss, sign * delta);
        if matches!(movement.kind, MovementKind::AcknowledgeLoss(_)) && sign > 0 && loss < 0 {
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
        observed: &Observed,
    ) {
        let account = self.read_loss_account(key);
        let (visible_loss, LossAccount { slots, loss, parts }) =
            (account.compute_visible_loss(observed), account);
        let is_acknowledgment = old.min(new) < 0;
        if parts.is_none() && loss >= 0 && !is_acknowledgment && new >= old {
            let loss = self.add_quantity(loss, new - old);
            return self.write_record(slots[0], loss);
        }
        let mut parts = parts.unwrap_or_else(|| LossParts::new(loss));
        match (is_acknowledgment, new >= old) {
            (false, true) => parts.add_loss(Some(id), new - old),
            (false, false) => parts.withdraw_loss(id, old, new),
            (true, true) => parts.reduce_acknowledgment(id, -old, -new),
            (true, false) if old - new > visible_loss => {
                self.reject_acknowledgment(key, visible_loss)
            }
            (true, false) => parts.acknowledge_loss(id, old - new, visible_loss),
        }
        parts.compact_parts();
        parts.period = self.period;
        let loss = self.add_quantity(parts.sum_open_parts(), 0);
        self.write_record(slots[0], loss);
        self.transaction.put(slots[1], &codec::encode(&parts));
    }

    fn reject_acknowledgment(&mut self, key: StockKey<'_>, loss: i64) {
        self.reject(INSUFFICIENT_STOCK, || {
            format!("the loss of {} is {}", describe_stock(key), loss.max(0))
        });
    }
}
