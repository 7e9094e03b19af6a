//! Evaluates the operations of a write, and encodes their entries.

use std::borrow::Cow;

use kumo_clock::{ClockState, Time};
use kumo_log::{Entries, EntriesBuilder, EntryFields, Head, MAX_ENTRY_BYTES, MAX_HEADS, Payload};
use kumo_view::{Evaluation, Reason, Refusal, ViewError, WriteGuard};

use super::{
    idempotency::{RequestEncoder, list_member_logs},
    writer::{MAX_OPERATION_BYTES, MAX_WRITE_BYTES, Write},
};
use crate::RequestError;

/// Returns one entry for each operation of `write`, of which the first has `heads`.
pub(super) fn build_entries(
    guard: &mut WriteGuard<'_>,
    write: &Write<'_>,
    requests: &RequestEncoder,
    time: Time,
    heads: &[Head],
    mut attach_evidence: impl FnMut(&[u8], ClockState) -> Option<Vec<u8>>,
) -> Result<Entries, RequestError> {
    guard.check_memory_budget()?;
    let heads = add_earlier_logs(guard, heads);
    let mut heads = &heads[..];
    guard.set_has_precheck(write.precheck);
    guard.prefetch(write.operations.iter().map(Vec::as_slice))?;
    let mut builder = EntriesBuilder::default();
    for (index, operation) in write.operations.iter().enumerate() {
        let byte_count = operation.len();
        if byte_count > MAX_OPERATION_BYTES {
            return Err(RequestError::EntryTooLarge { index, byte_count });
        }
        let convert_error = |error| match error {
            ViewError::RowsTooLarge => RequestError::RowsTooLarge { index },
            error => RequestError::from(error),
        };
        let corrected_time_ms = time.compute_timestamp_ms();
        let dated_time =
            time.select_for_date(|| guard.application().find_absolute_time_ms(operation));
        // An entry has one timestamp, which must be right for the parts without a date.
        let has_ambiguous_dates = dated_time.wall_clock_ms != time.wall_clock_ms
            && guard.application().has_undated_part(operation);
        let time = if has_ambiguous_dates {
            time
        } else {
            dated_time
        };
        guard.set_has_ambiguous_dates(has_ambiguous_dates);
        let timestamp_ms = time.compute_timestamp_ms();
        guard.set_timestamp_ms(timestamp_ms);
        guard.set_corrected_time_ms(Some(corrected_time_ms).filter(|&ms| ms != timestamp_ms));
        guard.set_clock(time.clock, operation);
        let (operation, request) = requests.encode_request(guard, operation, index as u64)?;
        let evaluation = (guard.evaluate_request(&operation, request)).map_err(convert_error)?;
        let bytes = evaluation.prepared.as_deref().unwrap_or(&operation);
        if evaluation.outcome.reason() == Some(Reason::RETRY_UNDECIDABLE) {
            let candidates = list_member_logs(guard.view().tail(), guard.writer().key);
            return Err(RequestError::RetryUndecidable { candidates });
        }
        if write.precheck
            || (evaluation.refusal.is_some()
                && guard.requires_precheck(bytes, evaluation.outcome)?)
        {
            check_evaluation(guard, &evaluation, bytes, index)?;
        }
        // A retry must find its first attempt, which may precede the bulletin.
        if evaluation.outcome.is_applied()
            && let Some(Refusal { reason, message }) = guard.find_urgent_refusal(bytes)?
        {
            let message = Some(message);
            return Err(RequestError::Rejected {
                index,
                reason,
                message,
            });
        }
        (guard.check_row_limit(bytes, evaluation.outcome)).map_err(convert_error)?;
        let with_evidence = time.clock.and_then(|clock| attach_evidence(bytes, clock));
        let start = builder.byte_count();
        builder.push(&EntryFields {
            timestamp_ms,
            checkpoint_count: guard.checkpoint_count(),
            heads: std::mem::take(&mut heads),
            payload: Payload::Operation {
                bytes: with_evidence.as_deref().unwrap_or(bytes),
                writer_applied: evaluation.outcome.is_applied(),
                request: evaluation.request,
            },
        });
        let byte_count = builder.byte_count();
        if byte_count - start > MAX_ENTRY_BYTES || byte_count > MAX_WRITE_BYTES {
            return Err(RequestError::EntryTooLarge { index, byte_count });
        }
    }
    Ok(builder.finish())
}

/// After a loss, adds the unconfirmed ends of the member's earlier logs to the `heads` of a log's first entry. No record
/// orders the logs that peers have returned, so only such a head does if further damage takes an anchor between them.
fn add_earlier_logs<'a>(guard: &WriteGuard<'_>, heads: &'a [Head]) -> Cow<'a, [Head]> {
    let mut heads = Cow::Borrowed(heads);
    if guard.may_lack_own_writes() && guard.get_log_length(&guard.log()) == 0 {
        let ends = guard.view().tail().iter_writer_ends(guard.writer().key);
        for end in ends.take(MAX_HEADS.saturating_sub(heads.len())) {
            if let Err(index) = heads.binary_search_by_key(&end.log, |head| head.log) {
                heads.to_mut().insert(index, end);
            }
        }
    }
    heads
}

/// The precheck of the operation at `index`, whose prepared form is `bytes`.
fn check_evaluation(
    guard: &WriteGuard<'_>,
    evaluation: &Evaluation,
    bytes: &[u8],
    index: usize,
) -> Result<(), RequestError> {
    let reason = match (evaluation.outcome.reason(), &evaluation.refusal) {
        // A retry is saved whole, because only the first entries of its write may have survived.
        (Some(Reason::DUPLICATE), _) => None,
        (_, Some(refusal)) => Some(refusal.reason),
        (Some(reason), None) => Some(reason),
        (None, None) => guard.find_refusal(bytes)?,
    };
    reason.map_or(Ok(()), |reason| {
        Err(RequestError::Rejected {
            index,
            reason,
            message: (evaluation.refusal.clone()).map(|refusal| refusal.message),
        })
    })
}
