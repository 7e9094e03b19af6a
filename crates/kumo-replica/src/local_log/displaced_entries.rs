//! The records of own entries whose ids do not name them in the order.

use kumo_log::{PublicKey, codec};
use kumo_store::{RecordChange, Storage};
use kumo_view::{DisplacedRange, Displacement, ViewHandle};

use crate::context::records::RecordKind;

pub(crate) fn build_displacement_key(range: &DisplacedRange) -> Vec<u8> {
    let suffix = [&range.log.0[..], &range.indexes.start.to_be_bytes()].concat();
    RecordKind::DisplacedRange.build_key(&suffix)
}

pub(crate) fn build_displacement_record(range: &DisplacedRange) -> RecordChange {
    RecordChange::put(&build_displacement_key(range), codec::encode(range))
}

/// Gives the readers of `view` the recorded ranges, and then the detached ones.
pub(crate) fn publish_displacements(storage: &Storage, view: &ViewHandle) {
    let records = RecordKind::DisplacedRange.read_all(storage);
    let detached =
        (storage.list_detached_ranges().into_iter()).map(|(log, indexes)| DisplacedRange {
            log,
            indexes,
            displacement: Displacement::Detached,
        });
    let recorded = records
        .into_iter()
        .map(|(_, mut range): (_, DisplacedRange)| {
            // Both branches of a waived log have the same entry, or its placeholder, up to the last kept one.
            let waiver = storage
                .chain()
                .and_then(|chain| chain.membership().get_waiver(&range.log));
            if let Some(kept) = waiver.and_then(|waiver| waiver.kept_ranges.last()) {
                range.indexes.start = kept.end.clamp(range.indexes.start, range.indexes.end);
            }
            range
        });
    view.set_displaced_ranges(recorded.chain(detached).collect());
}

/// Gives the readers of `view` the entries of `writer` that follow a damaged one, which no history shows.
pub(crate) fn publish_detached_entries(storage: &Storage, view: &ViewHandle, writer: PublicKey) {
    if !storage.has_detached_entries() {
        return;
    }
    match storage.load_detached_runs(writer) {
        Ok(runs) => view.set_detached_slices(runs.into_iter().map(|run| run.slice).collect()),
        Err(error) => tracing::warn!("cannot read the entries that follow a damaged one: {error}"),
    }
}

/// Records and publishes `range`, whose entries were on the losing branch of a fork.
pub(crate) fn record_discarded_range(
    storage: &mut Storage,
    view: &ViewHandle,
    range: &DisplacedRange,
) {
    if let Err(error) = storage.change_records(vec![build_displacement_record(range)]) {
        tracing::warn!(
            "cannot store the discarded range of log {}: {error}",
            range.log
        );
    }
    publish_displacements(storage, view);
}
