//! Finds the receipts that the writer of a conflict had not seen. A hub searches what this node has pruned.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use kumo_log::EntryId;
use kumo_view::{HistorySearch, SearchContext, ViewError, ViewReader};
use serde::{Deserialize, Serialize};

use super::pruned_targets::{MAX_ANSWER_BYTES, PrunedTarget, PrunedTargets, embed_targets};
use super::scan::{STEP_ENTRY_COUNT, get_operation, load_entry, take_last_step};
use super::service::{Query, decode_answer, encode_message};
use crate::operation::Target;
use crate::query::groups::split_deliveries::{get_route, list_receipts};
use crate::tag;

/// About four times the backlog of a truck.
const MAX_MISSED_ENTRY_COUNT: u64 = 1 << 20;

/// An entry's id and operation.
type MissedEntry = (EntryId, Vec<u8>);

/// The applied receipts among up to [`STEP_ENTRY_COUNT`] entries. The conflicts of a group mostly search the same steps.
struct ScannedStep {
    /// The first position that is not pruned.
    start: u64,
    min_checkpoint_index: u64,
    /// Each with its position and its checkpoint's index, newest first.
    receipts: Vec<(u64, u64, PrunedTarget)>,
}

/// The steps of one view, by their first position.
type ScannedSteps = BTreeMap<u64, ScannedStep>;

impl ScannedStep {
    fn scan_history(reader: &ViewReader, start: u64) -> Result<Self, ViewError> {
        let mut positions = start..reader.length().min(start + STEP_ENTRY_COUNT);
        let (mut receipts, mut min_checkpoint_index) = (Vec::new(), u64::MAX);
        while !positions.is_empty() {
            let mut min_index = min_checkpoint_index;
            let result = take_last_step(reader, &mut positions, |item| {
                min_index = min_index.min(item.checkpoint_index);
                let bytes = get_operation(item)
                    .filter(|bytes| item.outcome.is_applied() && has_receipt(bytes));
                Ok(bytes.map(|bytes| {
                    (
                        item.position,
                        item.checkpoint_index,
                        PrunedTarget::new(item, bytes),
                    )
                }))
            });
            match result {
                Err(ViewError::Pruned(_)) => break,
                result => receipts.extend(result?),
            }
            min_checkpoint_index = min_index;
        }
        Ok(Self {
            start: positions.end,
            min_checkpoint_index,
            receipts,
        })
    }
}

fn has_receipt(bytes: &[u8]) -> bool {
    matches!(
        bytes.first(),
        Some(&(tag::SHIPMENT_RECEIVE | tag::HANDOFF_ACCEPT | tag::BATCH))
    ) && list_receipts(&Target::from_entry(bytes)).next().is_some()
}

/// The search for one conflict.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ReceiptSearch {
    id: EntryId,
    /// The name, source and destination of each shipment that the conflict receives.
    routes: Vec<[Vec<u8>; 3]>,
    /// The positions that remain, and the conflict's checkpoint count. It is `None` until the conflict has been read.
    remainder: Option<(Range<u64>, u64)>,
}

impl ReceiptSearch {
    fn has_route(&self, bytes: &[u8]) -> bool {
        (list_receipts(&Target::from_entry(bytes)).filter_map(get_route))
            .any(|route| self.routes.iter().any(|other| *other == route))
    }

    /// Appends the matching entries to `output`, nearest first. After an error, `self` describes the rest.
    fn search_history(
        &mut self,
        reader: &ViewReader,
        steps: &mut ScannedSteps,
        output: &mut Vec<PrunedTarget>,
    ) -> Result<(), ViewError> {
        let (mut positions, seen_count) = match self.remainder.clone() {
            Some(remainder) => remainder,
            None => match load_entry(reader, self.id)? {
                Some(conflict) => (
                    conflict.position.saturating_sub(MAX_MISSED_ENTRY_COUNT)..conflict.position,
                    conflict.entry().checkpoint_count,
                ),
                None => return Ok(()),
            },
        };
        let mut has_seen_entry = false;
        while !positions.is_empty() && !has_seen_entry {
            self.remainder = Some((positions.clone(), seen_count));
            let last = positions.end - 1;
            let start = last - last % STEP_ENTRY_COUNT;
            let step = match steps.entry(start) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(ScannedStep::scan_history(reader, start)?),
            };
            if last < step.start {
                return Err(ViewError::Pruned(format!("position {last}")));
            }
            for (position, checkpoint_index, entry) in &step.receipts {
                if positions.contains(position)
                    && *checkpoint_index >= seen_count
                    && entry.id.log != self.id.log
                    && self.has_route(&entry.bytes)
                {
                    output.push(entry.clone());
                }
            }
            has_seen_entry = step.min_checkpoint_index < seen_count;
            positions.end = step.start;
        }
        Ok(())
    }
}

/// A hub's entries for the first searches of a query.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ReceiptAnswer {
    conflicts: Vec<(EntryId, Vec<PrunedTarget>)>,
}

