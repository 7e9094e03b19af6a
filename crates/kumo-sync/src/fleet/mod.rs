//! The reports from which hubs learn who is in contact, and how far each merge is.

pub mod hub_report;
pub mod message;
pub mod progress;
pub mod report_sender;
pub mod table;
