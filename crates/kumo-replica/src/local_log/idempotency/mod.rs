//! Makes the retry of a write count once.
//!
//! The node's [`records`] answer a retry with the first attempt's entries. If a wipe or a restore has taken them, the
//! retry is saved, and every view rejects it by the [`Request`] in its entries.

mod earlier_attempts;
mod issued_key;
pub(crate) mod records;
pub(crate) mod reload;
pub(crate) mod repeats;
pub(crate) mod untagged;

use std::{borrow::Cow, collections::BTreeSet};

use kumo_log::{Hash, PublicKey, Request};
use kumo_order::TailSnapshot;
use kumo_store::RecordChange;
use kumo_sync::replication::LogRange;
use kumo_view::{
    RequestPart, SupersededKey, UNTAGGED_COUNT_OFFSET, ViewError, WideTag, WriteGuard,
    encode_late_use, request_lookup,
};

pub(super) use self::{
    earlier_attempts::{has_earlier_attempt, has_reloaded_short_tag},
    issued_key::IssuedKey,
};
use super::{
    pending_loss::{read_resume_time_ms, read_surviving_count},
    writer::Write,
};
use crate::{
    Idempotency, RequestError,
    context::{records::RecordKind, storage::ChainStorage},
};

/// Derives the request of each operation of one write.
pub(super) enum RequestEncoder {
    Unkeyed,
    /// The key is in the series of the log that is written.
    Issued(IssuedKey),
    IssuedEarlier(IssuedKey),
    Client(ClientKey),
}

#[derive(Clone, Copy)]
pub(super) struct ClientKey {
    /// Replaces the narrow tag, if the rules have wide ones.
    wide_tag: Option<WideTag>,
    superseded_key: Option<SupersededKey>,
    /// Covers the member, the key and the body.
    request_hash: Hash,
    /// Whether the application hashes the first operation.
    is_short: bool,
    /// The member's tagged requests in the view of which this disk has no record. The entries do not count them as
    /// observed, since the write may be a retry of one.
    unknown_count: u64,
    /// Whether the view has entries of the member that this disk has yet to scan for [`untagged`] ones.
    has_unknown_logs: bool,
}

impl RequestEncoder {
    /// Prepares `write`, of whose key `storage` has no record. `next_sequence` is the first number that this process
    /// has not issued.
    pub fn new(
        storage: &mut ChainStorage,
        guard: &WriteGuard<'_>,
        write: &Write<'_>,
        next_sequence: u64,
    ) -> Result<Self, RequestError> {
        let Some(idempotency @ Idempotency { key, body }) = write.idempotency else {
            return Ok(Self::Unkeyed);
        };
        let member = &guard.writer().key;
        let Some(key) = IssuedKey::decode(&key, member, &body, write.operations.len())? else {
            if let Some(superseded) = IssuedKey::decode_superseded(&key) {
                check_superseded_key(storage, guard, idempotency, &superseded, next_sequence)?;
            }
            return Ok(Self::Client(ClientKey::new(
                storage,
                guard,
                idempotency,
                write.operations,
            )?));
        };
        check_key_age(storage, guard, &key, next_sequence)?;
        let is_own = key.series == guard.log().to_series();
        if !is_own {
            let superseding = Idempotency::derive_superseding_key(idempotency.key);
            let wide = WideTag::from_hashes(&hash_key(member, &superseding), &body);
            if !earlier_attempts::list_key_uses(storage, guard, wide)?.is_empty() {
                return Err(RequestError::IdempotencyMismatch);
            }
            let record_key = RecordKind::UndecidedSupersedingKey.build_key(&superseding.0);
            if storage.get_record(&record_key).is_some()
                && !has_earlier_attempt(storage, guard.view(), member, idempotency)?
            {
                return Err(build_undecidable_error(storage, guard, &key));
            }
        }
        Ok(if is_own {
            Self::Issued(key)
        } else {
            Self::IssuedEarlier(key)
        })
    }

