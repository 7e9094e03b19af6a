//! The budget of a site's uplink, and the waits of clients that it must not delay.

use std::ops::RangeInclusive;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use kumo_log::{EntryId, PublicKey, codec};
use kumo_replica::{
    Demand, Destination, Input, PingRequest, PingResponse, Reply, Request, RequestError,
    RpcRequest, ViewDemandRequest,
};
use kumo_view::{ViewKind, ViewReader};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

use crate::runtime::{LocalWork, Shared};
use crate::{Node, NodeError};

const MEGABYTES_PER_DAY: RangeInclusive<f64> = 0.001..=1_000_000.0;
/// How long [`Node::sync_view`] tries to reach a hub, and the time between its attempts.
const HUB_TIMEOUT: Duration = Duration::from_secs(10);
const HUB_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const URGENT_UPLOAD_DURATION: Duration = Duration::from_secs(10);
const LEVELS: [Demand; 3] = [Demand::View, Demand::Confirmation, Demand::Upload];

/// What a site's uplink may carry each day. Its text and its setting are in megabytes of 1,000,000 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "f64", into = "f64")]
pub struct UplinkBudget(u64);

/// A value is no valid [`UplinkBudget`].
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "the uplink budget is {0}, and must be a number from {min} to {max} MB a day; omit it for no budget",
    min = MEGABYTES_PER_DAY.start(), max = MEGABYTES_PER_DAY.end()
)]
pub struct ParseBudgetError(String);

impl UplinkBudget {
    /// The budget in bytes.
    pub fn bytes_per_day(self) -> u64 {
        self.0
    }
}

impl TryFrom<f64> for UplinkBudget {
    type Error = ParseBudgetError;

    fn try_from(megabytes: f64) -> Result<Self, Self::Error> {
        match MEGABYTES_PER_DAY.contains(&megabytes) {
            true => Ok(Self((megabytes * 1e6).round() as u64)),
            false => Err(ParseBudgetError(megabytes.to_string())),
        }
    }
}

impl From<UplinkBudget> for f64 {
    fn from(budget: UplinkBudget) -> Self {
        budget.0 as f64 / 1e6
    }
}

impl FromStr for UplinkBudget {
    type Err = ParseBudgetError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let megabytes = text.parse::<f64>();
        megabytes
            .map_err(|_| ParseBudgetError(format!("{text:?}")))?
            .try_into()
    }
}

/// The number of living [`DemandGuard`]s of each level.
#[derive(Default)]
pub(crate) struct DemandCounts([AtomicUsize; LEVELS.len() + 1]);

impl DemandCounts {
    pub fn get_highest(&self) -> Demand {
        let is_active = |level: &Demand| self.0[*level as usize].load(Ordering::SeqCst) > 0;
        LEVELS.into_iter().find(is_active).unwrap_or_default()
    }
}

/// While it lives, the node tells its hub that a client waits.
#[must_use]
pub struct DemandGuard {
    shared: Arc<Shared>,
    level: Demand,
}

impl DemandGuard {
    fn new(shared: Arc<Shared>, level: Demand) -> Self {
        let guard = Self { shared, level };
        if guard.get_count().fetch_add(1, Ordering::SeqCst) == 0 {
            guard.wake_replica();
        }
        guard
    }

    /// Keeps the demand until a saved entry has passed the site's relay.
    pub(crate) fn outlast_upload(self) {
        tokio::spawn(async move {
            sleep(URGENT_UPLOAD_DURATION).await;
            drop(self);
        });
    }

    fn get_count(&self) -> &AtomicUsize {
        &self.shared.demands.0[self.level as usize]
    }

    /// The replica reads the counts whenever it advances. Without a budget, it ignores all but the highest level.
    fn wake_replica(&self) {
        if self.level == Demand::View || self.shared.hub_route.borrow().is_metered {
            (self.shared.inbox).push_local(LocalWork::Input(Input::ViewPublished));
        }
    }
}

impl Drop for DemandGuard {
    fn drop(&mut self) {
        if self.get_count().fetch_sub(1, Ordering::SeqCst) == 1 {
            self.wake_replica();
        }
    }
}

