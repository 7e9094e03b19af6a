//! Operations, borrowed from their bytes.
//!
//! A stolen key can sign any bytes, so decoding checks everything that JSON parsing checks, except
//! NFC: that depends on the Unicode version, and all nodes must agree on every outcome.

use std::ops::Range;

use kumo_log::codec::{decode_zigzag, read_bytes, read_varint};
use kumo_log::{DecodeError, EntryId, LogId};
use kumo_view::Reason;

use crate::json::value::is_valid_value;
use crate::observed::Observed;
use crate::prefix::Prefix;
use crate::rows::{Route, StockKey};
use crate::{MAX_LIST_LENGTH, MAX_NAME_BYTES, MAX_QUANTITY, MAX_TEXT_BYTES, tag};

/// The bytes are not an operation.
#[derive(Clone, Copy, Debug)]
pub struct Malformed;

impl From<DecodeError> for Malformed {
    fn from(_: DecodeError) -> Self {
        Self
    }
}

impl From<Malformed> for Reason {
    fn from(_: Malformed) -> Self {
        Self::MALFORMED
    }
}

/// Any operation other than a batch, without its note and operator.
pub enum Operation<'a> {
    Receive(StockKey<'a>, u64),
    Issue(Withdrawal<'a>),
    Move(Transfer<'a>),
    Adjust(StockKey<'a>, i64),
    Count(Count<'a>),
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
    OfferHandoff(&'a [u8], Transfer<'a>),
    AcceptHandoff(&'a [u8], Acceptance<'a>),
    CancelHandoff(&'a [u8]),
    Mutate(Mutation<'a>),
    Transact(Vec<Condition<'a>>, Vec<Mutation<'a>>),
    ResolveConflict(EntryId),
    CorrectConflict(EntryId),
}

#[derive(Clone, Copy)]
pub struct Withdrawal<'a> {
    pub stock: StockKey<'a>,
    pub quantity: u64,
    pub reservation: Option<&'a [u8]>,
}

#[derive(Clone, Copy)]
pub struct Transfer<'a> {
    pub source: Withdrawal<'a>,
    pub to: &'a [u8],
}

impl<'a> Transfer<'a> {
    #[inline(always)]
    pub fn route(&self) -> Route<'a> {
        Route {
            source: self.source.stock,
            to: self.to,
        }
    }

    #[inline(always)]
    pub fn destination(&self) -> StockKey<'a> {
        self.route().destination()
    }
}

#[derive(Clone, Copy)]
pub struct Acceptance<'a> {
    /// What the waybill says. An acceptance with a route has a quantity.
    pub route: Option<Route<'a>>,
    pub quantity: Option<u64>,
}

pub struct Count<'a> {
    pub stock: StockKey<'a>,
    pub counted: u64,
    /// The balance that the writer saw. `None` until the client or the writer's node has set it.
    pub observed_quantity: Option<u64>,
    /// The last count that the writer saw.
    pub observed_count_id: Option<EntryId>,
}

#[derive(Clone, Copy)]
pub enum TaskChange<'a> {
    Claim,
    Release,
    Complete,
    HandOff(&'a [u8]),
}

#[derive(Clone, Copy)]
pub struct Condition<'a> {
    pub key: &'a [u8],
    /// `None` requires the key to be absent.
    pub expected: Option<&'a [u8]>,
}

#[derive(Clone, Copy)]
pub struct Mutation<'a> {
    pub key: &'a [u8],
    pub change: ValueChange<'a>,
}

#[derive(Clone, Copy)]
pub enum ValueChange<'a> {
    Put(&'a [u8]),
    Delete,
    Add(i64),
}

