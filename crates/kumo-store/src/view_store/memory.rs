//! A view store in memory, for the simulator and for tests.

use std::ops::Bound;
use std::sync::Arc;

use super::{
    Ingestion, IngestionMode, Row, RowCursor, StoreSnapshot, ViewStore, ViewStoreError,
    check_next_key,
};

type Rows = imbl::OrdMap<Arc<[u8]>, Arc<[u8]>>;

/// A [`ViewStore`] on a persistent map. A clone is an independent copy and takes constant time,
/// which is how a simulator saves and restores a disk.
#[derive(Clone, Debug, Default)]
pub struct MemoryViewStore {
    rows: Rows,
}

impl MemoryViewStore {
    /// Creates an empty store.
    pub fn new() -> Self {
        Self::default()
    }
}

impl ViewStore for MemoryViewStore {
    fn snapshot(&self) -> Arc<dyn StoreSnapshot> {
        Arc::new(self.clone())
    }

    fn begin_ingestion(
        &mut self,
        mode: IngestionMode,
    ) -> Result<Box<dyn Ingestion + '_>, ViewStoreError> {
        let rows = match mode {
            IngestionMode::Update => self.rows.clone(),
            IngestionMode::Replace => Rows::new(),
        };
        Ok(Box::new(MemoryIngestion {
            store: self,
            rows,
            previous_key: Arc::from([]),
        }))
    }

    fn compact(&mut self) -> Result<bool, ViewStoreError> {
        Ok(false)
    }

    fn size_bytes(&self) -> u64 {
        self.rows
            .iter()
            .map(|(key, value)| (key.len() + value.len()) as u64)
            .sum()
    }
}

impl StoreSnapshot for MemoryViewStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewStoreError> {
        Ok(self.rows.get(key).map(|value| value.to_vec()))
    }

    fn get_sorted(
        &self,
        keys: &[&[u8]],
        visit: &mut dyn FnMut(usize, &[u8]),
    ) -> Result<(), ViewStoreError> {
        for (index, key) in keys.iter().enumerate() {
            if let Some(value) = self.rows.get(*key) {
                visit(index, value);
            }
        }
        Ok(())
    }

    fn range(&self, start: &[u8], end: Option<&[u8]>) -> Box<dyn RowCursor> {
        Box::new(MemoryCursor {
            rows: self.rows.clone(),
            start: Bound::Included(start.into()),
            end: end.map(Box::from),
        })
    }
}

struct MemoryIngestion<'a> {
    store: &'a mut MemoryViewStore,
    rows: Rows,
    previous_key: Arc<[u8]>,
}

impl Ingestion for MemoryIngestion<'_> {
    fn write(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), ViewStoreError> {
        check_next_key(&self.previous_key, key)?;
        self.previous_key = key.into();
        match value {
            Some(value) => self.rows.insert(self.previous_key.clone(), value.into()),
            None => self.rows.remove(key),
        };
        Ok(())
    }

    fn commit(self: Box<Self>) -> Result<(), ViewStoreError> {
        self.store.rows = self.rows;
        Ok(())
    }
}

struct MemoryCursor {
    rows: Rows,
    start: Bound<Arc<[u8]>>,
    end: Option<Box<[u8]>>,
}

impl RowCursor for MemoryCursor {
    fn next_row(&mut self) -> Result<Option<Row<'_>>, ViewStoreError> {
        let mut remaining = self.rows.range((self.start.clone(), Bound::Unbounded));
        let Some((key, value)) = remaining.next() else {
            return Ok(None);
        };
        if self.end.as_deref().is_some_and(|end| **key >= *end) {
            return Ok(None);
        }
        self.start = Bound::Excluded(key.clone());
        Ok(Some((key, value)))
    }
}