impl Node {
    /// Has the site's writes uploaded at once, although it has a budget.
    pub fn demand_upload(&self) -> DemandGuard {
        DemandGuard::new(self.clone_shared(), Demand::Upload)
    }

    /// Has the view reach the checkpoint of entry `id` as soon as that exists, whatever the site's budget.
    pub fn demand_confirmation(&self, id: EntryId) -> DemandGuard {
        let reader = self.read_stored_view(ViewKind::Latest);
        // A hub sends a checkpoint at once if the site has one of its entries.
        match reader.is_some_and(|reader| reader.get_log_length(&id.log) > id.index) {
            true => DemandGuard::new(self.clone_shared(), Demand::Confirmation),
            false => self.demand_current_view(),
        }
    }

    /// Has the hub send every checkpoint at once, whatever the site's budget.
    pub fn demand_current_view(&self) -> DemandGuard {
        DemandGuard::new(self.clone_shared(), Demand::View)
    }

    /// Has the member `key` get every checkpoint at once for the next 6 s, whatever its site's budget.
    pub fn demand_member_view(&self, key: PublicKey) {
        drop(self.queue_request(Request::Call(
            ViewDemandRequest.to_call(Destination::Member(key)),
        )));
    }

    /// Returns a demand for the upload of `operations`, if the site has a budget and any of them is urgent.
    pub(crate) fn demand_urgent_upload(&self, operations: &[Vec<u8>]) -> Option<DemandGuard> {
        let is_urgent = |operation: &Vec<u8>| {
            self.shared()
                .view
                .application()
                .is_urgent_operation(operation)
        };
        let is_metered = self.shared().hub_route.borrow().is_metered;
        (is_metered && operations.iter().any(is_urgent)).then(|| self.demand_upload())
    }

    /// Downloads all that the nearest hub has confirmed, whatever the site's budget. Returns the confirmed view, and
    /// whether that has all of it, which is false after `timeout`. The download then continues.
    ///
    /// It fails with [`RequestError::NoQuorum`] if no hub answers.
    pub async fn sync_view(&self, timeout: Duration) -> Result<(ViewReader, bool), NodeError> {
        let (start, _demand) = (Instant::now(), self.demand_current_view());
        let checkpoint_count =
            timeout_at(start + HUB_TIMEOUT, self.fetch_hub_checkpoint_count()).await;
        let checkpoint_count = checkpoint_count.map_err(|_| RequestError::NoQuorum)??;
        let is_current =
            |reader: &ViewReader| reader.chain().checkpoint_count() >= checkpoint_count;
        let timeout = timeout.saturating_sub(start.elapsed());
        let reader = (self.wait_for_view(ViewKind::Confirmed, timeout, is_current)).await?;
        let is_current = is_current(&reader);
        Ok((reader, is_current))
    }

    async fn fetch_hub_checkpoint_count(&self) -> Result<u64, NodeError> {
        loop {
            let call = Request::Call(PingRequest.to_call(Destination::NearestConfirmer));
            if let Reply::Answer(Some(body)) = self.send_request(call).await?
                && let Ok(response) = codec::decode::<PingResponse>("response", &body)
                && !response.is_catching_up
            {
                return Ok(response.checkpoint_count);
            }
            sleep(HUB_RETRY_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budget_is_a_positive_number_of_megabytes() {
        for (text, expected) in [("5", 5_000_000), ("0.25", 250_000)] {
            assert_eq!(
                text.parse::<UplinkBudget>().unwrap().bytes_per_day(),
                expected
            );
            let settings: crate::Settings =
                toml::from_str(&format!("uplink_budget_mb_per_day = {text}")).unwrap();
            assert_eq!(
                settings.uplink_budget_mb_per_day,
                Some(UplinkBudget(expected))
            );
        }
        for text in ["0", "-1", "NaN", "inf", "5MB", "", "1e7"] {
            let message = text.parse::<UplinkBudget>().unwrap_err().to_string();
            assert!(
                message.contains("from 0.001 to 1000000 MB a day"),
                "{message}"
            );
        }
    }
}
