//! The queue of a spill's changes to its store and its files, which jobs write in order.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use kumo_store::{
    FileSystem, blob,
    view_store::{IngestionMode, StoreSnapshot, ViewStore, ViewStoreError, encode_change},
};

use crate::{
    StoreJob,
    rows::{Layer, METADATA_KEY, RowStack},
    store_job::{StoreOwner, StoreResult},
};

pub(super) const SEGMENT_DIRECTORY: &str = "overlay-segments";

/// Only the write that failed may be repeated. An earlier commit would store its metadata over later rows.
pub(super) enum SpillWrite {
    /// Deletes every row and file.
    Clear,
    CreateFile {
        path: String,
        bytes: Vec<u8>,
    },
    RemoveFile(String),
    Commit {
        layer: Arc<Layer>,
        /// The key and the value of a segment's outcomes.
        outcomes: Option<([u8; 9], Option<Vec<u8>>)>,
        metadata: Option<Vec<u8>>,
    },
    Compact,
}

impl SpillWrite {
    fn run(&self, store: &mut dyn ViewStore, file_system: &dyn FileSystem) -> StoreResult {
        match self {
            Self::Clear => {
                store.clear()?;
                for file in file_system.list_directory(SEGMENT_DIRECTORY)? {
                    file_system.remove_file(&format!("{SEGMENT_DIRECTORY}/{}", file.name))?;
                }
            }
            Self::CreateFile { path, bytes } => {
                file_system.create_directory(SEGMENT_DIRECTORY)?;
                if let Err(error) = blob::write_blob(file_system, path, bytes) {
                    // A partial file would keep a full disk full.
                    file_system.remove_file(&format!("{path}{}", blob::TEMPORARY_SUFFIX))?;
                    return Err(ViewStoreError::Io(std::io::Error::other(error)));
                }
            }
            Self::RemoveFile(path) => file_system.remove_file(path)?,
            Self::Commit {
                layer,
                outcomes,
                metadata,
            } => {
                let mut ingestion = store.begin_ingestion(IngestionMode::Update)?;
                let mut buffer = Vec::new();
                for (key, value) in layer.iter() {
                    ingestion.write(key, Some(encode_change(value, &mut buffer)))?;
                }
                if let Some((key, value)) = outcomes {
                    ingestion.write(key, value.as_deref())?;
                }
                ingestion.write(METADATA_KEY, metadata.as_deref())?;
                ingestion.commit()?;
            }
            Self::Compact => while store.compact()? {},
        }
        Ok(())
    }
}

/// A store and a directory whose reads include the queued writes.
pub(crate) struct SpillDisk {
    store: StoreOwner,
    pub(super) file_system: Arc<dyn FileSystem>,
    queue: Vec<Arc<SpillWrite>>,
    /// The number of items of `queue` that a job is writing.
    running_count: usize,
    /// The number of those that it has finished.
    written_count: Arc<AtomicUsize>,
}

impl SpillDisk {
    pub(super) fn new(store: Box<dyn ViewStore>, file_system: Arc<dyn FileSystem>) -> Self {
        Self {
            store: StoreOwner::new(store),
            file_system,
            queue: Vec::new(),
            running_count: 0,
            written_count: Arc::default(),
        }
    }

    pub(super) fn push_write(&mut self, write: SpillWrite) {
        if matches!(write, SpillWrite::Clear) {
            self.queue.truncate(self.running_count);
        }
        self.queue.push(Arc::new(write));
    }

    /// The store without the queued writes.
    pub(super) fn get_snapshot(&self) -> Arc<dyn StoreSnapshot> {
        self.store.snapshot()
    }

    pub(super) fn stack_on(&self, confirmed: RowStack) -> RowStack {
        let stack = confirmed.clone().with_overlay_store(self.store.snapshot());
        self.queue
            .iter()
            .fold(stack, |stack, write| match &**write {
                SpillWrite::Clear => confirmed.clone(),
                SpillWrite::Commit { layer, .. } => stack.with_layer(layer.clone()),
                _ => stack,
            })
    }

