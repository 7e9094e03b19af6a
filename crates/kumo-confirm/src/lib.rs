//! The confirmation protocol.
