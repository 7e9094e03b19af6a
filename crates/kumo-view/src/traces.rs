//! Keeps what executing the confirmed entries has shown, so that an index of history need not execute them again.
//!
//! Traces are optional. A restart, a snapshot or a full disk loses some, and their reader then replays those entries.
//! See `journal/ledger/execution-traces.md`.

use std::{collections::VecDeque, ops::Range, path::Path, sync::Arc};

use kumo_log::{DecodeError, codec};
use kumo_store::SpillBuffer;

use crate::rows::{Layer, LayerList};

/// Beyond this size, the traces in memory move to one temporary file.
const MAX_MEMORY_BYTES: usize = 16 << 20;
/// Nothing is traced while this many files are unread.
const MAX_FILE_COUNT: usize = 64;
/// Fewer entries are traced only if they continue a trace, since replaying them costs little.
const MIN_FIRST_ENTRY_COUNT: usize = 256;
/// The memory of a trace without records and rows.
const EMPTY_TRACE_BYTES: usize = 256;

/// What the execution of consecutive confirmed entries has recorded, and the rows that it has changed.
#[derive(Clone)]
pub struct ExecutionTrace {
    positions: Range<u64>,
    records: Arc<Vec<u8>>,
    layer: Arc<Layer>,
}

/// What the execution of one entry has recorded. Most entries have no record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TraceRecord<'a> {
    /// The entry's position.
    pub position: u64,
    /// Whether the entry is a [`Conflict`](crate::Conflict).
    pub is_conflict: bool,
    /// If the entry is applied, the output of [`Application::apply_traced`](crate::Application::apply_traced).
    pub details: &'a [u8],
}

impl<'a> TraceRecord<'a> {
    /// Appends the record to `output`, unless it says nothing.
    #[inline]
    pub(crate) fn write_to(&self, output: &mut Vec<u8>) {
        if self.is_conflict || !self.details.is_empty() {
            codec::write_varint(output, self.position << 1 | u64::from(self.is_conflict));
            write_string(output, self.details);
        }
    }

    fn read_from(input: &mut &'a [u8]) -> Result<Self, DecodeError> {
        let integer = codec::read_varint(input)?;
        Ok(Self {
            position: integer >> 1,
            is_conflict: integer & 1 != 0,
            details: read_string(input)?,
        })
    }
}

impl ExecutionTrace {
    /// `records` are from [`TraceRecord::write_to`], and `rows` have ascending keys.
    pub(crate) fn from_rows<'a>(
        positions: Range<u64>,
        records: Vec<u8>,
        rows: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> Self {
        let mut layer = Layer::default();
        rows.for_each(|(key, value)| layer.push(key, value));
        Self::from_layer(positions, records, Arc::new(layer))
    }

    pub(crate) fn from_layer(positions: Range<u64>, records: Vec<u8>, layer: Arc<Layer>) -> Self {
        Self {
            positions,
            records: Arc::new(records),
            layer,
        }
    }

    /// The positions of its entries.
    pub fn positions(&self) -> Range<u64> {
        self.positions.clone()
    }

    /// Returns the records by ascending position.
    pub fn iter_records(&self) -> impl Iterator<Item = Result<TraceRecord<'_>, DecodeError>> {
        let mut input = &self.records[..];
        std::iter::from_fn(move || (!input.is_empty()).then(|| TraceRecord::read_from(&mut input)))
    }

    /// The size of its records and rows.
    pub fn memory_bytes(&self) -> usize {
        EMPTY_TRACE_BYTES + self.records.len() + self.layer.memory_bytes()
    }

    /// Visits the last value of each row that the consecutive `traces` change, by ascending key. It is `None` for a
    /// deleted row. The rows include the engine's own.
    pub fn visit_rows<E>(
        traces: &[Self],
        visit: impl FnMut(&[u8], Option<&[u8]>) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut layers = LayerList::default();
        (traces.iter()).for_each(|trace| layers.push_shared(trace.layer.clone()));
        layers.visit_rows(visit)
    }

    fn encode(&self, output: &mut Vec<u8>) {
        write_string(output, &self.records);
        for (key, value) in self.layer.iter() {
            write_string(output, key);
            codec::write_varint(output, value.map_or(0, |value| value.len() as u64 + 1));
            output.extend_from_slice(value.unwrap_or_default());
        }
    }

    fn decode(positions: Range<u64>, mut input: &[u8]) -> Result<Self, DecodeError> {
        let (records, mut layer) = (read_string(&mut input)?.to_vec(), Layer::default());
        while !input.is_empty() {
            let key = read_string(&mut input)?;
            let length = codec::read_varint(&mut input)?.checked_sub(1);
            let value = length.map(|length| codec::read_bytes(&mut input, length));
            layer.push(key, value.transpose()?);
        }
        Ok(Self::from_layer(positions, records, Arc::new(layer)))
    }
}

