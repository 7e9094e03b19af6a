//! Finds the later entries on which the draft of an amendment depends, also if this node has pruned them.

use std::ops::Range;

use kumo_log::EntryId;
use kumo_view::{HistorySearch, OrderedHistory, SearchContext, ViewError};
use serde::{Deserialize, Serialize};

use super::service::{Query, decode_answer, encode_message};
use crate::operation::{Action, Movement, MovementKind, Target};
use crate::{RULES_VERSION_6, tag};

/// A search for loss changes ends this many entries after the receipt.
const MAX_LOSS_DISTANCE: u64 = 1 << 22;
/// The number of entries between two checks for cancellation.
const STEP_ENTRY_COUNT: u64 = 1 << 14;

/// Lists the applied entries after a receipt that match a filter, in their order.
#[derive(Clone, Serialize, Deserialize)]
pub struct SuccessorSearch {
    /// The receipt.
    pub id: EntryId,
    /// Selects the entries.
    pub filter: SuccessorFilter,
}

/// What a [`SuccessorSearch`] selects.
#[derive(Clone, Serialize, Deserialize)]
pub enum SuccessorFilter {
    /// The dispatches with this shipment name. The search may end at the first.
    Dispatch(String),
    /// The entries that change the loss row with this site, item and lot. A receipt of rules version 6 has none,
    /// because those rules reduce its acknowledgments by themselves.
    LossChange([String; 3]),
}

/// An entry that a [`SuccessorSearch`] has found.
#[derive(Clone, Serialize, Deserialize)]
pub struct Successor {
    /// Its id.
    pub id: EntryId,
    /// Its operation.
    pub bytes: Vec<u8>,
    /// The version of the rules that applied it.
    pub rules_version: u32,
}

impl SuccessorFilter {
    fn matches_movement(&self, movement: &Movement<'_>, rules_version: u32) -> bool {
        match self {
            Self::Dispatch(name) => {
                matches!(movement.kind, MovementKind::Dispatch(shipment) if shipment.name == name.as_bytes())
            }
            Self::LossChange(names) => (movement.loss_postings(rules_version))
                .any(|(key, _)| key.names() == names.each_ref().map(String::as_bytes)),
        }
    }

    fn matches_entry(&self, bytes: &[u8], rules_version: u32) -> bool {
        let type_tags: &[u8] = match self {
            Self::Dispatch(_) => &[tag::SHIPMENT_DISPATCH, tag::HANDOFF_OFFER],
            Self::LossChange(_) => &[
                tag::SHIPMENT_RECEIVE,
                tag::HANDOFF_ACCEPT,
                tag::LOSS_ACKNOWLEDGE,
            ],
        };
        (bytes.first()).is_some_and(|type_tag| *type_tag == tag::BATCH || type_tags.contains(type_tag))
            && Target::from_entry(bytes).operations.iter().any(|operation| {
                matches!(&operation.action, Action::Move(movement) if self.matches_movement(movement, rules_version))
            })
    }
}

impl HistorySearch for SuccessorSearch {
    type Output = Vec<Successor>;

    fn build_query(&mut self, context: SearchContext<'_>) -> Result<Option<Vec<u8>>, ViewError> {
        let confirmed_length = context.reader.chain().get_log_length(&self.id.log);
        let is_unconfirmed = (confirmed_length..context.reader.get_log_length(&self.id.log))
            .contains(&self.id.index);
        Ok((!is_unconfirmed).then(|| encode_message(&Query::Successors(self.clone()))))
    }

    fn build_output(
        self,
        answer: Option<&[u8]>,
        context: SearchContext<'_>,
    ) -> Result<Vec<Successor>, ViewError> {
        let reader = context.reader;
        let mut page: SuccessorPage = match answer {
            Some(_) => decode_answer(answer)?,
            None => self.search_confirmed(reader.confirmed_length(), context)?,
        };
        self.extend_page(&mut page, reader.length(), context)?;
        Ok(page.successors)
    }
}

/// The state of a [`SuccessorSearch`].
#[derive(Default, Serialize, Deserialize)]
pub(super) struct SuccessorPage {
    successors: Vec<Successor>,
    remaining_positions: Range<u64>,
}

impl SuccessorSearch {
    /// Searches the entries that precede the position `end`.
    pub(super) fn search_confirmed(
        &self,
        end: u64,
        context: SearchContext<'_>,
    ) -> Result<SuccessorPage, ViewError> {
        let Some(entry) = super::scan::load_entry(context.reader, self.id)? else {
            return Ok(SuccessorPage::default());
        };
        let membership = context.reader.chain().membership();
        let has_rules_6 =
            membership.get_rules_version_at(entry.checkpoint_index) >= RULES_VERSION_6;
        let start = entry.position + 1;
        let limit = match self.filter {
            SuccessorFilter::Dispatch(_) => u64::MAX,
            SuccessorFilter::LossChange(_) if has_rules_6 => start,
            SuccessorFilter::LossChange(_) => start + MAX_LOSS_DISTANCE,
        };
        let mut page = SuccessorPage {
            successors: Vec::new(),
            remaining_positions: start..limit,
        };
        self.extend_page(&mut page, end, context)?;
        Ok(page)
    }

    fn extend_page(
        &self,
        page: &mut SuccessorPage,
        end: u64,
        context: SearchContext<'_>,
    ) -> Result<(), ViewError> {
        let SuccessorPage {
            successors,
            remaining_positions: positions,
        } = page;
        let end = end.min(positions.end);
        let ends_at_match = matches!(self.filter, SuccessorFilter::Dispatch(_));
        while positions.start < end && (!ends_at_match || successors.is_empty()) {
            if context.is_cancelled() {
                return Err(ViewError::Load("the search was cancelled".into()));
            }
            let step_end = end.min(positions.start.saturating_add(STEP_ENTRY_COUNT));
            context
                .reader
                .visit_entries(positions.start..step_end, &mut |entry| {
                    if entry.outcome.is_applied()
                        && self
                            .filter
                            .matches_entry(entry.operation, entry.rules_version)
                    {
                        successors.push(Successor {
                            id: entry.id,
                            bytes: entry.operation.to_vec(),
                            rules_version: entry.rules_version,
                        });
                    }
                    Ok(())
                })?;
            positions.start = step_end;
        }
        Ok(())
    }
}
