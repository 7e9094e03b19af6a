//! Codes consecutive checkpoints as one list of entries, for a link that is too slow for their headers.
//!
//! At the fleet's usual rate, hashes and log ids are nine tenths of a checkpoint. The receiver computes them from its
//! chain, adds the entries that it stores, and verifies the result with the last certificate. See `journal/merge/thin-links.md`.

use std::collections::{BTreeMap, BTreeSet};

use kumo_chain::{Certificate, ChainState, Change, Checkpoint, Cut, Effect, LogUpdate};
use kumo_compress::{EntryDecoder, EntryEncoder};
use kumo_log::{DecodeError, Entries, Hash, LogHeader, LogId, Slice, codec, extend_chain, pack};
use kumo_order::TailSnapshot;
use serde::{Deserialize, Serialize};

use super::{CheckpointItem, MergedCheckpoints, checkpoint_limits::load_bounded_slice};

/// The limits of one message, which bound the time of decoding it. With the omitted entries, those of a pack apply.
const MAX_CODED_ENTRY_BYTES: usize = 5 << 20;
const MAX_CHECKPOINT_COUNT: usize = 4096;
const MAX_LAYOUT_BYTES: usize = 256 << 10;
const COMPRESSION_LEVEL: i32 = 3;
const INVALID_LAYOUT: DecodeError = DecodeError::Invalid("layout of merged checkpoints");

/// What the checkpoints have besides their entries and the values that follow from those.
#[derive(Default, Serialize, Deserialize)]
struct Layout {
    /// For each entry, by log, the checkpoints since the log's previous entry, or since the first checkpoint.
    checkpoint_steps: Vec<u16>,
    /// The entry count of each log that is omitted, and therefore coded as an empty slice.
    omitted_counts: Vec<u32>,
    /// The header of each log that starts here.
    headers: Vec<LogHeader>,
    checkpoints: Vec<(Vec<Cut>, Vec<Effect>, Option<Certificate>)>,
}

/// Encodes `items` as message `stream_index`, without the entries of `omitted_logs`. Returns `None` if they exceed a limit.
pub fn encode_items(
    encoder: &mut EntryEncoder,
    stream_index: u64,
    items: &[CheckpointItem],
    omitted_logs: &BTreeSet<LogId>,
) -> Option<MergedCheckpoints> {
    let (mut layout, mut logs) = (Layout::default(), BTreeMap::<LogId, Vec<_>>::new());
    for (offset, item) in (0..).zip(items) {
        let checkpoint = &item.checkpoint;
        for (slice, update) in pack::decode(&item.pack)
            .ok()?
            .into_iter()
            .zip(&checkpoint.logs)
        {
            logs.entry(slice.log)
                .or_default()
                .push((offset, slice, update.header));
        }
        (layout.checkpoints).push((
            checkpoint.inner_cuts.clone(),
            checkpoint.effects.clone(),
            item.certificate.clone(),
        ));
    }
    let mut slices = Vec::new();
    for parts in logs.into_values() {
        let mut previous_offset = 0;
        for (offset, slice, header) in &parts {
            let steps = slice
                .entries
                .iter_bytes()
                .map(|_| offset - std::mem::replace(&mut previous_offset, *offset));
            layout.checkpoint_steps.extend(steps);
            layout.headers.extend(header);
        }
        let entries = Entries::concatenate(&Vec::from_iter(
            parts.iter().map(|(_, slice, _)| slice.entries.clone()),
        ));
        slices.push(Slice {
            entries,
            ..parts[0].1
        });
    }
    let total_bytes = count_entry_bytes(&slices);
    for slice in (slices.iter_mut()).filter(|slice| omitted_logs.contains(&slice.log)) {
        layout.omitted_counts.push(slice.entries.len() as u32);
        *slice = slice.intersect(0..0);
    }
    let (first, layout_bytes) = (&items.first()?.checkpoint, codec::encode(&layout));
    if count_entry_bytes(&slices) > MAX_CODED_ENTRY_BYTES
        || total_bytes > pack::MAX_PACK_BYTES
        || layout.checkpoint_steps.len() > pack::MAX_PACK_ENTRIES
        || items.len() > MAX_CHECKPOINT_COUNT
        || layout_bytes.len() > MAX_LAYOUT_BYTES
    {
        return None;
    }
    Some(MergedCheckpoints {
        stream_index,
        first_index: first.index,
        parent: first.parent,
        layout: zstd::bulk::compress(&layout_bytes, COMPRESSION_LEVEL)
            .ok()?
            .into(),
        entries: encoder.encode_slices(&slices).into(),
    })
}

fn count_entry_bytes(slices: &[Slice]) -> usize {
    slices.iter().map(|slice| slice.entries.byte_count()).sum()
}

