//! Compares the runs that a start recovers with their logs' confirmed branches.

use kumo_log::Head;
use kumo_store::{StoreError, compute_confirmed_hash};
use kumo_view::{DisplacedRange, Displacement};

use crate::context::{
    environment::Environment, event::Event, records::RecordKind, storage::ChainStorage,
};

/// Compares the own runs that began below their log's confirmed length in the WAL with the confirmed branch, and
/// other writers' runs that end at that length.
pub(crate) fn compare_recovered_runs(
    storage: &mut ChainStorage,
    env: &mut Environment,
) -> Result<(), StoreError> {
    let ranges = RecordKind::DisplacedRange.read_all::<DisplacedRange>(storage);
    let database = env.database();
    for (earlier_runs, run) in storage.take_uncompared_runs(env.key())? {
        let log = run.slice.log;
        let has_range = (ranges.iter())
            .any(|(_, range)| range.log == log && range.displacement == Displacement::Discarded);
        let evidence_key = RecordKind::ForkEvidence.build_key(&log.0);
        if has_range && storage.get_record(&evidence_key).is_some() {
            continue;
        }
        let state = storage
            .chain()
            .logs()
            .get(&log)
            .expect("the log is confirmed");
        let find_confirmed_hash = |length| {
            if length == state.length {
                return Some(state.hash);
            }
            let head = Head { log, length };
            compute_confirmed_hash(&database, storage.history(), head, state.checkpoint_index).ok()
        };
        let length = run.slice.end().min(state.length);
        if find_confirmed_hash(length).is_none_or(|hash| run.compute_hash_at(length) == Some(hash))
        {
            continue;
        }
        if !has_range && run.header.writer == env.key() {
            // The WAL may still have confirmed runs from before the fork. One whose history is missing may have lost.
            let common_count = earlier_runs
                .iter()
                .rposition(|run| find_confirmed_hash(run.end) == Some(run.end_hash))
                .map_or(0, |index| index + 1);
            let start = (earlier_runs.get(common_count)).map_or(run.slice.start, |run| run.start);
            env.emit_event(Event::OwnEntriesDiscarded(DisplacedRange {
                log,
                indexes: start..run.slice.end(),
                displacement: Displacement::Discarded,
            }));
        }
        env.emit_event(Event::ForkDetected(vec![run]));
    }
    Ok(())
}
