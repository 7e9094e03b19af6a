//! The `view_hash` that clients compare.

use kumo_log::Hash;
use kumo_view::{Digest, Rows, ViewError};

/// Returns the result of `hash_rows`, which is [`Digest::compute_rows_hash`] of `rows`.
///
/// Until the raise, `rows` keep the hash in `digest` that earlier releases report, so that an upgrade can be verified.
pub fn format_view_hash(
    rows: &dyn Rows,
    digest: Digest,
    hash_rows: impl FnOnce() -> Result<Hash, ViewError>,
) -> Result<String, ViewError> {
    match crate::has_earlier_rules(rows) {
        true => Ok(digest.view_hash.to_string()),
        false => Ok(hash_rows()?.to_string()),
    }
}

/// Binds the order's checksum in `digest` to the cryptographic `hashes` of the view's last checkpoint and, if it has
/// unconfirmed entries, of its heads. Until the raise, `rows` keep the checksum that earlier releases report.
pub fn format_order_hash(rows: &dyn Rows, digest: Digest, hashes: (Hash, Option<Hash>)) -> String {
    match crate::has_earlier_rules(rows) {
        true => digest.order_hash.to_string(),
        false => {
            let content = kumo_log::codec::encode(&(digest.order_hash, hashes));
            Hash::compute("kumo order 1", &[&content]).to_string()
        }
    }
}

#[cfg(test)]
mod tests {
    use kumo_view::{AdditiveHash, RowVisitor};

    use super::*;

    struct SingleRow(Vec<u8>);

    impl Rows for SingleRow {
        fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
            Ok((key == b"key").then(|| self.0.clone()))
        }

        fn scan(
            &self,
            _: &[u8],
            _: Option<&[u8]>,
            visit: &mut RowVisitor<'_>,
        ) -> Result<(), ViewError> {
            let _ = visit(b"key", &self.0);
            Ok(())
        }
    }

    #[test]
    fn values_with_an_equal_row_sum_have_different_view_hashes() {
        // XXH3 multiplies two words after masking them with constants, so the masked words can be swapped.
        let seed = xxhash_rust::xxh3::xxh3_64(b"key");
        let mask = 0xbe4b_a423_396c_feb8_u64.wrapping_add(seed)
            ^ 0x1cad_21f7_2c81_017c_u64.wrapping_sub(seed);
        let [first, second] = [[0, u64::MAX, 0, 0], [!mask, mask, 0, 0]].map(|words| {
            let row = SingleRow(words.map(u64::to_le_bytes).concat());
            let digest = Digest {
                view_hash: AdditiveHash::from_row(b"key", &row.0),
                ..Digest::default()
            };
            (
                digest,
                format_view_hash(&row, digest, || Digest::compute_rows_hash(&row)).unwrap(),
            )
        });
        assert_eq!(first.0, second.0);
        assert_ne!(first.1, second.1);
    }

    #[test]
    fn orders_with_an_equal_checksum_have_different_order_hashes() {
        let [first, second] = [Hash([1; 32]), Hash([2; 32])];
        let hashes = [
            (first, None),
            (second, None),
            (first, Some(first)),
            (first, Some(second)),
        ]
        .map(|hashes| format_order_hash(&SingleRow(Vec::new()), Digest::default(), hashes));
        assert_eq!(std::collections::BTreeSet::from(hashes).len(), 4);
    }
}
