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
#[doc(hidden)]
mod identity;
#[doc(hidden)]
mod json;
pub mod names;
#[doc(hidden)]
mod observed;
#[doc(hidden)]
mod operation;
mod overlay;
#[doc(hidden)]
mod prefix;
pub mod query;
pub mod reason;
#[doc(hidden)]
mod rows;
#[doc(hidden)]
mod rules;
#[doc(hidden)]
mod tag;

pub use application::{Ledger, get_required_rules_version};
pub use json::{
    ParseError, build_operation_schema, format_operation, parse_operation, parse_operation_into,
    parse_recorded_operation, write_operation_json,
};
pub use kumo_schema::limits::*;
pub use rules::IMPORT_MARKER_PREFIX;

/// The encodings that later versions keep, and the decoders with which they read these versions' data.
#[doc(hidden)]
pub mod formats {
    pub use crate::identity::Identity;
    pub use crate::json::schema;
    pub use crate::observed::{Fact, Observed, ObservedHandoff};
    pub use crate::operation::{
        Condition, FieldReader, Malformed, Mutation, TaskChange, ValueChange, write_entry_id,
    };
    pub use crate::overlay::RowOverlay;
    pub use crate::prefix::Prefix;
    pub use crate::rows::*;
    pub use crate::rules::instance::{compute_row_stamp, compute_task_instance, has_uuid};
    pub use crate::rules::resolution::{Decision, Tombstone};

    pub mod tag {
        pub use crate::tag::*;
    }
}
