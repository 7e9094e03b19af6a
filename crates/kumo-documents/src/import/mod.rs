//! Imports of the catalogue and of opening stock.

mod catalogue;
mod lots;
mod stock;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};
use utoipa::ToSchema;

pub use self::catalogue::{CatalogueFile, CatalogueKind};
pub use self::stock::{STOCK_SCHEMA, StockFile, StockPolicy, convert_stock};

/// The operations that import a file.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ImportDraft {
    /// The lines of one NDJSON write. It is empty if the database has every row.
    #[schema(value_type = Vec<Object>)]
    pub operations: Vec<Box<RawValue>>,
    /// The first row in the file of each operation.
    pub row_numbers: Vec<u64>,
    /// The number of rows, without stock of the quantity 0.
    pub row_count: usize,
    /// The number of those that the database already has.
    pub skipped_row_count: usize,
    /// The number of operations that set an expiry date.
    pub expiry_date_count: usize,
    /// What the file has and the operations lack.
    pub warnings: Vec<String>,
}

impl ImportDraft {
    fn add_operation(&mut self, row_number: u64, operation: Value) {
        self.expiry_date_count += usize::from(operation["type"] == "lot.set");
        self.row_numbers.push(row_number);
        self.operations
            .push(to_raw_value(&operation).expect("a `Value` is valid JSON"));
    }
}
