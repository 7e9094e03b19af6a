//! A version: the set of tables that make up one state of the store, and its manifest file.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::slice;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::block::StoredValue;
use super::filter::hash_key;
use super::scan::MergeCursor;
use super::table::{BlockBuffer, Table, TableHandle};
use super::{RowCursor, StoreSnapshot, ViewStoreError};

pub(super) const MANIFEST_FILE: &str = "manifest";
const FORMAT_VERSION: u8 = 1;

#[derive(Clone, Default)]
pub(super) struct Version {
    /// Tables with filters and tombstones, newest first. Each overrides everything after it.
    pub deltas: Vec<Arc<Table>>,
    /// Tables with disjoint, ascending key ranges, no filters and no tombstones.
    pub base: Vec<Arc<Table>>,
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    format_version: u8,
    deltas: Vec<TableHandle>,
    base: Vec<TableHandle>,
}

impl Version {
    /// Opens the tables that the manifest lists. A directory without one is an empty store.
    pub fn load(directory: &Path) -> Result<Self, ViewStoreError> {
        let bytes = match fs::read(directory.join(MANIFEST_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            result => result?,
        };
        let manifest = bytes
            .split_last_chunk()
            .filter(|(body, checksum)| xxh3_64(body) == u64::from_le_bytes(**checksum))
            .and_then(|(body, _)| postcard::from_bytes::<Manifest>(body).ok())
            .filter(|manifest| manifest.format_version == FORMAT_VERSION)
            .ok_or_else(|| {
                ViewStoreError::Corrupt(format!(
                    "the manifest has a wrong checksum, or a format other than {FORMAT_VERSION}"
                ))
            })?;
        let open_tables = |handles: Vec<TableHandle>| {
            (handles.into_iter())
                .map(|handle| Table::open(directory, handle).map(Arc::new))
                .collect::<Result<Vec<_>, _>>()
        };
        Ok(Self {
            deltas: open_tables(manifest.deltas)?,
            base: open_tables(manifest.base)?,
        })
    }

    /// Replaces the manifest atomically and durably. The tables must already be durable.
    pub fn save(&self, directory: &Path) -> io::Result<()> {
        let manifest = Manifest {
            format_version: FORMAT_VERSION,
            deltas: self.deltas.iter().map(|table| table.handle).collect(),
            base: self.base.iter().map(|table| table.handle).collect(),
        };
        let mut bytes = kumo_log::codec::encode(&manifest);
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        let temporary_path = directory.join("manifest.tmp");
        let mut file = File::create(&temporary_path)?;
        file.write_all(&bytes)?;
        file.sync_data()?;
        fs::rename(temporary_path, directory.join(MANIFEST_FILE))?;
        File::open(directory)?.sync_all()
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.deltas.iter().chain(&self.base)
    }
}

/// Scans `deltas` (newest first) on top of `base`.
pub(super) fn scan_tables(
    deltas: &[Arc<Table>],
    base: &[Arc<Table>],
    start: &[u8],
    end: Option<&[u8]>,
) -> MergeCursor {
    MergeCursor::new(deltas.iter().map(slice::from_ref).chain([base]), start, end)
}

pub(super) fn sum_table_bytes(tables: &[Arc<Table>]) -> u64 {
    tables.iter().map(|table| table.size_bytes()).sum()
}

impl StoreSnapshot for Version {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewStoreError> {
        let mut result = None;
        self.get_sorted(&[key], &mut |_, value| result = Some(value.to_vec()))?;
        Ok(result)
    }

    fn get_sorted(
        &self,
        keys: &[&[u8]],
        visit: &mut dyn FnMut(usize, &[u8]),
    ) -> Result<(), ViewStoreError> {
        debug_assert!(keys.is_sorted(), "keys must be in ascending order");
        let mut buffer = BlockBuffer::default();
        let mut visit_value = |index, value: StoredValue<'_>| {
            if let Some(value) = value {
                visit(index, value);
            }
        };
        let mut pending: Vec<(usize, u64)> =
            keys.iter().map(|key| hash_key(key)).enumerate().collect();
        let mut is_found = vec![false; keys.len()];
        for table in &self.deltas {
            let candidates = pending.iter().filter(|(_, hash)| table.may_contain(*hash));
            let indexes = candidates.map(|(index, _)| *index);
            table.get_sorted(keys, indexes, &mut buffer, |index, value| {
                is_found[index] = true;
                visit_value(index, value);
            })?;
            pending.retain(|(index, _)| !is_found[*index]);
        }
        let mut pending = pending.as_slice();
        for table in &self.base {
            let count = pending.partition_point(|(index, _)| keys[*index] <= table.last_key());
            let indexes = pending[..count].iter().map(|(index, _)| *index);
            table.get_sorted(keys, indexes, &mut buffer, &mut visit_value)?;
            pending = &pending[count..];
        }
        Ok(())
    }

    fn range(&self, start: &[u8], end: Option<&[u8]>) -> Box<dyn RowCursor> {
        Box::new(scan_tables(&self.deltas, &self.base, start, end))
    }
}
