//! The hubs, and how many more may fail.

use std::time::Duration;

use kumo_node::{FleetMember, HubCondition, HubHealth, HubStatus, format_names};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::sites::{Lags, find_lag};

/// The status omits a shorter fault, such as a restart or a congested link.
const MIN_FAULT_DURATION: Duration = Duration::from_secs(10);

/// The hubs of the database.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Hubs {
    /// Whether the answering hub reaches a majority that confirms.
    pub quorum: bool,
    /// The number of hubs that vote, and that the answering one reaches.
    pub voting_hub_count: usize,
    /// How many more of those may fail before confirmation stops. It is negative if too few remain.
    pub quorum_margin: i64,
    /// Every hub, by name.
    pub hubs: Vec<HubItem>,
}

/// Whether a hub counts towards the majority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HubState {
    /// It does.
    Voting,
    /// It is linked, but is recovering, cannot store checkpoints, has another chain, or is stuck.
    NotVoting,
    /// It has no working link to the answering hub.
    Unreachable,
}

/// One hub.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct HubItem {
    /// Its member name.
    pub name: String,
    /// Whether it votes.
    pub state: HubState,
    /// Whether it proposes the checkpoints.
    pub leader: bool,
    /// The version of its program.
    pub version: Option<String>,
    /// The age of the last contact with it, which is 0 while that lasts.
    pub seconds_since_contact: Option<u64>,
    /// The problems that `kumo status` lists there. Null if it has not reported them.
    pub problem_count: Option<u32>,
    /// For how long it has lacked a checkpoint. A lag below 15 s counts as 0.
    pub lag_seconds: u64,
}

impl Hubs {
    pub(super) fn new(
        health: &HubHealth,
        status: &kumo_node::Status,
        fleet: &[FleetMember],
        lags: &Lags,
    ) -> Self {
        let describe_hub = |hub: &HubStatus| {
            let member = fleet.iter().find(|state| state.member.key == hub.key);
            HubItem {
                name: hub.name.clone(),
                state: match hub.condition {
                    HubCondition::Voting => HubState::Voting,
                    HubCondition::NotVoting => HubState::NotVoting,
                    HubCondition::Unreachable => HubState::Unreachable,
                },
                leader: status.leader.as_ref() == Some(&hub.name),
                version: member.and_then(|state| state.profile.version.clone()),
                seconds_since_contact: member.and_then(|state| Some(state.contact_age_ms? / 1000)),
                problem_count: hub.problem_count,
                lag_seconds: find_lag(lags, &hub.key).map_or(0, |lag| lag.seconds.into()),
            }
        };
        let voting_hub_count = count_voting_hubs(health);
        Self {
            quorum: status.has_quorum,
            voting_hub_count,
            quorum_margin: voting_hub_count as i64 - health.majority as i64,
            hubs: health.hubs.iter().map(describe_hub).collect(),
        }
    }
}

fn count_voting_hubs(health: &HubHealth) -> usize {
    (health
        .hubs
        .iter()
        .filter(|hub| hub.condition == HubCondition::Voting))
    .count()
}

/// Says how many more hubs may fail.
pub fn describe_margin(margin: i64) -> String {
    match margin {
        ..0 => format!("confirmation needs {} more", -margin),
        0 => "the loss of one more stops confirmation".to_owned(),
        _ => format!("{margin} more may fail"),
    }
}

/// For the status of the hub `own_name`, names the other hubs that do not vote.
pub(crate) fn describe_hub_faults(health: &HubHealth, own_name: Option<&str>) -> Option<String> {
    let faults = [
        (HubCondition::Unreachable, "unreachable"),
        (HubCondition::NotVoting, "not voting"),
    ];
    let texts = Vec::from_iter(faults.into_iter().filter_map(|(condition, text)| {
        let hubs = health.hubs.iter().filter(|hub| {
            hub.condition == condition
                && hub.fault_duration >= MIN_FAULT_DURATION
                && Some(hub.name.as_str()) != own_name
        });
        let names = Vec::from_iter(hubs.map(|hub| hub.name.clone()));
        (!names.is_empty()).then(|| format!("{text}: {}", format_names(&names)))
    }));
    let voting_count = count_voting_hubs(health);
    (!texts.is_empty()).then(|| {
        format!(
            "only {voting_count} of {} hubs can vote ({}), and {}; see `kumo health`",
            health.hubs.len(),
            texts.join("; "),
            describe_margin(voting_count as i64 - health.majority as i64)
        )
    })
}
