//! Applies a step to the store of the confirmed view, in place.

use std::ops::RangeInclusive;

use kumo_store::view_store::IngestionMode;

use crate::{
    AdditiveHash, ConfirmedPoint, ViewError,
    confirmed::ConfirmedView,
    rows::{METADATA_KEY, VIEW_KEY_END},
};

/// Receives keys and their new values, by ascending key over all calls. A value of `None` deletes the row.
pub type ChangeSink<'a> = dyn FnMut(&[&[u8]], &[Option<&[u8]>]) -> Result<(), ViewError> + 'a;

/// Passes every change of a step to a sink. The step is applied only if it succeeds.
pub type ChangeSource = Box<dyn FnOnce(&mut ChangeSink<'_>) -> Result<(), ViewError> + Send>;

/// The rows that change up to a later point. Its functions run on the worker's thread.
pub struct StepImport {
    /// The checkpoint counts of the views that it applies to.
    pub start_counts: RangeInclusive<u64>,
    /// The point that it leads to. The resulting rows are checked against its view hash.
    pub point: ConfirmedPoint,
    /// The changes.
    pub read_changes: ChangeSource,
    /// Gets whether the step was applied. It is not if the view is at another checkpoint count, or its history is not
    /// durable yet. After an error, the view is unchanged too.
    pub handle_result: Box<dyn FnOnce(Result<bool, ViewError>) + Send>,
}

/// Commits the changes up to `point` to the store of `confirmed`, which is flushed. The caller then reloads it.
pub(crate) fn commit_step(
    confirmed: &mut ConfirmedView,
    point: &ConfirmedPoint,
    read_changes: ChangeSource,
) -> Result<(), ViewError> {
    let mut actual = confirmed.point().digest.view_hash;
    let store = confirmed.store_mut();
    let old_rows = store.snapshot();
    let mut ingestion = store.begin_ingestion(IngestionMode::Update)?;
    read_changes(&mut |keys, values| {
        for (&key, &value) in keys.iter().zip(values) {
            if key >= VIEW_KEY_END {
                return Err(kumo_log::DecodeError::Invalid("key of a step").into());
            }
            ingestion.write(key, value)?;
            actual += AdditiveHash::from_change(key, None, value);
        }
        Ok(old_rows.get_sorted(keys, &mut |index, value| {
            actual = actual - AdditiveHash::from_row(keys[index], value);
        })?)
    })?;
    let expected = point.digest.view_hash;
    if actual != expected {
        return Err(ViewError::SnapshotMismatch { expected, actual });
    }
    ingestion.write(METADATA_KEY, Some(&point.encode()))?;
    ingestion.commit()?;
    Ok(store.sync()?)
}
