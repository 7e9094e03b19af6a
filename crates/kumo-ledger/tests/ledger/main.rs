//! The ledger through its public API: JSON in, outcomes and query results out.

mod fixture;
mod json;
mod properties;
mod queries;
mod stock;
mod tasks;
mod values;
