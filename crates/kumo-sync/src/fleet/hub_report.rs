//! What each confirmer tells the others about its health and its camps.

use serde::{Deserialize, Serialize};

use crate::replication::{Topic, TopicMessage};

/// The most lagging members in a report.
pub const MAX_LAG_COUNT: usize = 256;

/// The message of [`Topic::HUB_REPORT`]. It replaces the previous one on its link.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HubReport {
    /// Whether the sender is current, and can store checkpoints.
    pub can_vote: bool,
    /// The number of problems in its status.
    pub problem_count: u32,
    /// The wall-clock time of the newest backup that it knows of, in milliseconds since 1970.
    pub backup_time_ms: Option<i64>,
    /// The sender and its linked devices that lag, the longest lag first.
    pub lags: Vec<MemberLag>,
}

impl TopicMessage for HubReport {
    const TOPIC: Topic = Topic::HUB_REPORT;
}

/// A member that lacks a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberLag {
    /// The start of its key.
    pub key_prefix: [u8; 8],
    /// For how long the confirmer has known of that checkpoint.
    pub seconds: u32,
    /// Whether its site has a budget, which delays checkpoints on purpose.
    pub has_budget: bool,
}
