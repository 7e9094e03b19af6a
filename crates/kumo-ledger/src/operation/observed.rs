//! The fields that a writer's node records, so that an operation keeps its meaning wherever a merge orders it.

use kumo_ledger_frozen::formats::{self as frozen, Fact, FieldReader, Identity};
use kumo_log::codec::encode_zigzag;
use kumo_log::field::{write_bytes, write_integer};

use super::decode::{read_lines, read_lot};
use super::{
    Action, HandoffEnd, Line, Lines, Malformed, Movement, MovementKind, Operation, Policy, Target,
};
use crate::rows::{RecountCauses, TransitLine};
use crate::{MAX_QUANTITY, tag};

/// The recorded fields that belong to no single posting.
#[derive(Clone, Copy, Default)]
pub struct Observed {
    /// A client's `instance`. Its node removes it if the view has that instance. An operation that still has it is
    /// `not_found`.
    pub client_instance: Option<u64>,
    /// The task or reservation that had the operation's name. For the end of a handoff, only its presence matters.
    /// A decision has its [`ObservedDecisions`] here.
    pub instance: Option<Instance>,
    /// In the writer period: the reports of a count's row, or the receipts of a receipt's shipment. For a decision,
    /// the earlier decisions on its target, and for an amendment the quantity of its line.
    pub counter: Option<u64>,
    /// Why the node flags the operation's rows.
    pub recount_causes: RecountCauses,
    /// Whether a confirmed reservation or escrow covered the outflow, which makes it completed.
    pub is_guaranteed: bool,
    /// Whether no other machine had confirmed the writer's wall clock. A movement records that only if a row was counted.
    pub has_unconfirmed_clock: bool,
}

/// The position of the second number in the `counter` of a receipt.
const OVERLAP_OFFSET: u32 = 28;
/// Set in the `counter` of a receipt whose writer saw an acceptance of one of its lines without the offer.
const EARLY_ACCEPTANCE_BIT: u64 = 1 << (OVERLAP_OFFSET - 1);
/// Set in the `counter` of a receipt whose writer saw it leave goods of an increased dispatch in transit.
const PART_BIT: u64 = 1 << (OVERLAP_OFFSET - 2);

/// What the writer of a dispatch saw of the earlier trips of its name, from rules version 6 on.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct ObservedTrips {
    /// The non-zero hash of the acceptances that have ended its lines.
    pub acceptance_hash: Option<u64>,
    /// The [residue](Self::compute_residue) of the number of receipts that may have its item. Only a dispatch of one
    /// line with a reusable name has it.
    pub receipt_residue: Option<u64>,
}

impl ObservedTrips {
    const RESIDUE_BITS: u32 = 6;

    /// Returns a non-zero value that fits in one byte of the `counter`.
    pub(crate) fn compute_residue(receipt_count: u64) -> u64 {
        1 + receipt_count % ((1 << Self::RESIDUE_BITS) - 1)
    }

    pub(crate) fn from_observed(observed: &Observed) -> Self {
        let value = observed.counter.unwrap_or(0).div_ceil(2);
        let [acceptance_hash, receipt_residue] = [
            value >> Self::RESIDUE_BITS,
            value % (1 << Self::RESIDUE_BITS),
        ]
        .map(|part| (part > 0).then_some(part));
        Self {
            acceptance_hash,
            receipt_residue,
        }
    }
}

impl Observed {
    /// From rules version 6 on, a movement records this cause if it may repeat an earlier attempt that its node does not
    /// store. Its timestamp is then only an upper bound of its time. The cause flags no row.
    pub(crate) const LOST_ATTEMPT_MARK: RecountCauses = RecountCauses::STALE_COUNT;

    /// For a receipt, returns the number of earlier receipts of its shipment.
    #[inline]
    pub(crate) fn get_receipt_count(&self) -> u64 {
        self.counter.unwrap_or(0) % PART_BIT
    }

    /// For a receipt, returns whether it has the [`EARLY_ACCEPTANCE_BIT`].
    pub(crate) fn follows_early_acceptance(&self) -> bool {
        self.counter.unwrap_or(0) & EARLY_ACCEPTANCE_BIT != 0
    }

    /// Sets that bit, after [`Self::set_receipt_counts`].
    pub(crate) fn record_early_acceptance(&mut self) {
        self.counter = Some(self.counter.unwrap_or(1 << OVERLAP_OFFSET) | EARLY_ACCEPTANCE_BIT);
    }

    /// For a receipt, returns whether it has the [`PART_BIT`].
    pub(crate) fn is_part_of_increased_dispatch(&self) -> bool {
        self.counter.unwrap_or(0) & PART_BIT != 0
    }

