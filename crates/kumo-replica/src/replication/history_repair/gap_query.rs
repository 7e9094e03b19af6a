//! Finds the history before a gap that every hub has, which no hash links to the chain.
//!
//! A certificate does not authenticate it, since the same hubs may have signed an abandoned chain. It is copied
//! only if every other hub has this node's chain after the gap, and no two histories before it differ.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use kumo_log::{Hash, PublicKey};
use kumo_order::recovery::ChainPosition;
use kumo_sync::{
    replication::{Peer, Peers, Topic, TopicMessage},
    topology::LinkId,
};
use serde::{Deserialize, Serialize};

use crate::context::storage::ChainStorage;

/// The most checkpoints that are read for one answer.
const MAX_PROBED_CHECKPOINTS: usize = 64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum GapMessage {
    /// Asks for the receiver's newest stored checkpoint before the index `end`.
    Query {
        end: u64,
    },
    Answer(HistoryAnswer),
}

impl TopicMessage for GapMessage {
    const TOPIC: Topic = Topic::HISTORY_GAP;
}

/// The answer to a [`GapMessage::Query`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct HistoryAnswer {
    /// The query's index.
    end: u64,
    /// The position after the sender's newest readable checkpoint before `end`.
    stored: Option<ChainPosition>,
    /// The position at the end of the sender's last gap.
    gap_end: Option<ChainPosition>,
}

/// Missing checkpoints whose end the hub on `link` stores.
#[derive(Clone, Debug)]
pub(super) struct StoredRange {
    pub link: LinkId,
    pub indexes: Range<u64>,
    pub last_hash: Hash,
}

#[derive(Debug, Default)]
pub(super) struct HistoryGapQuery {
    /// By link and query index. `None` until it is answered.
    answers: BTreeMap<(LinkId, u64), Option<HistoryAnswer>>,
}

/// Answers the query for the index `end`.
pub(super) fn build_answer(storage: &ChainStorage, end: u64) -> HistoryAnswer {
    let history = storage.history();
    let gaps = history.list_gaps();
    let find_previous = |index: &u64| {
        let previous = index.checked_sub(1)?;
        let gap = gaps.iter().find(|gap| gap.contains(&previous));
        gap.map_or(Some(previous), |gap| gap.start.checked_sub(1))
    };
    let build_position = |checkpoint_count| {
        let last_hash = history.find_last_hash(checkpoint_count)?;
        Some(ChainPosition {
            checkpoint_count,
            last_hash,
        })
    };
    let newest = find_previous(&end.min(storage.checkpoint_count()));
    let index = std::iter::successors(newest, find_previous)
        .take(MAX_PROBED_CHECKPOINTS)
        .find(|index| history.read_record(*index).is_ok());
    HistoryAnswer {
        end,
        stored: index.and_then(|index| build_position(index + 1)),
        gap_end: build_position(history.get_first_index()),
    }
}

/// The links to hubs that lack the end of this node's last gap too.
fn iter_hubs<'a>(
    storage: &'a ChainStorage,
    peers: &'a Peers,
) -> impl Iterator<Item = (LinkId, &'a Peer)> {
    let gap_end = storage.history().get_first_index();
    peers.iter().filter(move |(_, peer)| {
        gap_end > 0
            && (peer.status).is_some_and(|status| status.first_checkpoint_index >= gap_end)
            && !peer.is_diverged()
            && storage.is_confirmer(&peer.key)
    })
}

impl HistoryGapQuery {
    /// Returns whether `answer` was awaited.
    pub fn record_answer(&mut self, link: LinkId, answer: HistoryAnswer) -> bool {
        let is_valid = (answer.stored).is_none_or(|stored| stored.checkpoint_count <= answer.end);
        let slot = self.answers.get_mut(&(link, answer.end));
        slot.is_some_and(|slot| is_valid && slot.replace(answer).is_none())
    }

    /// Has the hub on `link` queried again.
    pub fn discard_answers(&mut self, link: LinkId) {
        self.answers.retain(|(other, _), _| *other != link);
    }

    fn get_answer(&self, link: LinkId, end: u64) -> Option<HistoryAnswer> {
        *self.answers.get(&(link, end))?
    }

    /// The query indexes at which the hubs' histories within `gap` can be compared.
    fn list_query_ends(&self, gap: &Range<u64>) -> BTreeSet<u64> {
        let positions = self
            .answers
            .values()
            .filter_map(|answer| answer.as_ref()?.stored);
        (positions.map(|position| position.checkpoint_count))
            .filter(|count| gap.contains(count))
            .chain([gap.start, gap.end])
            .collect()
    }

    pub fn send_queries(&mut self, storage: &ChainStorage, peers: &mut Peers) {
        let links = Vec::from_iter(iter_hubs(storage, peers).map(|(link, _)| link));
        if links.is_empty() {
            return self.answers.clear();
        }
        let gaps = storage.history().list_gaps();
        let ends = BTreeSet::from_iter(gaps.iter().flat_map(|gap| self.list_query_ends(gap)));
        (self.answers).retain(|(link, end), _| links.contains(link) && ends.contains(end));
        for link in links {
            for &end in &ends {
                self.answers.entry((link, end)).or_insert_with(|| {
                    peers.send(link, &GapMessage::Query { end }.to_message());
                    None
                });
            }
        }
    }

    /// Whether a hub that answers queries stores a part of a gap, or has yet to deny that.
    pub fn may_find_history(&self, storage: &ChainStorage) -> bool {
        let gaps = storage.history().list_gaps();
        let mut answered = self.answers.iter().filter(|(_, answer)| answer.is_some());
        answered.any(|(&(link, _), _)| {
            gaps.iter().any(|gap| {
                self.get_answer(link, gap.end).is_none_or(|answer| {
                    (answer.stored).is_some_and(|stored| stored.checkpoint_count > gap.start)
                })
            })
        })
    }

    /// The newest missing checkpoints that may be copied. `attempt_count` selects among the hubs that store them.
    pub fn find_stored_range(
        &self,
        storage: &ChainStorage,
        peers: &Peers,
        own_key: &PublicKey,
        attempt_count: usize,
    ) -> Option<StoredRange> {
        let (history, hubs) = (storage.history(), Vec::from_iter(iter_hubs(storage, peers)));
        let mut keys = storage.chain().confirmers().keys.iter();
        if !keys.all(|key| key == own_key || hubs.iter().any(|(_, peer)| peer.key == *key)) {
            return None;
        }
        history.list_gaps().into_iter().rev().find_map(|gap| {
            let own_hash = history.find_last_hash(gap.start);
            let mut hashes = BTreeMap::from_iter(own_hash.map(|hash| (gap.start, hash)));
            let mut holders = BTreeMap::<u64, Vec<LinkId>>::new();
            for end in self.list_query_ends(&gap) {
                for &(link, _) in &hubs {
                    let answer = self.get_answer(link, end)?;
                    let gap_end = answer.gap_end?;
                    if history.find_last_hash(gap_end.checkpoint_count)? != gap_end.last_hash {
                        return None;
                    }
                    if let Some(ChainPosition {
                        checkpoint_count,
                        last_hash,
                    }) = answer.stored
                    {
                        if *hashes.entry(checkpoint_count).or_insert(last_hash) != last_hash {
                            return None;
                        }
                        holders.entry(checkpoint_count).or_default().push(link);
                    }
                }
            }
            let (end, links) = holders.pop_last().filter(|(end, _)| *end > gap.start)?;
            Some(StoredRange {
                link: links[attempt_count % links.len()],
                indexes: gap.start..end,
                last_hash: hashes[&end],
            })
        })
    }
}
