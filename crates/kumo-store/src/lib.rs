//! Write-ahead log, history, view store and snapshots.
