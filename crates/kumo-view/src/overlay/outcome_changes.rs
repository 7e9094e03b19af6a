//! Collects what the events of the next publication report.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use kumo_log::{EntryId, LogId};

use crate::OutcomeCode;

/// The most changed outcomes that one publication lists.
const MAX_LISTED_CHANGES: usize = 4096;

/// How entries that readers may have seen changed since the last publication.
#[derive(Default)]
pub(crate) struct OutcomeChanges {
    /// The first position that was undone.
    pub first_undone: Option<u64>,
    /// The end of the entries that were discarded. Readers may have seen them, although the overlay lacks them.
    pub discarded_end: u64,
    pub outcomes: BTreeMap<EntryId, OutcomeCode>,
    /// Whether `outcomes` may lack a change.
    pub is_incomplete: bool,
    /// For each log whose records were freed, the index of the first one and their outcomes.
    released: HashMap<LogId, (u64, Vec<Option<OutcomeCode>>), foldhash::fast::RandomState>,
}

impl OutcomeChanges {
    #[inline]
    pub fn record_outcome(&mut self, id: EntryId, old: Option<OutcomeCode>, new: OutcomeCode) {
        let old = old.or_else(|| self.find_released_outcome(id));
        if old.is_some_and(|old| old != new && !(old.is_applied() && new.is_applied())) {
            if self.outcomes.len() < MAX_LISTED_CHANGES || self.outcomes.contains_key(&id) {
                self.outcomes.insert(id, new);
            } else {
                self.is_incomplete = true;
            }
        }
    }

    pub fn has_released_outcomes(&self) -> bool {
        !self.released.is_empty()
    }

    /// Keeps the last `outcomes` of consecutive entries from `first` on, whose records are freed.
    pub fn release_outcomes(&mut self, first: EntryId, outcomes: &[Option<OutcomeCode>]) {
        if outcomes.is_empty() {
            return;
        }
        let (first_index, list) =
            (self.released.entry(first.log)).or_insert((first.index, Vec::new()));
        let earlier_count = first_index.saturating_sub(first.index);
        list.splice(..0, (0..earlier_count).map(|_| None));
        *first_index -= earlier_count;
        let offset = (first.index - *first_index) as usize;
        list.resize(list.len().max(offset + outcomes.len()), None);
        for (kept, outcome) in list[offset..].iter_mut().zip(outcomes) {
            *kept = outcome.or(*kept);
        }
    }

    #[inline]
    fn find_released_outcome(&self, id: EntryId) -> Option<OutcomeCode> {
        let (first_index, outcomes) = self.released.get(&id.log)?;
        *outcomes.get(id.index.checked_sub(*first_index)? as usize)?
    }

    pub fn record_undo(&mut self, position: u64) {
        self.first_undone = Some(
            self.first_undone
                .map_or(position, |first| first.min(position)),
        );
    }
}