/// Answers `searches`, which may name only positions below `end`.
pub(super) fn search_confirmed(
    searches: Vec<ReceiptSearch>,
    end: u64,
    context: SearchContext<'_>,
) -> Result<ReceiptAnswer, ViewError> {
    let (mut answer, mut byte_count) = (ReceiptAnswer::default(), 0);
    let mut steps = ScannedSteps::new();
    for mut search in searches {
        if let Some((positions, _)) = &mut search.remainder {
            positions.end = positions.end.min(end);
        }
        let mut entries = Vec::new();
        search.search_history(context.reader, &mut steps, &mut entries)?;
        byte_count += entries.iter().map(|entry| entry.bytes.len()).sum::<usize>();
        answer.conflicts.push((search.id, entries));
        if byte_count > MAX_ANSWER_BYTES || context.is_cancelled() {
            break;
        }
    }
    Ok(answer)
}

/// What hubs have sent for the corrections of one view. As a search, it fetches what those still lack.
#[derive(Default)]
pub struct MissedReceipts {
    /// By conflict: the entries in `targets` that it has missed, nearest first.
    fetched_ids: BTreeMap<EntryId, Vec<EntryId>>,
    targets: PrunedTargets,
    steps: RefCell<ScannedSteps>,
    /// By conflict: the searches that have reached pruned history.
    pending_searches: RefCell<BTreeMap<EntryId, ReceiptSearch>>,
}

impl MissedReceipts {
    /// Whether no correction has needed pruned history since the last answer.
    pub fn is_complete(&self) -> bool {
        self.pending_searches.borrow().is_empty()
    }

    /// Whether the correction of the conflict `id` needs pruned history.
    pub(crate) fn is_pending(&self, id: EntryId) -> bool {
        self.pending_searches.borrow().contains_key(&id)
    }

    /// Lists, nearest first, the applied entries that the conflict `id` may have missed, and that receive a shipment of
    /// its `target`. If that needs a hub, it lists none, and the search is pending.
    pub(crate) fn list_entries(
        &self,
        reader: &ViewReader,
        id: EntryId,
        target: &Target<'_>,
    ) -> Result<Vec<MissedEntry>, ViewError> {
        let routes = list_receipts(target).filter_map(get_route);
        let mut search = ReceiptSearch {
            id,
            routes: routes.map(|route| route.map(<[u8]>::to_vec)).collect(),
            remainder: None,
        };
        if search.routes.is_empty() {
            return Ok(Vec::new());
        }
        let mut entries = Vec::new();
        let result = search.search_history(reader, &mut self.steps.borrow_mut(), &mut entries);
        let mut entries = Vec::from_iter(entries.into_iter().map(|entry| (entry.id, entry.bytes)));
        match (result, self.fetched_ids.get(&id)) {
            (Err(ViewError::Pruned(_)), Some(ids)) => {
                // The node may have fetched some of them since its query.
                entries.retain(|(id, _)| !ids.contains(id));
                entries.extend(ids.iter().map(|id| (*id, self.targets[id].bytes.clone())));
            }
            (Err(ViewError::Pruned(_)), None) => {
                self.pending_searches.borrow_mut().insert(id, search);
                entries.clear();
            }
            (result, _) => result?,
        }
        Ok(entries)
    }

    /// Gives the amendment `bytes` its target, if a hub has sent that.
    pub(crate) fn embed_target(
        &self,
        bytes: &mut Vec<u8>,
        reader: &ViewReader,
    ) -> Result<(), ViewError> {
        embed_targets(bytes, &self.targets, reader)
    }

    /// Returns one query for each `search_count` pending searches.
    pub(super) fn list_queries(&self, search_count: usize) -> Vec<Vec<u8>> {
        let searches = Vec::from_iter(self.pending_searches.take().into_values());
        (searches.chunks(search_count))
            .map(|chunk| encode_message(&Query::MissedReceipts(chunk.to_vec())))
            .collect()
    }

    pub(super) fn add_answer(&mut self, answer: Option<&[u8]>) -> Result<(), ViewError> {
        for (id, entries) in decode_answer::<ReceiptAnswer>(answer)?.conflicts {
            let ids = entries.iter().map(|entry| entry.id).collect();
            self.fetched_ids.insert(id, ids);
            (self.targets).extend(entries.into_iter().map(|entry| (entry.id, entry)));
        }
        Ok(())
    }
}

impl HistorySearch for MissedReceipts {
    type Output = Self;

    fn build_query(&mut self, _: SearchContext<'_>) -> Result<Option<Vec<u8>>, ViewError> {
        Ok(self.list_queries(usize::MAX).pop())
    }

    fn build_output(
        mut self,
        answer: Option<&[u8]>,
        _: SearchContext<'_>,
    ) -> Result<Self, ViewError> {
        let fetched_count = self.fetched_ids.len();
        self.add_answer(answer)?;
        match answer.is_some() && self.fetched_ids.len() == fetched_count {
            true => Err(ViewError::Load(
                "the answer to a search for missed receipts names no new conflict".to_owned(),
            )),
            false => Ok(self),
        }
    }
}
