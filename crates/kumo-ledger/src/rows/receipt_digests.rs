//! Checksums of the goods of receipts, with which the precheck recognizes a repetition.

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Set in a stored digest whose receipt is in the period before its row's.
const PREVIOUS_PERIOD_BIT: u32 = 1 << 7;
/// A wide digest takes three bytes as a varint.
const WIDE_DIGEST_BITS: u32 = 21;
/// A row with more wide digests forgets the oldest.
const MAX_DIGEST_COUNT: usize = 512;

/// The checksum of a list of goods, in both stored forms.
#[derive(Clone, Copy)]
pub(crate) struct GoodsDigest {
    /// The form of rules version 5, which is below [`PREVIOUS_PERIOD_BIT`].
    narrow: u32,
    wide: u32,
}

impl GoodsDigest {
    /// Replaces the digests of a first receipt that left nothing of a unique name in transit. Any further one repeats it.
    pub const COMPLETE: Self = Self { narrow: 1, wide: 1 };

    /// `lines` have an item, a lot and a quantity. The result does not depend on their order.
    pub fn from_lines<'a>(lines: impl Iterator<Item = (&'a [u8], &'a [u8], u64)>) -> Self {
        let hashes = lines.map(|(item, lot, quantity)| {
            let goods_hash = xxh3_64_with_seed(lot, xxh3_64_with_seed(item, 0));
            xxh3_64_with_seed(&quantity.to_le_bytes(), goods_hash)
        });
        let sum = hashes.fold(0, u64::wrapping_add);
        let high_bits = (sum >> (u64::BITS - WIDE_DIGEST_BITS)) as u32;
        Self {
            narrow: (sum as u32 % PREVIOUS_PERIOD_BIT).max(Self::COMPLETE.narrow + 1),
            wide: (high_bits | 1 << (WIDE_DIGEST_BITS - 1)) & !PREVIOUS_PERIOD_BIT,
        }
    }

    fn matches(self, stored_digest: u32) -> bool {
        [self.narrow, self.wide].contains(&(stored_digest & !PREVIOUS_PERIOD_BIT))
    }
}

/// The stored digests of a [`ReceiptRow`](super::ReceiptRow).
#[derive(Clone, Default)]
pub(crate) struct ReceiptDigests(pub(super) SmallVec<[u32; 4]>);

impl ReceiptDigests {
    /// `is_wide` selects the form of `digests`.
    #[inline]
    pub fn new(digests: &[GoodsDigest], is_wide: bool) -> Self {
        let select_form = |digest: &GoodsDigest| if is_wide { digest.wide } else { digest.narrow };
        Self(digests.iter().map(select_form).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, digest: GoodsDigest) -> bool {
        self.0.iter().any(|&stored| digest.matches(stored))
    }

    /// Whether each digest has the form of rules version 6, and is not [`GoodsDigest::COMPLETE`].
    pub fn are_all_wide(&self) -> bool {
        self.0
            .iter()
            .all(|digest| digest >> (WIDE_DIGEST_BITS - 1) != 0)
    }

    /// Whether it has one of the digests in `other`.
    #[inline]
    pub fn intersects(&self, other: &Self) -> bool {
        other.0.iter().any(|digest| {
            self.0
                .iter()
                .any(|stored| stored & !PREVIOUS_PERIOD_BIT == *digest)
        })
    }

    pub fn remove(&mut self, digest: GoodsDigest) {
        self.0.retain(|stored| !digest.matches(*stored));
    }

    /// Adds `other`. Rules version 5 stores the digests in descending order, and version 6 oldest first.
    #[inline]
    pub fn insert_all(&mut self, other: &Self, has_rules_6: bool) {
        for &digest in &other.0 {
            if !self.0.contains(&digest) {
                self.0.push(digest);
            }
        }
        match has_rules_6 {
            true => drop(
                self.0
                    .drain(..self.0.len().saturating_sub(MAX_DIGEST_COUNT)),
            ),
            false => self.0.sort_unstable_by(|first, second| second.cmp(first)),
        }
    }

    /// Returns the digests that remain `period_count` periods later.
    #[inline]
    pub(super) fn advance(&self, period_count: i64) -> Self {
        match period_count {
            ..=0 => self.clone(),
            1 => {
                let current = self
                    .0
                    .iter()
                    .filter(|&digest| digest & PREVIOUS_PERIOD_BIT == 0);
                Self(current.map(|digest| digest | PREVIOUS_PERIOD_BIT).collect())
            }
            _ => Self::default(),
        }
    }
}
