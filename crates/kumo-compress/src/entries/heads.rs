//! Codes an entry's heads.
//!
//! By the head rule, a writer lists each other log's last entry until it or two other writers have listed
//! it. If the writer had seen every earlier entry of its crew, one flag says that the rule holds. Otherwise
//! the heads are selected among the recent entries, or are explicit.

use std::collections::VecDeque;

use hashbrown::HashMap;
use kumo_log::codec::{check_limit, decode_zigzag, encode_zigzag};
use kumo_log::{DecodeError, Head, LogId, MAX_HEADS};

use super::directory::{LogTable, Slot};
use super::schedule::Turn;
use crate::model::{Alphabet, Contexts, Domain, Predictor, count_bits, hash_parts};

const MAX_RECENT_ENTRIES: usize = 256;
const COVERING_WRITER_COUNT: usize = 2;
const REFERENCE_INDEX_BITS: u32 = 14;

struct RecentEntry {
    slot: Slot,
    head: Head,
    /// The log and the sequence number of the first entries of different logs that list this one.
    referrers: [Option<(Slot, usize)>; COVERING_WRITER_COUNT],
    /// The sequence number of the next entry of the same log.
    successor: Option<usize>,
}

impl RecentEntry {
    fn is_listed_by(&self, slot: Slot) -> bool {
        self.referrers
            .iter()
            .flatten()
            .any(|referrer| referrer.0 == slot)
    }
}

/// The last entries of a crew. Their **sequence numbers** count the crew's entries in the batch.
#[derive(Default)]
pub struct RecentEntries {
    entries: VecDeque<RecentEntry>,
    first_number: usize,
    last_numbers: HashMap<Slot, usize>,
    /// The sequence numbers of the last entries of logs that fewer than two writers list.
    uncovered: Vec<usize>,
    /// One bit for each of the last entries: whether the head rule predicted it.
    rule_history: u64,
}

impl RecentEntries {
    fn get_entry(&self, number: usize) -> &RecentEntry {
        &self.entries[number - self.first_number]
    }

    /// The entries of other logs than `slot` with their sequence numbers, the most recent first.
    fn iter_candidates(&self, slot: Slot) -> impl Iterator<Item = (usize, &RecentEntry)> {
        let entries = self.entries.iter().enumerate().rev();
        entries
            .map(|(index, entry)| (self.first_number + index, entry))
            .filter(move |(_, entry)| entry.slot != slot)
    }

    /// Adds the entry that ends at `head`, which lists the entries with `listed_numbers`.
    fn push_entry(&mut self, slot: Slot, head: Head, listed_numbers: &[usize]) {
        let number = self.first_number + self.entries.len();
        for listed_number in listed_numbers {
            let entry = &mut self.entries[listed_number - self.first_number];
            if !entry.is_listed_by(slot)
                && let Some(free) = entry
                    .referrers
                    .iter_mut()
                    .find(|referrer| referrer.is_none())
            {
                *free = Some((slot, number));
            }
        }
        let previous_number = self.last_numbers.insert(slot, number);
        if let Some(index) =
            previous_number.and_then(|number| number.checked_sub(self.first_number))
        {
            self.entries[index].successor = Some(number);
        }
        self.entries.push_back(RecentEntry {
            slot,
            head,
            referrers: [None; _],
            successor: None,
        });
        if self.entries.len() > MAX_RECENT_ENTRIES {
            self.entries.pop_front();
            self.first_number += 1;
        }
        self.uncovered.push(number);
        self.uncovered.retain(|number| {
            let entry = number
                .checked_sub(self.first_number)
                .map(|index| &self.entries[index]);
            entry.is_some_and(|entry| entry.successor.is_none() && entry.referrers.contains(&None))
        });
    }
}

pub struct HeadModel {
    /// A direct-mapped cache, by two logs: the length at which the first last listed the second.
    listed_lengths: Vec<u64>,
    /// The heads that an encoder has not coded yet.
    remaining: Vec<Head>,
    /// The sequence numbers of the recent entries among the heads.
    numbers: Vec<usize>,
    heads: Vec<Head>,
}

