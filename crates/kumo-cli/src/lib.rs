//! The kumo command and its HTTP API.
