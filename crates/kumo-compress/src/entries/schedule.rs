//! Codes timestamps, and the order in which the logs of a crew take turns.
//!
//! Each log's next timestamp is coded ahead, so both sides can sort the logs by it. The encoder takes the
//! first log whose next entry depends on no uncoded one, and codes its rank, which is almost always 0.

use std::collections::{BTreeSet, VecDeque};

use hashbrown::HashMap;
use kumo_log::codec::check_limit;
use kumo_log::{DecodeError, Entry, LogId, Slice};

use super::directory::{LogTable, SliceHeader, Slot};
use crate::model::{Alphabet, Contexts, Domain, Predictor, count_bits, hash_parts};

/// The most logs among which the next one is chosen.
const MAX_RANK_COUNT: usize = 64;
/// Bounds the time for one choice. Any order of the logs round-trips.
const MAX_CHECKED_HEADS: usize = 32;

/// What predicts a log's timestamps.
#[derive(Default)]
pub struct Clock {
    timestamp_ms: i64,
    /// Added to the log's timestamps to compare them with those of other logs.
    correction_ms: i64,
    /// Whether the last timestamp was a whole second (bit 1), and was before its predecessor (bit 0).
    step_kind: u32,
    /// The bit counts of the last two steps.
    step_sizes: [u64; 2],
}

impl Clock {
    fn code_timestamp(&mut self, predictor: &mut Predictor, slot: Slot, timestamp_ms: i64) {
        let get_unit_ms = |kind: u32| if kind & 2 != 0 { 1000 } else { 1 };
        let compute_step = |kind| {
            let [next, previous] =
                [timestamp_ms, self.timestamp_ms].map(|time| time / get_unit_ms(kind));
            next.wrapping_sub(previous)
        };
        let kind = 2 * u32::from(timestamp_ms % 1000 == 0);
        let step = compute_step(kind);
        let context = Domain::Timestamp.hash_member(self.step_kind.into());
        let kind =
            predictor.code_unmixed_symbol(Alphabet::Bits(2), context, kind | u32::from(step < 0));
        let class = Domain::Timestamp.hash_member(4 + u64::from(kind));
        let [first, second] = self.step_sizes;
        let contexts = Contexts::new(class, [0, hash_parts([first, second / 2]), slot.into()], []);
        let magnitude = predictor.code_magnitude(&contexts, step.unsigned_abs());
        let step = if kind & 1 != 0 {
            magnitude.wrapping_neg()
        } else {
            magnitude
        } as i64;
        let unit_ms = get_unit_ms(kind);
        self.timestamp_ms = (self.timestamp_ms / unit_ms)
            .wrapping_add(step)
            .wrapping_mul(unit_ms);
        (self.step_kind, self.step_sizes) = (kind, [count_bits(magnitude), first]);
    }
}

/// The uncoded entries of one log in a batch.
pub struct Cursor {
    pub slot: Slot,
    slice_indexes: VecDeque<usize>,
    /// The offset of the next entry in the first of those slices.
    offset: usize,
}

impl Cursor {
    /// Returns the next entry and its index, in an encoder.
    fn peek_entry<'a>(&self, slices: &'a [Slice]) -> Option<(Entry<'a>, u64)> {
        let slice = slices.get(*self.slice_indexes.front()?)?;
        Some((
            slice.entries.get(self.offset),
            slice.start + self.offset as u64,
        ))
    }
}

/// Codes the crew of each log of a batch, and returns the crews.
pub fn code_crews(
    predictor: &mut Predictor,
    logs: &LogTable,
    headers: &[SliceHeader],
    slices: &[Slice],
) -> Result<Vec<Vec<Cursor>>, DecodeError> {
    let (mut cursors, mut indexes) = (Vec::new(), HashMap::new());
    for (slice_index, &SliceHeader { slot, .. }) in headers
        .iter()
        .enumerate()
        .filter(|(_, header)| header.entry_count > 0)
    {
        let index = *indexes
            .entry(logs.get_log(slot).id)
            .or_insert(cursors.len());
        if index == cursors.len() {
            cursors.push(Cursor {
                slot,
                slice_indexes: VecDeque::new(),
                offset: 0,
            });
        }
        cursors[index].slice_indexes.push_back(slice_index);
    }
    // A disjoint-set forest of the logs, in which a root is the first log of its crew.
    let mut parents = Vec::from_iter(0..cursors.len());
    for slice in slices.iter().filter(|slice| !slice.entries.is_empty()) {
        let own_index = indexes[&slice.log];
        let heads = slice.entries.iter().flat_map(|entry| entry.heads);
        for &index in heads.filter_map(|head| indexes.get(&head.log)) {
            let [left, right] = [own_index, index].map(|index| find_root(&mut parents, index));
            parents[left.max(right)] = left.min(right);
        }
    }
    let (mut crews, mut crew_indexes) = (Vec::<Vec<Cursor>>::new(), Vec::new());
    for (index, cursor) in cursors.into_iter().enumerate() {
        let distance = crew_indexes
            .get(find_root(&mut parents, index))
            .map_or(0, |crew_index| crews.len() - crew_index);
        let distance = predictor.code_count([Domain::Schedule.hash_member(0)], distance as u64);
        let crew_index = crews.len() - check_limit("crew_distance", distance, crews.len())?;
        crews.resize_with(crews.len().max(crew_index + 1), Vec::new);
        crews[crew_index].push(cursor);
        crew_indexes.push(crew_index);
    }
    Ok(crews)
}

