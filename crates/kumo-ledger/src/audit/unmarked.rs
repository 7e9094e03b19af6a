//! Finds the receipts that may be an import by release 0.1.0, which wrote no markers. The cursor is the
//! position of the last entry.

use std::ops::Range;

use kumo_log::LogId;
use kumo_view::{HistorySearch, SearchContext, ViewError};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};
use utoipa::ToSchema;

use super::page::PartialPage;
use super::scan::list_steps;
use super::scan::{get_operation, visit_history};
use super::service::{Query, decode_answer, encode_message};
use crate::names::clean_name;
use crate::query::Page;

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

/// Lists each [`UnmarkedEntry`].
#[derive(Clone, Serialize, Deserialize)]
pub struct UnmarkedSearch {
    /// A clean name.
    pub site: Option<String>,
    /// The first position.
    pub start: u64,
    /// The most entries to return.
    pub limit: usize,
}

impl HistorySearch for UnmarkedSearch {
    type Output = Page<Box<RawValue>>;

    /// An offline 0.1.0 device's import can follow a rules upgrade, so only a later release's database has none.
    fn build_query(&mut self, context: SearchContext<'_>) -> Result<Option<Vec<u8>>, ViewError> {
        let has_first_rules = context.reader.chain().membership().get_rules_version_at(0) < 2;
        Ok(has_first_rules.then(|| encode_message(&Query::Unmarked(self.clone()))))
    }

    fn build_output(
        self,
        answer: Option<&[u8]>,
        context: SearchContext<'_>,
    ) -> Result<Self::Output, ViewError> {
        let tail = answer.map(|_| context.reader.confirmed_length()..context.reader.length());
        Ok(self
            .search_range(tail.unwrap_or_default(), decode_answer(answer)?, context)?
            .into())
    }
}

impl UnmarkedSearch {
    /// Continues `page` with the entries at `positions`.
    pub(super) fn search_range(
        &self,
        positions: Range<u64>,
        mut page: PartialPage,
        context: SearchContext<'_>,
    ) -> Result<PartialPage, ViewError> {
        for step in list_steps(self.start.max(positions.start)..positions.end) {
            if page.is_full || context.is_cancelled() {
                break;
            }
            visit_history(context.reader, step, |item| {
                let operation = get_operation(item).filter(|_| item.outcome.is_applied());
                let receipts = operation
                    .map(|bytes| self.list_receipts(bytes))
                    .unwrap_or_default();
                if !receipts.is_empty() {
                    let entry = UnmarkedEntry {
                        log: item.id.log,
                        timestamp_ms: item.entry().timestamp_ms,
                        receipts,
                    };
                    page.push_item(
                        self.limit,
                        to_raw_value(&entry).expect("the item has only string keys"),
                        item.position,
                    );
                }
                Ok(())
            })?;
        }
        Ok(page)
    }

    /// Returns the receipts at `self.site` of an `operation` that has nothing but receipts.
    fn list_receipts(&self, operation: &[u8]) -> Vec<Value> {
        const RECEIVE_TYPE: &str = "stock.receive";
        let json = crate::format_operation(operation);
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
