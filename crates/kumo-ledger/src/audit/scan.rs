//! Reads ranges and single entries of history.

use std::ops::Range;

use kumo_log::{EntryId, Payload};
use kumo_view::{HistoryItem, ViewError, ViewReader};

/// History is read in steps of this many entries.
pub const STEP_ENTRY_COUNT: u64 = 8192;
/// A search towards older entries ends after this many.
pub const MAX_SEARCH_DISTANCE: u64 = 200_000;

/// Calls `visit` with each entry at `positions`, which must be in the view.
pub fn visit_history(
    reader: &ViewReader,
    mut positions: Range<u64>,
    mut visit: impl FnMut(&HistoryItem) -> Result<(), ViewError>,
) -> Result<(), ViewError> {
    while !positions.is_empty() {
        // A read ends early at its size limit.
        let entry_count = STEP_ENTRY_COUNT.min(positions.end - positions.start);
        let items = reader.read_history(positions.start, entry_count as usize)?;
        positions.start += items.len() as u64;
        items.iter().try_for_each(&mut visit)?;
    }
    Ok(())
}

/// Divides `positions` into steps.
pub fn list_steps(positions: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let end = positions.end;
    positions
        .step_by(STEP_ENTRY_COUNT as usize)
        .map(move |start| start..end.min(start + STEP_ENTRY_COUNT))
}

/// Removes one step from the end of `positions`, and returns what `select` gives for its entries, newest first.
///
/// It fails with [`ViewError::Pruned`] only if the last of `positions` is pruned.
pub fn take_last_step<T>(
    reader: &ViewReader,
    positions: &mut Range<u64>,
    mut select: impl FnMut(&HistoryItem) -> Result<Option<T>, ViewError>,
) -> Result<Vec<T>, ViewError> {
    let mut entry_count = STEP_ENTRY_COUNT.min(positions.end - positions.start);
    loop {
        let (start, mut selected) = (positions.end - entry_count, Vec::new());
        match visit_history(reader, start..positions.end, |item| {
            select(item).map(|value| selected.extend(value))
        }) {
            Err(ViewError::Pruned(_)) if entry_count > 1 => entry_count /= 2,
            result => {
                result?;
                positions.end = start;
                selected.reverse();
                return Ok(selected);
            }
        }
    }
}

pub fn get_operation(item: &HistoryItem) -> Option<&[u8]> {
    match item.entry().payload {
        Payload::Operation { bytes, .. } => Some(bytes),
        _ => None,
    }
}

/// Returns the entry `id`, if the view has it.
pub fn load_entry(reader: &ViewReader, id: EntryId) -> Result<Option<HistoryItem>, ViewError> {
    reader.check_entry_known(id)?;
    let Some(receipt) = reader.get_receipt(id)? else {
        return Ok(None);
    };
    Ok(reader.read_history(receipt.position, 1)?.pop())
}

/// Like [`load_entry`], and returns `None` for a pruned entry too.
pub fn load_stored_entry(
    reader: &ViewReader,
    id: EntryId,
) -> Result<Option<HistoryItem>, ViewError> {
    match load_entry(reader, id) {
        Err(ViewError::Pruned(_)) => Ok(None),
        result => result,
    }
}
