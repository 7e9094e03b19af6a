//! Requests between devices and confirmers.

pub(crate) mod hub_queries;
pub(crate) mod routed_messages;
