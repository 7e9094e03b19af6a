//! A hub's copy of the confirmed entries that stock cards need, grouped by site or item.
//!
//! It is derived data: no file is synced, and a missing or damaged one is built again from history.
//! `docs/formats/storage.md` has the layout.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::{Path, PathBuf};

use kumo_ledger_frozen::audit::{CardScope, get_card_scope};
use kumo_log::{EntryId, Payload, PublicKey, codec};
use kumo_view::{HistoryItem, OutcomeCode, Reason, ViewError, ViewReader};
use serde::{Deserialize, Serialize};

use super::postings::visit_stock_keys;
use super::scan::{get_operation, visit_history};
use crate::{Ledger, RULES_VERSION};

const FORMAT_VERSION: u32 = 3;
/// The number of positions in one file.
pub const SEGMENT_LENGTH: u64 = 65_536;
const NAMED_BUCKET_COUNT: usize = 63;
/// The index of the bucket with the entries that may concern any row.
const SHARED_BUCKET: usize = NAMED_BUCKET_COUNT;
/// An entry whose names have more buckets is stored once, in the shared bucket.
const MAX_COPY_COUNT: usize = 8;
/// A segment whose buckets would have more bytes of operations gets an empty file, and cards read its history.
const MAX_SEGMENT_BYTES: usize = 64 << 20;
const HEADER_BYTES: usize = 8 * (NAMED_BUCKET_COUNT + 1);
const COMPRESSION_LEVEL: i32 = 1;

/// What a replay needs of an entry.
#[derive(Serialize, Deserialize)]
pub struct CardEntry<'a> {
    pub position: u64,
    pub checkpoint_index: u64,
    pub writer: PublicKey,
    pub id: EntryId,
    pub timestamp_ms: i64,
    pub checkpoint_count: u64,
    pub is_applied_by_writer: bool,
    pub outcome: OutcomeCode,
    pub operation: &'a [u8],
}

impl<'a> CardEntry<'a> {
    pub fn from_item(item: &'a HistoryItem) -> Self {
        let entry = item.entry();
        Self {
            position: item.position,
            checkpoint_index: item.checkpoint_index,
            writer: item.writer,
            id: item.id,
            timestamp_ms: entry.timestamp_ms,
            checkpoint_count: entry.checkpoint_count,
            is_applied_by_writer: matches!(
                entry.payload,
                Payload::Operation {
                    writer_applied: true,
                    ..
                }
            ),
            outcome: item
                .outcome
                .reason()
                .map(OutcomeCode::from_reason)
                .unwrap_or_default(),
            operation: get_operation(item).unwrap_or_default(),
        }
    }

    pub fn get_reason(&self) -> Option<Reason> {
        self.outcome.decode(&Ledger).reason()
    }
}

/// Divides `positions` at the boundaries of segments.
pub fn list_segments(mut positions: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    std::iter::from_fn(move || {
        let start = positions.next()?;
        positions.start = positions
            .end
            .min(positions.start.next_multiple_of(SEGMENT_LENGTH));
        Some(start..positions.start)
    })
}

pub struct CardIndex {
    directory: PathBuf,
}

impl CardIndex {
    pub fn new(data_directory: &Path) -> Self {
        Self {
            directory: data_directory.join("card-index"),
        }
    }

