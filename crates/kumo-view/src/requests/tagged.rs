//! Keys that a client chose. The view keeps a fingerprint of each member's newest requests.
//!
//! A request is **complete** if its writer saw all earlier ones of its member. Only complete requests displace
//! fingerprints, so an entry that missed a displaced request has also missed a whole window.

use kumo_log::{
    PublicKey,
    codec::{self, write_varint},
};

use super::{
    Attempt, BLOCK_LENGTH, encode_member_key, ranges, read_integer,
    wide::{self, KEY_HASH_BYTES, WideTag},
};
use crate::{
    KeyList, Slot, Transaction,
    rows::{FINGERPRINT_PREFIX, REQUEST_COUNT_PREFIX},
};

/// A view remembers a request with a client's key until its member has made this many more.
pub const REQUEST_WINDOW_LENGTH: u64 = 256;
/// Added to a request's `observed_count`, it makes undecidable a write that may repeat an entry without a request.
pub const UNTAGGED_COUNT_OFFSET: u64 = 1 << 40;
/// A member's fingerprints are in this many rows, so that a request copies only a few.
const BUCKET_COUNT: u32 = 32;
/// A larger row loses its oldest fingerprint. That takes about 90,000 consecutive incomplete requests.
const MAX_BUCKET_BYTES: usize = 32 << 10;

pub(super) struct TaggedRequest {
    /// The entry's tag, plus the number of its block in the write.
    tag: u32,
    /// Its lowest bit says whether the others are from a hash of the operation. A wide tag has its block's number here.
    extension: u16,
    /// Only a wide tag has it.
    key_hash: Option<[u8; KEY_HASH_BYTES]>,
    /// The operation's index in its block.
    pub offset: u64,
    observed_count: u64,
    /// Whether the operation carries the request, which its writer has then not counted.
    pub is_attached: bool,
}

/// One block of a request's operations.
struct Block<'a> {
    tag: u32,
    extension: u16,
    key_hash: Option<[u8; KEY_HASH_BYTES]>,
    /// The number of complete requests at its last attempt.
    complete_count: u64,
    /// The [`ranges`] of the offsets that have been counted.
    offsets: &'a [u8],
}

impl TaggedRequest {
    pub fn from_short_tag(tag: u32, operation_hash: u64, observed_count: u64) -> Self {
        Self {
            tag,
            extension: operation_hash as u16 | 1,
            key_hash: None,
            offset: 0,
            observed_count,
            is_attached: false,
        }
    }

    pub fn from_long_tag(tag: u64, index: u64, observed_count: u64) -> Self {
        // The first operation is a block of its own, since it may have a short tag.
        Self {
            tag: tag.wrapping_add(index.div_ceil(BLOCK_LENGTH)) as u32,
            extension: (tag >> 32) as u16 & !1,
            key_hash: None,
            offset: index.saturating_sub(1) % BLOCK_LENGTH,
            is_attached: false,
            observed_count,
        }
    }

    pub fn from_wide_tag(wide: WideTag, index: u64, observed_count: u64) -> Self {
        Self {
            extension: index.div_ceil(BLOCK_LENGTH) as u16,
            key_hash: Some(wide.key_hash),
            ..Self::from_long_tag(wide.tag.into(), index, observed_count)
        }
    }

    pub fn to_fingerprint(&self) -> super::Fingerprint {
        super::Fingerprint(self.tag.to_le_bytes(), self.extension.to_le_bytes())
    }

    pub fn declare_keys(&self, member: &PublicKey, keys: &mut KeyList) {
        keys.push(&encode_count_key(member));
        keys.push(&encode_bucket_key(member, self.tag));
    }

    fn count_missed_requests(&self, request_count: u64) -> u64 {
        match self.key_hash {
            Some(_) => wide::count_missed_requests(request_count, self.observed_count),
            None => request_count.abs_diff(self.observed_count),
        }
    }

    pub fn classify_attempt(
        &self,
        member: &PublicKey,
        rows: &mut impl Transaction,
        [count_slot, bucket_slot]: [Slot; 2],
    ) -> Attempt {
        let (request_count, _) = decode_counts(rows.get(count_slot));
        let missed_count = self.count_missed_requests(request_count);
        let mut attempt = match missed_count {
            ..=REQUEST_WINDOW_LENGTH => Attempt::First,
            _ => Attempt::Undecidable,
        };
        for other in iter_blocks(rows.get(bucket_slot)).filter(|other| other.tag == self.tag) {
            if self.matches_fingerprint(&other) {
                if ranges::contains_value(other.offsets, self.offset) {
                    return Attempt::Duplicate;
                }
            } else if self.key_hash.is_some() != other.key_hash.is_some() {
                // A narrow and a wide tag share 32 bits, which prove no retry.
                attempt = Attempt::Conflicting;
            } else if self.key_hash.is_none() && attempt == Attempt::First {
                // Another rules version may hash the same request differently.
                attempt = Attempt::Undecidable;
            }
        }
        // A writer that has records of all requests has refused another body by itself.
        match missed_count > 0 && self.has_other_body(member, rows) {
            true => Attempt::Conflicting,
            false => attempt,
        }
    }

    fn has_other_body(&self, member: &PublicKey, rows: &mut impl Transaction) -> bool {
        let own_tag = self.tag.wrapping_sub(self.extension.into());
        self.key_hash.is_some_and(|key_hash| {
            iter_bucket_keys(member).any(|key| {
                let slot = rows.resolve_key(&key);
                iter_body_tags(rows.get(slot), key_hash).any(|tag| tag != own_tag)
            })
        })
    }

