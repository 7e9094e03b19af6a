//! A hub's record of how far it has merged lost chains. Repeating a merge restores it.

use std::cmp::Reverse;
use std::path::Path;

use kumo_order::recovery::MergedPrefix;

use crate::SetupError;
use crate::directory::write_private_file;

/// The number is the version of the format.
const FILE_NAME: &str = "merged-prefixes-1.json";
const MAX_PREFIX_COUNT: usize = 16;

/// Reads the record in `data_path`. One that is missing or damaged is empty.
pub(super) fn read_merged_prefixes(data_path: &Path) -> Vec<MergedPrefix> {
    let bytes = std::fs::read(data_path.join(FILE_NAME)).unwrap_or_default();
    serde_json::from_slice(&bytes).unwrap_or_default()
}

/// Adds `prefix` to the record, which keeps the longest of the others.
pub(super) fn save_merged_prefix(data_path: &Path, prefix: MergedPrefix) -> Result<(), SetupError> {
    let mut prefixes = read_merged_prefixes(data_path);
    prefixes.retain(|other| other.last_hash != prefix.last_hash);
    prefixes.sort_by_key(|other| Reverse(other.checkpoint_count));
    prefixes.truncate(MAX_PREFIX_COUNT - 1);
    prefixes.push(prefix);
    let text = serde_json::to_string(&prefixes).expect("every map has string keys");
    write_private_file(&data_path.join(FILE_NAME), &text)
}
