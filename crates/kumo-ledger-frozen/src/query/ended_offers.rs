//! Finds in history the handoffs that rules version 1 ended, which left no row.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};

use kumo_log::{EntryId, Payload, codec};
use kumo_view::{Conflict, HistoryItem, Rows, ViewError, ViewReader};

use crate::MAX_LIST_LENGTH;
use crate::application::contains_operation;
use crate::operation::{Malformed, Operation, visit_encoded_operations, visit_operations};
use crate::overlay::RowOverlay;
use crate::prefix::{EndedOffer, ObservedState, Prefix};
use crate::rules::ExactExecutor;

/// The entries that are searched, before the first conflict or the end of the confirmed order.
pub(super) const MAX_SEARCH_DISTANCE: u64 = 200_000;
const STEP_ENTRY_COUNT: u64 = 8192;
/// The latest routes of one name that a correction lists as candidates.
const MAX_ROUTE_COUNT: usize = 32;

/// An applied operation on a handoff.
enum Step {
    /// The names of its route, and its bytes.
    Offer([Vec<u8>; 4], Vec<u8>),
    End {
        is_cancelled: bool,
    },
}

/// Calls `visit` with each entry at `positions` that is not pruned, in any order and possibly more than once.
/// If an entry is unreadable, the later ones are visited before its error is returned.
pub(super) fn visit_history(
    reader: &ViewReader,
    positions: Range<u64>,
    mut visit: impl FnMut(&HistoryItem),
) -> Result<(), ViewError> {
    let mut visit_entries = |mut start: u64, end: u64| {
        while start < end {
            for item in reader.read_history(start, (end - start) as usize)? {
                visit(&item);
                start += 1;
            }
        }
        Ok(())
    };
    let (Range { start, mut end }, mut entry_count) = (positions, STEP_ENTRY_COUNT);
    let mut result = Ok(());
    while start < end && entry_count > 0 {
        let step_start = end.saturating_sub(entry_count).max(start);
        match visit_entries(step_start, end) {
            Ok(()) => end = step_start,
            Err(error) => {
                // Shorter steps reach the oldest readable entry.
                entry_count /= 2;
                if !matches!(error, ViewError::Pruned(_)) {
                    result = Err(error);
                }
            }
        }
    }
    result
}

/// Whether the entry `bytes` has a `conflict.correct`.
pub fn has_correction(bytes: &[u8]) -> bool {
    contains_operation(bytes, |operation| {
        matches!(operation, Operation::CorrectConflict(_))
    })
}

/// Returns for each operation in `bytes` the conflict that it corrects.
fn list_corrected_ids(bytes: &[u8]) -> Vec<Option<EntryId>> {
    let mut ids = Vec::new();
    let _ = visit_operations::<false, Malformed>(bytes, |operation, _| {
        ids.push(match *operation {
            Operation::CorrectConflict(id) => Some(id),
            _ => None,
        });
        Ok(())
    });
    ids
}

/// A version after 4 has no row for any ended handoff, and versions 1 and 2 did not record an acceptance's source.
fn needs_history(
    conflict: &Conflict<'_>,
    rules_version: u32,
    overlay: &mut RowOverlay<'_>,
) -> bool {
    match rules_version {
        ..=4 => ExactExecutor::needs_history(conflict, overlay),
        _ => {
            !Prefix::is_next(conflict.operation)
                && contains_operation(conflict.operation, |operation| operation.is_handoff_end())
        }
    }
}

/// The history of the handoffs of which a conflict has only the name. Without it, such a conflict stays open
/// when it is corrected.
#[derive(Default)]
pub struct EndedOffers {
    /// The names that each of those conflicts ends, and its position once that is known.
    conflicts: BTreeMap<EntryId, (BTreeSet<Vec<u8>>, u64)>,
    /// By name, then by the entry's position and the operation's offset.
    steps: BTreeMap<Vec<u8>, BTreeMap<(u64, usize), Step>>,
    /// Whether the rules take several offers of one name as candidates.
    lists_candidates: bool,
    /// Whether a single offer is a candidate too, since a later version may have ended it.
    lists_single_candidate: bool,
}

