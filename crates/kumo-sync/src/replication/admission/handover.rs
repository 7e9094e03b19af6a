//! Lets a camp continue its upload at another confirmer while its earlier batches still wait for credit at the last one.
//!
//! That confirmer **promises** the others to store those entries. The new one requests only what follows them, and keeps that
//! in its queue until they have arrived. A promise only saves bytes: once it ends, what is missing is requested again.
//! See `journal/merge/short-contacts.md`.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::{Head, LogId};
use serde::{Deserialize, Serialize};

use crate::{
    replication::{Peers, Topic, TopicMessage},
    topology::{LinkId, LinkKind},
};

/// How long a promise outlasts its last waiting batch, which then travels to the other confirmers.
const DELIVERY_DELAY: Duration = Duration::from_secs(2);
/// The longest time for which the batches of a closed link are promised.
const MAX_PROMISE_DURATION: Duration = Duration::from_secs(60);
/// The most logs that a confirmer promises at a time.
const MAX_PROMISED_LOGS: usize = 4096;

/// A message of a confirmer about entries that wait for credit. A node of release 0.4.0 skips it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HandoverMessage {
    /// To another confirmer: the lengths that the sender will store from the batches of closed links. It replaces the last one.
    Promised(Vec<Head>),
    /// To a device: it need not send the requested entries below these lengths.
    Skip(Vec<Head>),
}

impl TopicMessage for HandoverMessage {
    const TOPIC: Topic = Topic::HANDOVER;
}

#[derive(Debug)]
struct OwnPromise {
    end_time: Duration,
    is_drained: bool,
}

/// The promises of this confirmer and of the others.
#[derive(Debug, Default)]
pub struct Promises {
    /// By the link to the promising confirmer, or by the closed link whose batches wait here.
    lengths: BTreeMap<LinkId, BTreeMap<LogId, u64>>,
    own: BTreeMap<LinkId, OwnPromise>,
    has_changed: bool,
    has_unsent_change: bool,
}

impl Promises {
    /// Promises `lengths`, which the waiting batches of the closed `link` reach.
    pub(super) fn add_own(&mut self, now: Duration, link: LinkId, lengths: BTreeMap<LogId, u64>) {
        if !lengths.is_empty() {
            let (end_time, is_drained) = (now + MAX_PROMISE_DURATION, false);
            self.own.insert(
                link,
                OwnPromise {
                    end_time,
                    is_drained,
                },
            );
            self.lengths.insert(link, lengths);
            (self.has_changed, self.has_unsent_change) = (true, true);
        }
    }

    /// Records a [`HandoverMessage::Promised`] of the confirmer on `link`.
    pub fn handle_promised(&mut self, link: LinkId, heads: Vec<Head>) {
        let heads = heads.into_iter().take(MAX_PROMISED_LOGS);
        (self.lengths).insert(link, heads.map(|head| (head.log, head.length)).collect());
        self.has_changed = true;
    }

    /// Whether a source other than `link` has promised more than `length` entries of `log`.
    pub(super) fn is_promised(&self, link: LinkId, log: &LogId, length: u64) -> bool {
        (self.lengths.iter())
            .any(|(source, lengths)| *source != link && lengths.get(log) > Some(&length))
    }

    /// Whether no entry is promised.
    pub(super) fn is_empty(&self) -> bool {
        self.lengths.values().all(BTreeMap::is_empty)
    }

    /// Ends the promises of lost confirmers and the own ones that are due, and reports the own ones. `has_batches` says
    /// whether batches of a link still wait. Returns when to call again.
    pub(super) fn advance(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        has_batches: impl Fn(LinkId) -> bool,
    ) -> Duration {
        let counts = (self.own.len(), self.lengths.len());
        self.own.retain(|link, promise| {
            if !has_batches(*link) && !std::mem::replace(&mut promise.is_drained, true) {
                promise.end_time = promise.end_time.min(now + DELIVERY_DELAY);
            }
            now < promise.end_time
        });
        let is_confirmer_link = |link: LinkId| {
            (peers.get(link)).is_some_and(|peer| peer.kind == LinkKind::Mesh && !peer.is_silent)
        };
        (self.lengths).retain(|link, lengths| {
            self.own.contains_key(link) || (is_confirmer_link(*link) && !lengths.is_empty())
        });
        self.has_changed |= self.lengths.len() != counts.1;
        if std::mem::take(&mut self.has_unsent_change) || self.own.len() != counts.0 {
            let lengths = merge_lengths(self.own.keys().map(|link| &self.lengths[link]));
            let heads = lengths
                .into_iter()
                .map(|(log, length)| Head { log, length });
            let message =
                HandoverMessage::Promised(heads.take(MAX_PROMISED_LOGS).collect()).to_message();
            let mesh = peers.iter().filter(|(_, peer)| peer.kind == LinkKind::Mesh);
            for link in Vec::from_iter(mesh.map(|(link, _)| link)) {
                peers.send(link, &message);
            }
        }
        let end_times = self.own.values().map(|promise| promise.end_time);
        end_times.min().unwrap_or(Duration::MAX)
    }

    /// The greatest promised length of each log, if a promise has changed since the last call.
    pub fn take_changed_lengths(&mut self) -> Option<BTreeMap<LogId, u64>> {
        std::mem::take(&mut self.has_changed).then(|| merge_lengths(self.lengths.values()))
    }
}

fn merge_lengths<'a>(
    parts: impl Iterator<Item = &'a BTreeMap<LogId, u64>>,
) -> BTreeMap<LogId, u64> {
    let mut merged = BTreeMap::new();
    for (log, length) in parts.flatten() {
        let greatest: &mut u64 = merged.entry(*log).or_default();
        *greatest = (*greatest).max(*length);
    }
    merged
}
