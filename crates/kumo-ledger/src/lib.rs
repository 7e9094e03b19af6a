//! The stock, task and key-value ledger: the application that the `kumo` binary runs.
//!
//! [`parse_operation`] validates a client's JSON and returns operation bytes, [`Ledger`] applies
//! them to a view's rows, and [`query`] reads those rows. `docs/ledger.md` specifies
//! each operation.
//!
//! ```
//! let json = r#"{"type":"stock.receive","site":"north","item":"rice","quantity":40}"#;
//! let bytes = kumo_ledger::parse_operation(json.as_bytes())?;
//! assert_eq!(kumo_ledger::format_operation(&bytes).get(), json);
//! # Ok::<(), kumo_ledger::ParseError>(())
//! ```

#![deny(clippy::disallowed_methods)]

mod application;
pub mod audit;
mod entry_keys;
mod goods;
mod identity;
mod json;
mod limits;
pub mod names;
mod observed;
mod operation;
mod overlay;
mod prefix;
pub mod query;
pub mod reason;
mod rows;
mod rules;
mod tag;

pub use application::{Ledger, get_required_rules_version};
pub use json::{
    ParseError, build_operation_schema, format_operation, parse_operation, parse_operation_into,
    parse_recorded_operation, write_operation_json,
};
pub use limits::*;
pub use rules::IMPORT_MARKER_PREFIX;
