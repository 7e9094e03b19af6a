//! Serializes the attempts of a write, so that no retry is refused while an earlier attempt can still be saved.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use kumo_log::Hash;
use tokio::sync::{Mutex, OwnedMutexGuard};

/// One lock for each idempotency key that has an attempt in progress.
#[derive(Default)]
pub(crate) struct KeyLocks(parking_lot::Mutex<HashMap<Hash, Weak<Mutex<()>>>>);

impl KeyLocks {
    /// Waits until each earlier attempt under `key` has ended.
    pub async fn lock_key(&self, key: Hash) -> OwnedMutexGuard<()> {
        self.get_lock(key).lock_owned().await
    }

    fn get_lock(&self, key: Hash) -> Arc<Mutex<()>> {
        let mut locks = self.0.lock();
        // Unused locks are removed before the map would grow.
        if locks.len() == locks.capacity() {
            locks.retain(|_, lock| lock.strong_count() > 0);
        }
        let entry = locks.entry(key).or_default();
        let lock = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&lock);
        lock
    }
}
