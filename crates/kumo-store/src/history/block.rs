//! A history block: consecutive small checkpoints, without the fields that their entries determine.
//!
//! The entries of all checkpoints share one pack. Log hashes, pack hashes and parent hashes are computed again when a
//! checkpoint is read, so its hash is unchanged. See `journal/storage/history-compaction.md`.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use kumo_chain::{Certificate, Checkpoint, Cut, Effect, LogUpdate};
use kumo_log::{Entries, Hash, LogHeader, LogId, SignedHead, Slice, codec, extend_chain, pack};
use serde::{Deserialize, Serialize};

use super::HistoryRecord;

/// Every checkpoint at a multiple of this offset has its parent hash stored, so a read rebuilds at most this many.
const GROUP_LENGTH: usize = 32;
/// The largest encoded [`Outline`].
const MAX_OUTLINE_BYTES: usize = 32 << 20;

/// All of a block but its entries. Each column compresses better than rows would.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Outline {
    first_index: u64,
    first_position: u64,
    /// The parent hash of each group's first checkpoint.
    parents: Vec<Hash>,
    /// For each slice of the pack, the hash and the header in the first update of its log.
    first_updates: Vec<(Hash, Option<LogHeader>)>,
    /// For each checkpoint, the number of its log updates.
    update_counts: Vec<u32>,
    /// For each update, the index of its slice minus that of the checkpoint's previous update.
    slice_deltas: Vec<u32>,
    /// For each update, the number of its entries.
    entry_counts: Vec<u32>,
    /// By the checkpoint's offset in the block.
    rare_fields: BTreeMap<usize, RareFields>,
}

/// The fields of a record that are usually empty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct RareFields {
    inner_cuts: Vec<Cut>,
    effects: Vec<Effect>,
    certificate: Option<Certificate>,
    audit_signatures: Vec<SignedHead>,
}

/// One log's part of one checkpoint.
#[derive(Debug)]
struct Update {
    slice_index: usize,
    /// The offsets of its entries in that slice.
    offsets: Range<usize>,
}

/// The chain hashes that are known in one slice, each with the offset that it precedes.
#[derive(Clone, Copy, Debug)]
struct ChainCursor {
    first: (usize, Hash),
    last: (usize, Hash),
}

impl ChainCursor {
    /// Returns the chain hash before the offset `end` of `entries`, which is at least that of `first`.
    fn compute_hash(&mut self, entries: &Entries, end: usize) -> Hash {
        let (start, hash) = if self.last.0 <= end {
            self.last
        } else {
            self.first
        };
        self.last = (end, extend_chain(hash, &entries.slice(start..end)));
        self.last.1
    }
}

/// A decoded block.
#[derive(Debug)]
pub(super) struct Block {
    outline: Outline,
    slices: Vec<Slice>,
    cursors: Vec<ChainCursor>,
    updates: Vec<Update>,
    /// For each checkpoint, its indexes in `updates` and its confirmed length.
    checkpoints: Vec<(Range<usize>, u64)>,
    /// The first records of the group that was read last.
    group: Vec<HistoryRecord>,
}

/// Encodes consecutive `records`, whose decoded packs are `slices`. Returns `None` if decoding would not give the same
/// checkpoints, as for a pack that is not in the canonical encoding.
pub(super) fn encode_block(records: &[HistoryRecord], slices: &[Vec<Slice>]) -> Option<Vec<u8>> {
    let first = &records.first()?.checkpoint;
    let first_entry_count: usize = slices[0].iter().map(|slice| slice.entries.len()).sum();
    let mut logs = BTreeMap::<LogId, (&LogUpdate, u64, Vec<Entries>)>::new();
    for (record, slices) in records.iter().zip(slices) {
        for (update, slice) in record.checkpoint.logs.iter().zip(slices) {
            let (.., parts) = (logs.entry(slice.log)).or_insert((update, slice.start, Vec::new()));
            parts.push(slice.entries.clone());
        }
    }
    let joined_slices = Vec::from_iter(logs.iter().map(|(log, (_, start, parts))| Slice {
        log: *log,
        start: *start,
        entries: Entries::concatenate(parts),
    }));
    let mut outline = Outline {
        first_index: first.index,
        first_position: first
            .confirmed_length
            .checked_sub(first_entry_count as u64)?,
        parents: (records.iter().step_by(GROUP_LENGTH))
            .map(|record| record.checkpoint.parent)
            .collect(),
        first_updates: (logs.values())
            .map(|(update, ..)| (update.hash, update.header))
            .collect(),
        ..Outline::default()
    };
    for (offset, (record, slices)) in records.iter().zip(slices).enumerate() {
        outline.update_counts.push(slices.len() as u32);
        let mut previous_index = 0;
        for slice in slices {
            let slice_index = joined_slices.partition_point(|other| other.log < slice.log) as u32;
            outline
                .slice_deltas
                .push(slice_index.checked_sub(previous_index)?);
            outline.entry_counts.push(slice.entries.len() as u32);
            previous_index = slice_index;
        }
        let fields = RareFields {
            inner_cuts: record.checkpoint.inner_cuts.clone(),
            effects: record.checkpoint.effects.clone(),
            certificate: record.certificate.clone(),
            audit_signatures: record.audit_signatures.clone(),
        };
        if fields != RareFields::default() {
            outline.rare_fields.insert(offset, fields);
        }
    }
    let outline = zstd::bulk::compress(&codec::encode(&outline), 0).ok()?;
    let mut bytes = codec::encode(&Bytes::from(outline));
    bytes.extend_from_slice(&pack::encode(&joined_slices).bytes);

    let mut block = Block::decode(&bytes)?;
    let is_restored = |HistoryRecord { checkpoint, .. }: &HistoryRecord| {
        (block.read_record(checkpoint.index)).is_some_and(|record| record.checkpoint == *checkpoint)
    };
    records.iter().all(is_restored).then_some(bytes)
}

