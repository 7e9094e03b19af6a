//! The causal graph and the ordering rule.
