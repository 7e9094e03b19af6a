//! The refusal of a keyed write by a node that may have lost an earlier attempt of it.

use kumo_view::ViewKind;

use super::{
    idempotency::{
        IssuedKey, has_earlier_attempt, has_reloaded_short_tag, records::count_known_requests,
    },
    pending_loss::may_lack_own_writes,
    readiness::Readiness,
    writer::{LocalWriter, OwnLog},
};
use crate::{Idempotency, RequestError, context::Context};

/// Returns `error`, or [`RequestError::EarlierAttemptPossible`] if the write with `idempotency` may be saved although
/// this attempt is refused.
pub(crate) fn qualify_refusal(
    Context { storage, env, .. }: &mut Context,
    writer: &mut LocalWriter,
    readiness: &Readiness,
    idempotency: Option<Idempotency>,
    error: RequestError,
) -> RequestError {
    // An earlier attempt was evaluated on another view. A write without operations looks up a key for a refused one.
    let depends_on_view = matches!(
        error,
        RequestError::Rejected { .. }
            | RequestError::NotWriter
            | RequestError::RowsTooLarge { .. }
            | RequestError::ItemCount(0)
    );
    let Some(idempotency @ Idempotency { key, .. }) = idempotency.filter(|_| depends_on_view)
    else {
        return error;
    };
    // After a loss, the records of client keys return later than the entries.
    let lacks_keys = || {
        let count = (writer.view().read(ViewKind::Latest))
            .and_then(|view| view.count_requests(&env.key()).ok());
        !Idempotency::is_issued_key(&key) && count > Some(count_known_requests(storage))
    };
    // A line that left no trace in the view is evaluated again, and a lookup has no operations to evaluate.
    let shows_attempt = || {
        (writer.view().read(ViewKind::Latest)).is_some_and(|view| {
            has_earlier_attempt(storage, &view, &env.key(), idempotency).unwrap_or(true)
        })
    };
    let issued = IssuedKey::decode_unchecked(&key);
    if !(may_lack_own_writes(storage, writer, readiness)
        || (issued.as_ref()).is_some_and(|issued| issued.precedes_loss(storage))
        || lacks_keys()
        || shows_attempt()
        || (matches!(error, RequestError::ItemCount(0))
            && has_reloaded_short_tag(storage, &env.key(), idempotency)))
    {
        return error;
    }
    let log = (writer.get_appendable_writer(storage, env, OwnLog::Operations))
        .head()
        .log;
    match issued {
        // This process has issued the key, and has a record of each write that it has saved.
        Some(issued) if issued.series == log.to_series() => error,
        _ => RequestError::EarlierAttemptPossible(Box::new(error)),
    }
}
