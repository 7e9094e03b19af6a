//! The ledger through its public API: JSON in, outcomes and query results out.

mod corrections;
mod counts;
mod device;
mod fixture;
mod frozen;
mod instances;
mod json;
mod physical;
mod properties;
mod queries;
mod resolutions;
mod stock;
mod tasks;
mod values;
mod versions;
