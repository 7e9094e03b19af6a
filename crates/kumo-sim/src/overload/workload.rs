//! Writes of one size on few rows, so that a snapshot is smaller than the log.

use rand::{Rng, RngExt};

use crate::{Cluster, NodeId, Violation};

/// An entry takes about this many times the memory of a real one.
pub(super) const ENTRY_SIZE_RATIO: usize = 2;
/// About the bytes of an entry in a large batch.
pub(super) const PACKED_ENTRY_BYTES: u64 = 60;
const KEY_COUNT: u32 = 200;
const MAX_WRITE_OPERATIONS: u64 = 50;

/// Sends `entry_count` operations to `node`, in as few writes as [`MAX_WRITE_OPERATIONS`] allows.
pub(super) fn write_entries(
    cluster: &mut Cluster,
    node: NodeId,
    entry_count: u64,
    random: &mut impl Rng,
) -> Result<(), Violation> {
    for first in (0..entry_count).step_by(MAX_WRITE_OPERATIONS as usize) {
        let indexes = first..entry_count.min(first + MAX_WRITE_OPERATIONS);
        let operations = Vec::from_iter(indexes.map(|_| draw_operation(random)));
        cluster.write_operations(node, &operations, false)?;
    }
    Ok(())
}

fn draw_operation(random: &mut impl Rng) -> String {
    if random.random_ratio(1, 16) {
        let (kind, quantity) = (
            ["receive", "issue"][random.random_range(0..2)],
            random.random_range(1..8),
        );
        return format!(
            r#"{{"type":"stock.{kind}","site":"north","item":"rice","quantity":{quantity}}}"#
        );
    }
    let key = random.random_range(0..KEY_COUNT);
    let [first, second, third]: [u128; 3] = random.random();
    format!(r#"{{"type":"kv.put","key":"k{key}","value":"{first:x}{second:x}{third:x}"}}"#)
}