fn write_string(output: &mut Vec<u8>, bytes: &[u8]) {
    codec::write_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

fn read_string<'a>(input: &mut &'a [u8]) -> Result<&'a [u8], DecodeError> {
    let length = codec::read_varint(input)?;
    codec::read_bytes(input, length)
}

/// A trace in a [`TraceQueue`].
#[derive(Clone)]
pub(crate) enum StoredTrace {
    Memory(ExecutionTrace),
    /// The positions, a file, and the range of the trace in that.
    File(Range<u64>, Arc<SpillBuffer>, Range<usize>),
}

impl StoredTrace {
    fn positions(&self) -> Range<u64> {
        match self {
            Self::Memory(trace) => trace.positions(),
            Self::File(positions, ..) => positions.clone(),
        }
    }

    pub fn load_trace(self) -> Option<ExecutionTrace> {
        match self {
            Self::Memory(trace) => Some(trace),
            Self::File(positions, file, range) => {
                ExecutionTrace::decode(positions, &file[range]).ok()
            }
        }
    }
}

/// The traces that their reader has not released, by ascending position. Those in memory are the last.
#[derive(Default)]
pub(crate) struct TraceQueue {
    is_enabled: bool,
    traces: VecDeque<StoredTrace>,
    memory_bytes: usize,
    /// The end of the last trace in each file.
    file_ends: VecDeque<u64>,
    /// The end of the last trace, even if that is released.
    end: Option<u64>,
}

impl TraceQueue {
    /// Releases the traces that start before `start`. With `None`, it releases all, and nothing is traced.
    pub fn set_start(&mut self, start: Option<u64>) {
        self.is_enabled = start.is_some();
        let start = start.unwrap_or(u64::MAX);
        while let Some(trace) = (self.traces).pop_front_if(|trace| trace.positions().start < start)
        {
            self.file_ends
                .pop_front_if(|end| *end <= trace.positions().end);
            if let StoredTrace::Memory(trace) = trace {
                self.memory_bytes -= trace.memory_bytes();
            }
        }
    }

    pub fn clear(&mut self) {
        *self = Self {
            is_enabled: self.is_enabled,
            ..Self::default()
        };
    }

    /// Whether to trace `entry_count` entries from position `start` on.
    pub fn is_trace_due(&self, start: u64, entry_count: usize) -> bool {
        self.is_enabled
            && self.file_ends.len() < MAX_FILE_COUNT
            && (entry_count >= MIN_FIRST_ENTRY_COUNT || self.end == Some(start))
    }

    /// Appends `trace`, which follows all others.
    pub fn push_trace(&mut self, trace: ExecutionTrace, spill_directory: Option<&Arc<Path>>) {
        (self.end, self.memory_bytes) = (
            Some(trace.positions.end),
            self.memory_bytes + trace.memory_bytes(),
        );
        self.traces.push_back(StoredTrace::Memory(trace));
        if self.memory_bytes > MAX_MEMORY_BYTES {
            self.spill_traces(spill_directory);
        }
    }

