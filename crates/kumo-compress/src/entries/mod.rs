//! Codes batches of signed runs.
//!
//! A batch is its directory, then its entries by **crew**: a set of logs whose entries refer to each
//! other. A crew's entries are interleaved in causal order, which makes their heads predictable.

mod counters;
mod directory;
mod heads;
mod payload;
mod requests;
mod schedule;
mod subjects;

use kumo_log::batch::{MAX_BATCH_BYTES, MAX_BATCH_RUNS, split_runs};
use kumo_log::codec::{check_limit, decode_zigzag, encode_zigzag};
use kumo_log::work::{WorkKind, record_work};
use kumo_log::{DatabaseId, DecodeError, EntriesBuilder, EntryFields, Payload, Run, Slice};

use crate::model::{Costs, Domain, Model, Part, Predictor};
use directory::{LogTable, RunHeader, SliceHeader};
use heads::{HeadModel, RecentEntries};
use payload::PayloadModel;
use schedule::{Cursor, Schedule};

/// Encodes the batches of one direction of a connection. One [`EntryDecoder`] must decode all of them, in order.
pub struct EntryEncoder(EntryCodec);

impl EntryEncoder {
    /// Starts with an empty model.
    pub fn new(database: DatabaseId) -> Self {
        Self(EntryCodec::new(database))
    }

    /// Returns the bytes of each part since the last call. The first call starts recording them.
    pub fn take_costs(&mut self) -> Costs {
        self.0.model.costs.replace(Costs::new()).unwrap_or_default()
    }

    /// Encodes `runs`, without their end hashes, which the decoder computes.
    ///
    /// The result is smallest if each log has one run, and no entry depends on a later batch.
    /// Panics if a run is empty, or if `runs` exceed a limit of a batch; see [`split_runs`].
    pub fn encode_batch(&mut self, runs: &[Run]) -> Vec<u8> {
        assert!(
            split_runs(runs).nth(1).is_none(),
            "runs exceed the limits of a batch"
        );
        let slices = Vec::from_iter(runs.iter().map(|run| run.slice.clone()));
        self.encode_message(&slices, Some(runs))
    }

    /// Like [`Self::encode_batch`], for entries without headers, hashes and signatures.
    ///
    /// Panics if `slices` exceed the limits of a pack.
    pub fn encode_slices(&mut self, slices: &[Slice]) -> Vec<u8> {
        let byte_count: usize = slices.iter().map(|slice| slice.entries.byte_count()).sum();
        assert!(
            byte_count <= MAX_BATCH_BYTES,
            "{byte_count} entry bytes exceed the limit of a pack"
        );
        self.encode_message(slices, None)
    }

    fn encode_message(&mut self, slices: &[Slice], runs: Option<&[Run]>) -> Vec<u8> {
        record_modeled_entries(slices);
        let codec = &mut self.0;
        codec.model.start_encoding();
        codec
            .code_batch(slices, runs, MAX_BATCH_BYTES)
            .expect("no run is empty, and all counts are within their limits");
        codec.model.predictor.coder.finish_encoding()
    }
}

/// Decodes the batches of one [`EntryEncoder`].
pub struct EntryDecoder(EntryCodec);

impl EntryDecoder {
    /// Starts with an empty model.
    pub fn new(database: DatabaseId) -> Self {
        Self(EntryCodec::new(database))
    }

    /// Returns the runs of the next batch. They have at most `max_entry_bytes`, are within the limits of a
    /// batch, and [`Entry::parse`](kumo_log::Entry::parse) accepts every entry.
    ///
    /// The runs are not verified; see [`Run::verify`]. After an error, every later call fails.
    pub fn decode_batch(
        &mut self,
        bytes: &[u8],
        max_entry_bytes: usize,
    ) -> Result<Vec<Run>, DecodeError> {
        let (batch, slices) = self.decode_message(bytes, max_entry_bytes, true)?;
        let parts = batch.headers.iter().zip(batch.run_headers).zip(slices);
        Ok(parts
            .map(|((header, run), slice)| self.0.logs.complete_run(header.slot, run, slice))
            .collect())
    }

    /// Like [`Self::decode_batch`], for a message of [`EntryEncoder::encode_slices`].
    pub fn decode_slices(
        &mut self,
        bytes: &[u8],
        max_entry_bytes: usize,
    ) -> Result<Vec<Slice>, DecodeError> {
        Ok(self.decode_message(bytes, max_entry_bytes, false)?.1)
    }

    fn decode_message(
        &mut self,
        bytes: &[u8],
        max_entry_bytes: usize,
        has_runs: bool,
    ) -> Result<(PartialBatch, Vec<Slice>), DecodeError> {
        let (codec, max_entry_bytes) = (&mut self.0, max_entry_bytes.min(MAX_BATCH_BYTES));
        codec.model.start_decoding(bytes, max_entry_bytes)?;
        let mut batch = codec.code_batch(&[], has_runs.then_some(&[]), max_entry_bytes)?;
        codec.model.finish_decoding()?;
        let slices = batch
            .headers
            .iter()
            .zip(batch.builders.drain(..))
            .map(|(header, builder)| Slice {
                log: codec.logs.get_log(header.slot).id,
                start: header.start,
                entries: builder.finish(),
            });
        let slices: Vec<_> = slices.collect();
        record_modeled_entries(&slices);
        Ok((batch, slices))
    }
}