impl Default for HeadModel {
    fn default() -> Self {
        Self {
            listed_lengths: vec![0; 1 << REFERENCE_INDEX_BITS],
            remaining: Vec::new(),
            numbers: Vec::new(),
            heads: Vec::new(),
        }
    }
}

fn get_reference_index(writer: Slot, listed: Slot) -> usize {
    (writer as usize * 131 + listed as usize) % (1 << REFERENCE_INDEX_BITS)
}

impl HeadModel {
    pub fn code_heads(
        &mut self,
        predictor: &mut Predictor,
        logs: &mut LogTable,
        recent: &mut RecentEntries,
        turn: &Turn<'_>,
    ) -> Result<&[Head], DecodeError> {
        let slot = turn.slot;
        self.remaining.clear();
        self.remaining
            .extend(turn.entry.iter().flat_map(|entry| entry.heads));
        self.numbers.clone_from(&recent.uncovered);
        self.numbers.retain(|&number| {
            recent.get_entry(number).slot != slot && !recent.get_entry(number).is_listed_by(slot)
        });
        self.collect_heads(recent);
        let context = [
            Domain::Heads.hash_member(0),
            recent.rule_history & 7,
            recent.entries.len().min(4) as u64,
        ];
        let follows_rule = predictor.code_flag(context, self.heads == self.remaining);
        recent.rule_history = recent.rule_history << 1 | u64::from(follows_rule);
        if !follows_rule {
            let is_sorted = self
                .remaining
                .is_sorted_by(|left, right| left.log < right.log);
            let is_sorted = predictor.code_flag([Domain::Heads.hash_member(1)], is_sorted);
            self.numbers.clear();
            if is_sorted {
                self.code_recent_heads(predictor, recent, slot);
            }
            self.collect_heads(recent);
            self.remaining
                .retain(|head| self.heads.binary_search(head).is_err());
            self.code_explicit_heads(predictor, logs, slot)?;
            if is_sorted {
                self.heads.sort_unstable();
            }
        }
        for entry in self.numbers.iter().map(|&number| recent.get_entry(number)) {
            self.listed_lengths[get_reference_index(slot, entry.slot)] = entry.head.length;
        }
        let log = logs.get_log_mut(slot);
        log.length = turn.index + 1;
        recent.push_entry(
            slot,
            Head {
                log: log.id,
                length: log.length,
            },
            &self.numbers,
        );
        Ok(&self.heads)
    }

    fn collect_heads(&mut self, recent: &RecentEntries) {
        self.heads.clear();
        self.heads.extend(
            self.numbers
                .iter()
                .map(|&number| recent.get_entry(number).head),
        );
        self.heads.sort_unstable();
    }

    /// Codes a flag for each recent entry, back to the oldest head. The contexts apply the head rule to
    /// the entries up to the newest head, which the writer has probably seen.
    fn code_recent_heads(&mut self, predictor: &mut Predictor, recent: &RecentEntries, slot: Slot) {
        let is_head = |entry: &RecentEntry| self.remaining.binary_search(&entry.head).is_ok();
        let heads = recent
            .iter_candidates(slot)
            .filter(|(_, entry)| is_head(entry));
        let head_count = heads.take(self.remaining.len()).count();
        let class = Domain::Heads.hash_member(2);
        let own_number = recent.last_numbers.get(&slot).copied().unwrap_or(0);
        let own_age = count_bits((recent.first_number + recent.entries.len() - own_number) as u64);
        if !predictor.code_flag([class, own_age], head_count > 0) {
            return;
        }
        let mut skipped_count = 0;
        for (number, entry) in recent.iter_candidates(slot) {
            if self
                .numbers
                .iter()
                .any(|&chosen| recent.get_entry(chosen).slot == entry.slot)
            {
                continue;
            }
            let newest_number = self.numbers.first().copied().unwrap_or(number);
            let referrers = entry.referrers.iter().flatten();
            let seen_count = referrers
                .clone()
                .filter(|referrer| referrer.1 <= newest_number)
                .count();
            let listed_length = self.listed_lengths[get_reference_index(slot, entry.slot)];
            let advance = entry.head.length.saturating_sub(listed_length);
            let is_superseded = entry
                .successor
                .map_or(0, |successor| 1 + u64::from(successor <= newest_number));
            let chosen_count = self.numbers.len().min(6) as u64;
            let state = hash_parts([
                seen_count as u64,
                advance.min(1),
                is_superseded,
                chosen_count.min(1),
            ]);
            let dense = [
                state,
                hash_parts([
                    state,
                    chosen_count,
                    count_bits(skipped_count),
                    referrers.count() as u64,
                ]),
                hash_parts([
                    state,
                    advance.min(12),
                    (number > own_number).into(),
                    count_bits((newest_number - number) as u64),
                ]),
                hash_parts([state, slot.into(), entry.slot.into()]),
            ];
            if predictor.code_symbol(
                Alphabet::Bits(1),
                &Contexts::new(class, dense, []),
                is_head(entry).into(),
            ) == 0
            {
                skipped_count += 1;
                continue;
            }
            self.numbers.push(number);
            skipped_count = 0;
            let expected_count = self.count_expected_heads(recent, slot, number);
            if !predictor.code_flag(
                [class, chosen_count, expected_count],
                self.numbers.len() < head_count,
            ) {
                return;
            }
        }
    }

