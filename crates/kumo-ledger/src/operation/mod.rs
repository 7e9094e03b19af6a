//! Operations, borrowed from their bytes.

mod amendment;
mod decode;
mod escrow;
mod movement;
mod observed;

pub use kumo_ledger_frozen::formats::{Condition, Malformed, Mutation, TaskChange, ValueChange};
use kumo_log::EntryId;
use kumo_view::Reason;

pub use self::amendment::{Amendment, TargetLine};
pub use self::decode::{decode_operations, get_writer_period, is_well_formed, visit_operations};
pub(crate) use self::decode::{visit_entry, visit_operations_under};
pub(crate) use self::escrow::write_stock_key;
pub use self::escrow::{EscrowAction, RecountCause, Share};
pub use self::movement::{
    HandoffEnd, Line, Lines, Movement, MovementKind, MovementOptions, ObservedCounts,
    ObservedReceipts, Posting, Shipment,
};
pub(crate) use self::observed::ObservedTrips;
pub use self::observed::{Instance, Observed, ObservedDecisions};
use crate::rows::{ItemRow, RecountCauses, SiteRow, StockKey};

/// The writer period of an entry that was written under rules versions 1 to 4.
pub const EARLIER_RULES_PERIOD: i64 = -1;

/// Whether the entry `bytes`, which is rejected for `reason`, is a retry that its writer has recognized. No client was told
/// that it applies, so it changes no counter and sets no flag.
pub(crate) fn is_known_duplicate(bytes: &[u8], reason: Reason, rules_version: u32) -> bool {
    let mut is_marked = false;
    rules_version >= crate::RULES_VERSION_6
        && matches!(reason, Reason::DUPLICATE | Reason::REVOKED_DUPLICATE)
        && visit_operations_under(rules_version, bytes, |operation| {
            is_marked |= (operation.observed.recount_causes).contains(RecountCauses::POSSIBLE_RETRY)
        })
        .is_ok()
        && is_marked
}

/// Any operation other than a batch.
#[derive(Clone)]
pub struct Operation<'a> {
    /// The [tag](crate::tag) of its `type`.
    pub type_tag: u8,
    /// What it does.
    pub action: Action<'a>,
    /// What its writer's node recorded, other than for one posting.
    pub observed: Observed,
    /// The text of `note`.
    pub note: Option<&'a [u8]>,
    /// The name in `operator`.
    pub operator: Option<&'a [u8]>,
    /// The fields between the type and the note. The client has set the first `client_length` bytes.
    pub(crate) fields: &'a [u8],
    pub(crate) client_length: usize,
}

impl<'a> Operation<'a> {
    /// The operation's `type` in JSON.
    pub fn type_name(&self) -> &'static str {
        crate::json::find_type(self.type_tag).map_or("malformed", |found| found.name)
    }

    /// Whether the operation says that goods have moved, or how many there are.
    pub fn reports_goods(&self) -> bool {
        matches!(
            self.action,
            Action::Move(_) | Action::EndHandoff(_) | Action::Count(_)
        )
    }

    /// Records that its writer's view has an earlier attempt of its request. No other operation records this cause.
    pub(crate) fn mark_known_duplicate(&mut self) {
        if self.reports_goods() || matches!(self.action, Action::Decide(_)) {
            self.observed.recount_causes = RecountCauses::POSSIBLE_RETRY;
        }
    }

    /// Whether its writer has recorded that it claims protected stock, in the quantity of the last count's variance.
    #[inline(always)]
    pub(crate) fn is_prompt_claim(&self) -> bool {
        self.observed
            .counter
            .is_some_and(|counter| counter % 2 == 0)
            && matches!(&self.action, Action::Move(movement) if movement.source.is_some())
    }

    /// Whether it is a `stock.issue` that an escrow covers instead of a reservation.
    pub(crate) fn is_owner_issue(&self) -> bool {
        self.type_tag == crate::tag::STOCK_ISSUE && self.observed.counter > Some(0)
    }

    /// Returns the shipment's name and the movement, if the operation is a dispatch or an offer.
    pub(crate) fn as_dispatch(&self) -> Option<(&'a [u8], &Movement<'a>)> {
        match &self.action {
            Action::Move(
                movement @ Movement {
                    kind: MovementKind::Dispatch(shipment),
                    ..
                },
            ) => Some((shipment.name, movement)),
            _ => None,
        }
    }

    /// Returns the destination of an acceptance of rules version 2, which names no source.
    pub(crate) fn get_sourceless_destination(&self) -> Option<StockKey<'a>> {
        match self.action {
            Action::EndHandoff(end) => end.destination,
            _ => None,
        }
    }

    /// Returns the `waybill` of a `shipment.dispatch`.
    pub(crate) fn find_waybill(&self) -> Option<&'a [u8]> {
        (self.type_tag == crate::tag::SHIPMENT_DISPATCH).then(|| self.find_label())?
    }

    /// Returns the `waybill` of a dispatch or a receipt.
    pub(crate) fn find_label(&self) -> Option<&'a [u8]> {
        crate::names::iter_fields(&self.fields[..self.client_length]).find_map(
            |field| match field {
                (crate::tag::WAYBILL, kumo_log::field::Value::Bytes(waybill)) => Some(waybill),
                _ => None,
            },
        )
    }
}