fn record_modeled_entries(slices: &[Slice]) {
    let entry_count = slices.iter().map(|slice| slice.entries.len()).sum();
    record_work(WorkKind::ModeledEntry, entry_count);
}

/// A batch as far as it is coded. An encoder leaves the builders empty.
struct PartialBatch {
    headers: Vec<SliceHeader>,
    run_headers: Vec<RunHeader>,
    builders: Vec<EntriesBuilder>,
    entry_bytes: usize,
    max_entry_bytes: usize,
}

struct EntryCodec {
    model: Model,
    logs: LogTable,
    heads: HeadModel,
    payloads: PayloadModel,
}

impl EntryCodec {
    fn new(database: DatabaseId) -> Self {
        Self {
            model: Model::default(),
            logs: LogTable::new(database),
            heads: HeadModel::default(),
            payloads: PayloadModel::default(),
        }
    }

    /// Codes `slices`, and the rest of their `runs` if the message has runs.
    fn code_batch(
        &mut self,
        slices: &[Slice],
        runs: Option<&[Run]>,
        max_entry_bytes: usize,
    ) -> Result<PartialBatch, DecodeError> {
        let predictor = &mut self.model.predictor;
        let headers = self
            .logs
            .code_directory(predictor, slices, runs.unwrap_or_default())?;
        let mut run_headers = Vec::new();
        if let Some(runs) = runs {
            check_limit("run_count", headers.len() as u64, MAX_BATCH_RUNS)?;
            for (index, header) in headers.iter().enumerate() {
                run_headers.push(
                    self.logs
                        .code_run_header(predictor, header, runs.get(index))?,
                );
            }
        }
        let crews = schedule::code_crews(predictor, &self.logs, &headers, slices)?;
        self.model.record_cost(Part::Headers);
        let builders = headers.iter().map(|_| EntriesBuilder::default()).collect();
        let mut batch = PartialBatch {
            headers,
            run_headers,
            builders,
            entry_bytes: 0,
            max_entry_bytes,
        };
        for cursors in crews {
            self.code_crew(cursors, slices, &mut batch)?;
        }
        Ok(batch)
    }

    fn code_crew(
        &mut self,
        cursors: Vec<Cursor>,
        slices: &[Slice],
        batch: &mut PartialBatch,
    ) -> Result<(), DecodeError> {
        let Self {
            model,
            logs,
            heads,
            payloads,
        } = self;
        payloads.counters.crew = cursors.iter().map(|cursor| cursor.slot).min().unwrap_or(0);
        let mut schedule = Schedule::start(&mut model.predictor, logs, cursors, slices);
        let mut recent = RecentEntries::default();
        let mut checkpoint_count = 0;
        while let Some(turn) =
            schedule.code_turn(&mut model.predictor, logs, &batch.headers, slices)?
        {
            model.record_cost(Part::Schedule);
            let predictor = &mut model.predictor;
            let input = turn.entry.map_or(0, |entry| entry.checkpoint_count);
            let log = logs.get_log_mut(turn.slot);
            checkpoint_count =
                code_checkpoint_count(predictor, log.checkpoint_count, checkpoint_count, input);
            log.checkpoint_count = checkpoint_count;
            let heads = heads.code_heads(predictor, logs, &mut recent, &turn)?;
            model.record_cost(Part::Dependencies);
            let payload = turn.entry.map_or(Payload::Empty, |entry| entry.payload);
            let payload = payloads.code_payload(model, turn.slot, turn.index, payload)?;
            model.record_cost(Part::Shapes);
            if !model.is_encoder() {
                let builder = &mut batch.builders[turn.slice_index];
                let previous_byte_count = builder.byte_count();
                builder.push(&EntryFields {
                    timestamp_ms: turn.timestamp_ms,
                    checkpoint_count,
                    heads,
                    payload,
                });
                batch.entry_bytes += builder.byte_count() - previous_byte_count;
                check_limit(
                    "decoded_bytes",
                    batch.entry_bytes as u64,
                    batch.max_entry_bytes,
                )?;
            }
        }
        Ok(())
    }
}

/// Codes `count` against those of the previous entries of its log and of its crew.
fn code_checkpoint_count(
    predictor: &mut Predictor,
    log_count: u64,
    crew_count: u64,
    count: u64,
) -> u64 {
    let context = Domain::Checkpoint.hash_member((crew_count > log_count).into());
    if predictor.code_flag([context], count == log_count) {
        return log_count;
    }
    let reference = log_count.max(crew_count);
    let difference = predictor.code_count(
        [context, 1],
        encode_zigzag(count.wrapping_sub(reference) as i64),
    );
    reference.wrapping_add(decode_zigzag(difference) as u64)
}
