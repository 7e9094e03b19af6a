//! The stamp that identifies a durable state of the storage. A copy outside the data directory reveals a restore.

use kumo_log::codec;
use serde::{Deserialize, Serialize};

use super::Storage;
use crate::error::StoreError;
use crate::wal::{RecordChange, WalPosition};

/// The record with the nonce of the last process.
const NONCE_KEY: &[u8] = b"\0nonce";

/// The process that last wrote the storage, and how far it has synced the WAL.
///
/// Positions order the states of one process. The states of two processes are never compared, because both may have
/// started from one backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageStamp {
    /// The random nonce of that process. New storage has none, nor has that of release 0.2.0 or earlier.
    pub storage_nonce: Option<u64>,
    wal_position: WalPosition,
}

impl StorageStamp {
    /// Whether storage with this stamp has every change that was durable at `earlier`.
    pub fn includes(&self, earlier: &Self) -> bool {
        self.storage_nonce == earlier.storage_nonce && self.wal_position >= earlier.wal_position
    }
}

impl Storage {
    /// The stamp of what survives a power loss.
    pub fn durable_stamp(&self) -> StorageStamp {
        StorageStamp {
            storage_nonce: self.durable.storage_nonce,
            wal_position: self.durable.wal_position,
        }
    }

    /// Replaces the nonce, atomically with `changes`.
    pub fn set_nonce(
        &mut self,
        storage_nonce: u64,
        mut changes: Vec<RecordChange>,
    ) -> Result<(), StoreError> {
        changes.push(RecordChange::put(NONCE_KEY, codec::encode(&storage_nonce)));
        self.change_records(changes)
    }

    pub(super) fn get_nonce(&self) -> Option<u64> {
        codec::decode("storage nonce", self.get_record(NONCE_KEY)?).ok()
    }
}