    /// Sets that bit, after [`Self::set_receipt_counts`].
    pub(crate) fn record_part_of_increased_dispatch(&mut self) {
        self.counter = Some(self.counter.unwrap_or(1 << OVERLAP_OFFSET) | PART_BIT);
    }

    /// Marks an [owner's issue](Operation::is_owner_issue). The `counter` stays even only for a [prompt claim](Operation::is_prompt_claim).
    pub(crate) fn record_owner_issue(&mut self) {
        self.counter = Some(1 + u64::from(self.counter.is_some()));
    }

    /// For a dispatch, records `trips`. The `counter` becomes odd, or even for a [prompt claim](Operation::is_prompt_claim).
    pub(crate) fn record_trips(&mut self, trips: ObservedTrips) {
        let value = trips.acceptance_hash.unwrap_or(0) << ObservedTrips::RESIDUE_BITS
            | trips.receipt_residue.unwrap_or(0);
        if value > 0 {
            self.counter = Some(2 * value - u64::from(self.counter.is_none()));
        }
    }

    /// For a receipt, returns how many of the earlier receipts may have one of its items. Rules version 5 does not record that.
    pub(crate) fn get_overlap_count(&self) -> Option<u64> {
        self.counter.map_or(Some(0), |counter| {
            (counter >> OVERLAP_OFFSET).checked_sub(1)
        })
    }

    pub(crate) fn set_receipt_counts(&mut self, receipt_count: u64, overlap_count: Option<u64>) {
        let high_part = overlap_count
            .filter(|&count| count < MAX_QUANTITY >> OVERLAP_OFFSET)
            .map_or(0, |count| count + 1);
        self.counter = (receipt_count > 0).then_some(high_part << OVERLAP_OFFSET | receipt_count);
    }
}

/// Identifies one of the tasks or reservations that have had a name.
#[derive(Clone, Copy)]
pub enum Instance {
    /// The row's stamp.
    Stamp(u64),
    /// What rules versions 3 and 4 recorded instead.
    Identity([u8; 16]),
}

/// What the writer of a decision saw of its target, from rules version 6 on.
#[derive(Clone, Copy)]
pub struct ObservedDecisions {
    /// The number of earlier decisions on it.
    pub decision_count: u64,
    /// Whether its writer had seen every gap, although its period has one.
    pub follows_gaps: bool,
    /// Whether the target is a conflict that is `not_found`, although no other entry has the goods of its receipts.
    pub has_unique_receipts: bool,
    /// If it amends a part of a trip with a reusable name, the stamp of the dispatch that the line had.
    pub dispatch_stamp: Option<u64>,
}

impl ObservedDecisions {
    const STAMP_OFFSET: u32 = 31;

    pub(crate) fn from_observed(observed: &Observed) -> Option<Self> {
        match observed.instance? {
            Instance::Stamp(value) => Some(Self {
                decision_count: (value % (1 << Self::STAMP_OFFSET)) >> 2,
                dispatch_stamp: Some(value >> Self::STAMP_OFFSET).filter(|&stamp| stamp != 0),
                follows_gaps: value & 1 != 0,
                has_unique_receipts: value & 2 != 0,
            }),
            Instance::Identity(_) => None,
        }
    }

    pub(crate) fn to_instance(self) -> Instance {
        let flags = u64::from(self.has_unique_receipts) << 1 | u64::from(self.follows_gaps);
        let stamp = self.dispatch_stamp.unwrap_or(0);
        Instance::Stamp(stamp << Self::STAMP_OFFSET | self.decision_count << 2 | flags)
    }
}

impl<'a> Operation<'a> {
    /// Reads the recorded fields that rules version 2 introduced. Returns whether they report a shortage.
    #[inline]
    pub(super) fn read_facts<const CHECK_TEXT: bool>(
        &mut self,
        reader: &mut FieldReader<'a, CHECK_TEXT>,
    ) -> Result<bool, Malformed> {
        let is_cancellation = self.type_tag == tag::HANDOFF_CANCEL;
        let facts = frozen::Observed::read(
            reader,
            is_cancellation || self.type_tag == tag::HANDOFF_ACCEPT,
        )?;
        self.observed.client_instance = facts.get(Fact::UnmatchedInstance);
        self.observed.instance = facts.get(Fact::Instance).map(Instance::Stamp);
        match (&mut self.action, facts.handoff) {
            (Action::Count(count), _) => {
                let shortfall = facts.get_or_zero(Fact::Shortfall) as i64;
                count.observed_balance =
                    count.observed_balance.map(|quantity| quantity - shortfall);
            }
            (Action::Move(movement), Some(handoff)) => {
                movement.lines[0].expected = handoff.quantity
            }
            (Action::EndHandoff(end), Some(handoff)) => {
                self.action = match handoff.get_route() {
                    Some(route) => Action::Move(
                        end.build_receipt(TransitLine::from_route(route, handoff.quantity as i64)),
                    ),
                    None => Action::EndHandoff(HandoffEnd {
                        destination: Some(handoff.destination),
                        quantity: end.quantity.or(Some(handoff.quantity)),
                        ..*end
                    }),
                };
            }
            _ => {}
        }
        Ok(facts.get(Fact::Shortage).is_some())
    }

