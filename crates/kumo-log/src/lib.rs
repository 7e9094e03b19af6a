//! Signed per-writer logs and the pack codec.
