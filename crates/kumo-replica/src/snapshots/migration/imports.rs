//! The legacy rows of imported bundles, while no certified rows are known.
//!
//! An exporter may have shown other rows than a majority of confirmers did, so only the operator selects an import.

use kumo_log::codec;
use kumo_store::{Storage, StoreError};
use kumo_view::LegacyRows;

use super::select_rows;
use crate::context::records::RecordKind;

/// The distinct imported tables, oldest first. They are stored, so that a restart does not end a disagreement.
#[derive(Default)]
pub(super) struct Imports(Vec<LegacyRows>);

impl Imports {
    pub fn read_records(storage: &Storage) -> Self {
        let unordered = RecordKind::UnorderedLegacyImport.read_all(storage);
        let ordered: Option<Vec<_>> = RecordKind::LegacyImports.read(storage, &[]);
        let mut imports = Self::default();
        (unordered.into_iter().map(|(_, rows)| rows))
            .chain(ordered.unwrap_or_default())
            .for_each(|rows| imports.add_import(rows));
        imports
    }

    pub fn store_records(&self, storage: &mut Storage) -> Result<(), StoreError> {
        let kind = RecordKind::LegacyImports;
        match self.is_empty() {
            true => kind.set_present(storage, false)?,
            false => storage.put_record(&kind.build_key(&[]), codec::encode(&self.0))?,
        }
        let unordered = RecordKind::UnorderedLegacyImport.read_all::<LegacyRows>(storage);
        (unordered.iter()).try_for_each(|(key, _)| storage.delete_record(key))
    }

    pub fn add_import(&mut self, rows: LegacyRows) {
        self.0.retain(|other| *other != rows);
        if rows.values().any(Option::is_some) {
            self.0.push(rows);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The rows at `keys` of each import, oldest first.
    /// It omits imports without any such row, since their exporters may have replayed without the rows.
    pub fn list_rows(&self, keys: &[Vec<u8>]) -> Vec<LegacyRows> {
        (self.0.iter())
            .map(|rows| select_rows(rows, keys))
            .filter(|rows| rows.values().any(Option::is_some))
            .collect()
    }
}