    /// Returns the bytes and the request with which `guard` evaluates `operation`, which is at `index` in the write.
    pub fn encode_request<'a>(
        &self,
        guard: &WriteGuard<'_>,
        operation: &'a [u8],
        index: u64,
    ) -> Result<(Cow<'a, [u8]>, Option<Request>), ViewError> {
        let request = match self {
            Self::Unkeyed => return Ok((operation.into(), None)),
            Self::Issued(key) => Request::Issued {
                sequence: key.sequences.start + index,
            },
            Self::IssuedEarlier(key) => Request::IssuedEarlier {
                series: key.series,
                sequence: key.sequences.start + index,
                checkpoint_count: match has_wide_tags(guard) {
                    true => encode_late_use(key.checkpoint_count, index),
                    false => key.checkpoint_count,
                },
            },
            Self::Client(key) => {
                if let Some(wide) = key.wide_tag {
                    let observed_count = guard.count_requests()? - key.unknown_count;
                    let index = (key.superseded_key).map_or(index, |key| key.encode_index(index));
                    let request = wide.to_request(index, observed_count, key.has_unknown_logs);
                    return Ok((operation.into(), Some(request)));
                }
                let bytes =
                    guard.attach_request(operation, build_part(&key.request_hash, index))?;
                // Attached requests need the tag too, since an attempt under earlier rules has only that.
                let observed_count = guard.count_requests()? - key.unknown_count
                    + u64::from(key.has_unknown_logs) * UNTAGGED_COUNT_OFFSET;
                let request = Request::from_client_hash(
                    &key.request_hash,
                    index,
                    observed_count,
                    key.is_short,
                );
                return Ok((bytes.map_or(operation.into(), Cow::Owned), Some(request)));
            }
        };
        Ok((operation.into(), Some(request)))
    }

    /// Tells `guard` if its write, at `now_ms`, may repeat an attempt that was lost or never saved.
    pub fn describe_lost_attempt(
        &self,
        storage: &ChainStorage,
        guard: &mut WriteGuard<'_>,
        now_ms: i64,
    ) {
        match self {
            Self::Unkeyed | Self::Issued(_) => {}
            Self::IssuedEarlier(key) => guard.set_lost_attempt(now_ms, key.checkpoint_count),
            Self::Client(_) => {
                // The node would have kept the key of a lost attempt for that long.
                if let Some(time_ms) = read_resume_time_ms(storage)
                    && now_ms - time_ms <= records::IDEMPOTENCY_LIFETIME_MS
                {
                    guard.set_lost_attempt(time_ms, read_surviving_count(storage).unwrap_or(0));
                }
            }
        }
    }

    /// Counts the requests that `guard` has evaluated as known to this disk.
    pub fn build_count_record(
        &self,
        guard: &WriteGuard<'_>,
    ) -> Result<Option<RecordChange>, ViewError> {
        let Self::Client(key) = self else {
            return Ok(None);
        };
        let known_count = guard.count_requests()? - key.unknown_count;
        Ok((known_count > 0).then(|| records::build_count_record(known_count)))
    }
}

impl ClientKey {
    fn new(
        storage: &ChainStorage,
        guard: &WriteGuard<'_>,
        idempotency: Idempotency,
        operations: &[Vec<u8>],
    ) -> Result<Self, ViewError> {
        let (application, writer) = (guard.application(), guard.writer());
        let request_hash = hash_request(&writer.key, idempotency);
        // Rules that attach requests have an exact record of the first attempt, whose tag is narrow.
        let is_wide = has_wide_tags(guard)
            && guard
                .attach_request(&operations[0], build_part(&request_hash, 0))?
                .is_none();
        let unknown_ends = untagged::list_unknown_ends(storage, guard.view().tail(), writer.key);
        Ok(Self {
            wide_tag: is_wide.then(|| {
                WideTag::from_hashes(&hash_key(&writer.key, &idempotency.key), &request_hash)
            }),
            superseded_key: IssuedKey::decode_superseded(&idempotency.key)
                .and_then(|key| build_superseded_range(guard, &key))
                .or(decode_superseded_key(&idempotency.key)),
            request_hash,
            is_short: application.hash_client_fields(&operations[0]).is_some(),
            unknown_count: (guard.count_requests()?)
                .saturating_sub(records::count_known_requests(storage)),
            has_unknown_logs: !unknown_ends.is_empty(),
        })
    }
}

fn hash_request(member: &PublicKey, Idempotency { key, body }: Idempotency) -> Hash {
    Hash::compute("kumo request 1", &[&member.0, &key.0, &body.0])
}

fn has_wide_tags(guard: &WriteGuard<'_>) -> bool {
    (guard.application()).get_request_version(guard.writer().rules_version) > 1
}