/// Returns the outline of the block in `bytes`, and its pack.
fn decode_outline(bytes: &[u8]) -> Option<(Outline, &[u8])> {
    let (outline, pack) = codec::decode_prefix::<Bytes>("history block", bytes).ok()?;
    let outline = zstd::bulk::decompress(&outline, MAX_OUTLINE_BYTES).ok()?;
    Some((codec::decode("history block", &outline).ok()?, pack))
}

/// Lists the index and the confirmed length of each checkpoint of the block in `bytes`. It decodes no entry.
pub(super) fn list_lengths(bytes: &[u8]) -> Option<Vec<(u64, u64)>> {
    let (outline, _) = decode_outline(bytes)?;
    let checkpoints = outline.list_checkpoints()?.into_iter().zip(0..);
    checkpoints
        .map(|((_, length), offset)| Some((outline.first_index.checked_add(offset)?, length)))
        .collect()
}

impl Outline {
    /// Lists the indexes of each checkpoint's updates, and its confirmed length.
    fn list_checkpoints(&self) -> Option<Vec<(Range<usize>, u64)>> {
        let (mut indexes, mut confirmed_length) = (0..0_usize, self.first_position);
        let locate_checkpoint = |update_count: &u32| {
            indexes = indexes.end..indexes.end.checked_add(*update_count as usize)?;
            for entry_count in self.entry_counts.get(indexes.clone())? {
                confirmed_length = confirmed_length.checked_add(u64::from(*entry_count))?;
            }
            Some((indexes.clone(), confirmed_length))
        };
        self.update_counts.iter().map(locate_checkpoint).collect()
    }
}

impl Block {
    /// Returns `None` if `bytes` are invalid.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (outline, pack) = decode_outline(bytes)?;
        let slices = pack::decode(pack).ok()?;
        let mut cursors =
            Vec::from_iter(outline.first_updates.iter().map(|(hash, _)| ChainCursor {
                first: (0, *hash),
                last: (usize::MAX, *hash),
            }));
        let mut ends = vec![0; cursors.len()];
        let (mut updates, checkpoints) = (Vec::new(), outline.list_checkpoints()?);
        for (update_indexes, _) in &checkpoints {
            let mut slice_index = 0_usize;
            for index in update_indexes.clone() {
                let (&slice_delta, entry_count) = (
                    outline.slice_deltas.get(index)?,
                    outline.entry_counts[index],
                );
                slice_index = slice_index.checked_add(slice_delta as usize)?;
                let entries = &slices.get(slice_index)?.entries;
                let end = ends.get_mut(slice_index)?;
                if !(1..=entries.len() - *end).contains(&(entry_count as usize)) {
                    return None;
                }
                let offsets = *end..*end + entry_count as usize;
                if offsets.start == 0 {
                    cursors[slice_index].first.0 = offsets.end;
                }
                *end = offsets.end;
                updates.push(Update {
                    slice_index,
                    offsets,
                });
            }
        }
        Some(Self {
            outline,
            slices,
            cursors,
            updates,
            checkpoints,
            group: Vec::new(),
        })
    }

    /// Returns `None` if the block has no checkpoint at `index`.
    pub fn read_record(&mut self, index: u64) -> Option<&HistoryRecord> {
        let offset = usize::try_from(index.checked_sub(self.outline.first_index)?).ok()?;
        let (group_index, group_offset) = (offset / GROUP_LENGTH, offset % GROUP_LENGTH);
        let first_index = index - group_offset as u64;
        if (self.group.first()).is_some_and(|first| first.checkpoint.index != first_index) {
            self.group.clear();
        }
        while self.group.len() <= group_offset {
            let parent = match self.group.last() {
                Some(previous) => previous.checkpoint.compute_hash(),
                None => *self.outline.parents.get(group_index)?,
            };
            let record = self.build_record(offset - group_offset + self.group.len(), parent)?;
            self.group.push(record);
        }
        self.group.get(group_offset)
    }

    fn build_record(&mut self, offset: usize, parent: Hash) -> Option<HistoryRecord> {
        let (update_indexes, confirmed_length) = self.checkpoints.get(offset)?.clone();
        let build_update = |Update {
                                slice_index,
                                offsets,
                            }: &Update| {
            let joined = &self.slices[*slice_index];
            let slice = joined
                .intersect(joined.start + offsets.start as u64..joined.start + offsets.end as u64);
            let (_, header) = self.outline.first_updates[*slice_index];
            let update = LogUpdate {
                log: slice.log,
                length: slice.end(),
                hash: self.cursors[*slice_index].compute_hash(&joined.entries, offsets.end),
                header: header.filter(|_| offsets.start == 0),
            };
            (update, slice)
        };
        let (logs, slices): (_, Vec<_>) = self.updates[update_indexes]
            .iter()
            .map(build_update)
            .unzip();
        let pack = pack::encode(&slices);
        let fields = self
            .outline
            .rare_fields
            .get(&offset)
            .cloned()
            .unwrap_or_default();
        Some(HistoryRecord {
            checkpoint: Checkpoint {
                index: self.outline.first_index + offset as u64,
                parent,
                confirmed_length,
                logs,
                inner_cuts: fields.inner_cuts,
                pack_hash: pack.hash,
                effects: fields.effects,
            },
            pack: pack.bytes,
            certificate: fields.certificate,
            audit_signatures: fields.audit_signatures,
        })
    }
}