    /// Moves the traces in memory to a file in `directory`, or discards them if that fails.
    fn spill_traces(&mut self, directory: Option<&Arc<Path>>) {
        let start = (self.traces).partition_point(|trace| matches!(trace, StoredTrace::File(..)));
        let mut file =
            SpillBuffer::with_capacity(std::mem::take(&mut self.memory_bytes), directory);
        let (mut ranges, mut bytes) = (Vec::new(), Vec::new());
        for trace in self.traces.drain(start..) {
            if let (StoredTrace::Memory(trace), Some(_)) = (trace, file.get_spill_directory()) {
                bytes.clear();
                trace.encode(&mut bytes);
                ranges.push((trace.positions, file.len()..file.len() + bytes.len()));
                file.extend_from_slice(&bytes);
            }
        }
        if file.get_spill_directory().is_some() {
            let file = Arc::new(file);
            let locate = |(positions, range)| StoredTrace::File(positions, file.clone(), range);
            self.traces.extend(ranges.into_iter().map(locate));
            self.file_ends.extend(self.end);
        }
    }

    /// Returns the positions of each trace that is within `positions`.
    pub fn list_positions(&self, positions: Range<u64>) -> Vec<Range<u64>> {
        let ranges =
            (self.traces.range(self.find_index(positions.start)..)).map(StoredTrace::positions);
        (ranges.take_while(|range| range.end <= positions.end)).collect()
    }

    pub fn find_trace(&self, start: u64) -> Option<StoredTrace> {
        let trace = self.traces.get(self.find_index(start));
        (trace.filter(|trace| trace.positions().start == start)).cloned()
    }

    fn find_index(&self, start: u64) -> usize {
        (self.traces).partition_point(|trace| trace.positions().start < start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VALUE_BYTES: usize = 3 << 20;

    fn build_trace(index: u64) -> ExecutionTrace {
        let (value, mut records) = (vec![index as u8; VALUE_BYTES], Vec::new());
        let record = TraceRecord {
            position: 10 * index + 3,
            is_conflict: index.is_multiple_of(2),
            details: b"details",
        };
        record.write_to(&mut records);
        let rows = [
            (&b"a"[..], None),
            (b"b", Some(&[][..])),
            (b"c", Some(&value)),
        ];
        ExecutionTrace::from_rows(10 * index..10 * index + 10, records, rows.into_iter())
    }

    #[test]
    fn unread_traces_move_to_files_and_stay_the_same() {
        let directory = tempfile::tempdir().unwrap();
        let (mut queue, path) = (TraceQueue::default(), directory.path().into());
        queue.set_start(Some(0));
        for index in 0..14 {
            queue.push_trace(build_trace(index), Some(&path));
            assert!(queue.memory_bytes <= MAX_MEMORY_BYTES);
        }
        assert_eq!(queue.file_ends, [60, 120]);
        assert_eq!(queue.list_positions(5..39), [10..20, 20..30]);
        for index in 0..14 {
            let trace = queue.find_trace(10 * index).unwrap().load_trace().unwrap();
            let expected = build_trace(index);
            assert_eq!(trace.positions, expected.positions);
            assert!(trace.iter_records().eq(expected.iter_records()));
            assert!(trace.layer.iter().eq(expected.layer.iter()));
        }
        assert!(queue.find_trace(15).is_none());
        queue.set_start(Some(70));
        assert_eq!(queue.file_ends, [120]);
        queue.set_start(None);
        assert_eq!((queue.traces.len(), queue.memory_bytes), (0, 0));
        assert!(!queue.is_trace_due(140, MIN_FIRST_ENTRY_COUNT));
    }

    #[test]
    fn traces_that_no_file_accepts_are_discarded() {
        let directory = tempfile::tempdir().unwrap();
        for path in [None, Some(directory.path().join("missing").into())] {
            let mut queue = TraceQueue::default();
            (0..8).for_each(|index| queue.push_trace(build_trace(index), path.as_ref()));
            assert_eq!(queue.list_positions(0..80), [60..70, 70..80]);
        }
    }
}
