//! A site's inflow counters, which replace the revisions of its untracked stock rows.

use kumo_log::DecodeError;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::StockKey;

/// The rows of each site that get a revision at their first inflow. The others get one at their first
/// count or conflict. A revision in every row would add too much to a snapshot: see
/// `journal/ledger/ledger-rules-2.md`.
const TRACKED_ROWS_PER_SITE: u16 = 256;
/// An unseen inflow requests a recount only of the untracked rows in its hash bucket.
const BUCKET_COUNT: usize = 32;

/// Little-endian counters: the rows that an inflow made tracked, then the later inflows into each bucket.
pub struct Inflows([[u8; 2]; 1 + BUCKET_COUNT]);

impl Default for Inflows {
    fn default() -> Self {
        Self([[0; 2]; _])
    }
}

impl Inflows {
    pub fn decode(value: &[u8]) -> Result<Self, DecodeError> {
        let mut inflows = Self::default();
        let bytes = inflows.0.as_flattened_mut().get_mut(..value.len());
        (bytes.ok_or(DecodeError::Invalid("inflow counters"))?).copy_from_slice(value);
        Ok(inflows)
    }

    /// Returns the counters without the trailing zero bytes.
    pub fn encode(&self) -> &[u8] {
        let bytes = self.0.as_flattened();
        let last_index = bytes.iter().rposition(|&byte| byte != 0);
        &bytes[..=last_index.unwrap_or_default()]
    }

    /// Counts an inflow into `stock`, and returns whether that makes its row tracked.
    ///
    /// Buckets include tracked rows, because `is_tracked` depends on the merge order.
    pub fn add_inflow(&mut self, stock: &StockKey<'_>, is_tracked: bool) -> bool {
        let index = match u16::from_le_bytes(self.0[0]) < TRACKED_ROWS_PER_SITE {
            true if is_tracked => return false,
            true => 0,
            false => compute_bucket_index(stock),
        };
        self.0[index] = u16::from_le_bytes(self.0[index])
            .wrapping_add(1)
            .to_le_bytes();
        index == 0
    }

    /// Returns the number of inflows into the bucket of `stock`, modulo 2^16.
    pub fn get_inflow_count(&self, stock: &StockKey<'_>) -> u64 {
        u16::from_le_bytes(self.0[compute_bucket_index(stock)]).into()
    }
}

fn compute_bucket_index(stock: &StockKey<'_>) -> usize {
    1 + (xxh3_64_with_seed(stock.lot, xxh3_64(stock.item)) % BUCKET_COUNT as u64) as usize
}
