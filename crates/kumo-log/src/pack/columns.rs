//! The column layout: entries split into one column for each header field and operation tag.
//!
//! An entry's **shape** is its kind byte followed by the tags of its fields. A body that is not a
//! sequence of fields is stored whole, and its shape is the kind byte with [`OPAQUE_FLAG`].

use std::collections::BTreeMap;

use hashbrown::HashMap;

use super::SliceBounds;
use super::chunks::{Compression, Content, read_stream};
use super::field_reader::FieldReader;
use super::integers::{IntegerReader, IntegerWriter};
use super::output::{BLOCK_BYTES, Output};
use super::requests::{RequestReader, RequestWriter};
use super::values::ValueWriter;
use crate::{
    DecodeError, EntriesBuilder, Entry, LogId, MAX_HEADS, Payload, RequestFields, Slice,
    codec::{check_limit, encode_zigzag},
    field::{self, FIRST_BYTES_TAG, Value},
};

const OPAQUE_FLAG: u8 = 0x80;
const TAG_COUNT: usize = 256;

/// The values that the next entry's header is coded relative to.
#[derive(Default)]
struct PreviousHeader {
    timestamp_ms: u64,
    checkpoint_count: u64,
}

/// Appends the columns of `slices` to `content`.
pub(super) fn write_columns(slices: &[Slice], content: &mut Content) {
    let mut headers = HeaderWriter::new(slices);
    let mut bodies = BodyWriter::new();
    for slice in slices {
        for entry in slice.entries.iter() {
            headers.push(&entry);
            bodies.push(&entry.payload);
        }
    }
    headers.finish(content);
    bodies.finish(content);
}

/// Reads `entry_count` entries of at most `byte_count` bytes in total.
pub(super) fn read_columns(
    input: &mut &[u8],
    bounds: &[SliceBounds],
    entry_count: usize,
    byte_count: usize,
) -> Result<EntriesBuilder, DecodeError> {
    let mut headers = HeaderReader::parse(input, bounds)?;
    let mut bodies = BodyReader::parse(input, byte_count)?;
    let mut bytes = vec![0; byte_count + BLOCK_BYTES];
    let mut output = Output {
        buffer: &mut bytes,
        length: 0,
    };
    let mut ends = vec![0; entry_count];
    for end in &mut ends {
        headers.copy_next(&mut output)?;
        bodies.copy_next(&mut output)?;
        *end = output.length as u32;
    }
    let length = output.length;
    bytes.truncate(length);
    Ok(EntriesBuilder::from_parts(bytes, ends))
}

#[derive(Default)]
struct HeaderWriter {
    previous: PreviousHeader,
    timestamps: IntegerWriter,
    checkpoint_counts: IntegerWriter,
    head_counts: IntegerWriter,
    head_logs: IntegerWriter,
    head_lengths: IntegerWriter,
    /// Each log's index, and its last referenced length. The slices' logs come first.
    logs: HashMap<LogId, (u64, u64)>,
    log_count: u64,
    /// The referenced logs that have no slice, in order of first reference.
    other_logs: Vec<u8>,
}

impl HeaderWriter {
    fn new(slices: &[Slice]) -> Self {
        let indexed = slices
            .iter()
            .zip(0..)
            .map(|(slice, index)| (slice.log, (index, slice.start)));
        Self {
            logs: indexed.collect(),
            log_count: slices.len() as u64,
            ..Self::default()
        }
    }

    #[inline]
    fn push(&mut self, entry: &Entry<'_>) {
        let previous = &mut self.previous;
        (self.timestamps).push_delta(&mut previous.timestamp_ms, entry.timestamp_ms as u64);
        (self.checkpoint_counts).push_delta(&mut previous.checkpoint_count, entry.checkpoint_count);
        self.head_counts.push(entry.heads.len() as u64);
        for head in entry.heads {
            let (index, previous_length) = self.logs.entry(head.log).or_insert_with(|| {
                self.other_logs.extend_from_slice(&head.log.0);
                self.log_count += 1;
                (self.log_count - 1, 0)
            });
            self.head_logs.push(*index);
            self.head_lengths.push_delta(previous_length, head.length);
        }
    }