    pub fn record_attempt(
        &self,
        is_counted: bool,
        rows: &mut impl Transaction,
        [count_slot, bucket_slot]: [Slot; 2],
        value: &mut Vec<u8>,
    ) {
        let (request_count, mut complete_count) = decode_counts(rows.get(count_slot));
        if self.offset == 0 && !self.is_attached {
            complete_count += u64::from(self.count_missed_requests(request_count) == 0);
            write_varint(value, request_count + 1);
            write_varint(value, complete_count);
            rows.put(count_slot, value);
            value.clear();
        }
        if !is_counted {
            return;
        }
        let (mut old_offsets, mut offsets) = (&[][..], Vec::new());
        let bucket = rows.get(bucket_slot);
        let is_full = bucket.is_some_and(|bucket| bucket.len() > MAX_BUCKET_BYTES);
        for other in iter_blocks(bucket).skip(is_full.into()) {
            if self.matches_fingerprint(&other) {
                old_offsets = other.offsets;
            } else if complete_count < other.complete_count + REQUEST_WINDOW_LENGTH {
                other.write(value);
            }
        }
        ranges::insert_value(old_offsets, self.offset, &mut offsets);
        let block = Block {
            tag: self.tag,
            extension: self.extension,
            key_hash: self.key_hash,
            complete_count,
            offsets: &offsets,
        };
        block.write(value);
        rows.put(bucket_slot, value);
    }

    /// A short and a long tag of one request share only `tag`.
    fn matches_fingerprint(&self, other: &Block<'_>) -> bool {
        let difference = other.extension ^ self.extension;
        (other.tag, other.key_hash) == (self.tag, self.key_hash)
            && (difference == 0 || difference & 1 == 1 && self.key_hash.is_none())
    }
}

/// The offsets of a request with one operation, which a fingerprint omits.
const SINGLE_OFFSET: &[u8] = &[0, 1];

impl Block<'_> {
    fn write(&self, output: &mut Vec<u8>) {
        let has_offsets = self.offsets != SINGLE_OFFSET || self.key_hash.is_some();
        output.extend_from_slice(&self.tag.to_le_bytes());
        output.extend_from_slice(&self.extension.to_le_bytes());
        write_varint(output, self.complete_count << 1 | u64::from(has_offsets));
        if let Some(key_hash) = self.key_hash {
            // No narrow fingerprint has offsets of length 0.
            output.push(0);
            output.extend_from_slice(&key_hash);
        }
        if has_offsets {
            write_varint(output, self.offsets.len() as u64);
            output.extend_from_slice(self.offsets);
        }
    }
}

fn iter_blocks(bucket: Option<&[u8]>) -> impl Iterator<Item = Block<'_>> {
    let mut bucket = bucket.unwrap_or_default();
    std::iter::from_fn(move || {
        let input = &mut bucket;
        let tag = u32::from_le_bytes(codec::read_array(input).ok()?);
        let extension = u16::from_le_bytes(codec::read_array(input).ok()?);
        let header = read_integer(input);
        let (mut length, mut key_hash) = ((header & 1 == 1).then(|| read_integer(input)), None);
        if length == Some(0) {
            key_hash = Some(codec::read_array(input).ok()?);
            length = Some(read_integer(input));
        }
        let offsets = match length {
            Some(length) => codec::read_bytes(input, length).ok()?,
            None => SINGLE_OFFSET,
        };
        Some(Block {
            tag,
            extension,
            key_hash,
            complete_count: header >> 1,
            offsets,
        })
    })
}

/// The tag of each write in `bucket` whose key has `key_hash`.
pub(super) fn iter_body_tags(
    bucket: Option<&[u8]>,
    key_hash: [u8; KEY_HASH_BYTES],
) -> impl Iterator<Item = u32> {
    iter_blocks(bucket)
        .filter(move |block| block.key_hash == Some(key_hash))
        .map(|block| block.tag.wrapping_sub(block.extension.into()))
}

pub(super) fn has_narrow_block(bucket: Option<&[u8]>, tag: u32) -> bool {
    iter_blocks(bucket).any(|block| block.tag == tag && block.key_hash.is_none())
}

pub(super) fn encode_bucket_key(member: &PublicKey, tag: u32) -> [u8; 10] {
    let mut key = [(tag % BUCKET_COUNT) as u8; 10];
    key[..9].copy_from_slice(&encode_member_key(FINGERPRINT_PREFIX, member));
    key
}

pub(super) fn iter_bucket_keys(member: &PublicKey) -> impl Iterator<Item = [u8; 10]> {
    (0..BUCKET_COUNT).map(|tag| encode_bucket_key(member, tag))
}

/// The key of the row that counts the tagged requests of `member`.
pub(crate) fn encode_count_key(member: &PublicKey) -> [u8; 9] {
    encode_member_key(REQUEST_COUNT_PREFIX, member)
}

pub(crate) fn decode_request_count(value: Option<&[u8]>) -> u64 {
    decode_counts(value).0
}

/// Returns the numbers of requests and of complete ones.
fn decode_counts(value: Option<&[u8]>) -> (u64, u64) {
    let mut value = value.unwrap_or_default();
    (read_integer(&mut value), read_integer(&mut value))
}
