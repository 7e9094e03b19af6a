//! Checkpoints, certificates and membership.
