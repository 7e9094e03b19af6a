//! Write-ahead log, history, view store and snapshots.

pub mod view_store;
