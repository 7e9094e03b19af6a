//! The processors and links of a cluster in which computing and sending take time.

use std::time::Duration;

use kumo_log::work::{WorkCounts, WorkKind};

/// The time of one unit of work on a real entry or row. See `journal/merge/overload-simulation.md`.
const ENTRY_COSTS: [(WorkKind, Duration); 6] = [
    (WorkKind::DecodedEntry, Duration::from_nanos(140)),
    (WorkKind::EncodedEntry, Duration::from_nanos(300)),
    (WorkKind::HashedEntry, Duration::from_nanos(160)),
    (WorkKind::ModeledEntry, Duration::from_nanos(3500)),
    (WorkKind::ModeledRow, Duration::from_nanos(4000)),
    (WorkKind::ModeledChange, Duration::from_nanos(1000)),
];
/// The work that follows the number of messages, and so is not scaled.
const MESSAGE_COSTS: [(WorkKind, Duration); 2] = [
    (WorkKind::Signature, Duration::from_micros(20)),
    (WorkKind::Verification, Duration::from_micros(50)),
];
/// The time of a call that does none of the counted work.
const CALL_COST: Duration = Duration::from_micros(5);
const APPLIED_ENTRY_COST: Duration = Duration::from_nanos(1300);
const REUSED_ENTRY_COST: Duration = Duration::from_nanos(400);

/// The link between a site and all other sites.
#[derive(Clone, Copy, Debug)]
pub struct SiteLink {
    /// The bytes per second that the site sends, on all its connections together.
    pub upload_rate: u64,
    /// The bytes per second that it receives, or `None` if only the senders limit that.
    pub download_rate: Option<u64>,
    /// Its part of the one-way delay to another site.
    pub delay: Duration,
}

/// What limits the speed of a cluster with camps.
#[derive(Clone, Debug)]
pub struct Resources {
    /// A simulated entry takes the processor time of this many real ones.
    pub scale: u32,
    /// The admission window of all hubs together.
    pub window_credits: u64,
    /// The most entry bytes of a batch.
    pub max_batch_bytes: usize,
    /// The link of each hub, and then of each camp.
    pub site_links: Vec<SiteLink>,
    /// A node, and how many times longer its view takes.
    pub slow_view: Option<(crate::NodeId, u32)>,
    /// The same for its core thread.
    pub slow_core: Option<(crate::NodeId, u32)>,
}

impl Resources {
    /// The time of a call that did `work`.
    pub(crate) fn compute_cost(&self, work: WorkCounts) -> Duration {
        let sum_costs = |costs: &[(WorkKind, Duration)]| -> Duration {
            let products = costs.iter().map(|(kind, cost)| *cost * work[*kind] as u32);
            products.sum()
        };
        CALL_COST + sum_costs(&MESSAGE_COSTS) + sum_costs(&ENTRY_COSTS) * self.scale
    }

    /// The time in which a view executes `applied_count` entries, and repeats the writes of `reused_count`.
    pub(crate) fn compute_view_cost(&self, applied_count: u64, reused_count: u64) -> Duration {
        (APPLIED_ENTRY_COST * applied_count as u32 + REUSED_ENTRY_COST * reused_count as u32)
            * self.scale
    }
}
