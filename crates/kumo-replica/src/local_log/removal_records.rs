//! A copy of each known removal in the WAL, so that neither damage to the history nor a restart readmits a key.

use std::collections::BTreeSet;

use kumo_log::{PublicKey, codec};
use kumo_store::RecordChange;

use crate::context::{records::RecordKind, storage::ChainStorage};

/// Records `removed_keys`, which are all removals in the first `checkpoint_count` checkpoints. Returns the keys that an
/// earlier process knew to be removed after more checkpoints.
pub(crate) fn update_removal_records(
    storage: &mut ChainStorage,
    checkpoint_count: u64,
    mut removed_keys: BTreeSet<PublicKey>,
) -> BTreeSet<PublicKey> {
    let (mut changes, mut later_removals) = (Vec::new(), BTreeSet::new());
    for (record_key, count) in RecordKind::RemovedKey.read_all::<u64>(storage) {
        let Ok(key) = codec::decode("removed key", &record_key[1..]) else {
            continue;
        };
        if !removed_keys.contains(&key) {
            match count > checkpoint_count {
                true => drop(later_removals.insert(key)),
                false => changes.push(RecordChange::delete(&record_key)),
            }
        } else if !storage.chain().membership().is_removed_after(&key, count) {
            removed_keys.remove(&key);
        }
    }
    changes.extend(removed_keys.iter().map(|key| {
        let record_key = RecordKind::RemovedKey.build_key(&codec::encode(key));
        RecordChange::put(&record_key, codec::encode(&checkpoint_count))
    }));
    // The members are reported again once a full disk has space, which repeats this call.
    if !changes.is_empty()
        && let Err(error) = storage.change_records(changes)
    {
        tracing::warn!("cannot store the removed keys yet: {error}");
    }
    later_removals
}
