//! What a writer's node records in an operation under rules version 2, so that a merge can tell whether
//! the operation still means what its writer saw.

use kumo_log::field::{write_bytes, write_integer};

use crate::identity::Identity;
use crate::operation::{FieldReader, Malformed};
use crate::prefix::ObservedState;
use crate::rows::{Route, StockKey};
use crate::{MAX_QUANTITY, tag};

/// A recorded integer. Its tag is [`tag::FIRST_OBSERVATION`] plus its discriminant.
#[derive(Clone, Copy)]
pub enum Fact {
    /// The count stamp of the row that the operation debits or counts.
    SourceCount,
    /// The count stamp of the row that the operation credits.
    DestinationCount,
    /// The shortfall of the row that the operation credits.
    Shortfall,
    /// Present if the row had less on hand than the operation draws from its reservation.
    Shortage,
    /// The revision of the stock row. In a correction, 1 if the conflict had a tombstone.
    Revision,
    /// For a count, the inflow count of the row's bucket. For an acceptance, the site's delivery count.
    SiteRevision,
    /// Identifies the task, handoff or reservation that had the operation's name.
    Instance,
    /// A client's `instance`. The writer's node removes it if its view has that instance. An operation
    /// that still has it is `not_found`.
    UnmatchedInstance,
}

/// The JSON name of each [`Fact`].
pub const FACT_NAMES: [&str; 8] = [
    "observed_source_count",
    "observed_destination_count",
    "observed_shortfall",
    "observed_shortage",
    "observed_revision",
    "observed_site_revision",
    "observed_instance",
    "observed_unmatched_instance",
];

/// The content of the handoff that an acceptance or a cancellation saw.
#[derive(Clone, Copy)]
pub struct ObservedHandoff<'a> {
    pub destination: StockKey<'a>,
    pub quantity: u64,
    /// Under version 2, only a cancellation records it.
    pub from: Option<&'a [u8]>,
}

impl<'a> ObservedHandoff<'a> {
    pub fn get_route(&self) -> Option<Route<'a>> {
        Some(Route {
            source: self.destination.with_site(self.from?),
            to: self.destination.site,
        })
    }
}

/// The recorded fields of one operation. An operation that was written under version 1 has none.
#[derive(Clone, Copy, Default)]
pub struct Observed<'a> {
    /// One bit for each [`Fact`] that is present.
    presence_mask: u8,
    facts: [u64; FACT_NAMES.len()],
    /// Requires [`Fact::Instance`].
    pub handoff: Option<ObservedHandoff<'a>>,
    /// Present if the operation was written under version 3.
    pub state: Option<ObservedState<'a>>,
    /// Set by version 4 if a legacy operation's writer saw no instance, so that it may mean a newer one.
    pub matches_any_instance: bool,
}

impl<'a> Observed<'a> {
    pub const EMPTY: &'static Observed<'static> = &Observed {
        presence_mask: 0,
        facts: [0; _],
        handoff: None,
        state: None,
        matches_any_instance: false,
    };

    /// Whether the writer saw no instance, or the task or reservation with the field `row_id`. The functions
    /// give its identity, and the value that version 2 records for it.
    #[inline(always)]
    pub fn matches_instance(
        &self,
        row_id: Identity,
        compute_identity: impl FnOnce() -> Identity,
        compute_stamp: impl FnOnce() -> u64,
    ) -> bool {
        match self.state {
            Some(state) => state.instance.is_none_or(|id| id == compute_identity()),
            None if self.matches_any_instance => true,
            None => {
                row_id == Identity::ZERO
                    && self
                        .get(Fact::Instance)
                        .is_none_or(|stamp| stamp == compute_stamp())
            }
        }
    }

    #[inline(always)]
    pub fn with_state(self, state: Option<ObservedState<'a>>) -> Self {
        Self { state, ..self }
    }

    /// Whether a node has recorded a field.
    pub fn has_recorded_field(&self) -> bool {
        self.presence_mask & !(1 << Fact::UnmatchedInstance as u8) != 0
    }

    pub fn is_empty(&self) -> bool {
        self.presence_mask == 0
    }

    #[inline(always)]
    pub fn get(&self, fact: Fact) -> Option<u64> {
        (self.presence_mask >> fact as u8 & 1 == 1).then_some(self.facts[fact as usize])
    }

    /// Returns a fact that is left out when it is 0.
    #[inline(always)]
    pub fn get_or_zero(&self, fact: Fact) -> u64 {
        self.facts[fact as usize]
    }

    pub fn set(&mut self, fact: Fact, value: u64) {
        self.presence_mask |= 1 << fact as u8;
        self.facts[fact as usize] = value;
    }

    pub fn set_unless_zero(&mut self, fact: Fact, value: u64) {
        if value != 0 {
            self.set(fact, value);
        }
    }

    /// Whether `input` starts with a recorded field.
    #[inline(always)]
    pub fn is_next(input: &[u8]) -> bool {
        let is_fact = |tag: &u8| tag.wrapping_sub(tag::FIRST_OBSERVATION) < FACT_NAMES.len() as u8;
        input.first().is_some_and(is_fact)
    }

    pub fn read<const CHECK_TEXT: bool>(
        reader: &mut FieldReader<'a, CHECK_TEXT>,
        is_handoff_end: bool,
    ) -> Result<Self, Malformed> {
        let mut observed = Self::default();
        for (index, fact) in (0..).zip(&mut observed.facts) {
            let tag = tag::FIRST_OBSERVATION + index;
            if reader.has_next(tag) {
                *fact = reader.read_integer(tag, 0, MAX_QUANTITY)?;
                observed.presence_mask |= 1 << index;
            }
        }
        if is_handoff_end && observed.get(Fact::Instance).is_some() {
            observed.handoff = Some(ObservedHandoff {
                destination: reader.read_stock_key()?,
                quantity: reader.read_quantity()?,
                from: reader.read_optional_name(tag::SITE)?,
            });
        }
        Ok(observed)
    }

    pub fn write(&self, output: &mut Vec<u8>) {
        for (index, &fact) in (0..).zip(&self.facts) {
            if self.presence_mask >> index & 1 == 1 {
                write_integer(output, tag::FIRST_OBSERVATION + index, fact);
            }
        }
        if let Some(handoff) = self.handoff {
            write_bytes(output, tag::SITE, handoff.destination.site);
            write_bytes(output, tag::ITEM, handoff.destination.item);
            if !handoff.destination.lot.is_empty() {
                write_bytes(output, tag::LOT, handoff.destination.lot);
            }
            write_integer(output, tag::QUANTITY, handoff.quantity);
            if let Some(from) = handoff.from {
                write_bytes(output, tag::SITE, from);
            }
        }
    }
}
