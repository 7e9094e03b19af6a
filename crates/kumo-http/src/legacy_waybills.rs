//! Checks a write against the waybill steps of rules versions 1 and 2, of which the newest rules have no record.

use kumo_ledger::query::{
    LegacyDeliverySearch, has_content_acceptance, has_offer, mark_late_offers,
};
use kumo_node::Node;
use kumo_view::ViewKind;

use super::error::ApiResult;
use super::read::Cost;

/// Marks each offer in `operations` that follows an early receipt of version 2. With `precheck`, also returns the
/// index of the first operation that repeats a delivery of version 1 or 2.
pub async fn check_legacy_waybills(
    node: &Node,
    mut operations: Vec<Vec<u8>>,
    precheck: bool,
) -> ApiResult<(Vec<Vec<u8>>, Option<usize>)> {
    let has_step = |bytes: &Vec<u8>| has_offer(bytes) || has_content_acceptance(bytes);
    let reader = (operations.iter().any(has_step)).then(|| node.read_stored_view(ViewKind::Latest));
    let Some(reader) = reader.flatten().filter(|reader| {
        reader.chain().genesis().rules_version <= 2 && reader.rules_version() >= 4
    }) else {
        return Ok((operations, None));
    };
    let check_rows = move || {
        let search = match precheck {
            true => LegacyDeliverySearch::new(&reader, &operations)?,
            false => None,
        };
        for bytes in &mut operations {
            mark_late_offers(&reader, bytes)?;
        }
        Ok((operations, search, reader))
    };
    let (operations, search, reader) = Cost::Write.run(check_rows).await?;
    let Some(search) = search else {
        return Ok((operations, None));
    };
    let search_history = move || Ok(search.find_repetition(&reader));
    Ok((operations, Cost::Scan.run(search_history).await?))
}