    fn finish(&self, content: &mut Content) {
        content.write_stream(&self.other_logs, Compression::None);
        self.timestamps.finish(content);
        self.checkpoint_counts.finish(content);
        self.head_counts.finish(content);
        self.head_logs.finish(content);
        self.head_lengths.finish(content);
    }
}

struct HeaderReader<'a> {
    previous: PreviousHeader,
    /// Each log with its last referenced length.
    logs: Vec<(LogId, u64)>,
    timestamps: IntegerReader<'a>,
    checkpoint_counts: IntegerReader<'a>,
    head_counts: IntegerReader<'a>,
    head_logs: IntegerReader<'a>,
    head_lengths: IntegerReader<'a>,
}

impl<'a> HeaderReader<'a> {
    fn parse(input: &mut &'a [u8], bounds: &[SliceBounds]) -> Result<Self, DecodeError> {
        let other_logs = read_stream(input)?.as_chunks().0.iter();
        let slice_logs = bounds.iter().map(|bounds| (bounds.log, bounds.start));
        Ok(Self {
            previous: PreviousHeader::default(),
            logs: slice_logs
                .chain(other_logs.map(|log| (LogId(*log), 0)))
                .collect(),
            timestamps: IntegerReader::parse(input)?,
            checkpoint_counts: IntegerReader::parse(input)?,
            head_counts: IntegerReader::parse(input)?,
            head_logs: IntegerReader::parse(input)?,
            head_lengths: IntegerReader::parse(input)?,
        })
    }

    /// Appends the next entry's bytes up to its kind.
    #[inline(always)]
    fn copy_next(&mut self, output: &mut Output<'_>) -> Result<(), DecodeError> {
        let previous = &mut self.previous;
        let timestamp_ms = self.timestamps.read_delta(&mut previous.timestamp_ms)?;
        output.write_varint(encode_zigzag(timestamp_ms as i64))?;
        let checkpoint_count = self
            .checkpoint_counts
            .read_delta(&mut previous.checkpoint_count)?;
        output.write_varint(checkpoint_count)?;
        let head_count = check_limit("head_count", self.head_counts.read()?, MAX_HEADS)?;
        output.write_varint(head_count as u64)?;
        for _ in 0..head_count {
            let index = usize::try_from(self.head_logs.read()?).unwrap_or(usize::MAX);
            let (log, previous_length) =
                (self.logs.get_mut(index)).ok_or(DecodeError::Invalid("head log index"))?;
            output.write_block(&log.0, log.0.len())?;
            output.write_varint(self.head_lengths.read_delta(previous_length)?)?;
        }
        Ok(())
    }
}

enum FieldWriter<'a> {
    Integer(IntegerWriter),
    Bytes(ValueWriter<'a>),
}

