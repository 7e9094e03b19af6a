//! Versions 1 to 4 of the ledger's rules. They are released, so their outcomes and rows never change.
//!
//! [`parse_operation`] validates a client's JSON and returns operation bytes, [`Ledger`] applies
//! them to a view's rows, and [`query`] reads those rows. Programs use the crate `kumo-ledger`, which calls
//! this one until a database is raised to a later version.
//!
//! ```
//! let json = r#"{"type":"stock.receive","site":"north","item":"rice","quantity":40}"#;
//! let bytes = kumo_ledger_frozen::parse_operation(json.as_bytes())?;
//! assert_eq!(kumo_ledger_frozen::format_operation(&bytes).get(), json);
//! # Ok::<(), kumo_ledger_frozen::ParseError>(())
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
