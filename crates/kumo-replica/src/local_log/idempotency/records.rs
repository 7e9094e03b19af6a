//! The stored writes that idempotency keys stand for.

use std::time::Duration;

use kumo_log::{EntryId, Hash, Head, codec};
use kumo_store::{RecordChange, Storage, StoreError};
use kumo_sync::replication::LogRange;
use kumo_view::{Fingerprint, WideTag, tag_scan::TagPage};
use serde::{Deserialize, Serialize};

use super::untagged;
use crate::{
    Idempotency, Reply, RequestError,
    context::{Context, environment::Environment, records::RecordKind, storage::ChainStorage},
};

/// The age from which an idempotency key may be forgotten.
pub(super) const IDEMPOTENCY_LIFETIME_MS: i64 = 8 * 24 * 3600 * 1000;
/// The number of idempotency keys that are kept whatever their age.
pub(super) const MIN_RECORD_COUNT: usize = 50_000;
const IDEMPOTENCY_SWEEP_INTERVAL: Duration = Duration::from_secs(3600);
/// The bytes of a fingerprint's hash in the key of a reloaded record.
const RELOADED_HASH_BYTES: usize = 16;
/// The most changes in one write to storage.
pub(super) const MAX_CHANGES_PER_WRITE: usize = 16_384;

/// Stamps and expires the records.
#[derive(Default)]
pub(crate) struct IdempotencyRecords {
    sweep_at: Option<Duration>,
    /// The idempotency clock less the monotonic one, once it has been read.
    clock_offset_ms: Option<i64>,
}

impl IdempotencyRecords {
    /// Makes `idempotency` stand for `entry_count` entries from `first` on.
    pub fn build_record(
        &mut self,
        storage: &Storage,
        env: &Environment,
        idempotency: Idempotency,
        (first, entry_count): (EntryId, u64),
    ) -> RecordChange {
        let record = IdempotencyRecord {
            body: idempotency.body,
            first,
            entry_count,
            timestamp_ms: self.read_clock_ms(storage, env),
        };
        RecordChange::put(
            &RecordKind::Idempotency.build_key(&idempotency.encode_record_key()),
            codec::encode(&record),
        )
    }

    /// Stores the fingerprints of `page`, and then counts `reloaded_count` more requests and `scanned_ends` as known.
    pub(super) fn store_reloaded_writes(
        &mut self,
        context: &mut Context,
        page: TagPage,
        (reloaded_count, scanned_ends): (u64, &[Head]),
    ) -> Result<(), StoreError> {
        let Context { storage, env, .. } = context;
        let (mut changes, timestamp_ms) = (Vec::new(), self.read_clock_ms(storage, env));
        for (log, writes) in page.writes {
            for parts in writes.chunk_by(|left, right| left.0 == right.0) {
                let (index, fingerprint) = parts[0];
                let first = EntryId { log, index };
                let record = IdempotencyRecord {
                    body: (parts.get(1))
                        .map_or(Hash::default(), |(_, body)| hash_fingerprint(*body)),
                    first,
                    entry_count: 1,
                    timestamp_ms,
                };
                let key = [build_reloaded_prefix(fingerprint), codec::encode(&first)].concat();
                changes.push(RecordChange::put(&key, codec::encode(&record)));
            }
        }
        for (log, entries) in page.untagged_entries {
            let known_length = untagged::get_known_length(storage, log);
            for (index, hash) in entries
                .into_iter()
                .filter(|(index, _)| *index >= known_length)
            {
                let key = codec::encode(&(hash, EntryId { log, index }));
                changes.push(RecordChange::put(
                    &RecordKind::UntaggedEntry.build_key(&key),
                    codec::encode(&timestamp_ms),
                ));
            }
        }
        changes.extend(
            scanned_ends
                .iter()
                .copied()
                .map(untagged::build_known_record),
        );
        changes.push(build_count_record(
            count_known_requests(storage) + reloaded_count,
        ));
        // The next write mirrors the count, which must not cover a record that only the WAL has.
        storage.change_mirrored_records(&changes)
    }