struct BodyWriter<'a> {
    /// The shapes of all entries, concatenated, and where each one ends.
    shape_bytes: Vec<u8>,
    shape_ends: Vec<u32>,
    opaque_bodies: ValueWriter<'a>,
    columns: [Option<Box<FieldWriter<'a>>>; TAG_COUNT],
    requests: Option<RequestWriter>,
    /// The fields of the current entry.
    fields: Vec<(u8, Value<'a>)>,
}

impl<'a> BodyWriter<'a> {
    fn new() -> Self {
        Self {
            shape_bytes: Vec::new(),
            shape_ends: Vec::new(),
            opaque_bodies: ValueWriter::default(),
            columns: [const { None }; TAG_COUNT],
            requests: None,
            fields: Vec::new(),
        }
    }

    #[inline]
    fn push(&mut self, payload: &Payload<'a>) {
        let (kind, body) = payload.to_parts();
        if let Some(request) = payload.request() {
            self.requests.get_or_insert_default().push(request.into());
        }
        if matches!(payload, Payload::Operation { .. }) && self.split_fields(body).is_ok() {
            self.shape_bytes.push(kind);
            for &(tag, value) in &self.fields {
                self.shape_bytes.push(tag);
                let column = self.columns[usize::from(tag)].get_or_insert_with(|| {
                    Box::new(match value {
                        Value::Integer(_) => FieldWriter::Integer(IntegerWriter::default()),
                        Value::Bytes(_) => FieldWriter::Bytes(ValueWriter::default()),
                    })
                });
                match (&mut **column, value) {
                    (FieldWriter::Integer(column), Value::Integer(value)) => column.push(value),
                    (FieldWriter::Bytes(column), Value::Bytes(value)) => column.push(value),
                    _ => unreachable!("a field's tag determines the type of its value"),
                }
            }
        } else {
            self.shape_bytes.push(kind | OPAQUE_FLAG);
            self.opaque_bodies.push(body);
        }
        self.shape_ends.push(self.shape_bytes.len() as u32);
    }

    #[inline]
    fn split_fields(&mut self, mut body: &'a [u8]) -> Result<(), DecodeError> {
        self.fields.clear();
        while !body.is_empty() {
            self.fields.push(field::read_field(&mut body)?);
        }
        Ok(())
    }

    fn finish(&self, content: &mut Content) {
        let (mut shapes, mut start) = (ValueWriter::default(), 0);
        for &end in &self.shape_ends {
            shapes.push(&self.shape_bytes[start..end as usize]);
            start = end as usize;
        }
        shapes.finish(content);
        self.opaque_bodies.finish(content);
        let columns: BTreeMap<u8, &FieldWriter<'_>> = (0..=u8::MAX)
            .filter_map(|tag| Some((tag, self.columns[usize::from(tag)].as_deref()?)))
            .collect();
        let tags: Vec<u8> = columns.keys().copied().collect();
        content.write_stream(&tags, Compression::None);
        for column in columns.values() {
            match column {
                FieldWriter::Integer(column) => column.finish(content),
                FieldWriter::Bytes(column) => column.finish(content),
            }
        }
        if let Some(requests) = &self.requests {
            requests.finish(content);
        }
    }
}

struct BodyReader<'a> {
    shapes: FieldReader<'a>,
    opaque_bodies: FieldReader<'a>,
    columns: [Option<Box<FieldReader<'a>>>; TAG_COUNT],
    requests: Option<RequestReader<'a>>,
}

impl<'a> BodyReader<'a> {
    fn parse(input: &mut &'a [u8], byte_count: usize) -> Result<Self, DecodeError> {
        // Each distinct value, and each distinct shape, occurs in at least one entry.
        let byte_budget = &mut (2 * byte_count);
        let shapes = FieldReader::parse_values(input, None, byte_budget)?;
        let opaque_bodies = FieldReader::parse_values(input, None, byte_budget)?;
        let mut columns = [const { None }; TAG_COUNT];
        let tags = read_stream(input)?;
        check_limit("column_count", tags.len() as u64, TAG_COUNT)?;
        for &tag in tags {
            columns[usize::from(tag)] = Some(Box::new(if tag < FIRST_BYTES_TAG {
                FieldReader::parse_integers(input, tag)?
            } else {
                FieldReader::parse_values(input, Some(tag), byte_budget)?
            }));
        }
        Ok(Self {
            shapes,
            opaque_bodies,
            columns,
            requests: (!input.is_empty())
                .then(|| RequestReader::parse(input))
                .transpose()?,
        })
    }

    /// Appends the next entry's kind and body.
    #[inline(always)]
    fn copy_next(&mut self, output: &mut Output<'_>) -> Result<(), DecodeError> {
        let shape = self.shapes.read()?;
        let (&kind, tags) = shape.split_first().ok_or(DecodeError::Invalid("shape"))?;
        output.write_byte(kind & !OPAQUE_FLAG)?;
        let body_start = output.length;
        if let Some(RequestFields { form, .. }) = RequestFields::from_kind(kind & !OPAQUE_FLAG) {
            let requests = self.requests.as_mut();
            (requests.ok_or(DecodeError::Invalid("request columns"))?).copy_next(form, output)?;
        }
        if kind & OPAQUE_FLAG != 0 {
            self.opaque_bodies.copy_next(output)?;
        }
        for &tag in tags {
            match &mut self.columns[usize::from(tag)] {
                Some(column) => column.copy_next(output)?,
                None => return Err(DecodeError::Invalid("field tag")),
            }
        }
        Payload::from_parts(
            kind & !OPAQUE_FLAG,
            &output.buffer[body_start..output.length],
        )
        .map(drop)
    }
}
