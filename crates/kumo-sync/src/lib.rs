//! Replication and relay selection.
