//! Reverses the records of a bundle through a temporary file. A checkpoint authenticates the earlier ones, so
//! missing history is stored from its end, and it may exceed the memory.

use std::io::{self, SeekFrom};
use std::path::Path;

use bytes::Bytes;
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncSeekExt, AsyncWriteExt};

use crate::{NodeError, RequestError};

pub(super) struct RecordStack<'a> {
    directory: &'a Path,
    /// Created with the first record.
    file: Option<File>,
    offsets: Vec<u64>,
}

impl<'a> RecordStack<'a> {
    pub fn new(directory: &'a Path) -> Self {
        Self {
            directory,
            file: None,
            offsets: Vec::new(),
        }
    }

    /// Appends `record`. No record may have been popped.
    pub async fn push_record(&mut self, record: &[u8]) -> Result<(), NodeError> {
        let write = async {
            let file = match &mut self.file {
                Some(file) => file,
                file => file.insert(tempfile::tempfile_in(self.directory)?.into()),
            };
            self.offsets.push(file.stream_position().await?);
            file.write_all(record).await?;
            file.flush().await
        };
        write.await.map_err(convert_io_error)
    }

    pub fn is_empty(&self) -> bool {
        self.offsets.is_empty()
    }

    /// Returns a stack that pops the records in the order in which they were pushed here.
    pub async fn reverse_records(mut self) -> Result<Self, NodeError> {
        let mut reversed = Self::new(self.directory);
        while let Some(record) = self.pop_record().await? {
            reversed.push_record(&record).await?;
        }
        Ok(reversed)
    }

    /// Removes the last record, and frees its disk space.
    pub async fn pop_record(&mut self) -> Result<Option<Bytes>, NodeError> {
        let Some((file, offset)) = self.file.as_mut().zip(self.offsets.pop()) else {
            return Ok(None);
        };
        let mut record = Vec::new();
        let read = async {
            file.seek(SeekFrom::Start(offset)).await?;
            file.read_to_end(&mut record).await?;
            file.set_len(offset).await
        };
        read.await.map_err(convert_io_error)?;
        Ok(Some(record.into()))
    }
}

fn convert_io_error(error: io::Error) -> NodeError {
    RequestError::Storage(format!("cannot buffer the bundle's history: {error}")).into()
}
