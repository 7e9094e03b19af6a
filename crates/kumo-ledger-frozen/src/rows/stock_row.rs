//! A stock row under rules version 3: every field of a [`Balance`], then its [`StockHistory`].

use kumo_log::{DecodeError, codec};
use serde::{Deserialize, Serialize};

use super::Balance;
use crate::MAX_QUANTITY;
use crate::identity::Identity;

#[derive(Clone, Copy, Default)]
pub struct StockRow {
    pub balance: Balance,
    pub history: StockHistory,
}

/// What has been reported about a stock row. Its sums include rejected operations, so they do not depend on
/// the order: a writer has seen every earlier operation exactly if it recorded the same sum.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct StockHistory {
    pub movements: Identity,
    pub counts: Identity,
    /// The operations that their own writer saw rejected, or whose goods are a guess. They affect `needs_recount`, and never a quantity.
    pub refused_counts: Identity,
    /// The quantities of the open conflicts since the last count.
    pub pending_inflow: u64,
    pub pending_outflow: u64,
    /// Only a count clears it. `needs_recount` is also set while there is a shortfall.
    pub is_recount_requested: bool,
    /// Whether the next correction requests a recount.
    pub is_recount_deferred: bool,
    /// Whether the reported outflows have exceeded the stock without `pending_inflow`.
    pub depends_on_pending_inflow: bool,
    pub has_correction: bool,
    /// Whether an earlier version wrote the row after its last count. That may have ended handoffs without a record.
    pub has_legacy_quantity: bool,
    /// The waybills from or to the row whose early receipt may have no offer to come. Each sets `needs_recount`.
    pub unmatched_receipt_count: u64,
    /// Whether a revoked writer's entry puts the row in doubt. The next decision requests a recount.
    pub has_revoked_request: bool,
    /// Whether an outflow was saved and stayed rejected. It sets `needs_recount` while the row has stock.
    pub has_refused_outflow: bool,
    /// Whether an import of opening stock has reported the shelf.
    pub has_import: bool,
}

impl StockRow {
    pub fn decode(value: &[u8]) -> Result<Self, DecodeError> {
        let balance = Balance::decode(value)?;
        let history = match Balance::skip_fields(value)? {
            [] => StockHistory {
                is_recount_requested: balance.needs_recount,
                has_legacy_quantity: true,
                ..StockHistory::default()
            },
            rest => codec::decode("stock history", rest)?,
        };
        Ok(Self { balance, history })
    }

    pub fn encode(mut self) -> Vec<u8> {
        self.balance.needs_recount = self.history.is_recount_requested
            || self.get_shortfall() > 0
            || self.history.unmatched_receipt_count > 0
            || (self.history.has_refused_outflow && self.balance.quantity > 0);
        self.balance.is_disputed &= self.balance.reserved > 0;
        self.balance.is_disputed |= self.balance.reserved > self.balance.quantity;
        self.balance.is_shortage_unproven &= self.balance.needs_recount || self.balance.is_disputed;
        codec::encode(&(
            self.balance.quantity,
            self.balance.list_optional_fields(),
            self.history,
        ))
    }

    /// Whether no applied operation or conflict has reported on the row, as with a mistyped name.
    pub fn is_unused(&self) -> bool {
        !self.history.has_legacy_quantity
            && [self.history.movements, self.history.counts] == [Identity::ZERO; 2]
    }

    pub fn get_unreserved_quantity(&self) -> u64 {
        self.balance.quantity.saturating_sub(self.balance.reserved)
    }

    /// The goods that have left the shelf, and that no inflow explains.
    pub fn get_shortfall(&self) -> u64 {
        self.balance.get_unseen_shortfall(0)
    }

    pub fn request_recount(&mut self) {
        self.history.is_recount_requested = true;
    }

    /// Subtracts goods that did leave the shelf. What the row lacks becomes a shortfall.
    pub fn subtract_goods(&mut self, quantity: u64) {
        let missing_quantity = quantity.saturating_sub(self.balance.quantity);
        self.balance.shortfall = MAX_QUANTITY.min(self.balance.shortfall + missing_quantity);
        self.balance.quantity -= quantity - missing_quantity;
    }

    /// Cancels the shortfall against the quantity, after which corrections add up as signed integers do.
    pub fn repay_shortfall(&mut self) {
        let repaid_quantity = self.get_shortfall().min(self.balance.quantity);
        self.balance.repaid_shortfall += repaid_quantity;
        self.balance.quantity -= repaid_quantity;
    }

    /// Call it for a new inflow, which may or may not be the source of the missing goods. The part of the
    /// shortfall that no earlier conflict explains is taken for unrecorded goods.
    pub fn limit_shortfall(&mut self) {
        self.history.is_recount_requested |= self.get_shortfall() > 0;
        self.balance.shortfall -= self
            .get_shortfall()
            .saturating_sub(self.history.pending_inflow);
    }

    /// Call it after a new outflow. If more has left than has arrived, the shelf had unrecorded goods or a
    /// conflict's goods did not move, whatever arrives before the decision.
    pub fn check_reported_outflows(&mut self) {
        let outflow = self
            .history
            .pending_outflow
            .saturating_add(self.get_shortfall());
        let missing_quantity = outflow.saturating_sub(self.balance.quantity);
        self.history.depends_on_pending_inflow |= missing_quantity > 0;
        self.history.is_recount_deferred |= missing_quantity > self.history.pending_inflow;
    }

    /// Call it when a conflict is closed without its inflow.
    pub fn discard_inflow(&mut self) {
        if self.history.depends_on_pending_inflow {
            self.history.is_recount_deferred = true;
            self.history.is_recount_requested |= self.history.has_correction;
        }
    }
}
