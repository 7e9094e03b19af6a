//! Checks a write under rules version 4 or later against the waybill steps of versions 1 and 2, which only history has.

use kumo_ledger_frozen::formats::Prefix;
use kumo_ledger_frozen::query::{
    EndedOffers, LegacyDeliverySearch, has_content_acceptance, has_correction, has_offer,
    mark_late_offers,
};
use kumo_view::{Reason, Rows, ViewError, ViewReader};

use crate::reason::NOT_FOUND;
use crate::rows::{Table, TransitLine, TransitRow};

pub fn needs_check(operations: &[Vec<u8>], reader: &ViewReader) -> bool {
    reader.rules_version() >= 4
        && (has_waybill_step(operations, reader)
            || operations.iter().any(|bytes| has_correction(bytes)))
}

fn has_waybill_step(operations: &[Vec<u8>], reader: &ViewReader) -> bool {
    reader.chain().genesis().rules_version <= 2
        && operations.iter().any(|bytes| {
            (reader.rules_version() == 4 && has_offer(bytes)) || has_content_acceptance(bytes)
        })
}

fn create_search(
    operations: &[Vec<u8>],
    reader: &ViewReader,
) -> Result<Option<LegacyDeliverySearch>, ViewError> {
    if reader.rules_version() == 4 {
        return LegacyDeliverySearch::new(reader, operations);
    }
    LegacyDeliverySearch::with_lookup(reader, operations, |name, route| {
        let value = Rows::get(reader, &Table::Transit.encode_key(&[name]))?.unwrap_or_default();
        Ok(TransitRow::decode(&value)
            .is_ok_and(|row| row.get_quantity(&TransitLine::from_route(route, 0)) > 0))
    })
}

/// Marks each offer that follows an early receipt of version 2, and gives each correction its offers. With
/// `precheck`, refuses the first operation that repeats a delivery.
pub fn check_write(
    operations: &mut [Vec<u8>],
    precheck: bool,
    reader: &ViewReader,
) -> Result<Option<(usize, Reason)>, ViewError> {
    if has_waybill_step(operations, reader) {
        if precheck
            && let Some(search) = create_search(operations, reader)?
            && let Some(index) = search.find_repetition(reader)
        {
            return Ok(Some((index, NOT_FOUND)));
        }
        if reader.rules_version() == 4 {
            for bytes in &mut *operations {
                mark_late_offers(reader, bytes)?;
            }
        }
    }
    if EndedOffers::is_required(reader, operations)? {
        let offers = EndedOffers::search_history(reader)?;
        // The correction of a group has its offers already.
        for bytes in operations
            .iter_mut()
            .filter(|bytes| !Prefix::is_next(bytes))
        {
            *bytes = offers.attach_offers(std::mem::take(bytes));
        }
    }
    Ok(None)
}
