//! Answers a keyed write of which the disk has no record of its own, but the view or a reload may show an attempt.

use std::borrow::Cow;

use kumo_log::{Entries, EntryId, Hash, PublicKey, Request};
use kumo_sync::replication::LogRange;
use kumo_view::{Fingerprint, Reason, ViewError, ViewReader, WideTag, WriteGuard, request_lookup};

use super::{
    ClientKey, IssuedKey, RequestEncoder, hash_key, hash_request, list_member_logs, records,
    untagged,
};
use crate::{
    Idempotency, Reply, RequestError,
    context::storage::ChainStorage,
    local_log::{
        pending_loss::read_resume_time_ms,
        writer::{MAX_WRITE_OPERATIONS, Write},
    },
};

impl RequestEncoder {
    /// Returns the longest earlier attempt of `write`, if only its reloaded fingerprint shows that there was one.
    pub fn find_reloaded_write(
        &self,
        storage: &ChainStorage,
        guard: &mut WriteGuard<'_>,
        write: &Write<'_>,
    ) -> Result<Option<Reply>, RequestError> {
        let attempts = match self {
            Self::Client(key) => key.list_reloaded_attempts(storage, guard, write)?,
            _ => return Ok(None),
        };
        // Each attempt has a prefix of the operations, and one that lacks the others ends its log.
        let count_entries = |id: &EntryId| guard.get_log_length(&id.log).saturating_sub(id.index);
        let Some(first) = attempts.into_iter().max_by_key(count_entries) else {
            return self
                .check_untagged_entries(storage, guard, write)
                .map(|()| None);
        };
        let (entry_count, length) = (
            write.operations.len() as u64,
            guard.get_log_length(&first.log),
        );
        // The view forgets the blocks of one write separately, so it must recognize each surviving operation.
        let mut is_recognized = true;
        let surviving_indexes = match length.saturating_sub(first.index) {
            // The view has forgotten that log.
            0 => 0..entry_count,
            count => 0..count,
        };
        for (index, operation) in surviving_indexes.zip(write.operations) {
            let (operation, request) = self.encode_request(guard, operation, index)?;
            let outcome = guard.evaluate_request(&operation, request)?.outcome;
            guard.discard_evaluations();
            if outcome.reason() != Some(Reason::DUPLICATE) {
                is_recognized = false;
                break;
            }
        }
        match is_recognized {
            true => Ok(None),
            _ if first.index + entry_count <= length => Ok(Some(Reply::Written {
                first,
                entry_count,
                is_retry: true,
            })),
            // Only the first entries of that attempt have survived.
            _ => Err(RequestError::RetryUndecidable {
                candidates: vec![LogRange {
                    log: first.log,
                    indexes: first.index..length,
                }],
            }),
        }
    }

    /// Fails if `write` may repeat an [`untagged`] entry.
    fn check_untagged_entries(
        &self,
        storage: &ChainStorage,
        guard: &WriteGuard<'_>,
        write: &Write<'_>,
    ) -> Result<(), RequestError> {
        if !untagged::has_untagged_keys(guard.chain()) {
            return Ok(());
        }
        let hash = guard
            .application()
            .hash_untagged_operation(&write.operations[0], 1);
        let candidates = hash.map_or(Vec::new(), |hash| {
            records::list_untagged_entries(storage, hash)
        });
        match candidates.is_empty() {
            true => Ok(()),
            false => Err(RequestError::RetryUndecidable { candidates }),
        }
    }

    /// Decides on `entries`, which are those of `write`, if the view calls any a duplicate. That verdict is final, so
    /// it needs proof, and an earlier attempt whose outcome is final too. A reply replaces the entries.
    pub fn check_duplicates(
        &self,
        storage: &ChainStorage,
        guard: &WriteGuard<'_>,
        write: &Write<'_>,
        entries: &Entries,
    ) -> Result<Option<Reply>, RequestError> {
        if !(entries.iter()).any(|entry| entry.payload.request() == Some(Request::Duplicate)) {
            return Ok(None);
        }
        let (view, member) = (guard.view(), guard.writer().key);
        let (operation, Some(request)) = self.encode_request(guard, &write.operations[0], 0)?
        else {
            return Ok(None);
        };
        // Rules that attach requests recognize them by themselves.
        if matches!(operation, Cow::Owned(_)) {
            return Ok(None);
        }
        if let Self::Client(key) = self
            && (key.wide_tag, key.unknown_count, key.has_unknown_logs) == (None, 0, false)
            && key
                .list_reloaded_attempts(storage, guard, write)?
                .is_empty()
        {
            // The disk has records of all requests, so the narrow tag is probably that of another key.
            let candidates = list_member_logs(view.tail(), member);
            return Err(RequestError::RetryUndecidable { candidates });
        }
        let entry_count = write.operations.len() as u64;
        for first in request_lookup::list_unconfirmed_attempts(
            view,
            member,
            (guard.log(), request, &operation),
        )? {
            if first.index + entry_count <= guard.get_log_length(&first.log)
                && (view.get_receipt(first)?).is_some_and(|receipt| receipt.outcome.is_applied())
            {
                return Ok(Some(Reply::Written {
                    first,
                    entry_count,
                    is_retry: true,
                }));
            }
        }
        Ok(None)
    }
}

