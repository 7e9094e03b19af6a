//! Finds the retries that a node has saved before its [reload](super::reload) showed their first attempts.
//!
//! A view may have forgotten those attempts too, and then applies both. The driver reverses the later one.

use kumo_log::{PublicKey, codec};
use kumo_store::{RecordChange, StoreError};
use kumo_view::WideTag;

use super::{hash_key, hash_request, records};
use crate::{
    RepeatedWrite,
    context::{records::RecordKind, storage::ChainStorage},
};

/// Records each two attempts with one wide tag, of which at least one is reloaded. A narrow tag proves no retry.
pub(super) fn record_repeated_writes(
    storage: &mut ChainStorage,
    member: PublicKey,
) -> Result<(), StoreError> {
    let mut pairs = records::list_reloaded_pairs(storage);
    // The reload lacks the writes that the node has saved during it.
    for (idempotency, first) in records::iter_client_writes(storage) {
        let key_hash = hash_key(&member, &idempotency.key);
        let wide = WideTag::from_hashes(&key_hash, &hash_request(&member, idempotency));
        for (other, has_body) in records::list_reloaded_uses(storage, wide) {
            if has_body && other != first {
                pairs.push([first, other]);
            }
        }
    }
    let changes = Vec::from_iter(pairs.into_iter().map(|mut attempts| {
        attempts.sort();
        let write = RepeatedWrite { attempts };
        RecordChange::put(&build_key(write), codec::encode(&write))
    }));
    (changes.chunks(records::MAX_CHANGES_PER_WRITE))
        .try_for_each(|changes| storage.change_records(changes.to_vec()))
}

pub(crate) fn list_repeated_writes(storage: &ChainStorage) -> Vec<RepeatedWrite> {
    let records = RecordKind::RepeatedWrite.read_all(storage).into_iter();
    records.map(|(_, write)| write).collect()
}

pub(crate) fn forget_repeated_write(
    storage: &mut ChainStorage,
    write: RepeatedWrite,
) -> Result<(), StoreError> {
    storage.delete_record(&build_key(write))
}

fn build_key(write: RepeatedWrite) -> Vec<u8> {
    RecordKind::RepeatedWrite.build_key(&codec::encode(&write.attempts))
}
