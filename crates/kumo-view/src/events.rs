//! A bounded, resumable log of changes to the published view.

use std::collections::VecDeque;

use kumo_log::EntryId;

use crate::Outcome;

const MAX_EVENT_COUNT: usize = 8192;

/// A change to the published view. Ranges stand for any number of entries; history has the details.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// The order grew.
    Appended {
        /// Its length before.
        start: u64,
        /// Its length now.
        end: u64,
    },
    /// The confirmed prefix grew.
    Confirmed {
        /// Its length before.
        start: u64,
        /// Its length now.
        end: u64,
    },
    /// Unconfirmed entries moved, or were applied again.
    Reordered {
        /// The first position that may have another entry or outcome.
        position: u64,
        /// Whether an `OutcomeChanged` event follows for every entry whose outcome changed.
        are_changes_listed: bool,
    },
    /// A reorder changed an entry's outcome.
    OutcomeChanged {
        /// The entry.
        id: EntryId,
        /// Its outcome now.
        outcome: Outcome,
    },
    /// A bulletin has decided consecutive entries of one log. Their receipts have the results.
    Decided {
        /// The first entry.
        first: EntryId,
        /// The number of entries.
        entry_count: u64,
    },
    /// A bulletin has brought new [urgent rows](crate::ViewReader::urgent_rows).
    UrgentRowsReported,
}

/// Consecutive events. Sequence numbers start at 0 in each process.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EventPage {
    /// The sequence number of the first event. If it is not the one that was asked for, events were
    /// missed, and the client must read the view again.
    pub first_sequence: u64,
    /// The events.
    pub events: Vec<Event>,
}

#[derive(Default)]
pub(crate) struct EventLog {
    first_sequence: u64,
    events: VecDeque<Event>,
}

impl EventLog {
    pub fn next_sequence(&self) -> u64 {
        self.first_sequence + self.events.len() as u64
    }

    pub fn push(&mut self, event: Event) {
        if self.events.len() == MAX_EVENT_COUNT {
            self.events.pop_front();
            self.first_sequence += 1;
        }
        self.events.push_back(event);
    }

    pub fn read_page(&self, sequence: u64, limit: usize) -> EventPage {
        let first_sequence = sequence.clamp(self.first_sequence, self.next_sequence());
        let offset = (first_sequence - self.first_sequence) as usize;
        EventPage {
            first_sequence,
            events: self.events.range(offset..).take(limit).copied().collect(),
        }
    }
}