    pub(super) fn set_identity(&mut self, identity: Option<Identity>) {
        self.observed.instance = identity.map(|identity| Instance::Identity(identity.to_bytes()));
    }

    /// Reads the recorded fields that follow the [facts](Self::read_facts).
    #[inline(always)]
    pub(super) fn read_counters<const CHECK_TEXT: bool>(
        &mut self,
        reader: &mut FieldReader<'a, CHECK_TEXT>,
    ) -> Result<(), Malformed> {
        match &mut self.action {
            Action::Move(movement) => movement.read_observed_counts(reader)?,
            Action::Count(count) => {
                count.observed_counts = reader.read_optional_amount(tag::COUNTS)?.unwrap_or(0)
            }
            Action::SetPolicy(Policy::SetItem { site_hashes, .. }) => {
                *site_hashes = read_hashes(reader)?
            }
            _ => {}
        }
        if !reader.input.is_empty() {
            self.observed.counter = reader.read_optional_amount(tag::COUNTER)?;
            if let Some(bits) = reader.read_optional_amount(tag::RECOUNT_CAUSES)? {
                let causes = bits.try_into().ok().and_then(RecountCauses::from_bits);
                self.observed.recount_causes = causes.ok_or(Malformed)?;
            }
            self.observed.is_guaranteed = reader.read_flag(tag::GUARANTEED)?;
            self.observed.has_unconfirmed_clock = reader.read_flag(tag::UNCONFIRMED_CLOCK)?;
        }
        Ok(())
    }

    /// Appends the operation to `output`, with the client's fields as they were and the recorded ones as they are now.
    pub(crate) fn encode(&self, type_value: u64, output: &mut Vec<u8>) {
        tag::write_type(output, self.type_tag, type_value);
        output.extend_from_slice(&self.fields[..self.client_length]);
        let mut facts = frozen::Observed::default();
        match (self.observed.client_instance, self.observed.instance) {
            (Some(instance), _) => facts.set(Fact::UnmatchedInstance, instance),
            (None, Some(Instance::Stamp(stamp))) => facts.set(Fact::Instance, stamp),
            _ => {}
        }
        match &self.action {
            Action::Move(movement) => {
                let is_handoff_end =
                    matches!(self.type_tag, tag::HANDOFF_ACCEPT | tag::HANDOFF_CANCEL);
                let shipment = movement
                    .shipment()
                    .filter(|_| is_handoff_end && facts.get(Fact::Instance).is_some());
                facts.handoff = shipment.map(|shipment| frozen::ObservedHandoff {
                    destination: movement.lines[0].get_key(shipment.to),
                    quantity: movement.lines[0].expected,
                    from: Some(shipment.from),
                });
                facts.write(output);
                movement.write_observed_counts(output);
            }
            Action::Count(count) => {
                let balance = count.observed_balance.unwrap_or(0);
                write_integer(output, tag::BALANCE, balance.max(0) as u64);
                facts.set_unless_zero(Fact::Shortfall, balance.min(0).unsigned_abs());
                facts.write(output);
                write_integer(output, tag::COUNTS, count.observed_counts);
            }
            Action::Decide(decision) => {
                if let Some(target) = &decision.target {
                    target.encode(output);
                    facts.write(output);
                }
            }
            Action::SetPolicy(Policy::SetItem { site_hashes, .. }) => {
                facts.write(output);
                output.extend_from_slice(site_hashes);
            }
            _ => facts.write(output),
        }
        let causes = Some(self.observed.recount_causes.bits().into()).filter(|&bits| bits != 0);
        for (tag, value) in [
            (tag::COUNTER, self.observed.counter),
            (tag::RECOUNT_CAUSES, causes),
            (tag::GUARANTEED, self.observed.is_guaranteed.then_some(0)),
            (
                tag::UNCONFIRMED_CLOCK,
                self.observed.has_unconfirmed_clock.then_some(0),
            ),
        ] {
            value.inspect(|&value| write_integer(output, tag, value));
        }
        self.note
            .inspect(|note| write_bytes(output, tag::NOTE, note));
        self.operator
            .inspect(|operator| write_bytes(output, tag::OPERATOR, operator));
    }
}

