//! What every component works with: storage, peers, the environment, and plain event types.

pub(crate) mod calls;
pub(crate) mod confirmers;
pub(crate) mod environment;
pub(crate) mod event;
pub(crate) mod group_commit;
pub(crate) mod jobs;
pub mod late_copies;
pub(crate) mod records;
pub(crate) mod storage;

use kumo_sync::replication::Peers;

use self::{environment::Environment, storage::ChainStorage};

/// The state that all components share. A function that needs only one or two parts takes those.
pub(crate) struct Context {
    pub storage: ChainStorage,
    pub peers: Peers,
    pub env: Environment,
}
