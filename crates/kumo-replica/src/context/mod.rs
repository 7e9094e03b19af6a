//! What every component works with: storage, peers, the environment, and plain event types.

pub(crate) mod chosen_checkpoint;
pub(crate) mod download_backoff;
pub(crate) mod environment;
pub(crate) mod event;
pub(crate) mod group_commit;
pub(crate) mod jobs;
pub(crate) mod records;
pub(crate) mod storage;