impl EndedOffers {
    /// Lists the conflicts in `rows` that need history. [`record_entry`](Self::record_entry) adds that.
    pub fn new(rows: &dyn Rows, rules_version: u32) -> Result<Self, ViewError> {
        let (mut search, mut overlay) = (Self::default(), RowOverlay::new(rows));
        search.lists_candidates = rules_version >= 4;
        search.lists_single_candidate = rules_version > 4;
        let mut rejected_offers = BTreeSet::new();
        Conflict::scan(rows, None, |conflict| {
            if Prefix::is_next(conflict.operation) {
                return ControlFlow::Continue(());
            }
            let mut names = BTreeSet::new();
            let _ = visit_operations::<false, Malformed>(conflict.operation, |operation, _| {
                match *operation {
                    Operation::OfferHandoff(name, _) => rejected_offers.insert(name.to_vec()),
                    Operation::AcceptHandoff(name, _) | Operation::CancelHandoff(name) => {
                        names.insert(name.to_vec())
                    }
                    _ => false,
                };
                Ok(())
            });
            if !names.is_empty() && needs_history(&conflict, rules_version, &mut overlay) {
                search
                    .steps
                    .extend(names.iter().map(|name| (name.clone(), BTreeMap::new())));
                search.conflicts.insert(conflict.id, (names, 0));
            }
            ControlFlow::Continue(())
        })?;
        // The conflict more probably means an offer that is a conflict too.
        search
            .steps
            .retain(|name, _| !rejected_offers.contains(name));
        overlay.failure.map_or(Ok(search), Err)
    }

    /// Searches the history of `reader`, as far as it is not pruned.
    pub fn search_history(reader: &ViewReader) -> Result<Self, ViewError> {
        if reader.rules_version() < 3 {
            return Ok(Self::default());
        }
        let (mut search, mut positions) =
            (Self::new(reader, reader.rules_version())?, BTreeSet::new());
        for &id in search.conflicts.keys().filter(|_| !search.steps.is_empty()) {
            match reader.get_receipt(id) {
                Err(ViewError::Pruned(_)) => {}
                receipt => positions.extend(receipt?.map(|receipt| receipt.position)),
            }
        }
        let Some((first, last)) = positions.first().zip(positions.last()) else {
            return Ok(search);
        };
        let start = first.saturating_sub(MAX_SEARCH_DISTANCE);
        visit_history(reader, start..last + 1, |item| {
            if let Payload::Operation { bytes, .. } = item.entry().payload {
                search.record_entry(item.id, item.position, bytes, item.outcome.is_applied());
            }
        })?;
        Ok(search)
    }

    /// Adds the entry at `position` of the order, which has the operation `bytes`.
    pub fn record_entry(&mut self, id: EntryId, position: u64, bytes: &[u8], is_applied: bool) {
        if !is_applied {
            self.conflicts
                .entry(id)
                .and_modify(|conflict| conflict.1 = position);
            return;
        }
        let _ = visit_encoded_operations::<false, Malformed>(bytes, true, |operation, _, range| {
            if let Operation::OfferHandoff(name, _)
            | Operation::AcceptHandoff(name, _)
            | Operation::CancelHandoff(name) = *operation
                && let Some(steps) = self.steps.get_mut(name)
            {
                let step = match operation {
                    Operation::OfferHandoff(_, transfer) => {
                        let [site, item, lot] = transfer.source.stock.names();
                        Step::Offer(
                            [site, transfer.to, item, lot].map(<[u8]>::to_vec),
                            bytes[range.clone()].to_vec(),
                        )
                    }
                    _ => Step::End {
                        is_cancelled: matches!(operation, Operation::CancelHandoff(_)),
                    },
                };
                steps.insert((position, range.start), step);
            }
            Ok(())
        });
    }