    /// Visits in order a superset of the entries at `positions` that are indexed under one of `names`, or under any
    /// name. The positions must be in one segment.
    pub fn visit_entries(
        &self,
        reader: &ViewReader,
        positions: Range<u64>,
        names: Option<Vec<Vec<u8>>>,
        mut visit: impl FnMut(&CardEntry<'_>) -> Result<(), ViewError>,
    ) -> Result<(), ViewError> {
        let names = names.filter(|_| positions.end <= reader.confirmed_length());
        let buckets =
            names.and_then(|names| self.read_segment(positions.start / SEGMENT_LENGTH, &names));
        let Some(buckets) = buckets else {
            return visit_history(reader, positions, |item| visit(&CardEntry::from_item(item)));
        };
        let mut entries = Vec::new();
        for bucket in &buckets {
            entries
                .extend(codec::decode::<(u8, Vec<CardEntry<'_>>)>("card index bucket", bucket)?.1);
        }
        entries.retain(|entry| positions.contains(&entry.position));
        entries.sort_by_key(|entry| entry.position);
        entries.dedup_by_key(|entry| entry.position);
        entries.iter().try_for_each(visit)
    }

    /// Returns the buckets of `names`, if the file of `segment` is intact.
    fn read_segment(&self, segment: u64, names: &[Vec<u8>]) -> Option<Vec<Vec<u8>>> {
        let path = self.get_path(segment);
        let mut file = File::open(&path).ok()?;
        if file.metadata().ok()?.len() == 0 {
            return None;
        }
        let indexes = names
            .iter()
            .map(|name| compute_bucket(name))
            .chain([SHARED_BUCKET]);
        read_buckets(&mut file, indexes.collect())
            .inspect_err(|_| drop(fs::remove_file(&path)))
            .ok()
    }

    pub fn has_segment(&self, segment: u64) -> bool {
        self.get_path(segment).exists()
    }

    /// Writes the file of `segment`, which must be confirmed in `reader`.
    pub fn build_segment(&self, reader: &ViewReader, segment: u64) -> Result<(), ViewError> {
        let (start, mut builder) = (segment * SEGMENT_LENGTH, SegmentBuilder::default());
        visit_history(reader, start..start + SEGMENT_LENGTH, |item| {
            let rules_version = reader
                .chain()
                .membership()
                .get_rules_version_at(item.checkpoint_index);
            builder.push_entry(&CardEntry::from_item(item), rules_version);
            Ok(())
        })?;
        let result = builder
            .encode_file()
            .and_then(|bytes| self.write_segment(segment, &bytes));
        result.map_err(|error| {
            ViewError::Load(format!(
                "cannot write segment {segment} of the card index: {error}"
            ))
        })
    }

    fn write_segment(&self, segment: u64, bytes: &[u8]) -> io::Result<()> {
        let temporary_path = self.directory.join("building");
        fs::create_dir_all(&self.directory)?;
        for version in 1..FORMAT_VERSION {
            let _ = fs::remove_file(self.get_path(segment).with_extension(format!("v{version}")));
        }
        let result = fs::write(&temporary_path, bytes)
            .and_then(|()| fs::rename(&temporary_path, self.get_path(segment)));
        result.inspect_err(|_| drop(fs::remove_file(&temporary_path)))
    }

    fn get_path(&self, segment: u64) -> PathBuf {
        self.directory
            .join(format!("{segment:08}.v{FORMAT_VERSION}"))
    }
}

#[derive(Default)]
struct SegmentBuilder {
    /// Each encoded entry with the bit mask of its buckets.
    entries: Vec<(Vec<u8>, u64)>,
    byte_count: usize,
}

/// Earlier rules are replayed by item, and postings by site.
fn compute_mask(operation: &[u8], rules_version: u32) -> u64 {
    let mut mask = 0;
    let mut add_name = |name| mask |= 1 << compute_bucket(name);
    let is_complete = match (rules_version < RULES_VERSION).then(|| get_card_scope(operation)) {
        Some(CardScope::AllItems) => false,
        Some(CardScope::Items(items)) => {
            items.into_iter().for_each(add_name);
            true
        }
        None => visit_stock_keys(operation, &mut |key| add_name(key.site)),
    };
    if is_complete {
        mask
    } else {
        1 << SHARED_BUCKET
    }
}

impl SegmentBuilder {
    fn push_entry(&mut self, entry: &CardEntry<'_>, rules_version: u32) {
        let mut mask = compute_mask(entry.operation, rules_version);
        if mask.count_ones() as usize > MAX_COPY_COUNT {
            mask = 1 << SHARED_BUCKET;
        }
        self.byte_count = self
            .byte_count
            .saturating_add(entry.operation.len() * mask.count_ones() as usize);
        if mask != 0 && self.byte_count <= MAX_SEGMENT_BYTES {
            self.entries.push((codec::encode(entry), mask));
        }
    }

    fn encode_file(&self) -> io::Result<Vec<u8>> {
        if self.byte_count > MAX_SEGMENT_BYTES {
            return Ok(Vec::new());
        }
        let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?;
        compressor.include_checksum(true)?;
        let mut bytes = vec![0; HEADER_BYTES];
        for index in 0..=SHARED_BUCKET {
            let entries = self
                .entries
                .iter()
                .filter(|(_, mask)| mask & 1 << index != 0);
            let mut bucket = codec::encode(&(index as u8, entries.clone().count() as u64));
            entries.for_each(|(entry, _)| bucket.extend(entry));
            let offset = (bytes.len() as u64).to_le_bytes();
            bytes.as_chunks_mut().0[index] = offset;
            bytes.extend(compressor.compress(&bucket)?);
        }
        Ok(bytes)
    }
}

fn compute_bucket(name: &[u8]) -> usize {
    (xxhash_rust::xxh3::xxh3_64(name) % NAMED_BUCKET_COUNT as u64) as usize
}

fn read_buckets(file: &mut File, indexes: BTreeSet<usize>) -> io::Result<Vec<Vec<u8>>> {
    let mut header = [0; HEADER_BYTES];
    file.read_exact(&mut header)?;
    let mut buckets = Vec::new();
    for index in indexes {
        file.seek(SeekFrom::Start(u64::from_le_bytes(
            header.as_chunks().0[index],
        )))?;
        let mut bytes = Vec::new();
        zstd::Decoder::with_buffer(io::BufReader::new(&*file))?
            .single_frame()
            .read_to_end(&mut bytes)?;
        if bytes.first() != Some(&(index as u8)) {
            return Err(io::Error::other(format!(
                "the offset of bucket {index} leads to another bucket"
            )));
        }
        buckets.push(bytes);
    }
    Ok(buckets)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_segment_above_the_byte_limit_has_an_empty_file_that_reads_keep() {
        let operation = serde_json::json!({"type": "stock.receive", "site": "a", "item": "rice", "quantity": 1, "note": "n".repeat(1024)});
        let operation = crate::parse_operation(operation.to_string().as_bytes()).unwrap();
        let mut builder = SegmentBuilder::default();
        for position in 0..SEGMENT_LENGTH {
            builder.push_entry(
                &CardEntry {
                    position,
                    writer: PublicKey::default(),
                    id: EntryId {
                        log: Default::default(),
                        index: position,
                    },
                    timestamp_ms: 0,
                    checkpoint_index: 0,
                    checkpoint_count: 0,
                    is_applied_by_writer: true,
                    outcome: OutcomeCode::default(),
                    operation: &operation,
                },
                RULES_VERSION,
            );
        }
        assert!(builder.entries.len() * operation.len() <= MAX_SEGMENT_BYTES);
        let directory = tempfile::tempdir().unwrap();
        let index = CardIndex {
            directory: directory.path().into(),
        };
        fs::write(index.get_path(0), builder.encode_file().unwrap()).unwrap();
        assert!(index.read_segment(0, &[b"a".to_vec()]).is_none());
        assert!(index.has_segment(0));
    }
}
