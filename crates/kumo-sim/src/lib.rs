//! Deterministic simulator and promise checkers.
