//! Decodes the operations of every rules version.
//!
//! A stolen key can sign any bytes, so decoding checks everything that JSON parsing checks, except NFC: that depends
//! on the Unicode version, and all nodes must agree on every outcome.

use std::ops::{Deref, DerefMut};

use kumo_ledger_frozen::formats::{self as frozen, FieldReader, Prefix};

use super::{
    Action, Amendment, Count, Decision, DecisionKind, EARLIER_RULES_PERIOD, HandoffEnd, Line,
    Lines, Malformed, Movement, MovementKind, MovementOptions, Mutation, Observed, Operation,
    OrderChange, OrderStep, Policy, ReconcileLine, Shipment, SiteList, Target, TaskChange,
    ValueChange,
};
use crate::rows::{EscrowRow, ItemRow, SiteRow, TransitLine};
use crate::{
    Addition, MAX_CLOCK_BYTES, MAX_LIST_LENGTH, MAX_NAME_BYTES, MAX_QUANTITY, MAX_TEXT_BYTES,
    MAX_TIME, RULES_VERSION, SECONDS_PER_DAY, tag,
};

/// Returns the period in which the entry `bytes` was written. The value of its type field is that plus 1.
#[inline(always)]
pub fn get_writer_period(bytes: &[u8]) -> i64 {
    match *bytes {
        [type_tag @ ..=tag::LAST_TYPE, ..] => {
            let value =
                FieldReader::<false> { input: bytes }.read_integer(type_tag, 0, MAX_QUANTITY);
            value.unwrap_or(0) as i64 - 1
        }
        _ => EARLIER_RULES_PERIOD,
    }
}

/// Whether `bytes` are an operation or a batch.
pub fn is_well_formed(bytes: &[u8]) -> bool {
    visit_operations(bytes, |_| {}).is_ok()
}

/// Returns the operation in `bytes`, or each operation of a batch.
pub fn decode_operations(bytes: &[u8]) -> Result<Vec<Operation<'_>>, Malformed> {
    let mut operations = Vec::new();
    visit_operations(bytes, |operation| operations.push(operation.clone())).map(|()| operations)
}

/// Calls `visit` with the operation in `bytes`, or with each operation of a batch up to a malformed one.
pub fn visit_operations<'a>(
    bytes: &'a [u8],
    visit: impl FnMut(&Operation<'a>),
) -> Result<(), Malformed> {
    visit_operations_under(RULES_VERSION, bytes, visit)
}

/// Like [`visit_operations`], but any type or field that `rules_version` lacks is malformed.
pub(crate) fn visit_operations_under<'a>(
    rules_version: u32,
    bytes: &'a [u8],
    mut visit: impl FnMut(&Operation<'a>),
) -> Result<(), Malformed> {
    // The decoder is inlined, so callers off the critical path share one instance of it.
    #[inline(never)]
    fn visit_dynamically<'a>(
        rules_version: u32,
        bytes: &'a [u8],
        visit: &mut dyn FnMut(&Operation<'a>),
    ) -> Result<(), Malformed> {
        visit_entry::<true>(rules_version, bytes, visit).map(drop)
    }
    visit_dynamically(rules_version, bytes, &mut visit)
}

/// Like [`visit_operations_under`]. Returns the fields between the type of a batch and its operations, or none for any other
/// entry. Without `CHECK_TEXT`, names and values are not checked to be UTF-8 and JSON.
#[inline(always)]
pub(crate) fn visit_entry<'a, const CHECK_TEXT: bool>(
    rules_version: u32,
    bytes: &'a [u8],
    mut visit: impl FnMut(&Operation<'a>),
) -> Result<&'a [u8], Malformed> {
    let has_earlier_format = get_writer_period(bytes) == EARLIER_RULES_PERIOD;
    let (mut prefix, input) = Prefix::split_entry(bytes)?;
    let mut decoder = Decoder::<CHECK_TEXT>(FieldReader { input }, rules_version);
    let mut max_type_value = if has_earlier_format { 0 } else { MAX_QUANTITY };
    let (mut operation_count, mut batch_fields) = (1, &[][..]);
    if decoder.has_next(tag::BATCH) {
        decoder.read_integer(tag::BATCH, 0, std::mem::take(&mut max_type_value))?;
        let start = decoder.input;
        decoder.read_annotations()?;
        operation_count = decoder.read_integer(tag::LIST_LENGTH, 1, MAX_LIST_LENGTH as u64)?;
        batch_fields = decoder.get_consumed(start);
    }
    for _ in 0..operation_count {
        let mut operation = decoder.read_client_fields(max_type_value)?;
        let mut has_shortage = false;
        if !decoder.input.is_empty() {
            has_shortage = decoder.read_remaining_fields(&mut operation)?;
        }
        if has_earlier_format {
            translate_observations(&mut operation, &mut prefix, has_shortage)?;
        }
        visit(&operation);
    }
    if decoder.has_added(Addition::KnownProtections, tag::PROTECTIONS) {
        decoder.read_string(tag::PROTECTIONS)?;
    }
    let is_clock_valid =
        !decoder.has_next(tag::CLOCK) || decoder.read_string(tag::CLOCK)?.len() <= MAX_CLOCK_BYTES;
    match (decoder.input, prefix.states) {
        ([], None | Some([])) if is_clock_valid => Ok(batch_fields),
        _ => Err(Malformed),
    }
}