    /// The clock of idempotency records. It continues from the newest record and counts only running time, so no
    /// step of the wall clock changes their order or makes them older.
    fn read_clock_ms(&mut self, storage: &Storage, env: &Environment) -> i64 {
        let now_ms = env.now().as_millis() as i64;
        let offset_ms = self.clock_offset_ms.get_or_insert_with(|| {
            let records = RecordKind::Idempotency.read_all::<IdempotencyRecord>(storage);
            let newest_ms = records.iter().map(|(_, record)| record.timestamp_ms).max();
            newest_ms
                .unwrap_or(env.time().wall_clock_ms)
                .saturating_sub(now_ms)
        });
        now_ms.saturating_add(*offset_ms)
    }

    /// Deletes the idempotency records that are both old and surplus.
    pub fn expire_records(&mut self, storage: &mut Storage, env: &Environment) {
        let next_sweep_at = env.now() + IDEMPOTENCY_SWEEP_INTERVAL;
        if *self.sweep_at.get_or_insert(next_sweep_at) > env.now() {
            return;
        }
        self.sweep_at = Some(next_sweep_at);
        let expiry_ms = self
            .read_clock_ms(storage, env)
            .saturating_sub(IDEMPOTENCY_LIFETIME_MS);
        let mut entries = RecordKind::UntaggedEntry.read_all::<i64>(storage);
        entries.retain(|(_, timestamp_ms)| *timestamp_ms < expiry_ms);
        delete_records(storage, &entries);
        let mut records = RecordKind::Idempotency.read_all::<IdempotencyRecord>(storage);
        records.sort_by_key(|(_, record)| std::cmp::Reverse(record.timestamp_ms));
        let Some((_, last_kept)) = records.get(MIN_RECORD_COUNT - 1) else {
            return;
        };
        let now_ms = self.read_clock_ms(storage, env);
        // Earlier releases stored wall-clock times, which show no age. Their records count as written at `start_ms`.
        let Some(start_ms) = RecordKind::IdempotencyClockStart.read::<i64>(storage, &[]) else {
            let key = RecordKind::IdempotencyClockStart.build_key(&[]);
            if let Err(error) = storage.put_record(&key, codec::encode(&now_ms)) {
                tracing::warn!("cannot store the start of the idempotency clock: {error}");
            }
            return;
        };
        if expiry_ms < start_ms {
            return;
        }
        let oldest_kept_ms = expiry_ms.min(last_kept.timestamp_ms);
        records.retain(|(_, record)| record.timestamp_ms < oldest_kept_ms);
        delete_records(storage, &records);
    }
}

fn delete_records<T>(storage: &mut Storage, records: &[(Vec<u8>, T)]) {
    for expired in records.chunks(MAX_CHANGES_PER_WRITE) {
        let changes = expired.iter().map(|(key, _)| RecordChange::delete(key));
        if let Err(error) = storage.change_records(changes.collect()) {
            return tracing::warn!("cannot delete expired idempotency records: {error}");
        }
    }
}

/// The reloaded [`untagged`] entries whose operations have `hash`.
pub(super) fn list_untagged_entries(storage: &Storage, hash: u64) -> Vec<LogRange> {
    let prefix = RecordKind::UntaggedEntry.build_key(&codec::encode(&hash));
    (storage.iter_records(&prefix))
        .filter_map(|(key, _)| codec::decode::<EntryId>("record key", &key[prefix.len()..]).ok())
        .map(|EntryId { log, index }| LogRange {
            log,
            indexes: index..index + 1,
        })
        .collect()
}

/// The write that an idempotency key stands for.
#[derive(Debug, Serialize, Deserialize)]
struct IdempotencyRecord {
    body: kumo_log::Hash,
    first: EntryId,
    entry_count: u64,
    timestamp_ms: i64,
}