    /// The content of the file `expected_path`, if that is in the queue.
    pub(super) fn find_queued_file(&self, expected_path: &str) -> Option<&[u8]> {
        self.queue.iter().rev().find_map(|write| match &**write {
            SpillWrite::CreateFile { path, bytes } if path == expected_path => Some(&bytes[..]),
            _ => None,
        })
    }

    pub fn has_queued_writes(&self) -> bool {
        !self.queue.is_empty()
    }

    /// The number of queued commits that add or undo a segment.
    pub fn count_queued_segments(&self) -> usize {
        let has_segment = |write: &&Arc<SpillWrite>| {
            matches!(
                ***write,
                SpillWrite::Commit {
                    outcomes: Some(_),
                    ..
                }
            )
        };
        self.queue.iter().filter(has_segment).count()
    }

    /// Returns a job for the queued writes, unless there are none or a job is outstanding.
    pub fn create_job(&mut self) -> Option<StoreJob> {
        if self.running_count > 0 || self.queue.is_empty() {
            return None;
        }
        self.running_count = self.queue.len();
        let (writes, file_system) = (self.queue.clone(), self.file_system.clone());
        let written_count = self.written_count.clone();
        Some(self.store.create_job(Box::new(move |store| {
            (writes.iter()).try_for_each(|write| {
                write.run(store, &*file_system)?;
                written_count.fetch_add(1, Ordering::Relaxed);
                Ok(())
            })
        })))
    }

    /// Blocks until every queued write is done.
    pub fn finish_writes(&mut self) -> StoreResult {
        while self.has_queued_writes() {
            self.create_job();
            self.store.store_mut();
            self.take_job_result().expect("the job has run")?;
        }
        Ok(())
    }

    /// Returns the result of a finished job, once. After a failure, its unfinished writes stay in the queue.
    pub fn take_job_result(&mut self) -> Option<StoreResult> {
        let result = self.store.take_result()?;
        self.running_count = 0;
        let count = self.written_count.swap(0, Ordering::Relaxed);
        let is_clear = |write: &Arc<SpillWrite>| matches!(**write, SpillWrite::Clear);
        let obsolete_count = match result {
            Ok(()) => count,
            Err(_) => self
                .queue
                .iter()
                .rposition(is_clear)
                .unwrap_or(0)
                .max(count),
        };
        self.queue.drain(..obsolete_count);
        Some(result)
    }
}

#[cfg(test)]
mod tests {
    use kumo_store::{MemoryFileSystem, view_store::MemoryViewStore};

    use super::*;

    #[test]
    fn a_retry_never_commits_older_metadata_over_newer_rows() {
        let file_system = Arc::new(MemoryFileSystem::new());
        let mut disk = SpillDisk::new(Box::new(MemoryViewStore::default()), file_system.clone());
        for number in [1, 2] {
            let mut layer = Layer::default();
            layer.push(&[number], Some(b"row"));
            disk.push_write(SpillWrite::Commit {
                layer: Arc::new(layer),
                outcomes: None,
                metadata: Some(vec![number]),
            });
            disk.push_write(SpillWrite::CreateFile {
                path: format!("{SEGMENT_DIRECTORY}/{number}"),
                bytes: vec![0; 1000],
            });
        }
        // The first attempt has space for one file, and the second for none.
        for free_bytes in [Some(1500), Some(0), None] {
            file_system.set_free_bytes(free_bytes);
            assert_eq!(disk.finish_writes().is_ok(), free_bytes.is_none());
            let rows = disk.get_snapshot();
            assert!(rows.get(&[2]).unwrap().is_some());
            assert_eq!(rows.get(METADATA_KEY).unwrap(), Some(vec![2]));
        }
    }
}