impl<'a> Operation<'a> {
    /// The stock that the operation takes out of a site, if it can name a reservation.
    pub fn withdrawal(&self) -> Option<&Withdrawal<'a>> {
        match self {
            Self::Issue(withdrawal) => Some(withdrawal),
            Self::Move(transfer) | Self::OfferHandoff(_, transfer) => Some(&transfer.source),
            _ => None,
        }
    }

    /// Whether the operation accepts or cancels a handoff.
    #[inline(always)]
    pub fn is_handoff_end(&self) -> bool {
        matches!(self, Self::AcceptHandoff(..) | Self::CancelHandoff(_))
    }

    /// Whether the operation closes a conflict.
    pub fn is_decision(&self) -> bool {
        matches!(self, Self::ResolveConflict(_) | Self::CorrectConflict(_))
    }

    /// Whether the operation says that goods have moved, or how many there are.
    pub fn reports_goods(&self) -> bool {
        matches!(self, Self::Receive(..) | Self::Adjust(..) | Self::Count(_))
            || self.withdrawal().is_some()
            || self.is_handoff_end()
    }

    /// The operation's `type` in JSON.
    pub fn type_name(&self) -> &'static str {
        match self {
            Self::Receive(..) => "stock.receive",
            Self::Issue(_) => "stock.issue",
            Self::Move(_) => "stock.move",
            Self::Adjust(..) => "stock.adjust",
            Self::Count(_) => "stock.count",
            Self::Reserve { .. } => "stock.reserve",
            Self::ReleaseReservation(_) => "stock.release",
            Self::CreateTask { .. } => "task.create",
            Self::ChangeTask(_, TaskChange::Claim) => "task.claim",
            Self::ChangeTask(_, TaskChange::Release) => "task.release",
            Self::ChangeTask(_, TaskChange::Complete) => "task.complete",
            Self::ChangeTask(_, TaskChange::HandOff(_)) => "task.handoff",
            Self::OfferHandoff(..) => "handoff.offer",
            Self::AcceptHandoff(..) => "handoff.accept",
            Self::CancelHandoff(_) => "handoff.cancel",
            Self::Mutate(Mutation {
                change: ValueChange::Delete,
                ..
            }) => "kv.delete",
            Self::Mutate(_) => "kv.put",
            Self::Transact(..) => "kv.transact",
            Self::ResolveConflict(_) => "conflict.resolve",
            Self::CorrectConflict(_) => "conflict.correct",
        }
    }
}

/// Calls `visit` with the operation in `bytes`, or with each operation of a batch, until one fails.
///
/// Without `CHECK_TEXT`, names and values are not checked to be UTF-8 and JSON.
#[inline(always)]
pub fn visit_operations<'a, const CHECK_TEXT: bool, E: From<Malformed>>(
    bytes: &'a [u8],
    mut visit: impl FnMut(&Operation<'a>, &Observed<'a>) -> Result<(), E>,
) -> Result<(), E> {
    visit_encoded_operations::<CHECK_TEXT, E>(bytes, true, |operation, observed, _| {
        visit(operation, observed)
    })
}

/// Like [`visit_operations`]. Without `is_version_2`, what rules version 2 added is malformed. `visit` also
/// gets the range of `bytes` that holds the operation, without its note and operator.
#[inline(always)]
pub fn visit_encoded_operations<'a, const CHECK_TEXT: bool, E: From<Malformed>>(
    bytes: &'a [u8],
    is_version_2: bool,
    mut visit: impl FnMut(&Operation<'a>, &Observed<'a>, Range<usize>) -> Result<(), E>,
) -> Result<(), E> {
    let (mut prefix, input) = Prefix::split_entry(bytes)?;
    let mut reader = FieldReader::<CHECK_TEXT> { input };
    let mut count = 1;
    if reader.read_flag(tag::BATCH)? {
        reader.skip_annotations()?;
        count = reader.read_integer(tag::LIST_LENGTH, 1, MAX_LIST_LENGTH as u64)?;
    }
    for _ in 0..count {
        let start = bytes.len() - reader.input.len();
        let operation = reader.read_operation(is_version_2)?;
        let observed = match is_version_2 && Observed::is_next(reader.input) {
            true => &Observed::read(&mut reader, operation.is_handoff_end())?,
            false => Observed::EMPTY,
        };
        let observed = match prefix.take_state()? {
            None => observed,
            state => &observed.with_state(state),
        };
        let end = bytes.len() - reader.input.len();
        reader.skip_annotations()?;
        visit(&operation, observed, start..end)?;
    }
    match (reader.input, prefix.states) {
        ([], None | Some([])) => Ok(()),
        _ => Err(Malformed.into()),
    }
}