    /// Counts up to 3 entries before `end_number` that the head rule lists, given the heads so far.
    fn count_expected_heads(&self, recent: &RecentEntries, slot: Slot, end_number: usize) -> u64 {
        let is_unseen = |number: usize| number > self.numbers[0];
        let older = recent
            .entries
            .range(..end_number - recent.first_number)
            .rev()
            .take(32);
        let expected = older.filter(|entry| {
            entry.slot != slot
                && entry.successor.is_none_or(is_unseen)
                && entry.referrers[COVERING_WRITER_COUNT - 1]
                    .is_none_or(|referrer| is_unseen(referrer.1))
                && entry.head.length > self.listed_lengths[get_reference_index(slot, entry.slot)]
        });
        expected.take(3).count() as u64
    }

    fn code_explicit_heads(
        &mut self,
        predictor: &mut Predictor,
        logs: &mut LogTable,
        writer: Slot,
    ) -> Result<(), DecodeError> {
        let class = Domain::Heads.hash_member(3);
        let count = predictor.code_count(
            [class, 0, self.heads.len().min(2) as u64, 0],
            self.remaining.len() as u64,
        );
        let mut previous_slot = None;
        for index in 0..check_limit("head_count", count, MAX_HEADS - self.heads.len())? {
            let (id, length) = self
                .remaining
                .get(index)
                .map(|head| (head.log, head.length))
                .unwrap_or_default();
            let position = hash_parts([
                previous_slot.unwrap_or(writer).into(),
                index.min(1) as u64,
                (count - index as u64).min(3),
            ]);
            let contexts = Contexts::new(class, [0, writer.into(), position], []);
            let (log, slot) = match logs.code_slot(predictor, &contexts, &id)? {
                Some(slot) => (logs.get_log(slot).id, Some(slot)),
                None => {
                    let id = LogId(predictor.coder.code_array(id.0));
                    (id, logs.add_referenced_log(id))
                }
            };
            let length = match slot {
                Some(slot) => {
                    let listed_length = &mut self.listed_lengths[get_reference_index(writer, slot)];
                    let known_length = &mut logs.get_log_mut(slot).length;
                    *listed_length =
                        code_length(predictor, [*known_length, *listed_length], length);
                    *known_length = (*known_length).max(*listed_length);
                    *listed_length
                }
                None => code_length(predictor, [0; 2], length),
            };
            predictor.coder.check_input()?;
            self.heads.push(Head { log, length });
            previous_slot = slot;
        }
        Ok(())
    }
}

/// Codes `length` as its difference from one of two `references`.
fn code_length(predictor: &mut Predictor, references: [u64; 2], length: u64) -> u64 {
    let [first, second] = references;
    let context = hash_parts([Domain::Heads.hash_member(4), (first == second).into()]);
    let is_second =
        predictor.code_flag([context], length.abs_diff(second) < length.abs_diff(first));
    let reference = references[usize::from(is_second)];
    let difference = predictor.code_count(
        [context, is_second.into()],
        encode_zigzag(length.wrapping_sub(reference) as i64),
    );
    reference.wrapping_add(decode_zigzag(difference) as u64)
}
