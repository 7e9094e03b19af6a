//! Makes the retry of a write count once.
//!
//! The node's [`records`] answer a retry with the first attempt's entries. If a wipe or a restore has taken them, the
//! retry is saved, and every view rejects it by the [`Request`] in its entries.

mod issued_key;
pub(crate) mod records;
pub(crate) mod reload;
pub(crate) mod untagged;

use std::{borrow::Cow, collections::BTreeSet};

use kumo_log::{EntryId, Hash, PublicKey, Request};
use kumo_order::TailSnapshot;
use kumo_store::RecordChange;
use kumo_sync::replication::LogRange;
use kumo_view::{
    Application, Fingerprint, Reason, RequestPart, UNTAGGED_COUNT_OFFSET, ViewError, WriteGuard,
};

pub(super) use self::issued_key::IssuedKey;
use super::writer::Write;
use crate::{Idempotency, Reply, RequestError, context::storage::ChainStorage};

/// Derives the request of each operation of one write.
pub(super) enum RequestEncoder {
    Unkeyed,
    /// The key is in the series of the log that is written.
    Issued(IssuedKey),
    IssuedEarlier(IssuedKey),
    Client(ClientKey),
}

pub(super) struct ClientKey {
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
        storage: &ChainStorage,
        guard: &WriteGuard<'_>,
        write: &Write<'_>,
        next_sequence: u64,
    ) -> Result<Self, RequestError> {
        let Some(idempotency @ Idempotency { key, body }) = write.idempotency else {
            return Ok(Self::Unkeyed);
        };
        let (member, periods) = (&guard.writer().key, &guard.writer().periods);
        let Some(key) = IssuedKey::decode(&key, member, &body, write.operations.len())? else {
            let unknown_count = guard
                .count_requests()?
                .saturating_sub(records::count_known_requests(storage));
            let key = ClientKey::new(guard.application(), member, idempotency, write.operations);
            let unknown_ends = untagged::list_unknown_ends(storage, guard.view().tail(), *member);
            return Ok(Self::Client(ClientKey {
                unknown_count,
                has_unknown_logs: !unknown_ends.is_empty(),
                ..key
            }));
        };
        let is_own = key.series == guard.log().to_series();
        // No other process has used an own key, and its record would not have expired yet.
        let is_unused =
            is_own && next_sequence < key.sequences.end + records::MIN_RECORD_COUNT as u64;
        if !is_unused && periods.find_index(key.checkpoint_count) + 1 < periods.index() {
            let mut candidates = list_member_logs(storage.graph().tail(), *member);
            candidates.retain(|range| range.log.to_series() == key.series);
            return Err(RequestError::RetryUndecidable { candidates });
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
                checkpoint_count: key.checkpoint_count,
            },
            Self::Client(key) => {
                let request_hash = std::array::from_fn(|index| key.request_hash.0[index]);
                let bytes = guard.attach_request(
                    operation,
                    RequestPart {
                        request_hash,
                        index,
                    },
                )?;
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

    /// Returns the longest earlier attempt of `write`, if only its reloaded fingerprint shows that there was one.
    pub fn find_reloaded_write(
        &self,
        storage: &ChainStorage,
        guard: &mut WriteGuard<'_>,
        write: &Write<'_>,
    ) -> Result<Option<Reply>, RequestError> {
        let mut attempts = Vec::new();
        for (index, operation) in (0..2).zip(write.operations) {
            let (operation, request) = self.encode_request(guard, operation, index)?;
            if let Some((fingerprint, _)) = request.and_then(|request| {
                Fingerprint::from_operation(guard.application(), request, &operation)
            }) {
                attempts.extend(records::list_reloaded_attempts(storage, fingerprint));
            }
        }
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
        if !matches!(self, Self::Client(_)) || !untagged::has_untagged_keys(guard.chain()) {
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
        application: &dyn Application,
        member: &PublicKey,
        Idempotency { key, body }: Idempotency,
        operations: &[Vec<u8>],
    ) -> Self {
        let request_hash = Hash::compute("kumo request 1", &[&member.0, &key.0, &body.0]);
        Self {
            request_hash,
            is_short: application.hash_client_fields(&operations[0]).is_some(),
            unknown_count: 0,
            has_unknown_logs: false,
        }
    }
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
