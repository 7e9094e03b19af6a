//! The columns of the entries' requests. Each is coded relative to the previous request of its form.

use super::chunks::{Compression, Content, read_stream};
use super::integers::{IntegerReader, IntegerWriter};
use super::output::Output;
use crate::{DecodeError, RequestFields};

type PreviousRequests = [RequestFields; RequestFields::FORM_COUNT as usize];

#[derive(Default)]
pub(super) struct RequestWriter {
    previous: PreviousRequests,
    counters: [IntegerWriter; 2],
    /// For each request that has an id, whether that is in `ids` instead of being repeated.
    id_changes: IntegerWriter,
    ids: Vec<u8>,
}

impl RequestWriter {
    #[inline]
    pub fn push(&mut self, request: RequestFields) {
        let previous = &mut self.previous[usize::from(request.form)];
        for index in 0..request.counter_count() {
            self.counters[index].push_delta(&mut previous.counters[index], request.counters[index]);
        }
        if request.id_length() > 0 {
            let is_new = std::mem::replace(&mut previous.id, request.id) != request.id;
            self.id_changes.push(is_new.into());
            if is_new {
                (self.ids).extend_from_slice(&request.id.to_le_bytes()[..request.id_length()]);
            }
        }
    }

    pub fn finish(&self, content: &mut Content) {
        for column in self.counters.iter().chain([&self.id_changes]) {
            column.finish(content);
        }
        content.write_stream(&self.ids, Compression::None);
    }
}

pub(super) struct RequestReader<'a> {
    previous: PreviousRequests,
    counters: [IntegerReader<'a>; 2],
    id_changes: IntegerReader<'a>,
    ids: &'a [u8],
}

impl<'a> RequestReader<'a> {
    pub fn parse(input: &mut &'a [u8]) -> Result<Self, DecodeError> {
        Ok(Self {
            previous: PreviousRequests::default(),
            counters: [IntegerReader::parse(input)?, IntegerReader::parse(input)?],
            id_changes: IntegerReader::parse(input)?,
            ids: read_stream(input)?,
        })
    }

    /// Appends the canonical bytes of the next request, which has `form`.
    #[inline(always)]
    pub fn copy_next(&mut self, form: u8, output: &mut Output<'_>) -> Result<(), DecodeError> {
        let request = &mut self.previous[usize::from(form)];
        request.form = form;
        for index in 0..request.counter_count() {
            output.write_varint(self.counters[index].read_delta(&mut request.counters[index])?)?;
        }
        if request.id_length() > 0 && self.id_changes.read()? != 0 {
            request.id = request.read_id(&mut self.ids)?;
        }
        output.write_block(&request.id.to_le_bytes(), request.id_length())
    }
}
