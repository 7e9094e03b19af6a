//! Explains an `insufficient_stock` rejection with the stock that there is.

use kumo_view::ViewReader;
use serde_json::Value;

use super::{PageRequest, StockItem, list_stock};

/// The most lots that are read, and the most that a message lists.
const MAX_READ_LOTS: usize = 1000;
const MAX_LISTED_LOTS: usize = 5;

/// Describes the first part of `operation` that takes more than its lot has in `reader`.
pub fn describe_shortage(reader: &ViewReader, operation: &[u8]) -> Option<String> {
    let operation: Value = serde_json::from_str(crate::format_operation(operation).get()).ok()?;
    match operation["operations"].as_array() {
        Some(parts) => parts.iter().find_map(|part| describe_part(reader, part)),
        None => describe_part(reader, &operation),
    }
}

fn describe_part(reader: &ViewReader, part: &Value) -> Option<String> {
    let quantity = match part["type"].as_str()? {
        "stock.issue" | "stock.move" | "handoff.offer" if part["reservation"].is_null() => {
            part["quantity"].as_u64()?
        }
        "stock.reserve" => part["quantity"].as_u64()?,
        "stock.adjust" => u64::try_from(-part["delta"].as_i64()?).ok()?,
        _ => return None,
    };
    let site = part["site"].as_str().or(part["from"].as_str())?;
    let (item, lot) = (
        part["item"].as_str()?,
        part["lot"].as_str().unwrap_or_default(),
    );
    let request = PageRequest {
        after: None,
        limit: MAX_READ_LOTS,
    };
    let page = list_stock(reader, Some(site), Some(item), request).ok()?;
    let count_unreserved = |row: &StockItem| row.quantity.saturating_sub(row.reserved);
    let available = (page.items.iter().find(|row| row.lot == lot)).map_or(0, count_unreserved);
    if available >= quantity || page.next.is_some() {
        return None;
    }
    let describe_lot = |quantity: u64, lot: &str| match lot {
        "" => format!("{quantity} without a lot"),
        _ => format!("{quantity} in lot {lot:?}"),
    };
    let other_lots = (page.items.iter())
        .filter(|row| row.lot != lot && count_unreserved(row) > 0)
        .map(|row| format!(", {}", describe_lot(count_unreserved(row), &row.lot)));
    Some(format!(
        "the unreserved stock of {item:?} at {site:?} is {}{}{}",
        describe_lot(available, lot),
        String::from_iter(other_lots.clone().take(MAX_LISTED_LOTS)),
        if other_lots.count() > MAX_LISTED_LOTS {
            ", and more in other lots"
        } else {
            ""
        }
    ))
}