fn find_root(parents: &mut [usize], mut index: usize) -> usize {
    while parents[index] != index {
        parents[index] = parents[parents[index]];
        index = parents[index];
    }
    index
}

/// The entry that is coded next.
pub struct Turn<'a> {
    pub slot: Slot,
    /// The entry's index in its log.
    pub index: u64,
    pub slice_index: usize,
    pub timestamp_ms: i64,
    /// `None` in a decoder.
    pub entry: Option<Entry<'a>>,
}

/// The logs of one crew.
pub struct Schedule {
    cursors: Vec<Cursor>,
    cursor_indexes: HashMap<LogId, usize>,
    /// The corrected timestamp of each log's next entry, and the index of its cursor.
    queue: BTreeSet<(i64, usize)>,
}

impl Schedule {
    /// Codes the first timestamp of each log.
    pub fn start(
        predictor: &mut Predictor,
        logs: &mut LogTable,
        cursors: Vec<Cursor>,
        slices: &[Slice],
    ) -> Self {
        let ids = cursors.iter().map(|cursor| logs.get_log(cursor.slot).id);
        let mut schedule = Self {
            cursor_indexes: ids.zip(0..).collect(),
            cursors,
            queue: BTreeSet::new(),
        };
        for index in 0..schedule.cursors.len() {
            schedule.enqueue_log(predictor, logs, index, slices);
        }
        schedule
    }

    /// Codes which log has the next entry, and the timestamp of the entry after it in that log.
    pub fn code_turn<'a>(
        &mut self,
        predictor: &mut Predictor,
        logs: &mut LogTable,
        headers: &[SliceHeader],
        slices: &'a [Slice],
    ) -> Result<Option<Turn<'a>>, DecodeError> {
        let Some(&(first_time, first_index)) = self.queue.first() else {
            return Ok(None);
        };
        let (time, cursor_index) = self.code_choice(predictor, slices)?;
        self.queue.remove(&(time, cursor_index));
        // An entry that precedes one with an earlier timestamp shows that their clocks differ.
        let error_ms = time.saturating_sub(first_time) / 2;
        for (index, change_ms) in [(first_index, error_ms), (cursor_index, -error_ms)] {
            let clock = &mut logs.get_log_mut(self.cursors[index].slot).clock;
            clock.correction_ms = clock.correction_ms.saturating_add(change_ms);
        }
        let cursor = &mut self.cursors[cursor_index];
        let slice_index = cursor.slice_indexes[0];
        let turn = Turn {
            slot: cursor.slot,
            index: headers[slice_index].start + cursor.offset as u64,
            slice_index,
            timestamp_ms: logs.get_log(cursor.slot).clock.timestamp_ms,
            entry: cursor.peek_entry(slices).map(|(entry, _)| entry),
        };
        cursor.offset += 1;
        if cursor.offset == headers[slice_index].entry_count {
            cursor.slice_indexes.pop_front();
            cursor.offset = 0;
        }
        if !cursor.slice_indexes.is_empty() {
            self.enqueue_log(predictor, logs, cursor_index, slices);
        }
        Ok(Some(turn))
    }

    /// Codes a rank in the queue in unary, each flag in the context of the time until the next log's entry.
    fn code_choice(
        &self,
        predictor: &mut Predictor,
        slices: &[Slice],
    ) -> Result<(i64, usize), DecodeError> {
        let is_ready = |&(_, index): &(i64, usize)| self.is_ready(index, slices);
        let chosen_rank = self
            .queue
            .iter()
            .take(MAX_RANK_COUNT)
            .position(is_ready)
            .unwrap_or(0);
        let mut items = self.queue.iter().copied().enumerate().peekable();
        while let Some((rank, item)) = items.next().filter(|(rank, _)| *rank < MAX_RANK_COUNT) {
            let Some((_, (next_time, _))) = items.peek() else {
                return Ok(item);
            };
            let context = [
                Domain::Schedule.hash_member(1),
                rank.min(3) as u64,
                count_bits(next_time.abs_diff(item.0)),
            ];
            if predictor.code_flag(context, rank == chosen_rank) {
                return Ok(item);
            }
        }
        Err(DecodeError::Invalid("rank of the next log"))
    }

    /// Whether the next entry of the cursor with `index` depends on no uncoded entry.
    fn is_ready(&self, index: usize, slices: &[Slice]) -> bool {
        self.cursors[index]
            .peek_entry(slices)
            .is_none_or(|(entry, _)| {
                entry.heads.take(MAX_CHECKED_HEADS).all(|head| {
                    let next = self
                        .cursor_indexes
                        .get(&head.log)
                        .and_then(|&index| self.cursors[index].peek_entry(slices));
                    next.is_none_or(|(_, next_index)| head.length <= next_index)
                })
            })
    }

    fn enqueue_log(
        &mut self,
        predictor: &mut Predictor,
        logs: &mut LogTable,
        index: usize,
        slices: &[Slice],
    ) {
        let cursor = &self.cursors[index];
        let clock = &mut logs.get_log_mut(cursor.slot).clock;
        let timestamp_ms = cursor
            .peek_entry(slices)
            .map_or(0, |(entry, _)| entry.timestamp_ms);
        clock.code_timestamp(predictor, cursor.slot, timestamp_ms);
        self.queue.insert((
            clock.timestamp_ms.saturating_add(clock.correction_ms),
            index,
        ));
    }
}
