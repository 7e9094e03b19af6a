//! The definition of the ordering rule, on plain data, for tests and checkers.
//!
//! It shares no code with the incremental implementation, and derives every causal past from heads.
//! Its cost is about the number of entries times the number of logs.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use kumo_log::{EntryId, Head, LogId};

/// A length per log. A log that is absent has length 0.
pub type Lengths = BTreeMap<LogId, u64>;

/// What the rule reads of an entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The entry's id.
    pub id: EntryId,
    /// Its timestamp.
    pub timestamp_ms: i64,
    /// Its heads. A head past the given entries of its log refers to a closed or a waived log. A head
    /// of length 0 waives its log: a confirmed cut may then lack a dependency in that log.
    pub heads: Vec<Head>,
    /// Its weight, if it is an anchor whose writer is a confirmer in the newest checkpoint.
    pub anchor_weight: Option<u64>,
}

/// Orders `entries`: every entry that a node holds, confirmed or not, in any order.
///
/// `confirmed_cuts` are the cuts of every checkpoint, each with at least the logs that grew.
pub fn compute_order(entries: &[Entry], confirmed_cuts: &[Lengths]) -> Vec<EntryId> {
    let heads = entries.iter().flat_map(|entry| &entry.heads);
    let mut model = Model {
        entries: entries.iter().map(|entry| (entry.id, entry)).collect(),
        waived_logs: heads
            .filter(|head| head.length == 0)
            .map(|head| head.log)
            .collect(),
        held: Lengths::new(),
        emitted: Lengths::new(),
        order: Vec::new(),
    };
    for id in model.entries.keys() {
        model.held.insert(id.log, id.index + 1);
    }
    let held = model.held.clone();
    for cut in confirmed_cuts {
        model.emit_segment(cut);
    }
    model.visit_anchors(&held);
    model.emit_segment(&held);
    model.order
}

struct Model<'a> {
    entries: BTreeMap<EntryId, &'a Entry>,
    waived_logs: BTreeSet<LogId>,
    held: Lengths,
    emitted: Lengths,
    order: Vec<EntryId>,
}

fn get_length(lengths: &Lengths, log: LogId) -> u64 {
    lengths.get(&log).copied().unwrap_or(0)
}

impl Model<'_> {
    /// Among the entries of `cut` whose dependencies are emitted, repeatedly emits the smallest.
    fn emit_segment(&mut self, cut: &Lengths) {
        let is_emitted = |emitted: &Lengths, head: &Head| {
            let limits = if self.waived_logs.contains(&head.log) {
                cut
            } else {
                &self.held
            };
            head.length.min(get_length(limits, head.log)) <= get_length(emitted, head.log)
        };
        while let Some(entry) = (cut.iter())
            .filter_map(|(&log, &length)| {
                let index = get_length(&self.emitted, log);
                self.entries
                    .get(&EntryId { log, index })
                    .filter(|_| index < length)
            })
            .filter(|entry| {
                entry
                    .heads
                    .iter()
                    .all(|head| is_emitted(&self.emitted, head))
            })
            .min_by_key(|entry| (entry.timestamp_ms, entry.id.log))
        {
            self.emitted.insert(entry.id.log, entry.id.index + 1);
            self.order.push(entry.id);
        }
    }

    /// Visits the anchors of `cut`: the highest one that is not emitted, after the anchors in its past.
    fn visit_anchors(&mut self, cut: &Lengths) {
        let mut anchors: Vec<&Entry> = self.entries.values().copied().collect();
        anchors.retain(|entry| entry.anchor_weight.is_some());
        anchors.sort_by_key(|entry| {
            (
                Reverse(entry.anchor_weight),
                entry.id.log,
                Reverse(entry.id.index),
            )
        });
        // Each frame is an anchor's causal past, itself included. A stack replaces the recursion.
        let mut stack: Vec<(Option<EntryId>, Lengths)> = vec![(None, cut.clone())];
        while let Some((visited_id, past)) = stack.last() {
            let is_pending = |EntryId { log, index }| {
                (get_length(&self.emitted, log)..get_length(past, log)).contains(&index)
            };
            let mut ids = anchors.iter().map(|anchor| anchor.id);
            if let Some(id) = ids.find(|id| Some(*id) != *visited_id && is_pending(*id)) {
                stack.push((Some(id), self.compute_causal_past(id)));
            } else if let Some((Some(_), past)) = stack.pop() {
                self.emit_segment(&past);
            }
        }
    }

    /// The entry `id` and everything that it depends on, together with what is emitted.
    fn compute_causal_past(&self, id: EntryId) -> Lengths {
        let mut past = self.emitted.clone();
        let mut pending = vec![(id.log, id.index + 1)];
        while let Some((log, length)) = pending.pop() {
            let indexes = get_length(&past, log)..length.min(get_length(&self.held, log));
            for index in indexes {
                let heads = &self.entries[&EntryId { log, index }].heads;
                pending.extend(heads.iter().map(|head| (head.log, head.length)));
                past.insert(log, index + 1);
            }
        }
        past
    }
}
