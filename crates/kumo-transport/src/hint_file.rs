//! A small file that carries one value over a restart. Its loss or damage is harmless.

use std::{fs, path::PathBuf, sync::Arc};

use kumo_log::codec;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

use crate::address_book::write_file;

const FILE_VERSION: u8 = 1;

pub(crate) struct HintFile {
    /// The lock orders concurrent writes.
    path: Arc<Mutex<PathBuf>>,
    unwritten_bytes: Arc<Mutex<Option<Vec<u8>>>>,
}

impl HintFile {
    pub fn new(path: PathBuf) -> Self {
        Self {
            path: Arc::new(path.into()),
            unwritten_bytes: Arc::default(),
        }
    }

    pub fn read_value<T: DeserializeOwned>(&self) -> Option<T> {
        decode_file(&fs::read(&*self.path.lock()).ok()?)
    }

    /// Replaces the file on another thread.
    pub fn write_value(&self, value: &impl Serialize) {
        *self.unwritten_bytes.lock() = Some(encode_file(value));
        let (path, unwritten_bytes) = (self.path.clone(), self.unwritten_bytes.clone());
        tokio::task::spawn_blocking(move || {
            let path = path.lock();
            let bytes = unwritten_bytes.lock().take();
            if let Some(Err(error)) = bytes.map(|bytes| write_file(&path, &bytes)) {
                tracing::debug!(%error, path = %path.display(), "cannot save a file");
            }
        });
    }
}

pub(crate) fn encode_file(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = codec::encode(&(FILE_VERSION, value));
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

fn decode_file<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (body, _) = (bytes.split_last_chunk())
        .filter(|(body, checksum)| xxh3_64(body).to_le_bytes() == **checksum)?;
    let (version, value): (u8, T) = codec::decode("hint file", body).ok()?;
    (version == FILE_VERSION).then_some(value)
}
