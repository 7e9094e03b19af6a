//! What every download needs: which peer to ask, when its request has failed, and how long to wait then.
//!
//! The callers decide what to request: entries, checkpoints, snapshot chunks, old history or outcomes.

mod backoff;
mod download_backoff;
mod request_tracker;
mod source_selector;
#[cfg(test)]
mod tests;

pub use backoff::Backoff;
pub use download_backoff::DownloadBackoff;
pub use request_tracker::RequestTracker;
pub use source_selector::SourceSelector;
