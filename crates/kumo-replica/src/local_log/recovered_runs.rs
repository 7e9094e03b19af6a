//! Compares the runs that a start recovers with their logs' confirmed branches.

use kumo_log::{DatabaseId, Hash, Head, extend_chain, pack};
use kumo_store::{HistoryReader, StoreError};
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

/// The chain hash of the confirmed branch at `head`, which the checkpoints up to `last_index` cover.
pub(crate) fn compute_confirmed_hash(
    database: &DatabaseId,
    history: &HistoryReader,
    head: Head,
    last_index: u64,
) -> Result<Hash, Box<dyn std::error::Error>> {
    // A damaged chain state of a segment is not repaired, since the headers determine it.
    let (index, previous_hash) = search_chain_states(history, head, last_index)
        .or_else(|_| search_headers(history, head, last_index))?;
    let record = history.read_record(index)?;
    let slice = (pack::decode(&record.pack)?.into_iter())
        .find(|slice| {
            slice.log == head.log && (slice.start + 1..=slice.end()).contains(&head.length)
        })
        .ok_or("no stored checkpoint confirms the entry")?;
    let previous_hash = match previous_hash {
        Some(hash) => hash,
        None => (record.checkpoint.logs.iter())
            .find_map(|update| update.header.filter(|_| update.log == head.log))
            .ok_or("the log's first checkpoint has no header")?
            .initial_hash(database),
    };
    Ok(extend_chain(
        previous_hash,
        &slice.intersect(0..head.length).entries,
    ))
}

/// The index of the checkpoint that confirms `head`, and the log's hash before it unless the log starts there.
fn search_chain_states(
    history: &HistoryReader,
    head: Head,
    last_index: u64,
) -> Result<(u64, Option<Hash>), StoreError> {
    let read_chain = |count| {
        let chain = history.read_chain_state(count)?;
        chain
            .is_log_known(&head.log, 0)
            .then_some(chain)
            .ok_or(StoreError::MissingCheckpoint { index: count })
    };
    let mut indexes = history.get_first_index()..last_index;
    while !indexes.is_empty() {
        let middle = indexes.start.midpoint(indexes.end);
        match read_chain(middle + 1)?.get_log_length(&head.log) < head.length {
            true => indexes.start = middle + 1,
            false => indexes.end = middle,
        }
    }
    let chain = read_chain(indexes.start)?;
    Ok((
        indexes.start,
        chain.logs().get(&head.log).map(|state| state.hash),
    ))
}

/// Like [`search_chain_states`], but reads every header from `last_index` back.
fn search_headers(
    history: &HistoryReader,
    head: Head,
    last_index: u64,
) -> Result<(u64, Option<Hash>), StoreError> {
    let mut confirming_index = last_index;
    for index in (0..=last_index).rev() {
        let checkpoint = history.read_header(index)?.0;
        match checkpoint.logs.iter().find(|update| update.log == head.log) {
            Some(update) if update.length < head.length => {
                return Ok((confirming_index, Some(update.hash)));
            }
            Some(update) if update.header.is_some() => return Ok((index, None)),
            Some(_) => confirming_index = index,
            None => {}
        }
    }
    Ok((confirming_index, None))
}
