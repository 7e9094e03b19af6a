//! Finds the retries that a node has saved before its [reload](super::reload) showed their first attempts.
//!
//! A view may have forgotten those attempts too, and then applies both. The driver reverses the later one.

use kumo_log::{EntryId, PublicKey, codec};
use kumo_store::{RecordChange, StoreError};
use kumo_view::tag_scan::TagPage;

use super::{earlier_attempts::compute_narrow_tag, hash_request, records};
use crate::{
    RepeatedWrite,
    context::{records::RecordKind, storage::ChainStorage},
};

/// The [tag](kumo_view::ClientTag::tag) and the first entry of each write that a reload has found.
#[derive(Default)]
pub(super) struct ReloadedTags(Vec<(u32, EntryId)>);

impl ReloadedTags {
    pub fn add_page(&mut self, page: &TagPage) {
        for &(log, ref writes) in &page.writes {
            for parts in writes.chunk_by(|left, right| left.0 == right.0) {
                // The last fingerprint of a wide tag is that of its body.
                let (index, fingerprint) = parts[parts.len() - 1];
                self.0.push((fingerprint.get_tag(), EntryId { log, index }));
            }
        }
    }

    /// Records each two writes with one tag, unless this disk has saved both. Their entries show whether one is a retry.
    pub fn record_repeated_writes(
        &self,
        storage: &mut ChainStorage,
        member: PublicKey,
    ) -> Result<(), StoreError> {
        // The reload lacks the writes that the node has saved during it.
        let own_writes = records::iter_client_writes(storage).map(|(idempotency, first)| {
            let tag = compute_narrow_tag(&hash_request(&member, idempotency));
            (tag, first, false)
        });
        let reloaded_writes = self.0.iter().map(|&(tag, first)| (tag, first, true));
        let mut writes = Vec::from_iter(own_writes.chain(reloaded_writes));
        writes.sort();
        writes.dedup_by_key(|&mut (tag, first, _)| (tag, first));
        let mut changes = Vec::new();
        for group in writes.chunk_by(|left, right| left.0 == right.0) {
            for (index, &(_, second, is_second_lost)) in group.iter().enumerate() {
                for &(_, first, is_first_lost) in &group[..index] {
                    if is_first_lost || is_second_lost {
                        let write = RepeatedWrite {
                            attempts: [first, second],
                        };
                        changes.push(RecordChange::put(&build_key(write), codec::encode(&write)));
                    }
                }
            }
        }
        (changes.chunks(records::MAX_CHANGES_PER_WRITE))
            .try_for_each(|changes| storage.change_records(changes.to_vec()))
    }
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
