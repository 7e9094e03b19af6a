//! Finds the hash of a confirmed log at a length that no checkpoint states.

use kumo_log::{DatabaseId, Hash, Head, extend_chain, pack};

use crate::{HistoryReader, StoreError};

/// The chain hash of the confirmed branch at `head`, which the checkpoints up to `last_index` cover.
pub fn compute_confirmed_hash(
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