    /// Returns the ended offers that the conflict `id` means.
    pub(super) fn list_offers(&self, id: EntryId) -> Vec<EndedOffer<'_>> {
        let Some((names, position)) = self.conflicts.get(&id) else {
            return Vec::new();
        };
        names
            .iter()
            .flat_map(|name| match self.find_offer(name, *position) {
                Some(offer) => vec![offer],
                None => self.list_candidates(name, *position, MAX_LIST_LENGTH / names.len()),
            })
            .collect()
    }

    /// Returns one offer for each of the last `max_count` routes of `name` before `position`, if it had several.
    fn list_candidates(&self, name: &[u8], position: u64, max_count: usize) -> Vec<EndedOffer<'_>> {
        let (mut routes, steps) = (
            BTreeSet::new(),
            self.steps.get(name).filter(|_| self.lists_candidates),
        );
        let offers = (steps.into_iter())
            .flat_map(|steps| steps.range(..(position, 0)).rev())
            .filter_map(|(_, step)| match step {
                Step::Offer(route, operation) if routes.insert(route) => Some(EndedOffer {
                    operation,
                    is_cancelled: false,
                }),
                _ => None,
            });
        let offers = Vec::from_iter(offers.take(max_count.min(MAX_ROUTE_COUNT)));
        if offers.len() > 1 || self.lists_single_candidate {
            offers
        } else {
            Vec::new()
        }
    }

    /// Whether one of `entries` corrects a conflict in `rows` whose goods only history has.
    pub fn is_required(rows: &dyn Rows, entries: &[Vec<u8>]) -> Result<bool, ViewError> {
        let mut overlay = RowOverlay::new(rows);
        for id in entries
            .iter()
            .flat_map(|bytes| list_corrected_ids(bytes))
            .flatten()
        {
            let key = Conflict::encode_key(id);
            if let Some(row) = rows.get(&key)?
                && needs_history(
                    &Conflict::decode(&key, &row)?,
                    rows.find_rules_version().unwrap_or(4),
                    &mut overlay,
                )
            {
                return Ok(true);
            }
        }
        overlay.failure.map_or(Ok(false), Err)
    }

    /// Returns a client's entry `bytes` with the ended offers of each conflict that it corrects.
    pub fn attach_offers(&self, bytes: Vec<u8>) -> Vec<u8> {
        let ids = list_corrected_ids(&bytes).into_iter();
        let offers = Vec::from_iter(ids.map(|id| id.map_or(Vec::new(), |id| self.list_offers(id))));
        // The entries of a group have their offers already when the node checks the write.
        if offers.iter().all(Vec::is_empty) || Prefix::is_next(&bytes) {
            return bytes;
        }
        let encode_state = |offers| {
            codec::encode(&ObservedState {
                names: &codec::encode(offers),
                ..ObservedState::default()
            })
        };
        let states = Vec::from_iter(offers.iter().flat_map(encode_state));
        Prefix {
            request: None,
            states: Some(&states),
        }
        .encode_entry(&bytes)
    }

    /// Returns the bytes of each offer that [`attach_offers`](Self::attach_offers) has added to the entry `bytes`.
    pub fn list_attached_offers(bytes: &[u8]) -> Vec<&[u8]> {
        let mut prefix = Prefix::split_entry(bytes)
            .map(|(prefix, _)| prefix)
            .unwrap_or_default();
        std::iter::from_fn(|| prefix.take_state().ok()?)
            .flat_map(|state| {
                codec::decode::<Vec<EndedOffer<'_>>>("ended offers", state.names)
                    .unwrap_or_default()
            })
            .map(|offer| offer.operation)
            .collect()
    }

    /// Returns the last offer of `name` before `position`, if it had ended and no earlier one has another route.
    fn find_offer(&self, name: &[u8], position: u64) -> Option<EndedOffer<'_>> {
        let mut steps = self
            .steps
            .get(name)?
            .range(..(position, 0))
            .rev()
            .map(|(_, step)| step);
        let (&Step::End { is_cancelled }, Step::Offer(route, operation)) =
            (steps.next()?, steps.next()?)
        else {
            return None;
        };
        let is_ambiguous =
            steps.any(|step| matches!(step, Step::Offer(other, _) if other != route));
        (!is_ambiguous).then_some(EndedOffer {
            operation,
            is_cancelled,
        })
    }
}
