//! A view store that outlives its process, loses unsynced ingestions and can be corrupted.

use std::sync::{Arc, Weak};

use kumo_store::view_store::{
    Ingestion, IngestionMode, MemoryViewStore, Row, RowCursor, StoreSnapshot, ViewStore,
    ViewStoreError,
};
use parking_lot::Mutex;

/// Clones share one disk.
#[derive(Clone, Debug, Default)]
pub(crate) struct ViewDisk(Arc<Mutex<Contents>>);

#[derive(Clone, Debug, Default)]
struct Contents {
    current: MemoryViewStore,
    durable: MemoryViewStore,
    is_corrupt: bool,
    corrupt_snapshot: Weak<CorruptRows>,
    is_full: bool,
}

impl ViewDisk {
    pub fn copy_disk(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    pub fn drop_unsynced_rows(&self) {
        let mut contents = self.0.lock();
        contents.current = contents.durable.clone();
    }

    /// Sets whether each ingestion of rows fails for lack of space.
    pub fn set_full(&self, is_full: bool) {
        self.0.lock().is_full = is_full;
    }

    /// Whether the rows are corrupt, or a view still reads such rows while its replacement is built.
    pub fn is_corrupt(&self) -> bool {
        let contents = self.0.lock();
        contents.is_corrupt || contents.corrupt_snapshot.strong_count() > 0
    }

    /// Makes every read fail until the rows are replaced.
    pub fn corrupt_rows(&self) {
        self.0.lock().is_corrupt = true;
    }
}

impl ViewStore for ViewDisk {
    fn snapshot(&self) -> Arc<dyn StoreSnapshot> {
        let mut contents = self.0.lock();
        if contents.is_corrupt {
            let snapshot = contents.corrupt_snapshot.upgrade().unwrap_or_default();
            contents.corrupt_snapshot = Arc::downgrade(&snapshot);
            return snapshot;
        }
        contents.current.snapshot()
    }

    fn begin_ingestion(
        &mut self,
        mode: IngestionMode,
    ) -> Result<Box<dyn Ingestion + '_>, ViewStoreError> {
        let (disk, rows) = (self.clone(), Vec::new());
        Ok(Box::new(BufferedIngestion { disk, mode, rows }))
    }

    fn compact(&mut self) -> Result<bool, ViewStoreError> {
        self.sync().map(|()| false)
    }

    fn sync(&mut self) -> Result<(), ViewStoreError> {
        let mut contents = self.0.lock();
        contents.durable = contents.current.clone();
        Ok(())
    }

    fn size_bytes(&self) -> u64 {
        self.0.lock().current.size_bytes()
    }
}

struct BufferedIngestion {
    disk: ViewDisk,
    mode: IngestionMode,
    rows: Vec<(Vec<u8>, Option<Vec<u8>>)>,
}

impl Ingestion for BufferedIngestion {
    fn write(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), ViewStoreError> {
        self.rows.push((key.to_vec(), value.map(<[u8]>::to_vec)));
        Ok(())
    }

    fn commit(self: Box<Self>) -> Result<(), ViewStoreError> {
        let mut contents = self.disk.0.lock();
        if contents.is_full && !self.rows.is_empty() {
            return Err(std::io::Error::from(std::io::ErrorKind::StorageFull).into());
        }
        let mut ingestion = contents.current.begin_ingestion(self.mode)?;
        for (key, value) in &self.rows {
            ingestion.write(key, value.as_deref())?;
        }
        ingestion.commit()?;
        if self.mode == IngestionMode::Replace {
            (contents.durable, contents.is_corrupt) = (contents.current.clone(), false);
        }
        Ok(())
    }
}

#[derive(Default)]
struct CorruptRows;

fn report_corruption<T>() -> Result<T, ViewStoreError> {
    Err(ViewStoreError::Corrupt("simulated checksum failure".into()))
}

impl StoreSnapshot for CorruptRows {
    fn get(&self, _key: &[u8]) -> Result<Option<Vec<u8>>, ViewStoreError> {
        report_corruption()
    }

    fn get_sorted(
        &self,
        _keys: &[&[u8]],
        _visit: &mut dyn FnMut(usize, &[u8]),
    ) -> Result<(), ViewStoreError> {
        report_corruption()
    }

    fn range(&self, _start: &[u8], _end: Option<&[u8]>) -> Box<dyn RowCursor> {
        Box::new(Self)
    }
}

impl RowCursor for CorruptRows {
    fn next_row(&mut self) -> Result<Option<Row<'_>>, ViewStoreError> {
        report_corruption()
    }
}
