//! Inserts new entries into the order of the loose segment.
//!
//! No old entry depends on a new one, so old entries keep their relative order. The new order is a
//! merge of the old one with the new entries, and loads no old entry.

use hashbrown::HashMap;
use kumo_log::Entry;

use super::ItemList;
use crate::{
    LoadError, LogSlot, TailSnapshot,
    merge::{EntrySource, LogRange, Merger, SortKey},
    window::WindowLoader,
};

/// The new entries that depend on no other new entry. One of them is the first to be inserted.
#[derive(Default)]
struct Roots {
    count: usize,
    min_timestamp_ms: i64,
    /// For each slot, the length that a root depends on, with the root's number.
    dependencies: HashMap<u32, Vec<(u64, usize)>>,
}

/// Inserts the entries of `new_ranges`, whose keys are slots, into `order`, which has all other loose
/// entries of `snapshot`. Returns the offset of the first new one.
pub(super) fn insert_entries(
    order: &mut ItemList,
    snapshot: &TailSnapshot,
    new_ranges: &[LogRange],
) -> Result<u64, LoadError> {
    if new_ranges.is_empty() {
        return Ok(order.len());
    }
    let mut loader = WindowLoader::new(snapshot);
    let mut ranges: HashMap<_, _> = new_ranges.iter().map(|range| (range.key, *range)).collect();
    let mut chunk_index = order.chunk_count();
    if chunk_index > 0 {
        let roots = find_roots(snapshot, new_ranges, &ranges, &mut loader)?;
        chunk_index = rewind_order(order, snapshot, roots, &mut ranges);
    }
    let mut remaining_count: u64 = new_ranges.iter().map(|range| range.end - range.start).sum();
    let mut merger = Merger::new(ranges.into_values().collect(), &mut loader)?;
    let mut cursor_indexes = vec![0; snapshot.slot_count()];
    for (cursor_index, key) in merger.iter_keys().enumerate() {
        cursor_indexes[key as usize] = cursor_index;
    }

    let mut first_offset = None;
    for chunk in order.split_off_chunks(chunk_index) {
        if remaining_count == 0 {
            order.push_chunk(chunk);
            continue;
        }
        for old_item in chunk.iter() {
            let cursor_index = cursor_indexes[old_item.key as usize];
            let old_key = SortKey::new(old_item.timestamp_ms, cursor_index);
            while merger.peek_key().is_some_and(|key| key < old_key)
                && let Some(item) = merger.emit_next(&mut loader)?
            {
                first_offset.get_or_insert(order.len());
                order.push(item);
                remaining_count -= 1;
            }
            order.push(old_item);
            merger.mark_emitted(cursor_index, &mut loader)?;
        }
    }
    let first_offset = first_offset.unwrap_or(order.len());
    while let Some(item) = merger.emit_next(&mut loader)? {
        order.push(item);
    }
    Ok(first_offset)
}

fn find_roots(
    snapshot: &TailSnapshot,
    new_ranges: &[LogRange],
    ranges_by_key: &HashMap<u32, LogRange>,
    loader: &mut WindowLoader,
) -> Result<Roots, LoadError> {
    let mut roots = Roots {
        min_timestamp_ms: i64::MAX,
        ..Roots::default()
    };
    for range in new_ranges {
        let bytes = loader.load_bytes(range.key, range.start)?;
        let entry = Entry::parse(bytes).expect("`Entries` holds valid entries only");
        let find_key = |log| Some(snapshot.find_slot(&log)?.0);
        let heads = entry
            .heads
            .filter_map(|head| Some((find_key(head.log)?, head.length)));
        let dependencies: Vec<_> = heads.chain([(range.key, range.start)]).collect();
        let is_new = |(key, length): &(u32, u64)| {
            ranges_by_key
                .get(key)
                .is_some_and(|range| *length > range.start)
        };
        if dependencies.iter().any(is_new) {
            continue;
        }
        for (key, length) in dependencies {
            let lengths = roots.dependencies.entry(key).or_default();
            lengths.push((length, roots.count));
        }
        roots.count += 1;
        roots.min_timestamp_ms = roots.min_timestamp_ms.min(entry.timestamp_ms);
    }
    Ok(roots)
}

/// Returns the first chunk that a new entry can be in, and adds the logs of the chunks from there on
/// to `ranges`.
///
/// A root follows its last dependency, and every entry before the first with a timestamp as great.
fn rewind_order(
    order: &ItemList,
    snapshot: &TailSnapshot,
    mut roots: Roots,
    ranges: &mut HashMap<u32, LogRange>,
) -> usize {
    let min_chunk_index = order
        .iter_chunks()
        .take_while(|chunk| chunk.max_timestamp_ms() < roots.min_timestamp_ms)
        .count();
    let mut chunk_index = order.chunk_count();
    let mut first_indexes = vec![u64::MAX; snapshot.slot_count()];
    let mut is_root_placed = vec![false; roots.count];
    for chunk in order.iter_chunks().rev() {
        if chunk_index == min_chunk_index || !is_root_placed.contains(&false) {
            break;
        }
        chunk_index -= 1;
        for item in chunk.iter() {
            let first_index = &mut first_indexes[item.key as usize];
            *first_index = item.index.min(*first_index);
        }
        roots.dependencies.retain(|key, lengths| {
            for (_, root) in
                lengths.extract_if(.., |(length, _)| first_indexes[*key as usize] < *length)
            {
                is_root_placed[root] = true;
            }
            !lengths.is_empty()
        });
    }
    for (key, first_index) in (0..).zip(first_indexes) {
        if first_index != u64::MAX {
            let tail = snapshot.get_tail(LogSlot(key));
            let range = LogRange::new(tail.id, key, tail.lengths.held, tail.lengths.held);
            ranges.entry(key).or_insert(range).emitted = first_index;
        }
    }
    chunk_index
}
