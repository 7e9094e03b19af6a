//! A loss of the writer role in a checkpoint that the view's node may not receive.

use std::collections::BTreeMap;
use std::sync::{Arc, atomic::AtomicBool};

use kumo_log::{EntryId, LogId, PublicKey};
use serde::{Deserialize, Serialize};

use crate::ConfirmedOutcome;

/// Which entries of a removed member are rejected. It affects unconfirmed entries only.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// The member's key.
    pub writer: PublicKey,
    /// The checkpoint count from which it lacks the writer role.
    pub checkpoint_count: u64,
    /// The length of each of its logs that those checkpoints confirm.
    pub confirmed_lengths: BTreeMap<LogId, u64>,
    /// The newest of those entries that were rejected. The member may lack the entries that caused that.
    pub rejections: BTreeMap<EntryId, crate::OutcomeCode>,
    /// The index in each log from which `rejections` omits no entry.
    pub first_known_indexes: BTreeMap<LogId, u64>,
}

impl Revocation {
    /// Whether `id` is an entry of `writer` that was confirmed before it lost the role.
    pub fn is_earlier_entry(&self, id: EntryId) -> bool {
        (self.confirmed_lengths.get(&id.log)).is_some_and(|length| id.index < *length)
    }

    /// Whether `id` is an earlier entry that was confirmed as applied unless `rejections` has it.
    pub fn has_outcome(&self, id: EntryId) -> bool {
        self.is_earlier_entry(id)
            && (self.first_known_indexes.get(&id.log)).is_some_and(|index| *index <= id.index)
    }
}

/// The positions and outcomes that confirmers have reported for the entries of a removed node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportedOutcomes {
    /// The outcomes of consecutive entries, by the first one's id.
    pub pages: BTreeMap<EntryId, Arc<Vec<ConfirmedOutcome>>>,
}

impl ReportedOutcomes {
    /// The outcome of the entry `id`.
    pub fn get_outcome(&self, id: EntryId) -> Option<ConfirmedOutcome> {
        let (first, items) = self
            .pages
            .range(EntryId { index: 0, ..id }..=id)
            .next_back()?;
        items
            .get(usize::try_from(id.index - first.index).ok()?)
            .copied()
    }

    /// The index after the last entry of `log` that has an outcome.
    pub fn get_end(&self, log: LogId) -> u64 {
        let mut pages = self.pages.range(
            EntryId { log, index: 0 }..=EntryId {
                log,
                index: u64::MAX,
            },
        );
        pages
            .next_back()
            .map_or(0, |(first, items)| first.index + items.len() as u64)
    }
}

/// A revocation that a view executes entries with.
pub(crate) struct ActiveRevocation {
    pub content: Arc<Revocation>,
    /// Set before the view publishes an entry as applied that its own rows would reject.
    pub has_overridden_rejection: AtomicBool,
}

impl ActiveRevocation {
    pub fn new(content: Arc<Revocation>) -> Self {
        Self {
            content,
            has_overridden_rejection: AtomicBool::new(false),
        }
    }
}

impl std::ops::Deref for ActiveRevocation {
    type Target = Revocation;

    fn deref(&self) -> &Revocation {
        &self.content
    }
}