/// What an operation does. `docs/ledger.md` describes the fields.
#[derive(Clone)]
#[allow(missing_docs)]
pub enum Action<'a> {
    /// Any operation whose bytes determine its postings.
    Move(Movement<'a>),
    EndHandoff(HandoffEnd<'a>),
    JoinReceipt {
        shipment: &'a [u8],
        receipt: &'a [u8],
    },
    Count(Count<'a>),
    Reconcile {
        period: i64,
        lines: Vec<ReconcileLine<'a>>,
        /// The lines with `counted_at`, which change no row. Each gives the count of that time a part of its row's delta.
        variances: Vec<(u64, ReconcileLine<'a>)>,
    },
    Decide(Decision<'a>),
    Reserve {
        reservation: &'a [u8],
        stock: StockKey<'a>,
        quantity: u64,
        holder: Option<&'a [u8]>,
    },
    ReleaseReservation(&'a [u8]),
    CreateTask {
        task: &'a [u8],
        site: &'a [u8],
        title: &'a [u8],
    },
    ChangeTask(&'a [u8], TaskChange<'a>),
    ChangeOrder(OrderChange<'a>),
    Mutate(Mutation<'a>),
    PatchValue {
        key: &'a [u8],
        patch: &'a [u8],
    },
    Transact(Vec<Condition<'a>>, Vec<Mutation<'a>>),
    SetPolicy(Policy<'a>),
    /// `site` may be [`EscrowRow::DEFAULT_SITE`](crate::rows::EscrowRow::DEFAULT_SITE).
    TransferEscrow {
        site: &'a [u8],
        from: &'a [u8],
        to: &'a [u8],
        /// The [`granted_at`](crate::rows::EscrowRow::granted_at) of the row that it replaces.
        granted_at: u64,
    },
    Escrow(EscrowAction<'a>),
    /// Has no effect. Its entry carries evidence about the writer's clock.
    VerifyClock,
}

/// An operation on one order.
#[derive(Clone)]
pub struct OrderChange<'a> {
    /// The site that gets the goods.
    pub site: &'a [u8],
    /// Its name for the order.
    pub name: &'a [u8],
    /// The operation's type.
    pub step: OrderStep<'a>,
    /// Each item, and the quantity that is ordered or approved.
    pub lines: Vec<(&'a [u8], u64)>,
}

/// The type of an [`OrderChange`].
#[derive(Clone, Copy)]
#[allow(missing_docs)]
pub enum OrderStep<'a> {
    Create { supplier: &'a [u8] },
    Approve,
    Close,
}

/// A stocktake of one row.
#[derive(Clone, Copy)]
pub struct Count<'a> {
    /// The row.
    pub stock: StockKey<'a>,
    /// The quantity on the shelf.
    pub counted: u64,
    /// When it was counted, in Unix seconds.
    pub occurred_at: Option<u64>,
    /// The balance that the writer saw. `None` until the client or its node has set it.
    pub observed_balance: Option<i64>,
    /// The row's counts in the writer period.
    pub observed_counts: u64,
}

/// One row of a `stock.reconcile`.
#[derive(Clone, Copy)]
pub struct ReconcileLine<'a> {
    /// The row.
    pub stock: StockKey<'a>,
    /// What it adds to the balance.
    pub delta: i64,
    /// The row's counts in the operation's period.
    pub counts: u64,
    /// The row's flags in that period.
    pub flags: u64,
    /// The new value of [`RecountCauses::CONCURRENT`](crate::rows::RecountCauses::CONCURRENT).
    pub needs_recount: bool,
    /// Whether the result assumes that every inflow before the last count is recorded.
    pub is_inferred: bool,
}

/// An operation that says whether the goods of an earlier entry have moved.
#[derive(Clone)]
pub struct Decision<'a> {
    /// Its type.
    pub kind: DecisionKind<'a>,
    /// The earlier entry.
    pub id: EntryId,
    /// `None` if the entry reports no goods, or the writer did not have it.
    pub target: Option<Target<'a>>,
}

/// The type of a [`Decision`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecisionKind<'a> {
    /// `conflict.correct`.
    Correct,
    /// `conflict.resolve`, which voids its target.
    Resolve,
    /// `entry.reverse`, which voids its target.
    Reverse,
    /// `entry.amend`, which replaces the figures of one line of its target.
    Amend(Amendment<'a>),
}

/// What a [`Decision`] needs of the entry that it decides.
#[derive(Clone)]
pub struct Target<'a> {
    /// The entry's operations that [report goods](Operation::reports_goods).
    pub operations: Vec<Operation<'a>>,
    /// The period in which it was written.
    pub writer_period: i64,
    /// Its timestamp in Unix seconds, if the node of the decision stored it. Rules version 5 ignores it.
    pub timestamp: Option<u64>,
}

impl<'a> Target<'a> {
    /// Decodes an entry's `bytes`. Malformed ones have no operations.
    pub fn from_entry(bytes: &'a [u8]) -> Self {
        Self::from_entry_under(crate::RULES_VERSION, bytes)
    }

    /// Like [`Self::from_entry`], but any type or field that `rules_version` lacks is malformed.
    pub(crate) fn from_entry_under(rules_version: u32, bytes: &'a [u8]) -> Self {
        let mut operations = Vec::new();
        let result = visit_operations_under(rules_version, bytes, |operation| {
            operations.extend(operation.reports_goods().then(|| operation.clone()))
        });
        operations.retain(|_| result.is_ok());
        Self {
            operations,
            writer_period: get_writer_period(bytes),
            timestamp: None,
        }
    }

    /// Records the entry's `timestamp_ms`, unless that is out of range.
    pub(crate) fn with_timestamp(mut self, timestamp_ms: i64) -> Self {
        self.timestamp = (u64::try_from(timestamp_ms.div_euclid(1000)).ok())
            .filter(|&timestamp| timestamp <= crate::MAX_TIME);
        self
    }
}

/// An operation that only an admin may write.
#[derive(Clone)]
#[allow(missing_docs)]
pub enum Policy<'a> {
    /// `keeps_protection` is set if the operation omits `protected`. `site_hashes` has the encoded hashes of the sites
    /// at which the writer of a new protection saw the item, unless it recorded only their mask.
    SetItem {
        item: &'a [u8],
        row: ItemRow<'a>,
        keeps_protection: bool,
        site_hashes: &'a [u8],
    },
    SetSite(&'a [u8], SiteRow<'a>),
    /// `expires_on` counts the days since 1970.
    SetLot {
        item: &'a [u8],
        lot: &'a [u8],
        expires_on: u64,
    },
    HoldLot {
        hold: &'a [u8],
        item: &'a [u8],
        lot: &'a [u8],
    },
    ReleaseHold(&'a [u8]),
    /// Without `sites`, the member may post at any site.
    SetMemberSites {
        member: &'a [u8],
        sites: Option<SiteList<'a>>,
    },
}

/// The fields of a list of sites.
#[derive(Clone, Copy, Default)]
pub struct SiteList<'a>(pub &'a [u8]);

impl<'a> SiteList<'a> {
    /// Returns each site.
    pub fn iter(mut self) -> impl Iterator<Item = &'a [u8]> {
        std::iter::from_fn(move || match kumo_log::field::read_field(&mut self.0) {
            Ok((_, kumo_log::field::Value::Bytes(site))) => Some(site),
            _ => None,
        })
    }

    /// Whether the list has `site`.
    #[inline]
    pub fn contains(self, site: &[u8]) -> bool {
        !self.0.is_empty() && self.iter().any(|other| other == site)
    }
}
