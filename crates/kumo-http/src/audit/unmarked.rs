//! Finds the receipts that may be an import by release 0.1.0, which wrote no markers. The cursor is the
//! position of the last entry.

use std::ops::Range;

use kumo_ledger::names::clean_name;
use kumo_log::LogId;
use kumo_view::{ViewError, ViewReader};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::to_raw_value;
use tokio_util::sync::CancellationToken;
use utoipa::ToSchema;

use super::card_index::{SEGMENT_LENGTH, scan_entries};
use super::page::PartialPage;

/// An applied entry that only receives stock.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct UnmarkedEntry {
    /// The entry's log.
    #[schema(value_type = String)]
    pub log: LogId,
    /// The writer's wall clock, which is equal for the entries of one write.
    pub timestamp_ms: i64,
    /// The entry's `stock.receive` operations.
    #[schema(value_type = Vec<Object>)]
    pub receipts: Vec<Value>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct UnmarkedSearch {
    /// A clean name.
    pub site: Option<String>,
    pub start: u64,
    pub limit: usize,
}

impl UnmarkedSearch {
    /// Continues `page` with the entries at `positions`.
    pub fn search_range(
        &self,
        reader: &ViewReader,
        positions: Range<u64>,
        page: &mut PartialPage,
        cancellation: &CancellationToken,
    ) -> Result<(), ViewError> {
        let starts =
            (self.start.max(positions.start)..positions.end).step_by(SEGMENT_LENGTH as usize);
        for start in starts.take_while(|_| !cancellation.is_cancelled()) {
            let step = start..positions.end.min(start + SEGMENT_LENGTH);
            let entries =
                scan_entries(reader, step, |bytes| !self.list_receipts(bytes).is_empty())?;
            for entry in entries.iter().filter(|entry| entry.is_applied) {
                let item = UnmarkedEntry {
                    log: entry.id.log,
                    timestamp_ms: entry.timestamp_ms,
                    receipts: self.list_receipts(&entry.operation),
                };
                let item = to_raw_value(&item).expect("the item has only string keys");
                page.push_item(self.limit, item, entry.position);
                if page.is_full {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Returns the receipts at `self.site` of an `operation` that has nothing but receipts.
    fn list_receipts(&self, operation: &[u8]) -> Vec<Value> {
        const RECEIVE_TYPE: &str = "stock.receive";
        let json = kumo_ledger::format_operation(operation);
        if !json.get().contains(RECEIVE_TYPE) {
            return Vec::new();
        }
        let operation: Value = serde_json::from_str(json.get()).unwrap_or_default();
        let mut parts = operation["operations"]
            .as_array()
            .cloned()
            .unwrap_or_else(|| vec![operation]);
        let has_only_receipts = parts.iter().all(|part| part["type"] == RECEIVE_TYPE);
        parts.retain(|part| {
            let site = clean_name(part["site"].as_str().unwrap_or_default());
            has_only_receipts && self.site.as_ref().is_none_or(|expected| *expected == site)
        });
        parts
    }
}
