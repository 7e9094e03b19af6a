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

pub use kumo_ledger_frozen::*;
