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
mod enrolment;
mod escrow;
mod goods_trial;
mod json;
mod migration;
pub mod names;
pub mod operation;
mod outdated;
pub mod postings;
mod prepare;
pub mod query;
pub mod reason;
pub mod reconcile;
mod retries;
pub mod rows;
mod rules;
mod shipment_code;
pub mod tag;
mod trial;
mod versions;
mod view_hash;

pub use application::{Ledger, get_required_rules_version, has_earlier_rules};
pub use goods_trial::GoodsTrial;
pub use json::{
    build_operation_schema, format_operation, parse_operation, parse_operation_into,
    parse_recorded_operation, write_operation_json,
};
pub use kumo_ledger_frozen::IMPORT_MARKER_PREFIX;
pub use kumo_schema::ParseError;
pub use kumo_schema::limits::*;
pub use outdated::list_outdated_writers;
pub use prepare::urgent::{encode_urgent_key, list_reported_holds};
pub use rules::{Executor, StockEffect};
pub use shipment_code::ShipmentCodeGenerator;
pub use trial::{find_privileged_operation, precheck_policy};
pub use versions::{
    Addition, DEFAULT_RULES_VERSION, FIRST_PERIOD_RULES_VERSION, RULES_VERSION, RULES_VERSION_6,
    RULES_VERSION_7,
};
pub use view_hash::{format_order_hash, format_view_hash};

/// The largest row of the lines that are in transit under one name.
pub const MAX_TRANSIT_ROW_BYTES: usize = 512 << 10;
/// The longest value of the field [`tag::CLOCK`].
pub const MAX_CLOCK_BYTES: usize = 64;
/// Work is assumed to be recorded within this time, unless it has `occurred_at`.
pub const MAX_RECORDING_DELAY_SECONDS: u64 = 600;
/// The most that two wall clocks are assumed to differ, if another machine has confirmed each.
pub const MAX_CLOCK_DIFFERENCE_SECONDS: u64 = 180;

const SECONDS_PER_DAY: u64 = 86_400;