/// Returns the number of operations in `bytes`, or `None` if they are malformed.
pub fn count_operations(bytes: &[u8]) -> Option<usize> {
    let mut count = 0;
    let result = visit_operations::<true, Malformed>(bytes, |_, _| {
        count += 1;
        Ok(())
    });
    result.ok().map(|()| count)
}

/// Returns the ids of the `conflict.resolve` operations in `bytes`, if they are a batch.
#[inline(always)]
pub fn list_resolved_ids(bytes: &[u8]) -> Vec<EntryId> {
    #[inline(never)]
    fn scan_batch(bytes: &[u8]) -> Vec<EntryId> {
        let mut ids = Vec::new();
        // Execution rejects a malformed batch.
        let _ = visit_operations::<false, Malformed>(bytes, |operation, _| {
            if let Operation::ResolveConflict(id) = operation {
                ids.push(*id);
            }
            Ok(())
        });
        ids
    }
    match Prefix::split_entry(bytes) {
        Ok((_, [tag::BATCH, ..])) => scan_batch(bytes),
        _ => Vec::new(),
    }
}

/// Reads fields that must come in a fixed order.
pub struct FieldReader<'a, const CHECK_TEXT: bool> {
    pub input: &'a [u8],
}

impl<'a, const CHECK_TEXT: bool> FieldReader<'a, CHECK_TEXT> {
    #[inline(always)]
    fn read_operation(&mut self, is_version_2: bool) -> Result<Operation<'a>, Malformed> {
        let type_tag = *self.input.first().ok_or(Malformed)?;
        self.read_flag(type_tag)?;
        Ok(match type_tag {
            tag::STOCK_RECEIVE => Operation::Receive(self.read_stock_key()?, self.read_quantity()?),
            tag::STOCK_ISSUE => Operation::Issue(self.read_withdrawal()?),
            tag::STOCK_MOVE => Operation::Move(self.read_transfer()?),
            tag::STOCK_ADJUST => match (self.read_stock_key()?, self.read_delta()?) {
                (_, 0) => return Err(Malformed),
                (stock, delta) => Operation::Adjust(stock, delta),
            },
            tag::STOCK_COUNT => Operation::Count(self.read_count()?),
            tag::STOCK_RESERVE => Operation::Reserve {
                reservation: self.read_name(tag::RESERVATION)?,
                stock: self.read_stock_key()?,
                quantity: self.read_quantity()?,
                holder: self.read_optional_name(tag::MEMBER)?,
            },
            tag::STOCK_RELEASE => Operation::ReleaseReservation(self.read_name(tag::RESERVATION)?),
            tag::TASK_CREATE => Operation::CreateTask {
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
                Operation::ChangeTask(task, change)
            }
            tag::HANDOFF_OFFER => {
                Operation::OfferHandoff(self.read_name(tag::HANDOFF)?, self.read_transfer()?)
            }
            tag::HANDOFF_ACCEPT => {
                let handoff = self.read_name(tag::HANDOFF)?;
                Operation::AcceptHandoff(handoff, self.read_acceptance(is_version_2)?)
            }
            tag::HANDOFF_CANCEL => Operation::CancelHandoff(self.read_name(tag::HANDOFF)?),
            tag::KV_PUT | tag::KV_DELETE => Operation::Mutate(Mutation {
                key: self.read_name(tag::KEY)?,
                change: match type_tag {
                    tag::KV_PUT => ValueChange::Put(self.read_value()?),
                    _ => ValueChange::Delete,
                },
            }),
            tag::KV_TRANSACT => Operation::Transact(
                self.read_list(Self::read_condition)?,
                self.read_list(Self::read_mutation)?,
            ),
            tag::CONFLICT_RESOLVE => Operation::ResolveConflict(self.read_entry_id()?),
            tag::CONFLICT_CORRECT if is_version_2 => {
                Operation::CorrectConflict(self.read_entry_id()?)
            }
            _ => return Err(Malformed),
        })
    }

    #[inline(always)]
    fn skip_annotations(&mut self) -> Result<(), Malformed> {
        if self.has_next(tag::NOTE) {
            self.read_text(tag::NOTE, 0, MAX_TEXT_BYTES)?;
        }
        self.read_optional_name(tag::OPERATOR).map(drop)
    }

    #[inline(always)]
    pub fn read_stock_key(&mut self) -> Result<StockKey<'a>, Malformed> {
        Ok(StockKey {
            site: self.read_name(tag::SITE)?,
            item: self.read_name(tag::ITEM)?,
            lot: match self.has_next(tag::LOT) {
                true => self.read_text(tag::LOT, 0, MAX_NAME_BYTES)?,
                false => b"",
            },
        })
    }

    #[inline(always)]
    fn read_withdrawal(&mut self) -> Result<Withdrawal<'a>, Malformed> {
        Ok(Withdrawal {
            stock: self.read_stock_key()?,
            quantity: self.read_quantity()?,
            reservation: self.read_optional_name(tag::RESERVATION)?,
        })
    }

    #[inline(always)]
    fn read_transfer(&mut self) -> Result<Transfer<'a>, Malformed> {
        let from = self.read_name(tag::SITE)?;
        // The fields after `from` have the layout of a withdrawal at `to`.
        let mut source = self.read_withdrawal()?;
        let to = std::mem::replace(&mut source.stock.site, from);
        Ok(Transfer { source, to })
    }

    pub fn read_acceptance(&mut self, is_version_2: bool) -> Result<Acceptance<'a>, Malformed> {
        let mut route = None;
        if is_version_2 && let Some(from) = self.read_optional_name(tag::SITE)? {
            let destination = self.read_stock_key()?;
            route = Some(Route {
                source: destination.with_site(from),
                to: destination.site,
            });
        }
        match self.read_optional_amount(tag::QUANTITY)? {
            None if route.is_some() => Err(Malformed),
            quantity => Ok(Acceptance { route, quantity }),
        }
    }

    fn read_count(&mut self) -> Result<Count<'a>, Malformed> {
        let stock = self.read_stock_key()?;
        let counted = self.read_integer(tag::BALANCE, 0, MAX_QUANTITY)?;
        let observed_quantity = self.read_optional_amount(tag::BALANCE)?;
        let has_count_id = observed_quantity.is_some() && self.has_next(tag::ENTRY_LOG);
        Ok(Count {
            stock,
            counted,
            observed_quantity,
            observed_count_id: has_count_id.then(|| self.read_entry_id()).transpose()?,
        })
    }

    pub fn read_condition(&mut self) -> Result<Condition<'a>, Malformed> {
        let key = self.read_name(tag::KEY)?;
        let is_absent = self.read_flag(tag::NO_VALUE)?;
        let expected = (!is_absent).then(|| self.read_value()).transpose()?;
        Ok(Condition { key, expected })
    }

    pub fn read_mutation(&mut self) -> Result<Mutation<'a>, Malformed> {
        let key = self.read_name(tag::KEY)?;
        let change = if self.read_flag(tag::NO_VALUE)? {
            ValueChange::Delete
        } else if self.has_next(tag::DELTA) {
            ValueChange::Add(self.read_delta()?)
        } else {
            ValueChange::Put(self.read_value()?)
        };
        Ok(Mutation { key, change })
    }

    pub fn read_list<T>(
        &mut self,
        read_element: fn(&mut Self) -> Result<T, Malformed>,
    ) -> Result<Vec<T>, Malformed> {
        let length = self.read_integer(tag::LIST_LENGTH, 0, MAX_LIST_LENGTH as u64)?;
        (0..length).map(|_| read_element(self)).collect()
    }

    pub fn read_entry_id(&mut self) -> Result<EntryId, Malformed> {
        let log = self.read_string(tag::ENTRY_LOG)?;
        Ok(EntryId {
            log: LogId(log.try_into().map_err(|_| Malformed)?),
            index: self.read_integer(tag::ENTRY_INDEX, 0, u64::MAX)?,
        })
    }

    pub fn read_value(&mut self) -> Result<&'a [u8], Malformed> {
        let value = self.read_string(tag::VALUE)?;
        (!CHECK_TEXT || is_valid_value(value))
            .then_some(value)
            .ok_or(Malformed)
    }

    #[inline(always)]
    pub fn read_name(&mut self, tag: u8) -> Result<&'a [u8], Malformed> {
        self.read_text(tag, 1, MAX_NAME_BYTES)
    }

    #[inline(always)]
    pub fn read_optional_name(&mut self, tag: u8) -> Result<Option<&'a [u8]>, Malformed> {
        self.has_next(tag).then(|| self.read_name(tag)).transpose()
    }

    #[inline(always)]
    pub fn read_text(
        &mut self,
        tag: u8,
        min_bytes: usize,
        max_bytes: usize,
    ) -> Result<&'a [u8], Malformed> {
        let text = self.read_string(tag)?;
        let is_valid = (min_bytes..=max_bytes).contains(&text.len())
            && (!CHECK_TEXT || is_ascii(text) || simdutf8::basic::from_utf8(text).is_ok());
        is_valid.then_some(text).ok_or(Malformed)
    }

    #[inline(always)]
    pub fn read_string(&mut self, tag: u8) -> Result<&'a [u8], Malformed> {
        let length = self.read_integer(tag, 0, u64::MAX)?;
        Ok(read_bytes(&mut self.input, length)?)
    }

    #[inline(always)]
    pub fn read_quantity(&mut self) -> Result<u64, Malformed> {
        self.read_integer(tag::QUANTITY, 1, MAX_QUANTITY)
    }

    pub fn read_optional_amount(&mut self, tag: u8) -> Result<Option<u64>, Malformed> {
        self.has_next(tag)
            .then(|| self.read_integer(tag, 0, MAX_QUANTITY))
            .transpose()
    }

    pub fn read_delta(&mut self) -> Result<i64, Malformed> {
        self.read_integer(tag::DELTA, 0, 2 * MAX_QUANTITY)
            .map(decode_zigzag)
    }

    /// Reads the field `tag`, whose value must be 0, if it is next.
    #[inline(always)]
    pub fn read_flag(&mut self, tag: u8) -> Result<bool, Malformed> {
        Ok(self.has_next(tag) && self.read_integer(tag, 0, 0)? == 0)
    }

    #[inline(always)]
    pub fn read_integer(&mut self, tag: u8, min: u64, max: u64) -> Result<u64, Malformed> {
        let value = match *self.input {
            [next_tag, byte @ ..0x80, ..] if next_tag == tag => {
                self.input = &self.input[2..];
                byte.into()
            }
            [next_tag, ..] if next_tag == tag => {
                let mut input = &self.input[1..];
                let value = read_varint(&mut input)?;
                self.input = input;
                value
            }
            _ => return Err(Malformed),
        };
        (min..=max)
            .contains(&value)
            .then_some(value)
            .ok_or(Malformed)
    }

    #[inline(always)]
    pub fn has_next(&self, tag: u8) -> bool {
        self.input.first() == Some(&tag)
    }
}

/// Like `<[u8]>::is_ascii`, with no loop for the lengths of most names.
#[inline(always)]
fn is_ascii(text: &[u8]) -> bool {
    let bits = match (
        text.first_chunk().zip(text.last_chunk()),
        text.first_chunk().zip(text.last_chunk()),
    ) {
        (Some((first, last)), _) if text.len() <= 16 => {
            u64::from_ne_bytes(*first) | u64::from_ne_bytes(*last)
        }
        (Some((_, last)), _) => (text.as_chunks().0.iter())
            .fold(u64::from_ne_bytes(*last), |bits, word| {
                bits | u64::from_ne_bytes(*word)
            }),
        (None, Some((first, last))) => {
            (u32::from_ne_bytes(*first) | u32::from_ne_bytes(*last)).into()
        }
        _ => return text.is_ascii(),
    };
    bits & 0x8080_8080_8080_8080 == 0
}

pub fn write_entry_id(output: &mut Vec<u8>, id: EntryId) {
    kumo_log::field::write_bytes(output, tag::ENTRY_LOG, &id.log.0);
    kumo_log::field::write_integer(output, tag::ENTRY_INDEX, id.index);
}