/// The changes after which the node reloads every key, since damage may have taken any record and left its count.
pub(crate) fn build_reload_records(storage: &Storage) -> impl Iterator<Item = RecordChange> {
    let logs = RecordKind::KnownLog.read_all::<u64>(storage).into_iter();
    logs.map(|(key, _)| RecordChange::put(&key, codec::encode(&0_u64)))
        .chain([build_count_record(0)])
}

/// The reply to the write that has used `idempotency`, if there is a record of it.
pub(crate) fn find_earlier_write(
    storage: &ChainStorage,
    idempotency: Option<Idempotency>,
) -> Result<Option<Reply>, RequestError> {
    let Some(idempotency @ Idempotency { body, .. }) = idempotency else {
        return Ok(None);
    };
    match RecordKind::Idempotency
        .read::<IdempotencyRecord>(storage, &idempotency.encode_record_key())
    {
        None => Ok(None),
        Some(record) if record.body != body => Err(RequestError::IdempotencyMismatch),
        Some(IdempotencyRecord {
            first, entry_count, ..
        }) => Ok(Some(Reply::Written {
            first,
            entry_count,
            is_retry: true,
        })),
    }
}

/// The reply to the write that has used `key` with any body, if there is a record of it.
pub(crate) fn find_write(storage: &ChainStorage, key: Hash) -> Option<Reply> {
    let suffix = Idempotency {
        key,
        body: Hash::default(),
    }
    .encode_record_key();
    let record: IdempotencyRecord = RecordKind::Idempotency.read(storage, &suffix)?;
    Some(Reply::Written {
        first: record.first,
        entry_count: record.entry_count,
        is_retry: true,
    })
}

/// The key and the first entry of each write that this disk has saved under a client's key.
pub(super) fn iter_client_writes(
    storage: &Storage,
) -> impl Iterator<Item = (Idempotency, EntryId)> {
    let records = RecordKind::Idempotency.read_all::<IdempotencyRecord>(storage);
    records.into_iter().filter_map(|(key, record)| {
        let (key, body) = (Hash(key[1..].try_into().ok()?), record.body);
        (!Idempotency::is_issued_key(&key)).then_some((Idempotency { key, body }, record.first))
    })
}

/// The first entry of each reloaded attempt with `fingerprint`.
pub(super) fn list_reloaded_attempts(storage: &Storage, fingerprint: Fingerprint) -> Vec<EntryId> {
    let prefix = build_reloaded_prefix(fingerprint);
    (storage.iter_records(&prefix))
        .filter_map(|(key, _)| codec::decode("record key", &key[prefix.len()..]).ok())
        .collect()
}

/// The first entry of each reloaded attempt with the key of `wide`, and whether it has its body too.
pub(super) fn list_reloaded_uses(storage: &Storage, wide: WideTag) -> Vec<(EntryId, bool)> {
    let body = hash_fingerprint(Fingerprint::from_body(wide));
    (storage.iter_records(&build_reloaded_prefix(Fingerprint::from_key(wide))))
        .filter_map(|(_, value)| codec::decode::<IdempotencyRecord>("record", value).ok())
        .map(|record| (record.first, record.body == body))
        .collect()
}

fn hash_fingerprint(fingerprint: Fingerprint) -> Hash {
    Hash::compute("kumo reloaded key 1", &[&codec::encode(&fingerprint)])
}

fn build_reloaded_prefix(fingerprint: Fingerprint) -> Vec<u8> {
    RecordKind::Idempotency.build_key(&hash_fingerprint(fingerprint).0[..RELOADED_HASH_BYTES])
}

/// The number of this member's tagged requests that this disk has, or has had, a record of.
pub(crate) fn count_known_requests(storage: &Storage) -> u64 {
    RecordKind::KnownRequestCount
        .read(storage, &[])
        .unwrap_or(0)
}

pub(super) fn build_count_record(known_count: u64) -> RecordChange {
    RecordChange::put(
        &RecordKind::KnownRequestCount.build_key(&[]),
        codec::encode(&known_count),
    )
}
