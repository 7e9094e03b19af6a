//! The deterministic core of a node.
