//! Batches: signed runs as they are sent to peers and stored in the write-ahead log.
//!
//! A batch is an uncompressed directory of its runs, followed by their entries in the body format of
//! a [pack]. Consecutive runs of one log form a **group**, which stores the log's header
//! and each chain hash once.

use bytes::Bytes;

use crate::{
    DecodeError, Entries, Hash, LogHeader, LogId, PublicKey, Run, RunSignature, Slice,
    codec::{check_limit, read_array, read_varint, write_varint},
    pack::{self, Content, SliceBounds},
};

/// The most entry bytes in a batch, before compression.
pub const MAX_BATCH_BYTES: usize = pack::MAX_PACK_BYTES;
/// The most entries in a batch. Any one run fits, since an entry has at least 4 bytes.
pub const MAX_BATCH_ENTRIES: usize = crate::MAX_RUN_BYTES / 4;
/// The most runs in a batch. With the other limits, it keeps an encoded batch below 20 MiB.
pub const MAX_BATCH_RUNS: usize = 12_000;

const FORMAT_VERSION: u8 = 1;

/// Runs with their encoded bytes. The runs are not verified; see [`Run::verify`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    bytes: Bytes,
    runs: Vec<Run>,
}

/// A run without its entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct RunInfo {
    /// See [`Run::header`].
    pub header: LogHeader,
    /// The run's log.
    pub log: LogId,
    /// The index of the first entry.
    pub start: u64,
    /// The index after the last entry.
    pub end: u64,
    /// See [`Run::previous_hash`].
    pub previous_hash: Hash,
    /// See [`Run::end_hash`].
    pub end_hash: Hash,
    /// See [`Run::signature`].
    pub signature: RunSignature,
}

impl From<&Run> for RunInfo {
    fn from(run: &Run) -> Self {
        Self {
            header: run.header,
            log: run.slice.log,
            start: run.slice.start,
            end: run.slice.end(),
            previous_hash: run.previous_hash,
            end_hash: run.end_hash,
            signature: run.signature,
        }
    }
}

impl Batch {
    /// Encodes `runs` in the given order.
    ///
    /// Panics if a run is empty, or if they exceed a limit of a batch; see [`split_runs`].
    pub fn encode(runs: Vec<Run>) -> Self {
        assert_eq!(
            count_fitting_runs(&runs),
            runs.len(),
            "runs exceed the limits of a batch"
        );
        let groups = || runs.chunk_by(is_continuation);
        let mut bytes = Vec::with_capacity(384);
        bytes.push(FORMAT_VERSION);
        write_varint(&mut bytes, groups().count() as u64);
        groups().for_each(|group| write_group(&mut bytes, group));
        let slices: Vec<Slice> = runs.iter().map(|run| run.slice.clone()).collect();
        let mut content = Content::default();
        pack::encode_body(&slices, &mut content);
        content.compress_chunks(&mut bytes);
        Self {
            bytes: bytes.into(),
            runs,
        }
    }

    /// Decodes a batch. Every entry is accepted by [`Entry::parse`](crate::Entry::parse).
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let mut input = &bytes[..];
        let directory = read_groups(&mut input)?;
        let bounds = (directory.iter())
            .map(|info| SliceBounds::new(info.log, info.start, info.end - info.start))
            .collect::<Result<Vec<_>, _>>()?;
        let content = pack::decompress_chunks(input)?;
        let slices = pack::decode_body(&content, &bounds, MAX_BATCH_ENTRIES)?;
        let runs = directory.iter().zip(slices).map(|(info, slice)| Run {
            header: info.header,
            previous_hash: info.previous_hash,
            end_hash: info.end_hash,
            signature: info.signature,
            slice,
        });
        let runs = runs.collect();
        Ok(Self { bytes, runs })
    }

    /// The encoded bytes.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The runs, in their encoded order.
    pub fn runs(&self) -> &[Run] {
        &self.runs
    }

    /// The encoded bytes and the runs.
    pub fn into_parts(self) -> (Bytes, Vec<Run>) {
        (self.bytes, self.runs)
    }
}

/// Lists the runs of an encoded batch without decompressing it.
pub fn read_directory(mut bytes: &[u8]) -> Result<Vec<RunInfo>, DecodeError> {
    read_groups(&mut bytes)
}

/// Divides `runs`, in order, into the fewest lists that [`Batch::encode`] accepts.
pub fn split_runs(mut runs: &[Run]) -> impl Iterator<Item = Vec<Run>> {
    std::iter::from_fn(move || {
        let count = count_fitting_runs(runs).max(1);
        runs.split_off(..count).map(<[Run]>::to_vec)
    })
}

fn count_fitting_runs(runs: &[Run]) -> usize {
    let (mut entry_count, mut byte_count) = (0, 0);
    let entries = runs.iter().map(|run| &run.slice.entries);
    let fits = |entries: &&Entries| {
        entry_count += entries.len();
        byte_count += entries.byte_count();
        entry_count <= MAX_BATCH_ENTRIES && byte_count <= MAX_BATCH_BYTES
    };
    entries.take(MAX_BATCH_RUNS).take_while(fits).count()
}

fn is_continuation(previous: &Run, next: &Run) -> bool {
    (previous.header, previous.slice.log) == (next.header, next.slice.log)
        && (previous.slice.end(), previous.end_hash) == (next.slice.start, next.previous_hash)
}

fn write_group(output: &mut Vec<u8>, runs: &[Run]) {
    let first = &runs[0];
    output.extend_from_slice(&first.header.writer.0);
    output.extend_from_slice(&first.header.nonce);
    output.extend_from_slice(&first.slice.log.0);
    write_varint(output, first.slice.start);
    output.extend_from_slice(&first.previous_hash.0);
    write_varint(output, runs.len() as u64);
    for run in runs {
        let entry_count = run.slice.entries.len() as u64;
        assert!(entry_count > 0, "run of log {} is empty", run.slice.log);
        write_varint(output, entry_count);
        output.extend_from_slice(&run.end_hash.0);
        run.signature.write(output);
    }
}

fn read_groups(input: &mut &[u8]) -> Result<Vec<RunInfo>, DecodeError> {
    pack::read_version(input, "batch", FORMAT_VERSION)?;
    let mut directory = Vec::new();
    let mut entry_count = 0;
    for _ in 0..check_limit("group_count", read_varint(input)?, MAX_BATCH_RUNS)? {
        let header = LogHeader {
            writer: PublicKey(read_array(input)?),
            nonce: read_array(input)?,
        };
        let log = LogId(read_array(input)?);
        let (mut start, mut previous_hash) = (read_varint(input)?, Hash(read_array(input)?));
        let max_run_count = MAX_BATCH_RUNS - directory.len();
        for _ in 0..check_limit("run_count", read_varint(input)?, max_run_count)? {
            let end = start
                .checked_add(read_varint(input)?)
                .filter(|end| *end > start);
            let end = end.ok_or(DecodeError::Invalid("run length"))?;
            entry_count +=
                check_limit("entry_count", end - start, MAX_BATCH_ENTRIES - entry_count)?;
            let end_hash = Hash(read_array(input)?);
            directory.push(RunInfo {
                header,
                log,
                start,
                end,
                previous_hash,
                end_hash,
                signature: RunSignature::read(input)?,
            });
            (start, previous_hash) = (end, end_hash);
        }
    }
    Ok(directory)
}
