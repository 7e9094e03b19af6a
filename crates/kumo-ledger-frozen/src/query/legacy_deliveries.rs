//! Finds in history the deliveries of rules versions 1 and 2 that have no row for the precheck.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use kumo_log::Payload;
use kumo_view::{ViewError, ViewReader};

use super::ended_offers::{MAX_SEARCH_DISTANCE, visit_history};
use super::waybills::has_waybill;
use crate::application::contains_operation;
use crate::identity::Identity;
use crate::names::clean_name;
use crate::operation::{
    Acceptance, Malformed, Operation, visit_encoded_operations, visit_operations,
};
use crate::rows::Route;

/// An applied operation on a handoff, with its quantity.
enum Step {
    Offer(Identity, u64),
    Acceptance(Option<u64>),
    Cancellation,
}

/// An acceptance by content whose waybill has no row.
struct Candidate {
    entry_index: usize,
    name: Vec<u8>,
    route_id: Identity,
    quantity: u64,
}

/// 0.1.0 stored names as they were typed, and a request's names are cleaned.
fn clean_stored_name(name: &[u8]) -> Vec<u8> {
    str::from_utf8(name).map_or_else(
        |_| name.to_vec(),
        |name| clean_name(name).into_owned().into(),
    )
}

fn compute_route_id(Route { source, to }: Route<'_>) -> Identity {
    Identity::from_value(&(source.names().map(clean_stored_name), clean_stored_name(to)))
}

/// The acceptances of one request that may repeat a delivery of rules version 1 or 2.
pub struct LegacyDeliverySearch {
    candidates: Vec<Candidate>,
    positions: Range<u64>,
}

impl LegacyDeliverySearch {
    /// Returns `None` if no acceptance in `entries` needs the history of `reader`. Corrections are exempt.
    pub fn new(reader: &ViewReader, entries: &[Vec<u8>]) -> Result<Option<Self>, ViewError> {
        Self::with_lookup(reader, entries, |name, route| {
            has_waybill(reader, name, route)
        })
    }

    /// Like [`Self::new`], for the rows of a later version. `has_row` returns whether they record a name and route.
    pub fn with_lookup(
        reader: &ViewReader,
        entries: &[Vec<u8>],
        has_row: impl Fn(&[u8], Route<'_>) -> Result<bool, ViewError>,
    ) -> Result<Option<Self>, ViewError> {
        let (mut acceptances, mut offered_names) = (Vec::new(), BTreeSet::new());
        for (entry_index, bytes) in entries.iter().enumerate() {
            let is_correction = contains_operation(bytes, |operation| operation.is_decision());
            let _ = visit_operations::<false, Malformed>(bytes, |operation, _| {
                match *operation {
                    Operation::OfferHandoff(name, _) => {
                        offered_names.insert(name);
                    }
                    Operation::AcceptHandoff(
                        name,
                        Acceptance {
                            route: Some(route),
                            quantity: Some(quantity),
                        },
                    ) if !is_correction && !offered_names.contains(name) => {
                        acceptances.push((entry_index, name, route, quantity))
                    }
                    _ => {}
                }
                Ok(())
            });
        }
        let mut candidates = Vec::new();
        for (entry_index, name, route, quantity) in acceptances {
            if !has_row(name, route)? {
                candidates.push(Candidate {
                    entry_index,
                    name: clean_stored_name(name),
                    route_id: compute_route_id(route),
                    quantity,
                });
            }
        }
        if candidates.is_empty() {
            return Ok(None);
        }
        let start = (reader.confirmed_length()).saturating_sub(MAX_SEARCH_DISTANCE);
        // Damaged history counts as pruned, so that it blocks no write.
        let positions = start..reader.find_rules_end(2).ok().flatten().unwrap_or(0);
        Ok((!positions.is_empty()).then_some(Self {
            candidates,
            positions,
        }))
    }

    /// Returns the index of the first entry that accepts the offered or accepted quantity of a delivery of its waybill.
    /// The search runs backwards, and ends at damaged history.
    pub fn find_repetition(&self, reader: &ViewReader) -> Option<usize> {
        // By clean name, then by stored name, the entry's position and the operation's offset.
        let mut steps: BTreeMap<&[u8], BTreeMap<_, Step>> = (self.candidates.iter())
            .map(|candidate| (&candidate.name[..], BTreeMap::new()))
            .collect();
        let _ = visit_history(reader, self.positions.clone(), |item| {
            let Payload::Operation { bytes, .. } = item.entry().payload else {
                return;
            };
            if !item.outcome.is_applied() {
                return;
            }
            let _ =
                visit_encoded_operations::<false, Malformed>(bytes, true, |operation, _, range| {
                    let (name, step) = match *operation {
                        Operation::OfferHandoff(name, transfer) => {
                            let route_id = compute_route_id(transfer.route());
                            (name, Step::Offer(route_id, transfer.source.quantity))
                        }
                        Operation::AcceptHandoff(name, acceptance) => {
                            (name, Step::Acceptance(acceptance.quantity))
                        }
                        Operation::CancelHandoff(name) => (name, Step::Cancellation),
                        _ => return Ok(()),
                    };
                    if let Some(steps) = steps.get_mut(&clean_stored_name(name)[..]) {
                        steps.insert((name.to_vec(), item.position, range.start), step);
                    }
                    Ok(())
                });
        });
        let is_repetition = |candidate: &&Candidate| {
            let steps = &steps[&candidate.name[..]];
            (steps.iter().zip(steps.iter().skip(1))).any(|pair| match pair {
                (
                    ((offered_name, ..), &Step::Offer(route_id, offered)),
                    ((accepted_name, ..), &Step::Acceptance(accepted)),
                ) => {
                    offered_name == accepted_name
                        && route_id == candidate.route_id
                        && (offered == candidate.quantity || accepted == Some(candidate.quantity))
                }
                _ => false,
            })
        };
        let repetition = self.candidates.iter().find(is_repetition);
        repetition.map(|candidate| candidate.entry_index)
    }
}
