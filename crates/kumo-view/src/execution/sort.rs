//! Sorts byte-string keys eight bytes at a time.
//!
//! Keys share long prefixes, so a comparison sort over the bytes would spend its time in `memcmp` and
//! cache misses. This one sorts integers, and loads the next eight bytes only of the keys that tie.

use kumo_store::view_store::compare_keys;

/// Below this many items, comparing whole keys is faster than loading their chunks.
const MIN_CHUNKED_ITEMS: usize = 8;

/// An item, and eight bytes of its key.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
pub(super) struct ChunkedItem {
    chunk: u64,
    pub item: u32,
}

/// Sorts `items` by `get_key`. `prefetch(list, index)` is called before the key of `list[index]` is read.
pub(super) fn sort_by_key_bytes<'a>(
    items: &mut [u32],
    get_key: impl Fn(u32) -> &'a [u8],
    prefetch: impl Fn(&[ChunkedItem], usize),
) {
    let compare_items = |left, right| compare_keys(get_key(left), get_key(right));
    if items.len() < MIN_CHUNKED_ITEMS {
        return items.sort_unstable_by(|&left, &right| compare_items(left, right));
    }
    let mut list: Vec<_> = (items.iter().map(|&item| ChunkedItem { chunk: 0, item })).collect();
    // Groups are sorted from first to last, so that prefetches past the end of one serve the next.
    let mut pending = vec![(0..list.len(), 0)];
    while let Some((range, depth)) = pending.pop() {
        let mut has_bytes = false;
        if range.len() >= MIN_CHUNKED_ITEMS {
            for index in range.clone() {
                prefetch(&list, index);
                let key = get_key(list[index].item);
                has_bytes |= key.len() > depth;
                list[index].chunk = read_chunk(key, depth);
            }
        }
        let group = &mut list[range.clone()];
        if !has_bytes {
            group.sort_unstable_by(|left, right| compare_items(left.item, right.item));
            continue;
        }
        group.sort_unstable_by_key(|item| item.chunk);
        let mut end = range.end;
        for tie in group.chunk_by(|a, b| a.chunk == b.chunk).rev() {
            if tie.len() > 1 {
                pending.push((end - tie.len()..end, depth + 8));
            }
            end -= tie.len();
        }
    }
    for (item, sorted) in items.iter_mut().zip(list) {
        *item = sorted.item;
    }
}

/// The eight bytes of `key` from `depth` on as a big-endian integer, padded with zeros.
#[inline]
fn read_chunk(key: &[u8], depth: usize) -> u64 {
    let rest = key.get(depth..).unwrap_or_default();
    match (rest.first_chunk(), key.last_chunk()) {
        (Some(chunk), _) => u64::from_be_bytes(*chunk),
        _ if rest.is_empty() => 0,
        (None, Some(last)) => u64::from_be_bytes(*last) << (64 - 8 * rest.len()),
        (None, None) => {
            let value = rest
                .iter()
                .fold(0, |value, &byte| value << 8 | u64::from(byte));
            value << (64 - 8 * rest.len())
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn sorts_like_byte_comparison(
            keys in prop::collection::vec((0..24_usize, prop::collection::vec(0..3_u8, 0..12)), 0..200),
        ) {
            let pad_key = |(zeros, suffix): (usize, Vec<u8>)| [vec![0; zeros], suffix].concat();
            let mut keys: Vec<_> = keys.into_iter().map(pad_key).collect();
            let mut items: Vec<u32> = (0..keys.len() as u32).collect();
            sort_by_key_bytes(&mut items, |item| &keys[item as usize], |_, _| ());
            let actual: Vec<_> = items.iter().map(|&item| keys[item as usize].clone()).collect();
            keys.sort();
            prop_assert_eq!(actual, keys);
        }
    }
}
