//! A byte buffer that can move from the heap to a mapped temporary file, whose pages the kernel can evict.
//!
//! The mapping is read-only. A write through it would get a signal instead of an error from a full disk, even to an
//! existing block if the file system copies on write.

use std::fs::File;
use std::io;
use std::ops::{Deref, Range};
use std::path::Path;
use std::sync::Arc;

use kumo_platform::write_all_at;
use memmap2::Mmap;

const MIN_FILE_BYTES: usize = 1 << 20;

/// Lends its content as one slice, like a `Vec<u8>`. If its file cannot be created or written, the content is on the heap.
#[derive(Debug, Default)]
pub struct SpillBuffer {
    /// It is empty while there is a `mapping`.
    heap: Vec<u8>,
    mapping: Option<Box<Mapping>>,
}

#[derive(Debug)]
struct Mapping {
    bytes: Mmap,
    file: File,
    directory: Arc<Path>,
    /// The size of the content at the start of `bytes`.
    length: usize,
}

impl SpillBuffer {
    /// Returns an empty buffer, which has its file in `spill_directory` if that is given.
    pub fn with_capacity(byte_count: usize, spill_directory: Option<&Arc<Path>>) -> Self {
        let mapping = spill_directory.and_then(|path| Mapping::create(path, byte_count).ok());
        Self {
            heap: Vec::with_capacity(if mapping.is_some() { 0 } else { byte_count }),
            mapping: mapping.map(Box::new),
        }
    }

    /// Returns the directory of the buffer's file, if it has one.
    pub fn get_spill_directory(&self) -> Option<&Arc<Path>> {
        Some(&self.mapping.as_ref()?.directory)
    }

    /// Moves the content to a file in `directory`, unless it is in one.
    pub fn spill_content(&mut self, directory: &Arc<Path>) {
        if self.mapping.is_none() {
            let heap = std::mem::replace(self, Self::with_capacity(self.len(), Some(directory)));
            self.extend_from_slice(&heap);
        }
    }

    /// Appends `bytes`.
    #[inline]
    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        match &mut self.mapping {
            None => self.heap.extend_from_slice(bytes),
            Some(mapping) => {
                if mapping.append_bytes(bytes).is_err() {
                    (self.heap, self.mapping) = ([&self[..], bytes].concat(), None);
                }
            }
        }
    }

    /// Copies the bytes at `source` to the offset `destination`. The two ranges must not overlap.
    #[inline]
    pub fn copy_within(&mut self, source: Range<usize>, destination: usize) {
        if let Some(mapping) = &self.mapping {
            let bytes = self[source.clone()].to_vec();
            if write_all_at(&mapping.file, &bytes, destination as u64).is_ok() {
                return;
            }
            (self.heap, self.mapping) = (self.to_vec(), None);
        }
        self.heap.copy_within(source, destination);
    }

    /// Keeps the first `length` bytes.
    #[inline]
    pub fn truncate(&mut self, length: usize) {
        match &mut self.mapping {
            None => self.heap.truncate(length),
            Some(mapping) => mapping.length = mapping.length.min(length),
        }
    }

    /// Removes and returns the bytes from `start` on.
    pub fn split_off(&mut self, start: usize) -> Self {
        let mut suffix = Self::with_capacity(self.len() - start, self.get_spill_directory());
        suffix.extend_from_slice(&self[start..]);
        self.truncate(start);
        suffix
    }
}

impl Mapping {
    fn create(directory: &Arc<Path>, byte_count: usize) -> io::Result<Self> {
        let file = tempfile::tempfile_in(directory)?;
        Ok(Self {
            bytes: extend_and_map_file(&file, byte_count.max(MIN_FILE_BYTES))?,
            file,
            directory: directory.clone(),
            length: 0,
        })
    }

    #[cold]
    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        let end = self.length + bytes.len();
        if end > self.bytes.len() {
            self.bytes = extend_and_map_file(&self.file, end + end / 4)?;
        }
        write_all_at(&self.file, bytes, self.length as u64)?;
        self.length = end;
        Ok(())
    }
}

/// Extends `file` to `byte_count` bytes, and maps all of it.
#[allow(unsafe_code)]
fn extend_and_map_file(file: &File, byte_count: usize) -> io::Result<Mmap> {
    file.set_len(byte_count as u64)?;
    // SAFETY: only this buffer has the temporary file. It never shortens it, and writes it only while it lends no slice.
    unsafe { Mmap::map(file) }
}

impl Deref for SpillBuffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.mapping {
            None => &self.heap,
            Some(mapping) => &mapping.bytes[..mapping.length],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_content_is_the_same_with_a_file_and_after_a_failure_of_it() {
        let directory = tempfile::tempdir().unwrap();
        let expected = Vec::from_iter((0..3 * MIN_FILE_BYTES).map(|index| (index % 251) as u8));
        for (name, is_writable) in [("", true), ("", false), ("missing", true)] {
            let mut buffer = SpillBuffer::default();
            buffer.extend_from_slice(&expected[..100]);
            buffer.spill_content(&directory.path().join(name).into());
            if !is_writable {
                let read_only_file = File::open(std::env::current_exe().unwrap()).unwrap();
                buffer.mapping.as_mut().unwrap().file = read_only_file;
            }
            (expected[100..].chunks(100_000)).for_each(|chunk| buffer.extend_from_slice(chunk));
            let is_spilled = buffer.get_spill_directory().is_some();
            assert_eq!(is_spilled, name.is_empty() && is_writable);
            let suffix = buffer.split_off(7);
            assert!(buffer[..] == expected[..7] && suffix[..] == expected[7..]);
        }
    }

    #[test]
    fn a_failed_write_to_existing_blocks_moves_the_content_to_the_heap() {
        let directory = tempfile::tempdir().unwrap();
        let changes: [(fn(&mut SpillBuffer), _); 2] = [
            (|buffer| buffer.extend_from_slice(b"ef"), "abcdef"),
            (|buffer| buffer.copy_within(2..4, 0), "cdcd"),
        ];
        for (change_content, expected) in changes {
            for is_writable in [true, false] {
                let mut buffer = SpillBuffer::with_capacity(0, Some(&directory.path().into()));
                buffer.extend_from_slice(b"abcd");
                if !is_writable {
                    let read_only_file = File::open(std::env::current_exe().unwrap()).unwrap();
                    buffer.mapping.as_mut().unwrap().file = read_only_file;
                }
                change_content(&mut buffer);
                assert_eq!(&buffer[..], expected.as_bytes());
                assert_eq!(buffer.get_spill_directory().is_some(), is_writable);
            }
        }
    }
}
