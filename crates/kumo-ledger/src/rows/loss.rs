//! Which receipts and acknowledgments the quantity of a loss row belongs to, from rules version 6 on.

use kumo_log::EntryId;
use serde::{Deserialize, Serialize};

use crate::operation::ObservedReceipts;

/// A row with more acknowledged parts forgets the oldest. With more open ones, it forgets the receipts of the oldest.
const MAX_PART_COUNT: usize = 512;

/// A quantity that was lost in transit.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct LossPart {
    quantity: i64,
    /// `None` if the receipt precedes the row.
    receipt: Option<EntryId>,
    /// `None` while the loss row includes the quantity.
    acknowledgment: Option<EntryId>,
}

/// A [record](super::decode_record) that divides a loss row.
#[derive(Default, Serialize, Deserialize)]
pub struct LossParts {
    /// The period of its last change.
    pub period: i64,
    /// What was withdrawn of losses whose acknowledgments have no part.
    excess_quantity: i64,
    /// Whether it has forgotten an acknowledged part.
    has_forgotten_acknowledgment: bool,
    /// Whether it has forgotten the receipt of an open part.
    has_forgotten_receipt: bool,
    /// Oldest first. An acknowledgment keeps its parts with the quantity 0.
    parts: Vec<LossPart>,
}

impl LossParts {
    /// Returns the parts of a loss row that has the quantity `loss`. Rules version 5 can leave a negative one.
    pub(crate) fn new(loss: i64) -> Self {
        let mut row = Self {
            excess_quantity: -loss.min(0),
            ..Self::default()
        };
        row.add_loss(None, loss.max(0));
        row
    }

    /// Whether the rules ignore the row in `period`. The view may collect it later. An open loss keeps the row, since
    /// a decision about any other loss could otherwise take it.
    pub fn is_expired(&self, period: i64) -> bool {
        self.period < period - 1 && !self.parts.iter().any(LossPart::is_open)
    }

    /// Returns what remains of the losses that a writer saw with `receipts`. Without those, it is the loss row's quantity.
    pub(crate) fn sum_open_parts(&self, receipts: Option<ObservedReceipts<'_>>) -> i64 {
        let open_parts = self.parts.iter().filter(|part| part.is_visible(receipts));
        open_parts.fold(0, |sum, part| sum.saturating_add(part.quantity))
    }

    /// Returns the acknowledged quantity that the parts record.
    pub(crate) fn sum_acknowledged_parts(&self) -> i64 {
        let parts = self.parts.iter().filter(|part| !part.is_open());
        parts.fold(0, |sum, part| sum.saturating_add(part.quantity))
    }

    /// Returns what remains of the loss that a writer saw with `receipts`, if that is of one receipt and has no
    /// acknowledgment.
    pub(crate) fn find_only_loss(&self, receipts: ObservedReceipts<'_>) -> Option<i64> {
        let mut parts = (self.parts.iter())
            .filter(|part| part.receipt.is_none_or(|id| receipts.contains_id(id)));
        let is_only_loss = parts.all(|part| {
            part.is_open()
                && part
                    .receipt
                    .is_some_and(|id| ObservedReceipts::encode_ids([id].into_iter()) == receipts.0)
        });
        Some(self.sum_open_parts(Some(receipts))).filter(|&loss| is_only_loss && loss > 0)
    }

    /// Returns the known receipts of the parts that the loss row includes.
    pub(crate) fn iter_open_receipts(&self) -> impl Iterator<Item = EntryId> {
        (self.parts.iter().filter(|part| part.is_open())).filter_map(|part| part.receipt)
    }

    pub(crate) fn add_loss(&mut self, receipt: Option<EntryId>, quantity: i64) {
        self.parts.push(LossPart {
            quantity,
            receipt,
            acknowledgment: None,
        });
    }

    /// Lowers the loss of `receipt` from `old_loss` to `new_loss`. Its open parts go first, and those of unknown receipts last.
    ///
    /// Returns whether the loss row may be wrong, because nothing shows whether that loss was acknowledged. An amendment's
    /// draft finds the acknowledgments of rules version 5, but a withdrawal that `is_void` has no draft.
    pub(crate) fn withdraw_loss(
        &mut self,
        receipt: EntryId,
        [old_loss, new_loss]: [i64; 2],
        is_void: bool,
    ) -> bool {
        let has_unknown_part = |is_open| {
            (self.parts.iter()).any(|part| {
                part.receipt.is_none() && part.is_open() == is_open && part.quantity > 0
            })
        };
        let is_ambiguous = has_unknown_part(true)
            && (self.has_forgotten_acknowledgment
                || match self.has_forgotten_receipt {
                    true => has_unknown_part(false),
                    false => is_void,
                });
        let own_parts = self
            .parts
            .iter()
            .filter(|part| part.receipt == Some(receipt));
        let unknown_loss =
            own_parts.fold(old_loss, |loss, part| loss.saturating_sub(part.quantity));
        // Among the losses of unknown receipts, an acknowledgment of the same quantity belongs to this one.
        let exact_index = (self.parts.iter()).position(|part| {
            part.receipt.is_none() && !part.is_open() && part.quantity == unknown_loss
        });
        let mut indexes = Vec::from_iter(
            (0..self.parts.len())
                .filter(|&index| self.parts[index].receipt.is_none_or(|id| id == receipt)),
        );
        indexes.sort_by_key(|&index| {
            let part = &self.parts[index];
            (
                part.receipt.is_none(),
                Some(index) != exact_index,
                !part.is_open(),
            )
        });
        let (mut remaining, mut takes_unknown_part) = (old_loss - new_loss, false);
        for index in indexes {
            let part = &mut self.parts[index];
            let quantity = part.quantity.min(remaining);
            takes_unknown_part |= quantity > 0 && part.receipt.is_none();
            (part.quantity, remaining) = (part.quantity - quantity, remaining - quantity);
        }
        self.excess_quantity = self.excess_quantity.saturating_add(remaining);
        takes_unknown_part && is_ambiguous
    }

