//! The own writes that `follow` has left in a bundle. A new write would be ordered before them.

use std::path::Path;

use kumo_log::Head;
use kumo_view::ViewKind;

use crate::directory::write_private_file;
use crate::{Node, NodeError, SetupError};

/// The number is the version of the format.
const FILE_NAME: &str = "unmerged-writes-1.json";

fn read_unmerged_ends(data_path: &Path) -> Vec<Head> {
    let bytes = std::fs::read(data_path.join(FILE_NAME)).unwrap_or_default();
    serde_json::from_slice(&bytes).unwrap_or_default()
}

/// Records `ends` in `data_path`, with those of the `former_path` that it replaces.
pub(super) fn save_unmerged_ends(
    data_path: &Path,
    former_path: &Path,
    ends: impl Iterator<Item = Head>,
) -> Result<(), SetupError> {
    let ends = Vec::from_iter(ends.chain(read_unmerged_ends(former_path)));
    let text = serde_json::to_string(&ends).expect("a list of heads has no map");
    write_private_file(&data_path.join(FILE_NAME), &text)
}

impl Node {
    /// Fails while the chain lacks a write that this node made on its former chain.
    pub(crate) fn check_unmerged_writes(&self) -> Result<(), NodeError> {
        let reader = self.shared().view.read(ViewKind::Confirmed);
        let is_merged = |end: &Head| {
            (reader.as_ref())
                .is_some_and(|reader| reader.chain().get_log_length(&end.log) >= end.length)
        };
        let is_complete = read_unmerged_ends(self.data_path()).iter().all(is_merged);
        is_complete.then_some(()).ok_or(NodeError::UnmergedWrites)
    }
}