/// Returns the checkpoints of `message` that follow the chain of `tail`, or a [placeholder](create_placeholder) unless they lead
/// to the hash in its last certificate. The caller verifies the certificates.
pub fn decode_items(
    decoder: &mut EntryDecoder,
    tail: &TailSnapshot,
    message: &MergedCheckpoints,
) -> Result<Vec<CheckpointItem>, DecodeError> {
    let layout =
        zstd::bulk::decompress(&message.layout, MAX_LAYOUT_BYTES).map_err(|_| INVALID_LAYOUT)?;
    let layout: Layout = codec::decode("layout of merged checkpoints", &layout)?;
    let mut slices = decoder.decode_slices(&message.entries, MAX_CODED_ENTRY_BYTES)?;
    if load_omitted_entries(tail, &layout, &mut slices).is_none() {
        return Ok(vec![create_placeholder(message)]);
    }
    let (chain, slices) = (
        tail.chain(),
        split_slices(&layout, slices).ok_or(INVALID_LAYOUT)?,
    );
    let items =
        (chain.checkpoint_count().checked_sub(message.first_index)).and_then(|stored_count| {
            restore_items(chain, layout, slices, stored_count.try_into().ok()?)
        });
    Ok(items.unwrap_or_else(|| vec![create_placeholder(message)]))
}

/// An item that no stored entries complete. The receiver subscribes again.
pub fn create_placeholder(message: &MergedCheckpoints) -> CheckpointItem {
    CheckpointItem {
        checkpoint: Checkpoint {
            index: message.first_index,
            parent: message.parent,
            confirmed_length: 0,
            logs: Vec::new(),
            inner_cuts: Vec::new(),
            pack_hash: Hash::default(),
            effects: Vec::new(),
        },
        pack: pack::encode(&[]).bytes,
        is_partial: true,
        certificate: None,
    }
}

/// Whether `checkpoint` is that of [`create_placeholder`]. Its hash then says nothing about the sender's chain.
pub fn is_placeholder(checkpoint: &Checkpoint) -> bool {
    checkpoint.confirmed_length == 0
}

/// Fills each empty slice from `tail`. Fails if that lacks the entries, or if `slices` then exceed the bytes of a pack.
fn load_omitted_entries(tail: &TailSnapshot, layout: &Layout, slices: &mut [Slice]) -> Option<()> {
    let mut byte_count = count_entry_bytes(slices);
    let omitted = slices.iter_mut().filter(|slice| slice.entries.is_empty());
    (omitted.zip(&layout.omitted_counts)).try_for_each(|(slice, &count)| {
        let end = slice.start.checked_add(count.into())?;
        *slice = load_bounded_slice(tail, &slice.log, slice.start..end)?;
        byte_count += slice.entries.byte_count();
        (byte_count <= pack::MAX_PACK_BYTES).then_some(())
    })
}

/// Returns the slices of each checkpoint.
fn split_slices(layout: &Layout, slices: Vec<Slice>) -> Option<Vec<Vec<Slice>>> {
    if layout.checkpoints.len() > MAX_CHECKPOINT_COUNT
        || layout.checkpoint_steps.len() > pack::MAX_PACK_ENTRIES
    {
        return None;
    }
    let (mut parts, mut steps) = (
        vec![Vec::new(); layout.checkpoints.len()],
        &layout.checkpoint_steps[..],
    );
    for slice in slices {
        let (mut offset, mut start) = (0, slice.start);
        for run in steps
            .split_off(..slice.entries.len())?
            .chunk_by(|_, step| *step == 0)
        {
            let end = start + run.len() as u64;
            offset += usize::from(run[0]);
            parts.get_mut(offset)?.push(slice.intersect(start..end));
            start = end;
        }
    }
    Some(parts)
}

/// Builds the checkpoints after the first `stored_count`, which `chain` includes.
fn restore_items(
    chain: &ChainState,
    layout: Layout,
    slices: Vec<Vec<Slice>>,
    stored_count: usize,
) -> Option<Vec<CheckpointItem>> {
    let headers = BTreeMap::from_iter(
        (layout.headers.iter()).map(|header| (header.log_id(chain.database()), *header)),
    );
    let (mut items, mut log_hashes) = (Vec::new(), BTreeMap::new());
    let (mut parent, mut confirmed_length) = (chain.last_hash(), chain.confirmed_length());
    for (slices, (inner_cuts, effects, certificate)) in slices
        .into_iter()
        .zip(layout.checkpoints)
        .skip(stored_count)
    {
        for change in effects.iter().flat_map(|effect| &effect.changes) {
            if let Change::RestoreLogs(states) = change {
                let database = chain.database();
                log_hashes.extend(
                    states
                        .iter()
                        .map(|state| (state.header.log_id(database), state.hash)),
                );
            }
        }
        let mut logs = Vec::new();
        for slice in &slices {
            let header = headers
                .get(&slice.log)
                .copied()
                .filter(|_| slice.start == 0);
            let previous_hash = (log_hashes.get(&slice.log).copied())
                .or_else(|| Some(chain.logs().get(&slice.log)?.hash))
                .or_else(|| Some(header?.initial_hash(chain.database())))?;
            let hash = extend_chain(previous_hash, &slice.entries);
            log_hashes.insert(slice.log, hash);
            confirmed_length += slice.entries.len() as u64;
            logs.push(LogUpdate {
                log: slice.log,
                length: slice.end(),
                hash,
                header,
            });
        }
        let (index, pack) = (
            chain.checkpoint_count() + items.len() as u64,
            pack::encode(&slices),
        );
        let checkpoint = Checkpoint {
            index,
            parent,
            confirmed_length,
            logs,
            inner_cuts,
            pack_hash: pack.hash,
            effects,
        };
        parent = checkpoint.compute_hash();
        items.push(CheckpointItem {
            checkpoint,
            pack: pack.bytes,
            is_partial: false,
            certificate,
        });
    }
    (items.last()?.certificate.as_ref()?.vote.hash == parent).then_some(items)
}