impl Operation<'_> {
    /// Returns the operation as its client wrote it.
    pub(crate) fn remove_recorded_fields(mut self) -> Self {
        if matches!(
            self.action,
            Action::Move(_) | Action::EndHandoff(_) | Action::SetPolicy(Policy::SetItem { .. })
        ) && self.fields.len() > self.client_length
        {
            let mut decoder = Decoder::<false>(
                FieldReader {
                    input: &self.fields[..self.client_length],
                },
                RULES_VERSION,
            );
            self.action = decoder.read_action(self.type_tag).unwrap_or(self.action);
        }
        self.observed = Observed {
            client_instance: self.observed.client_instance,
            ..Observed::default()
        };
        self
    }
}

/// Sets in `operation` what an earlier version recorded in another form.
#[inline(never)]
fn translate_observations<'a>(
    operation: &mut Operation<'a>,
    prefix: &mut Prefix<'a>,
    has_shortage: bool,
) -> Result<(), Malformed> {
    let state = prefix.take_state()?;
    if let Some(state) = state {
        operation.set_identity(state.instance);
    }
    operation.observed.is_guaranteed = operation.type_tag == tag::STOCK_ISSUE
        && matches!(&operation.action, Action::Move(movement) if movement.reservation.is_some())
        && !has_shortage
        && state.is_none_or(|state| state.is_settled);
    Ok(())
}

pub(super) fn read_lines<'a, T, const CHECK_TEXT: bool>(
    reader: &mut FieldReader<'a, CHECK_TEXT>,
    read_line: impl Fn(&mut FieldReader<'a, CHECK_TEXT>) -> Result<T, Malformed>,
) -> Result<Vec<T>, Malformed> {
    let length = reader.read_integer(tag::LIST_LENGTH, 1, MAX_LIST_LENGTH as u64)?;
    (0..length).map(|_| read_line(reader)).collect()
}

pub(super) fn read_sites<'a, const CHECK_TEXT: bool>(
    reader: &mut FieldReader<'a, CHECK_TEXT>,
) -> Result<Option<SiteList<'a>>, Malformed> {
    if !reader.has_next(tag::SITE_COUNT) {
        return Ok(None);
    }
    let site_count = reader.read_integer(tag::SITE_COUNT, 0, MAX_LIST_LENGTH as u64)?;
    let start = reader.input;
    for _ in 0..site_count {
        reader.read_name(tag::SITE)?;
    }
    Ok(Some(SiteList(&start[..start.len() - reader.input.len()])))
}

#[inline(always)]
pub(super) fn read_lot<'a, const CHECK_TEXT: bool>(
    reader: &mut FieldReader<'a, CHECK_TEXT>,
) -> Result<&'a [u8], Malformed> {
    match reader.has_next(tag::LOT) {
        true => reader.read_text(tag::LOT, 0, MAX_NAME_BYTES),
        false => Ok(b""),
    }
}

/// Reads the types and fields that its version of the rules has.
struct Decoder<'a, const CHECK_TEXT: bool>(FieldReader<'a, CHECK_TEXT>, u32);

impl<'a, const CHECK_TEXT: bool> Deref for Decoder<'a, CHECK_TEXT> {
    type Target = FieldReader<'a, CHECK_TEXT>;

