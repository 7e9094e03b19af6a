//! The messages of [`Topic::BUDGET`]. Each replaces the previous one of its variant on its link.

use kumo_log::PublicKey;
use serde::{Deserialize, Serialize};

use super::SiteAccount;
use crate::replication::{Topic, TopicMessage};

/// A message about a site's uplink.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BudgetMessage {
    /// Towards the hubs.
    Request(UplinkRequest),
    /// From a hub to a relay that has sent an [`Allowance`].
    Grant(Grant),
    /// Between two linked devices.
    Site(SiteState),
    /// From a relay to its hub, and from that to the other hubs, by the relay's key. They add to earlier ones.
    Reports(Vec<(PublicKey, SiteReport)>),
}

impl TopicMessage for BudgetMessage {
    const TOPIC: Topic = Topic::BUDGET;
}

/// What a client waits for. Each level includes those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Demand {
    /// Nothing.
    #[default]
    None,
    /// A write of this site is to reach the hubs, so its uploads are not gathered.
    Upload,
    /// The view is to confirm such a write, so no budget delays it.
    Confirmation,
    /// The view is to have the entries of other sites, so the hub sends each checkpoint at once.
    View,
}

/// What the sender and the nodes behind it need.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UplinkRequest {
    /// The highest demand among them.
    pub demand: Demand,
    /// Present on a link to a hub, if the site has a budget.
    pub allowance: Option<Allowance>,
}

/// What a site may spend on its view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    /// The site's budget.
    pub bytes_per_day: u64,
    /// The greatest checkpoint count that any hub has granted, or the site's own count after that grant has expired.
    pub granted_count: u64,
    /// The greatest checkpoint count of an expired grant, or 0.
    pub expired_count: u64,
    /// The bytes for one further grant, or `None` while the last one is unfinished.
    pub balance_bytes: Option<u64>,
    /// Whether the balance has stopped growing.
    pub is_full: bool,
}

/// How much of its chain a hub sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// The checkpoint count that the site is to reach.
    pub checkpoint_count: u64,
    /// For how long the hub has had a checkpoint that the site lacks now.
    pub present_age_ms: Option<u64>,
    /// The same once the site has reached `checkpoint_count`.
    pub granted_age_ms: Option<u64>,
    /// The balance that the next grant needs, if the allowance does not cover it.
    pub required_bytes: Option<u64>,
}

/// What a device knows about its site's uplink.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SiteState {
    /// The site's bytes and budget.
    pub account: SiteAccount,
    /// Present away from the hubs, if a budget limits the sender's view.
    pub delay: Option<ViewDelay>,
}

/// How a budget delays a view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewDelay {
    /// The time since the view last had all that its hub had, or `None` if it has that now.
    pub age_ms: Option<u64>,
    /// See [`Grant::required_bytes`].
    pub required_bytes: Option<u64>,
    /// Whether the site's hub has answered with a [`Grant`], which one of release 0.4.0 never does.
    pub is_enforced: bool,
}

/// A site's uplink, for the fleet page.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteReport {
    /// The site's name.
    pub site: Option<String>,
    /// The [day](super::get_day) of the report.
    pub day: u32,
    /// The bytes of that day, and of the one before.
    pub day_bytes: [u64; 2],
    /// The site's budget in bytes per day.
    pub budget: Option<u64>,
    /// The time since the relay has sent the report.
    pub age_ms: u64,
}

impl SiteReport {
    /// The reported bytes of `day`, or `None` if the report precedes it.
    pub fn get_day_bytes(&self, day: u32) -> Option<u64> {
        let index = self.day.checked_sub(day)?;
        self.day_bytes.get(index as usize).copied()
    }
}
