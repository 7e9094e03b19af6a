//! The legacy rows of imported bundles, while no certified rows are known.

use kumo_log::PublicKey;
use kumo_view::LegacyRows;
use serde::{Deserialize, Serialize};

use super::select_rows;

/// The table in one bundle.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Import {
    /// The checkpoint count at which the exporter's chain reached rules version 2.
    pub legacy_end: u64,
    pub signer: PublicKey,
    pub rows: LegacyRows,
}

/// The distinct imports, oldest first. They are stored, so that a restart does not end a disagreement.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Imports(Vec<Import>);

impl Imports {
    pub fn add_import(&mut self, import: Import) {
        self.0.retain(|other| *other != import);
        if import.rows.values().any(Option::is_some) {
            self.0.push(import);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The rows at `keys` of each import for which `is_included` holds, oldest first.
    /// It omits imports without any such row, since their signers may have replayed without the rows.
    pub fn list_rows(
        &self,
        keys: &[Vec<u8>],
        is_included: impl Fn(&Import) -> bool,
    ) -> Vec<LegacyRows> {
        (self.0.iter())
            .filter(|import| is_included(import))
            .map(|import| select_rows(&import.rows, keys))
            .filter(|rows| rows.values().any(Option::is_some))
            .collect()
    }
}

/// The rows that need no acknowledgment: all `tables` are equal, and have a row for every key.
pub(super) fn find_unambiguous_rows(tables: &[LegacyRows]) -> Option<&LegacyRows> {
    tables.first().filter(|first| {
        first.values().all(Option::is_some) && tables.iter().all(|rows| rows == *first)
    })
}
