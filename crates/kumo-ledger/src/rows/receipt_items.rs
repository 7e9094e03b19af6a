//! The items of a name's last receipts, which show that a missed receipt was that of other goods.

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A receipt with more lines stores no items.
const MAX_LINE_COUNT: usize = 16;
/// A row forgets the items of older receipts.
const MAX_RECEIPT_COUNT: u64 = 64;

/// For each receipt, oldest first, the byte 0 and a non-zero hash of each item and lot. A receipt without any may have every item.
#[derive(Clone, Default)]
pub(crate) struct ReceiptItems(pub(super) SmallVec<[u8; 16]>);

fn hash_item([item, lot]: [&[u8]; 2]) -> u8 {
    1 + (xxh3_64_with_seed(item, xxh3_64_with_seed(lot, 0)) % u64::from(u8::MAX)) as u8
}

impl ReceiptItems {
    /// Appends a receipt of `items`, and keeps only the last `receipt_count` receipts.
    #[inline]
    pub fn push_receipt<'a>(
        &mut self,
        items: impl ExactSizeIterator<Item = [&'a [u8]; 2]>,
        receipt_count: u64,
    ) {
        self.0.push(0);
        if items.len() <= MAX_LINE_COUNT {
            self.0.extend(items.map(hash_item));
        }
        let receipts = self
            .0
            .rsplit(|&byte| byte == 0)
            .take(receipt_count.min(MAX_RECEIPT_COUNT) as usize);
        let mut start = self
            .0
            .len()
            .saturating_sub(receipts.map(|hashes| hashes.len() + 1).sum());
        while start < self.0.len() && self.0.get(start + 1).is_none_or(|&byte| byte == 0) {
            start += 1;
        }
        self.0.drain(..start);
    }

    /// Returns how many of the last `receipt_count` receipts are known to have none of `items`.
    pub fn count_disjoint_receipts<'a>(
        &self,
        items: impl Iterator<Item = [&'a [u8]; 2]>,
        receipt_count: u64,
    ) -> u64 {
        let own_hashes = std::collections::BTreeSet::from_iter(items.map(hash_item));
        let receipts = self
            .0
            .rsplit(|&byte| byte == 0)
            .take(receipt_count as usize);
        let is_disjoint = |hashes: &&[u8]| {
            !hashes.is_empty() && !hashes.iter().any(|hash| own_hashes.contains(hash))
        };
        receipts.filter(is_disjoint).count() as u64
    }
}