    /// Acknowledges `quantity` of the oldest open units that a writer saw with `receipts`, preferably a part that has
    /// exactly as many.
    pub(crate) fn acknowledge_loss(
        &mut self,
        id: EntryId,
        mut quantity: i64,
        receipts: Option<ObservedReceipts<'_>>,
    ) {
        let exact_index = (self.parts.iter())
            .position(|part| part.quantity == quantity && part.is_visible(receipts));
        let mut index = exact_index.unwrap_or(0);
        while quantity > 0 && index < self.parts.len() {
            if self.parts[index].is_visible(receipts) {
                quantity -= self.split_part(index, quantity, Some(id));
            }
            index += 1;
        }
    }

    /// Lowers the acknowledgment `id` from `old_quantity` to `new_quantity`. A withdrawn loss stays withdrawn.
    pub(crate) fn reduce_acknowledgment(
        &mut self,
        id: EntryId,
        old_quantity: i64,
        new_quantity: i64,
    ) {
        let is_own = |part: &LossPart| part.acknowledgment == Some(id);
        let own_quantities = self
            .parts
            .iter()
            .filter(|part| is_own(part))
            .map(|part| part.quantity);
        let Some(own_quantity) = own_quantities.reduce(i64::saturating_add) else {
            let withdrawn_quantity = self.excess_quantity.min(old_quantity - new_quantity);
            self.excess_quantity -= withdrawn_quantity;
            return self.add_loss(None, old_quantity - new_quantity - withdrawn_quantity);
        };
        let mut remaining = (own_quantity - new_quantity).max(0);
        for index in (0..self.parts.len()).rev() {
            if remaining > 0 && is_own(&self.parts[index]) {
                remaining -= self.split_part(index, remaining, None);
            }
        }
    }

    /// Moves up to `max_quantity` of the part at `index` to a new one before it, and returns that quantity.
    fn split_part(
        &mut self,
        index: usize,
        max_quantity: i64,
        acknowledgment: Option<EntryId>,
    ) -> i64 {
        let part = &mut self.parts[index];
        let (quantity, receipt) = (part.quantity.min(max_quantity), part.receipt);
        if quantity > 0 {
            part.quantity -= quantity;
            self.parts.insert(
                index,
                LossPart {
                    quantity,
                    receipt,
                    acknowledgment,
                },
            );
        }
        quantity
    }

    /// Removes the empty open parts, and the entries of the acknowledged and the open ones beyond [`MAX_PART_COUNT`].
    pub(crate) fn compact_parts(&mut self) {
        self.parts
            .retain(|part| part.quantity > 0 || !part.is_open());
        let open_count = self.parts.iter().filter(|part| part.is_open()).count();
        let mut excess_counts = [
            (self.parts.len() - open_count).saturating_sub(MAX_PART_COUNT),
            // Their sum needs a part too.
            open_count.saturating_sub(MAX_PART_COUNT) + usize::from(open_count > MAX_PART_COUNT),
        ];
        self.has_forgotten_acknowledgment |= excess_counts[0] > 0;
        let open_quantity = self.sum_open_parts(None);
        self.parts.retain(|part| {
            let excess_count = &mut excess_counts[usize::from(part.is_open())];
            let is_kept = *excess_count == 0;
            *excess_count = excess_count.saturating_sub(1);
            is_kept
        });
        if open_count > MAX_PART_COUNT {
            self.has_forgotten_receipt = true;
            self.add_loss(None, open_quantity - self.sum_open_parts(None));
            self.parts.rotate_right(1);
        }
    }
}

impl LossPart {
    fn is_open(&self) -> bool {
        self.acknowledgment.is_none()
    }

    /// Whether it is open, and a writer saw it with `receipts`. A part without a receipt is old, so every writer has.
    fn is_visible(&self, receipts: Option<ObservedReceipts<'_>>) -> bool {
        self.is_open()
            && (receipts.zip(self.receipt)).is_none_or(|(receipts, id)| receipts.contains_id(id))
    }
}