fn decode_superseded_key(key: &Hash) -> Option<SupersededKey> {
    IssuedKey::decode_superseded(key).map(|key| SupersededKey::new(key.series, key.sequences.start))
}

/// Covers as many operations of `key` as the rules can supersede. Returns `None` if an entry cannot state that many.
fn build_superseded_range(guard: &WriteGuard<'_>, key: &IssuedKey) -> Option<SupersededKey> {
    let first = SupersededKey::new(key.series, key.sequences.start);
    match (guard.application()).get_request_version(guard.writer().rules_version) {
        ..=2 => Some(first),
        _ => first.with_operation_count(key.sequences.end - key.sequences.start),
    }
}

/// The result starts with the [`WideTag::key_hash`] of `key`.
fn hash_key(member: &PublicKey, key: &Hash) -> Hash {
    let mut hash = Hash::compute("kumo request key 1", &[&member.0, &key.0]);
    if let Some(superseded) = decode_superseded_key(key) {
        hash.0[..8].copy_from_slice(&superseded.to_key_hash().to_le_bytes());
    }
    hash
}

fn build_part(request_hash: &Hash, index: u64) -> RequestPart {
    RequestPart {
        request_hash: std::array::from_fn(|index| request_hash.0[index]),
        index,
    }
}

/// Whether `key`, of which there is no record, is unused: no other process has used an own key, and its record would
/// not have expired yet.
fn is_key_unused(guard: &WriteGuard<'_>, key: &IssuedKey, next_sequence: u64) -> bool {
    key.series == guard.log().to_series()
        && next_sequence < key.sequences.end + records::MIN_RECORD_COUNT as u64
}

/// Fails if the view may have forgotten a use of `key`.
fn check_key_age(
    storage: &ChainStorage,
    guard: &WriteGuard<'_>,
    key: &IssuedKey,
    next_sequence: u64,
) -> Result<(), RequestError> {
    let periods = &guard.writer().periods;
    match is_key_unused(guard, key, next_sequence)
        || periods.find_index(key.checkpoint_count) + 1 >= periods.index()
    {
        true => Ok(()),
        false => Err(build_undecidable_error(storage, guard, key)),
    }
}

/// Fails unless the write for which `key` was issued is known not to be saved, or the write with `superseding` is a retry.
fn check_superseded_key(
    storage: &mut ChainStorage,
    guard: &WriteGuard<'_>,
    superseding: Idempotency,
    key: &IssuedKey,
    next_sequence: u64,
) -> Result<(), RequestError> {
    let member = &guard.writer().key;
    if request_lookup::is_sequence_used(guard.view(), member, key.series, key.sequences.start)? {
        return Err(RequestError::IdempotencyMismatch);
    }
    if has_earlier_attempt(storage, guard.view(), member, superseding)? {
        return Ok(());
    }
    if (guard.may_lack_own_writes()
        || key.precedes_loss(storage)
        || build_superseded_range(guard, key).is_none())
        && !is_key_unused(guard, key, next_sequence)
    {
        // This may be the retry of a write that only a peer has, so the original must not be saved either.
        let record_key = RecordKind::UndecidedSupersedingKey.build_key(&superseding.key.0);
        if storage.get_record(&record_key).is_none()
            && let Err(error) = storage.put_record(&record_key, Vec::new())
        {
            tracing::warn!("cannot record an undecidable superseding key: {error}");
        }
        return Err(build_undecidable_error(storage, guard, key));
    }
    check_key_age(storage, guard, key, next_sequence)
}

fn build_undecidable_error(
    storage: &ChainStorage,
    guard: &WriteGuard<'_>,
    key: &IssuedKey,
) -> RequestError {
    let mut candidates = list_member_logs(storage.graph().tail(), guard.writer().key);
    candidates.retain(|range| range.log.to_series() == key.series);
    RequestError::RetryUndecidable { candidates }
}

/// The held entries of each log of `member`.
pub(super) fn list_member_logs(tail: &TailSnapshot, member: PublicKey) -> Vec<LogRange> {
    let confirmed_logs = (tail.chain().logs().iter_writer_logs(member)).map(|(log, _)| log);
    let logs = tail
        .iter_writer_ends(member)
        .map(|end| end.log)
        .chain(confirmed_logs);
    (BTreeSet::from_iter(logs).into_iter())
        .map(|log| LogRange {
            log,
            indexes: 0..tail.get_held_length(&log),
        })
        .collect()
}
