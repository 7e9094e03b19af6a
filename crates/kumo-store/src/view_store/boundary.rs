//! What the store keeps in memory about each page: its lowest key, and a Bloom filter of its keys.

use std::sync::Arc;

use lsm_tree::table::filter::standard_bloom::{Builder, StandardBloomFilterReader};

use super::ViewStoreError;
use super::page::finish_page;

/// The first byte of a boundary's value in a base, and in a delta.
const BASE_FORMAT: u8 = 1;
const DELTA_FORMAT: u8 = 2;
/// A base's page of more rows has no filter, so that filters take at most 5% of the pages' size.
const MAX_FILTERED_ROWS: usize = 256;
/// Gives 0.3% false positives. A batch looks for tens of absent keys in each page.
const FILTER_BITS_PER_ROW: f32 = 12.0;

/// Describes a page.
#[derive(Clone)]
pub(super) struct Boundary {
    /// The lowest key that the page may hold.
    pub key: Arc<[u8]>,
    /// Empty if the page has none. Without filters, a batch that creates rows with random names would read
    /// every page of their table.
    filter: Arc<[u8]>,
}

impl Boundary {
    /// Returns the boundary and the stored form of the page with `rows`, none of which sorts before `key`.
    pub fn build_with_page(
        key: Arc<[u8]>,
        rows: &[u8],
        is_delta: bool,
    ) -> Result<(Self, Vec<u8>), ViewStoreError> {
        let max_count = if is_delta {
            usize::MAX
        } else {
            MAX_FILTERED_ROWS
        };
        let mut hashes = Vec::with_capacity(MAX_FILTERED_ROWS + 1);
        let page = finish_page(rows, |key| {
            if hashes.len() <= max_count {
                hashes.push(Builder::get_hash(key));
            }
        })?;
        let mut filter = Arc::default();
        if (1..=max_count).contains(&hashes.len()) {
            let mut builder = Builder::with_bpk(hashes.len(), FILTER_BITS_PER_ROW);
            (hashes.into_iter()).for_each(|hash| builder.set_with_hash(hash));
            filter = builder.build().into();
        }
        Ok((Self { key, filter }, page))
    }

    /// Also returns the parent of the boundary's generation, if that is a delta.
    pub fn decode(key: &[u8], value: &[u8]) -> Result<(Self, Option<u32>), ViewStoreError> {
        let (filter, parent) = match value {
            [BASE_FORMAT, filter @ ..] => (filter, None),
            [DELTA_FORMAT, rest @ ..] if let Some((parent, filter)) = rest.split_first_chunk() => {
                (filter, Some(u32::from_be_bytes(*parent)))
            }
            _ => {
                let problem = format!("unknown page format {:?}", value.first());
                return Err(ViewStoreError::Corrupt(problem));
            }
        };
        let (key, filter) = (key.into(), filter.into());
        Ok((Self { key, filter }, parent))
    }

    pub fn encode_value(&self, parent: Option<u32>) -> Vec<u8> {
        match parent {
            None => [&[BASE_FORMAT], &*self.filter].concat(),
            Some(parent) => [&[DELTA_FORMAT][..], &parent.to_be_bytes(), &self.filter].concat(),
        }
    }

    /// False only if the page has no row with `key`.
    #[inline]
    pub fn may_contain(&self, key: &[u8]) -> Result<bool, ViewStoreError> {
        Ok(self.filter.is_empty() || StandardBloomFilterReader::new(&self.filter)?.contains(key))
    }
}