impl ClientKey {
    /// The first entry of each reloaded attempt of `write`. It fails if the key has had another body, or may have.
    fn list_reloaded_attempts(
        &self,
        storage: &ChainStorage,
        guard: &WriteGuard<'_>,
        write: &Write<'_>,
    ) -> Result<Vec<EntryId>, RequestError> {
        let mut attempts = Vec::new();
        for (index, operation) in (0..2).zip(write.operations) {
            let request = Request::from_client_hash(&self.request_hash, index, 0, self.is_short);
            if let Some((fingerprint, _)) =
                Fingerprint::from_operation(guard.application(), request, operation)
            {
                attempts.extend(records::list_reloaded_attempts(storage, fingerprint));
            }
        }
        let Some(wide) = self.wide_tag else {
            return Ok(attempts);
        };
        if !attempts.is_empty() {
            // A narrow tag has too few bits to prove a retry.
            let candidates = attempts.iter().map(|id| LogRange {
                log: id.log,
                indexes: id.index..id.index + 1,
            });
            return Err(RequestError::RetryUndecidable {
                candidates: candidates.collect(),
            });
        }
        let reloaded = records::list_reloaded_uses(storage, wide);
        let uses = match self.unknown_count {
            0 => reloaded.iter().map(|(_, has_body)| *has_body).collect(),
            _ => list_key_uses(storage, guard, wide)?,
        };
        if !uses.is_empty() && !uses.contains(&true) {
            return Err(RequestError::IdempotencyMismatch);
        }
        Ok((reloaded.into_iter())
            .filter_map(|(id, has_body)| has_body.then_some(id))
            .collect())
    }
}

/// For each use of the key of `wide` that the view or a reload shows, whether it has the body of `wide`.
pub(super) fn list_key_uses(
    storage: &ChainStorage,
    guard: &WriteGuard<'_>,
    wide: WideTag,
) -> Result<Vec<bool>, ViewError> {
    let tags = request_lookup::list_body_tags(guard.view(), &guard.writer().key, wide.key_hash)?;
    let reloaded = records::list_reloaded_uses(storage, wide).into_iter();
    Ok((tags.into_iter().map(|tag| tag == wide.tag))
        .chain(reloaded.map(|(_, has_body)| has_body))
        .collect())
}

/// Whether `view` or a reload shows an attempt of the write with `idempotency`, of which the disk has no record.
pub(crate) fn has_earlier_attempt(
    storage: &ChainStorage,
    view: &ViewReader,
    member: &PublicKey,
    idempotency: Idempotency,
) -> Result<bool, ViewError> {
    let Idempotency { key, body } = idempotency;
    if let Some(issued) =
        IssuedKey::decode_with_any_count(&key, member, &body, MAX_WRITE_OPERATIONS)
    {
        // A rejected operation uses no number.
        let mut uses = (issued.sequences).map(|sequence| {
            request_lookup::is_sequence_used(view, member, issued.series, sequence)
        });
        return uses
            .find(|is_used| !matches!(is_used, Ok(false)))
            .unwrap_or(Ok(false));
    }
    let request_hash = hash_request(member, idempotency);
    let wide = WideTag::from_hashes(&hash_key(member, &key), &request_hash);
    let narrow = Request::from_client_hash(&request_hash, 1, 0, false);
    let fingerprint = Fingerprint::from_operation(view.application(), narrow, &[]);
    let narrow_tag = compute_narrow_tag(&request_hash);
    Ok(
        (records::list_reloaded_uses(storage, wide).iter()).any(|(_, has_body)| *has_body)
            || fingerprint.is_some_and(|(fingerprint, _)| {
                !records::list_reloaded_attempts(storage, fingerprint).is_empty()
            })
            || request_lookup::list_body_tags(view, member, wide.key_hash)?.contains(&wide.tag)
            || request_lookup::has_narrow_tag(view, member, narrow_tag)?,
    )
}

/// Whether a reload after a loss of data shows an attempt with a short tag, if the write's first operation is unknown.
/// That takes 32,768 lookups.
pub(crate) fn has_reloaded_short_tag(
    storage: &ChainStorage,
    member: &PublicKey,
    idempotency: Idempotency,
) -> bool {
    let tag = compute_narrow_tag(&hash_request(member, idempotency));
    !Idempotency::is_issued_key(&idempotency.key)
        && read_resume_time_ms(storage).is_some()
        && Fingerprint::iter_short_forms(tag)
            .any(|fingerprint| !records::list_reloaded_attempts(storage, fingerprint).is_empty())
}

pub(super) fn compute_narrow_tag(request_hash: &Hash) -> u32 {
    u32::from_le_bytes(std::array::from_fn(|index| request_hash.0[index]))
}
