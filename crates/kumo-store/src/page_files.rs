//! Temporary files for the pages of spilled blocks.
//!
//! A file has no name once it is open, so its space is freed with its last block, or when the process ends.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use kumo_order::PageReader;
use parking_lot::Mutex;

use crate::fs::{File, FileSystem};

const PATH: &str = "wal/pages.tmp";
/// A file of this size gets no further block.
const MAX_FILE_BYTES: u64 = 32 << 20;
/// Pages only save time, so they leave this much of the disk to other data.
const MIN_FREE_BYTES: u64 = 256 << 20;

pub(crate) struct PageFiles {
    file_system: Arc<dyn FileSystem>,
    /// The newest file and its length.
    current: Mutex<Option<(Weak<dyn File>, u64)>>,
}

/// The pages of one block.
struct StoredPages {
    file: Arc<dyn File>,
    offset: u64,
}

impl PageFiles {
    pub fn new(file_system: Arc<dyn FileSystem>) -> Arc<Self> {
        let current = Mutex::default();
        Arc::new(Self {
            file_system,
            current,
        })
    }

    pub fn write_pages(&self, bytes: &[u8]) -> io::Result<Box<dyn PageReader>> {
        if self.file_system.get_free_bytes()? < MIN_FREE_BYTES + bytes.len() as u64 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let mut current = self.current.lock();
        let open = (current.take()).filter(|(_, length)| *length < MAX_FILE_BYTES);
        let (file, offset) = match open.and_then(|(file, length)| Some((file.upgrade()?, length))) {
            Some(open) => open,
            None => (self.create_file()?, 0),
        };
        file.write_at(offset, bytes)?;
        *current = Some((Arc::downgrade(&file), offset + bytes.len() as u64));
        Ok(Box::new(StoredPages { file, offset }))
    }

    fn create_file(&self) -> io::Result<Arc<dyn File>> {
        let file = self.file_system.create_file(PATH)?;
        self.file_system.remove_file(PATH)?;
        Ok(file)
    }
}

impl PageReader for StoredPages {
    fn read_range(&self, offsets: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = vec![0; (offsets.end - offsets.start) as usize];
        self.file.read_at(self.offset + offsets.start, &mut bytes)?;
        Ok(bytes.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryFileSystem;

    #[test]
    fn blocks_share_a_file_without_a_name_and_leave_space_for_other_data() {
        let file_system = MemoryFileSystem::new();
        file_system.create_directory("wal").unwrap();
        let files = PageFiles::new(Arc::new(file_system.clone()));
        let readers = [b"first", b"other"].map(|bytes| files.write_pages(bytes).unwrap());
        let actual = readers
            .each_ref()
            .map(|reader| reader.read_range(1..4).unwrap());
        assert_eq!(actual, [&b"irs"[..], b"the"]);
        assert_eq!(file_system.list_directory("wal").unwrap(), []);

        drop(readers);
        let is_open = |(file, _): &(Weak<dyn File>, u64)| file.strong_count() > 0;
        assert_eq!(files.current.lock().as_ref().map(is_open), Some(false));

        file_system.set_free_bytes(Some(MIN_FREE_BYTES));
        let error = files.write_pages(b"third").err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::StorageFull);
    }
}