/// Returns the bytes of the next fields with [`tag::COUNTS`].
fn read_hashes<'a, const CHECK_TEXT: bool>(
    reader: &mut FieldReader<'a, CHECK_TEXT>,
) -> Result<&'a [u8], Malformed> {
    let start = reader.input;
    while reader.read_optional_amount(tag::COUNTS)?.is_some() {}
    Ok(&start[..start.len() - reader.input.len()])
}

impl Target<'_> {
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        write_integer(output, tag::LIST_LENGTH, self.operations.len() as u64);
        for operation in &self.operations {
            tag::write_type(output, operation.type_tag, 0);
            output.extend_from_slice(operation.fields);
        }
        write_integer(output, tag::PERIOD, encode_zigzag(self.writer_period));
        (self.timestamp).inspect(|&time| write_integer(output, tag::OCCURRED_AT, time));
    }
}

impl<'a> Movement<'a> {
    #[inline(always)]
    fn read_observed_counts<const CHECK_TEXT: bool>(
        &mut self,
        reader: &mut FieldReader<'a, CHECK_TEXT>,
    ) -> Result<(), Malformed> {
        if let MovementKind::AcknowledgeLoss(_, receipts) = &mut self.kind {
            receipts.0 = read_hashes(reader)?;
        }
        if self.options.is_first_expiring && reader.has_next(tag::LIST_LENGTH) {
            self.read_selected_lots(reader)?;
        }
        self.visit_observed_counts(|_, _, observed| {
            if reader.has_next(tag::COUNTS) {
                observed.counts = reader.read_integer(tag::COUNTS, 0, MAX_QUANTITY)?;
            }
            Ok::<_, Malformed>(())
        })?;
        match reader.has_next(tag::COUNTED_POSTING) {
            true => self.read_counted_postings(reader),
            false => Ok(()),
        }
    }

    #[cold]
    fn read_selected_lots<const CHECK_TEXT: bool>(
        &mut self,
        reader: &mut FieldReader<'a, CHECK_TEXT>,
    ) -> Result<(), Malformed> {
        let Line { item, quantity, .. } = self.lines[0];
        let lines = read_lines(reader, |reader| {
            Ok(Line::new(item, read_lot(reader)?, reader.read_quantity()?))
        })?;
        let is_whole = lines.iter().map(|line| line.quantity).sum::<u64>() == quantity;
        self.lines = Lines::Many(lines);
        is_whole.then_some(()).ok_or(Malformed)
    }

    /// Reads the ascending indexes of the postings that precede a count.
    #[cold]
    fn read_counted_postings<const CHECK_TEXT: bool>(
        &mut self,
        reader: &mut FieldReader<'a, CHECK_TEXT>,
    ) -> Result<(), Malformed> {
        let (mut index, mut next_index) = (0, reader.read_optional_amount(tag::COUNTED_POSTING)?);
        self.visit_observed_counts(|_, _, observed| {
            if next_index == Some(index) {
                observed.is_before_count = true;
                next_index = reader.read_optional_amount(tag::COUNTED_POSTING)?;
            }
            index += 1;
            Ok::<_, Malformed>(())
        })?;
        next_index.is_none().then_some(()).ok_or(Malformed)
    }

    fn write_observed_counts(&self, output: &mut Vec<u8>) {
        if let MovementKind::AcknowledgeLoss(_, receipts) = self.kind {
            output.extend_from_slice(receipts.0);
        }
        if self.options.is_first_expiring {
            write_integer(output, tag::LIST_LENGTH, self.lines.len() as u64);
            for line in self.lines.iter() {
                write_bytes(output, tag::LOT, line.lot);
                write_integer(output, tag::QUANTITY, line.quantity);
            }
        }
        let sides = [self.source, self.destination];
        let observations = (self
            .lines
            .iter()
            .flat_map(|line| line.observed.iter().zip(sides)))
        .filter_map(|(observed, site)| site.and(Some(observed)));
        for observed in observations.clone() {
            write_integer(output, tag::COUNTS, observed.counts);
        }
        for (index, _) in (0..)
            .zip(observations)
            .filter(|(_, observed)| observed.is_before_count)
        {
            write_integer(output, tag::COUNTED_POSTING, index);
        }
    }
}
