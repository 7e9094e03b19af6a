//! A byte buffer that can move from the heap to a mapped temporary file, whose pages the kernel can evict.

use std::fs::File;
use std::io::{self, Read};
use std::ops::{Deref, DerefMut};
use std::path::Path;
use std::sync::Arc;

use memmap2::MmapMut;

const MIN_FILE_BYTES: usize = 1 << 20;

/// Lends its content as one slice, like a `Vec<u8>`. If its file cannot be created or extended, the content is on the heap.
#[derive(Debug, Default)]
pub struct SpillBuffer {
    /// It is empty while there is a `mapping`.
    heap: Vec<u8>,
    mapping: Option<Box<Mapping>>,
}

#[derive(Debug)]
struct Mapping {
    bytes: MmapMut,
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
            self.bytes = extend_and_map_file(&self.file, end - self.bytes.len() + end / 4)?;
        }
        self.bytes[self.length..end].copy_from_slice(bytes);
        self.length = end;
        Ok(())
    }
}

/// Appends `byte_count` zeros to `file`, and maps all of it. With a sparse file, a full disk would cause a signal instead of an error.
#[allow(unsafe_code)]
fn extend_and_map_file(mut file: &File, byte_count: usize) -> io::Result<MmapMut> {
    io::copy(&mut io::repeat(0).take(byte_count as u64), &mut file)?;
    // SAFETY: only this buffer has the temporary file. It never shortens it, and uses one mapping at a time.
    unsafe { MmapMut::map_mut(file) }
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

impl DerefMut for SpillBuffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.mapping {
            None => &mut self.heap,
            Some(mapping) => &mut mapping.bytes[..mapping.length],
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
}