    #[inline(always)]
    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<const CHECK_TEXT: bool> DerefMut for Decoder<'_, CHECK_TEXT> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl<'a, const CHECK_TEXT: bool> Decoder<'a, CHECK_TEXT> {
    /// Until [`Self::read_remaining_fields`], the result's `fields` extend to the end of the input.
    #[inline(always)]
    fn read_client_fields(&mut self, max_type_value: u64) -> Result<Operation<'a>, Malformed> {
        let mut type_tag = *self.input.first().ok_or(Malformed)?;
        self.read_integer(type_tag, 0, max_type_value)?;
        if type_tag >= tag::EXTENDED_TYPE {
            type_tag = self.read_extended_type(type_tag)?;
        }
        let fields = self.input;
        Ok(Operation {
            type_tag,
            action: self.read_action(type_tag)?,
            observed: Observed::default(),
            note: None,
            operator: None,
            fields,
            client_length: fields.len() - self.input.len(),
        })
    }

    /// Returns the type of an operation whose first field has `first_tag`.
    #[cold]
    fn read_extended_type(&mut self, first_tag: u8) -> Result<u8, Malformed> {
        if first_tag == tag::EXTENDED_TYPE && self.has_added(Addition::ExtendedTypes, tag::TYPE) {
            return match *self.read_string(tag::TYPE)? {
                [type_tag @ tag::FIRST_EXTENDED_TYPE..=u8::MAX] => Ok(type_tag),
                _ => Err(Malformed),
            };
        }
        (first_tag <= tag::LAST_TYPE)
            .then_some(first_tag)
            .ok_or(Malformed)
    }

    /// Whether the next field has `tag`, and the rules have the `addition` that defines it there.
    #[inline(always)]
    fn has_added(&self, addition: Addition, tag: u8) -> bool {
        self.has_next(tag) && addition.is_in(self.1)
    }

    /// Reads the recorded fields, the note and the operator. Returns whether an earlier version recorded a shortage.
    #[inline(always)]
    fn read_remaining_fields(&mut self, operation: &mut Operation<'a>) -> Result<bool, Malformed> {
        match &mut operation.action {
            Action::Count(count) => {
                count.observed_balance = self
                    .read_optional_amount(tag::BALANCE)?
                    .map(|quantity| quantity as i64);
                if count.observed_balance.is_some() && self.has_next(tag::ENTRY_LOG) {
                    self.read_entry_id()?;
                }
            }
            Action::Decide(decision) if self.has_next(tag::LIST_LENGTH) => {
                decision.target = Some(self.read_target()?)
            }
            _ => {}
        }
        let has_shortage = frozen::Observed::is_next(self.input) && operation.read_facts(self)?;
        operation.read_counters(self)?;
        operation.fields = self.get_consumed(operation.fields);
        [operation.note, operation.operator] = self.read_annotations()?;
        Ok(has_shortage)
    }

    #[inline(always)]
    fn read_occurred_at(&mut self) -> Result<Option<u64>, Malformed> {
        self.has_next(tag::OCCURRED_AT)
            .then(|| self.read_integer(tag::OCCURRED_AT, 0, MAX_TIME))
            .transpose()
    }

    #[inline(always)]
    fn read_action(&mut self, type_tag: u8) -> Result<Action<'a>, Malformed> {
        Ok(match type_tag {
            tag::STOCK_RECEIVE..=tag::STOCK_ADJUST | tag::HANDOFF_OFFER => {
                Action::Move(self.read_single_movement(type_tag)?)
            }
            tag::HANDOFF_ACCEPT | tag::HANDOFF_CANCEL => self.read_handoff_end(type_tag)?,
            tag::STOCK_COUNT => Action::Count(Count {
                stock: self.read_stock_key()?,
                counted: self.read_integer(tag::BALANCE, 0, MAX_QUANTITY)?,
                occurred_at: self.read_occurred_at()?,
                observed_balance: None,
                observed_counts: 0,
            }),
            tag::TASK_CREATE => Action::CreateTask {
                task: self.read_name(tag::TASK)?,
                site: self.read_name(tag::SITE)?,
                title: self.read_text(tag::TITLE, 0, MAX_TEXT_BYTES)?,
            },
            tag::TASK_CLAIM..=tag::TASK_HANDOFF => {
                let task = self.read_name(tag::TASK)?;
                let change = match type_tag {
                    tag::TASK_CLAIM => TaskChange::Claim,
                    tag::TASK_RELEASE => TaskChange::Release,
                    tag::TASK_COMPLETE => TaskChange::Complete,
                    _ => TaskChange::HandOff(self.read_name(tag::MEMBER)?),
                };
                Action::ChangeTask(task, change)
            }
            _ => self.read_other_action(type_tag)?,
        })
    }

    #[inline(never)]
    fn read_other_action(&mut self, type_tag: u8) -> Result<Action<'a>, Malformed> {
        let decide = |kind, id| {
            Action::Decide(Decision {
                kind,
                id,
                target: None,
            })
        };
        Ok(match type_tag {
            tag::SHIPMENT_DISPATCH | tag::SHIPMENT_RECEIVE => {
                Action::Move(self.read_shipment(type_tag)?)
            }
            tag::LOSS_ACKNOWLEDGE => Action::Move(self.read_loss_acknowledgement()?),
            tag::SHIPMENT_JOIN => Action::JoinReceipt {
                shipment: self.read_name(tag::HANDOFF)?,
                receipt: self.read_name(tag::HANDOFF)?,
            },
            tag::STOCK_RESERVE => Action::Reserve {
                reservation: self.read_name(tag::RESERVATION)?,
                stock: self.read_stock_key()?,
                quantity: self.read_quantity()?,
                holder: self.read_optional_name(tag::MEMBER)?,
            },
            tag::STOCK_RELEASE => Action::ReleaseReservation(self.read_name(tag::RESERVATION)?),
            tag::STOCK_RECONCILE => self.read_reconcile()?,
            tag::KV_PUT | tag::KV_DELETE => Action::Mutate(Mutation {
                key: self.read_name(tag::KEY)?,
                change: match type_tag {
                    tag::KV_PUT => ValueChange::Put(self.read_value()?),
                    _ => ValueChange::Delete,
                },
            }),
            tag::ORDER_CREATE..=tag::ORDER_CLOSE => {
                Action::ChangeOrder(self.read_order_change(type_tag)?)
            }
            tag::KV_PATCH => Action::PatchValue {
                key: self.read_name(tag::KEY)?,
                patch: self.read_value()?,
            },
            tag::KV_TRANSACT => Action::Transact(
                self.read_list(FieldReader::read_condition)?,
                self.read_list(FieldReader::read_mutation)?,
            ),
            tag::CONFLICT_CORRECT => decide(DecisionKind::Correct, self.read_entry_id()?),
            tag::CONFLICT_RESOLVE => decide(DecisionKind::Resolve, self.read_entry_id()?),
            tag::ENTRY_REVERSE => decide(DecisionKind::Reverse, self.read_entry_id()?),
            tag::ENTRY_AMEND => {
                let id = self.read_entry_id()?;
                decide(DecisionKind::Amend(self.read_amendment()?), id)
            }
            tag::ESCROW_TRANSFER => Action::TransferEscrow {
                site: (self.read_optional_name(tag::SITE)?).unwrap_or(EscrowRow::DEFAULT_SITE),
                from: self.read_name(tag::MEMBER)?,
                to: self.read_name(tag::MEMBER)?,
                granted_at: self.read_integer(tag::COUNTER, 0, MAX_QUANTITY)?,
            },
            tag::ESCROW_REQUEST..=tag::ESCROW_ACCEPT => {
                Action::Escrow(super::EscrowAction::read_fields(type_tag, self)?)
            }
            tag::CLOCK_VERIFY => Action::VerifyClock,
            _ => Action::SetPolicy(self.read_policy(type_tag)?),
        })
    }

    /// Reads a `stock.receive`, `stock.issue`, `stock.move`, `stock.adjust` or `handoff.offer`.
    #[inline(always)]
    fn read_single_movement(&mut self, type_tag: u8) -> Result<Movement<'a>, Malformed> {
        let (name, from) = match type_tag {
            tag::HANDOFF_OFFER => (self.read_name(tag::HANDOFF)?, self.read_name(tag::SITE)?),
            tag::STOCK_MOVE => (&[][..], self.read_name(tag::SITE)?),
            _ => Default::default(),
        };
        let stock = self.read_stock_key()?;
        let delta = match type_tag {
            tag::STOCK_ADJUST => self.read_delta()?,
            _ => self.read_quantity()? as i64,
        };
        let (kind, source, destination) = match type_tag {
            tag::HANDOFF_OFFER => (
                MovementKind::Dispatch(Shipment {
                    name,
                    from,
                    to: stock.site,
                }),
                Some(from),
                None,
            ),
            tag::STOCK_MOVE => (MovementKind::Stock, Some(from), Some(stock.site)),
            _ if type_tag == tag::STOCK_ISSUE || delta < 0 => {
                (MovementKind::Stock, Some(stock.site), None)
            }
            _ => (MovementKind::Stock, None, Some(stock.site)),
        };
        let movement = Movement {
            kind,
            source,
            destination,
            lines: Lines::One(Line::new(stock.item, stock.lot, delta.unsigned_abs())),
            reservation: match type_tag {
                tag::STOCK_RECEIVE | tag::STOCK_ADJUST => None,
                _ => self.read_optional_name(tag::RESERVATION)?,
            },
            options: self.read_options(type_tag)?,
        };
        match delta == 0 && !movement.options.requests_recount {
            true => Err(Malformed),
            false => Ok(movement),
        }
    }

    #[inline(always)]
    fn read_handoff_end(&mut self, type_tag: u8) -> Result<Action<'a>, Malformed> {
        let (name, is_cancellation) = (
            self.read_name(tag::HANDOFF)?,
            type_tag == tag::HANDOFF_CANCEL,
        );
        let acceptance = (!is_cancellation)
            .then(|| self.read_acceptance(true))
            .transpose()?;
        let quantity = acceptance.and_then(|acceptance| acceptance.quantity);
        let end = HandoffEnd {
            name,
            is_cancellation,
            quantity,
            destination: None,
            options: self.read_options(type_tag)?,
        };
        Ok(
            match acceptance
                .and_then(|acceptance| acceptance.route)
                .zip(quantity)
            {
                Some((route, quantity)) => {
                    Action::Move(end.build_receipt(TransitLine::from_route(route, quantity as i64)))
                }
                None => Action::EndHandoff(end),
            },
        )
    }

    fn read_shipment(&mut self, type_tag: u8) -> Result<Movement<'a>, Malformed> {
        let shipment = Shipment {
            name: self.read_name(tag::HANDOFF)?,
            from: self.read_name(tag::SITE)?,
            to: self.read_name(tag::SITE)?,
        };
        let is_dispatch = type_tag == tag::SHIPMENT_DISPATCH;
        let (kind, source, destination) = match is_dispatch {
            true => (MovementKind::Dispatch(shipment), Some(shipment.from), None),
            false => (
                MovementKind::Receipt(shipment),
                None,
                Some(self.read_name(tag::SITE)?),
            ),
        };
        let has_parts = Addition::Parts.is_in(self.1);
        let lines = read_lines(self, |reader| {
            let (item, lot) = (reader.read_name(tag::ITEM)?, read_lot(reader)?);
            let mut line = Line::new(
                item,
                lot,
                reader.read_integer(tag::QUANTITY, is_dispatch.into(), MAX_QUANTITY)?,
            );
            if !is_dispatch {
                line.quantity = reader.read_integer(tag::QUANTITY, 0, MAX_QUANTITY)?;
                if has_parts && reader.has_next(tag::BALANCE) {
                    line.sent = reader.read_integer(tag::BALANCE, 1, MAX_QUANTITY)?;
                }
            }
            Ok(line)
        })?;
        if is_dispatch || has_parts {
            self.read_optional_name(tag::WAYBILL)?;
        }
        Ok(Movement {
            kind,
            source,
            destination,
            lines: Lines::Many(lines),
            reservation: None,
            options: self.read_options(type_tag)?,
        })
    }

    fn read_loss_acknowledgement(&mut self) -> Result<Movement<'a>, Malformed> {
        let stock = self.read_stock_key()?;
        Ok(Movement {
            kind: MovementKind::AcknowledgeLoss(stock.site, Default::default()),
            source: None,
            destination: None,
            lines: Lines::One(Line::new(stock.item, stock.lot, self.read_quantity()?)),
            reservation: None,
            options: MovementOptions {
                reason: self.read_optional_name(tag::REASON)?,
                ..MovementOptions::default()
            },
        })
    }

    #[inline(always)]
    fn read_options(&mut self, type_tag: u8) -> Result<MovementOptions<'a>, Malformed> {
        match self.input {
            [] | [tag::COUNTS, ..] => Ok(MovementOptions::default()),
            _ => self.read_present_options(type_tag),
        }
    }

    #[inline(never)]
    fn read_present_options(&mut self, type_tag: u8) -> Result<MovementOptions<'a>, Malformed> {
        let is_outflow = matches!(
            type_tag,
            tag::STOCK_ISSUE..=tag::STOCK_ADJUST | tag::HANDOFF_OFFER | tag::SHIPMENT_DISPATCH
        );
        Ok(MovementOptions {
            order: (type_tag == tag::SHIPMENT_DISPATCH
                && self.has_added(Addition::Orders, tag::ORDER))
            .then(|| self.read_name(tag::ORDER))
            .transpose()?,
            is_first_expiring: type_tag == tag::STOCK_ISSUE && self.read_boolean(tag::BOOLEAN)?,
            is_additional: matches!(type_tag, tag::HANDOFF_ACCEPT | tag::SHIPMENT_RECEIVE)
                && self.read_boolean(tag::BOOLEAN)?,
            closes: type_tag == tag::SHIPMENT_RECEIVE
                && self.has_added(Addition::Parts, tag::COMPLETED)
                && self.read_boolean(tag::COMPLETED)?,
            is_completed: is_outflow && self.read_boolean(tag::COMPLETED)?,
            overrides_escrow: is_outflow && self.read_boolean(tag::OVERRIDE_ESCROW)?,
            occurred_at: self.read_occurred_at()?,
            reason: self.read_optional_name(tag::REASON)?,
            before_count: read_sites(self)?,
            requests_recount: self.read_boolean(tag::REQUESTS_RECOUNT)?,
        })
    }

    fn read_order_change(&mut self, type_tag: u8) -> Result<OrderChange<'a>, Malformed> {
        let (site, name) = (self.read_name(tag::SITE)?, self.read_name(tag::ORDER)?);
        let (step, has_lines) = match type_tag {
            tag::ORDER_CREATE => (
                OrderStep::Create {
                    supplier: self.read_name(tag::SITE)?,
                },
                true,
            ),
            tag::ORDER_APPROVE => (OrderStep::Approve, self.has_next(tag::LIST_LENGTH)),
            _ => (OrderStep::Close, false),
        };
        let min_quantity = u64::from(type_tag == tag::ORDER_CREATE);
        let lines = has_lines.then(|| {
            read_lines(self, |reader| {
                Ok((
                    reader.read_name(tag::ITEM)?,
                    reader.read_integer(tag::QUANTITY, min_quantity, MAX_QUANTITY)?,
                ))
            })
        });
        Ok(OrderChange {
            site,
            name,
            step,
            lines: lines.transpose()?.unwrap_or_default(),
        })
    }

    fn read_amendment(&mut self) -> Result<Amendment<'a>, Malformed> {
        let amendment = Amendment {
            site: self.read_optional_name(tag::SITE)?,
            item: self.read_name(tag::ITEM)?,
            lot: read_lot(self)?,
            quantity: self.read_optional_amount(tag::QUANTITY)?,
            expected: self.read_optional_amount(tag::BALANCE)?,
        };
        let figure = amendment.quantity.or(amendment.expected);
        figure.map(|_| amendment).ok_or(Malformed)
    }

    fn read_reconcile(&mut self) -> Result<Action<'a>, Malformed> {
        let period = self.read_period()?;
        let lines = read_lines(self, |reader| {
            let line = ReconcileLine {
                stock: reader.read_stock_key()?,
                delta: reader.read_delta()?,
                counts: reader.read_integer(tag::COUNTS, 0, MAX_QUANTITY)?,
                flags: reader.read_integer(tag::COUNTER, 0, MAX_QUANTITY)?,
                needs_recount: reader.read_integer(tag::BOOLEAN, 0, 1)? == 1,
                is_inferred: reader.has_next(tag::BOOLEAN)
                    && reader.read_integer(tag::BOOLEAN, 0, 1)? == 1,
            };
            let time = (reader.has_next(tag::OCCURRED_AT))
                .then(|| reader.read_integer(tag::OCCURRED_AT, 0, MAX_TIME));
            Ok((time.transpose()?, line))
        })?;
        let variances = (lines.iter())
            .filter_map(|&(time, line)| Some((time?, line)))
            .collect();
        let lines = (lines.into_iter())
            .filter_map(|(time, line)| time.is_none().then_some(line))
            .collect();
        Ok(Action::Reconcile {
            period,
            lines,
            variances,
        })
    }

    fn read_policy(&mut self, type_tag: u8) -> Result<Policy<'a>, Malformed> {
        Ok(match type_tag {
            tag::ITEM_SET => {
                let (item, name) = (
                    self.read_name(tag::ITEM)?,
                    self.read_optional_text(tag::TITLE)?,
                );
                let (unit, barcode) = (
                    self.read_optional_name(tag::UNIT)?,
                    self.read_optional_name(tag::BARCODE)?,
                );
                let keeps_protection = !self.has_next(tag::BOOLEAN);
                let row = ItemRow {
                    is_protected: self.read_boolean(tag::BOOLEAN)?,
                    starts_catalogue: name.or(unit).or(barcode).is_some() || keeps_protection,
                    name,
                    unit,
                    barcode,
                };
                Policy::SetItem {
                    item,
                    row,
                    keeps_protection,
                    site_hashes: &[],
                }
            }
            tag::SITE_SET => {
                let (site, name) = (
                    self.read_name(tag::SITE)?,
                    self.read_optional_text(tag::TITLE)?,
                );
                let escrow_owner = self.read_optional_name(tag::MEMBER)?;
                Policy::SetSite(site, SiteRow { escrow_owner, name })
            }
            tag::LOT_SET => Policy::SetLot {
                item: self.read_name(tag::ITEM)?,
                lot: read_lot(self)?,
                expires_on: self.read_integer(tag::DATE, 0, MAX_TIME / SECONDS_PER_DAY)?,
            },
            tag::LOT_HOLD => Policy::HoldLot {
                hold: self.read_name(tag::HOLD)?,
                item: self.read_name(tag::ITEM)?,
                lot: read_lot(self)?,
            },
            tag::LOT_RELEASE => Policy::ReleaseHold(self.read_name(tag::HOLD)?),
            tag::MEMBER_SET_SITES => Policy::SetMemberSites {
                member: self.read_name(tag::MEMBER)?,
                sites: read_sites(self)?,
            },
            _ => return Err(Malformed),
        })
    }

    #[inline(never)]
    fn read_target(&mut self) -> Result<Target<'a>, Malformed> {
        let mut operations = Vec::new();
        for _ in 0..self.read_integer(tag::LIST_LENGTH, 1, MAX_LIST_LENGTH as u64)? {
            // A target has no decision, so targets do not nest.
            let operation = Some(self.read_client_fields(0)?).filter(Operation::reports_goods);
            let mut operation = operation.ok_or(Malformed)?;
            self.read_remaining_fields(&mut operation)?;
            operations.push(operation);
        }
        Ok(Target {
            operations,
            writer_period: self.read_period()?,
            timestamp: self.read_occurred_at()?,
        })
    }

    fn read_period(&mut self) -> Result<i64, Malformed> {
        self.read_integer(tag::PERIOD, 0, 2 * MAX_QUANTITY)
            .map(kumo_log::codec::decode_zigzag)
    }

    /// Reads the note and the operator.
    #[inline(always)]
    fn read_annotations(&mut self) -> Result<[Option<&'a [u8]>; 2], Malformed> {
        Ok([
            self.read_optional_text(tag::NOTE)?,
            self.read_optional_name(tag::OPERATOR)?,
        ])
    }

    #[inline(always)]
    fn read_optional_text(&mut self, tag: u8) -> Result<Option<&'a [u8]>, Malformed> {
        self.has_next(tag)
            .then(|| self.read_text(tag, 0, MAX_TEXT_BYTES))
            .transpose()
    }

    /// Reads an optional field whose default is false.
    #[inline(always)]
    fn read_boolean(&mut self, tag: u8) -> Result<bool, Malformed> {
        Ok(self.has_next(tag) && self.read_integer(tag, 0, 1)? == 1)
    }

    /// Returns the bytes that were read since the input was `start`.
    #[inline(always)]
    fn get_consumed(&self, start: &'a [u8]) -> &'a [u8] {
        &start[..start.len() - self.input.len()]
    }
}
