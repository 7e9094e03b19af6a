//! Tracks **subjects**: values that occur only a few times, such as the name of a task.
//!
//! A subject waits in a queue that is selected by the log and the type of the operation that last used it.
//! The next use is coded as that queue and a rank, which costs about the logarithm of the number of open
//! subjects. A subject also remembers the fields that followed it, since later operations often repeat them.

use std::collections::VecDeque;

use hashbrown::HashMap;
use kumo_log::DecodeError;

use super::directory::Slot;
use crate::model::{Alphabet, Domain, Predictor, hash_parts};

const MAX_SUBJECT_COUNT: usize = 57_000;
const MAX_QUEUE_COUNT: usize = 28_000;
const MAX_QUEUE_LENGTH: usize = 2_048;
const MAX_REMEMBERED_FIELDS: usize = 6;
/// The ranks above 0 are divided into this many ranges, each with its own probability.
const RANK_RANGE_COUNT: usize = 7;

/// A subject's tag and dictionary id.
pub type SubjectKey = (u8, u32);

/// The operation that uses a subject.
#[derive(Clone, Copy)]
pub struct Usage {
    pub slot: Slot,
    /// The index of its entry.
    pub index: u64,
    /// Its first tag.
    pub operation_type: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct QueueKey {
    slot: Slot,
    tag: u8,
    operation_type: u8,
    /// Twice the number of earlier uses, up to 3, plus 1 if several logs have used the subject.
    stage: u8,
}

#[derive(Default)]
pub struct Subject {
    queue: QueueKey,
    /// The log and the low bits of the index of the entry that first used the subject.
    pub first_use: (Slot, u32),
    field_count: u8,
    tags: [u8; MAX_REMEMBERED_FIELDS],
    /// The integer or dictionary id of the last field with each of `tags`.
    values: [u32; MAX_REMEMBERED_FIELDS],
}

impl Subject {
    fn find_field(&self, tag: u8) -> Option<usize> {
        self.tags[..self.field_count.into()]
            .iter()
            .position(|&known| known == tag)
    }

    pub fn get_field(&self, tag: u8) -> Option<u32> {
        self.find_field(tag).map(|index| self.values[index])
    }

    pub fn set_field(&mut self, tag: u8, value: u32) {
        let index = self.find_field(tag).unwrap_or(self.field_count.into());
        if index < MAX_REMEMBERED_FIELDS {
            (self.tags[index], self.values[index]) = (tag, value);
            self.field_count = self.field_count.max(index as u8 + 1);
        }
    }
}

#[derive(Default)]
pub struct Subjects {
    subjects: HashMap<SubjectKey, Subject>,
    /// Dictionary ids, the most recently used first.
    queues: HashMap<QueueKey, VecDeque<u32>>,
}

impl Subjects {
    pub fn is_full(&self) -> bool {
        self.subjects.len() >= MAX_SUBJECT_COUNT || self.queues.len() >= MAX_QUEUE_COUNT
    }

    pub fn get_subject(&mut self, key: Option<SubjectKey>) -> Option<&mut Subject> {
        self.subjects.get_mut(&key?)
    }

    /// Codes whether the value with `tag` and `id` is in a queue, and if so where. Returns its id in that case.
    pub fn code_reference(
        &self,
        predictor: &mut Predictor,
        class: u64,
        slot: Slot,
        tag: u8,
        id: Option<u32>,
    ) -> Result<Option<u32>, DecodeError> {
        let context = Domain::Recency.hash_member(class);
        let location = id.and_then(|id| {
            let key = self.subjects.get(&(tag, id))?.queue;
            Some((
                key,
                self.queues
                    .get(&key)?
                    .iter()
                    .position(|&queued| queued == id)?,
            ))
        });
        if !predictor.code_flag([context], location.is_some()) {
            return Ok(None);
        }
        let (key, rank) = location.unwrap_or_default();
        let state = u32::from(key.operation_type) << 3 | u32::from(key.stage);
        let state = predictor.code_unmixed_symbol(Alphabet::Bits(11), context, state);
        let context = hash_parts([context, state.into()]);
        let slot = match predictor.code_flag([context], key.slot == slot) {
            true => slot,
            false => predictor.code_count(
                [Domain::Recency.hash_member(0), slot.into()],
                key.slot.into(),
            ) as Slot,
        };
        let key = QueueKey {
            slot,
            tag,
            operation_type: (state >> 3) as u8,
            stage: state as u8 & 7,
        };
        let id = self
            .queues
            .get(&key)
            .and_then(|queue| queue.get(code_rank(predictor, context, queue.len(), rank)));
        id.map(|&id| Some(id))
            .ok_or(DecodeError::Invalid("reference to a recent value"))
    }

    /// Moves a subject to the front of the queue of `usage`.
    pub fn record_use(&mut self, (tag, id): SubjectKey, usage: Usage) {
        let Usage {
            slot,
            index,
            operation_type,
        } = usage;
        let mut stage = 0;
        let subject = self.subjects.entry((tag, id)).and_modify(|subject| {
            let key = subject.queue;
            stage = ((key.stage & 6) + 2).min(6) | key.stage & 1 | u8::from(key.slot != slot);
            if let Some(queue) = self.queues.get_mut(&key)
                && let Some(rank) = queue.iter().position(|&queued| queued == id)
            {
                queue.remove(rank);
                if queue.len() < queue.capacity() / 4 {
                    queue.shrink_to(2 * queue.len());
                }
            }
        });
        let subject = subject.or_insert_with(|| Subject {
            first_use: (slot, index as u32),
            ..Subject::default()
        });
        subject.queue = QueueKey {
            slot,
            tag,
            operation_type,
            stage,
        };
        let queue = self.queues.entry(subject.queue).or_default();
        queue.truncate(MAX_QUEUE_LENGTH - 1);
        queue.push_front(id);
    }
}

/// Codes `rank`, which is below `length`, as a range and a uniform offset in it.
fn code_rank(predictor: &mut Predictor, context: u64, length: usize, rank: usize) -> usize {
    let get_start = |range: usize| match range {
        0 => 0,
        _ => 1 + (length.saturating_sub(1) * (range - 1)).div_ceil(RANK_RANGE_COUNT),
    };
    let range = (1..=RANK_RANGE_COUNT)
        .take_while(|&range| get_start(range) <= rank)
        .count();
    let size_class = if length < 16 {
        length as u64
    } else {
        12 + u64::from(length.ilog2())
    };
    let range = predictor.code_unmixed_symbol(
        Alphabet::Bits(3),
        hash_parts([context, size_class]),
        range as u32,
    ) as usize;
    let start = get_start(range);
    start
        + predictor
            .coder
            .code_uniform(rank.saturating_sub(start), get_start(range + 1) - start)
}
