//! Turns the figures of the fleet's health into what an operator should look at.

use kumo_node::format_names;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::hubs::describe_margin;
use super::{Health, HubItem, HubState, SiteHealth};

/// A daily backup may be missed once.
const MAX_BACKUP_AGE_SECONDS: u64 = 2 * 86_400;

/// How urgent a finding is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// There is no finding.
    Healthy,
    /// The hubs work, but something else needs attention.
    Warning,
    /// A hub has a fault.
    Problem,
}

/// The kind of a finding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum FindingCode {
    NoQuorum,
    UnreachableHubs,
    HubsNotVoting,
    HubProblems,
    LaggingHubs,
    NoMargin,
    SilentSites,
    LaggingSites,
    SilentDevices,
    OpenConflicts,
    Recounts,
    NeedsUpgrade,
    MixedVersions,
    NoBackup,
    OldBackup,
}

/// Something that needs attention.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Finding {
    /// Its kind.
    pub code: FindingCode,
    /// How urgent it is.
    pub severity: Severity,
    /// The number of hubs, sites, members, rows, versions or days that it concerns.
    pub count: u64,
    /// What it is, and what to do.
    pub message: String,
}

#[derive(Default)]
struct Findings(Vec<Finding>);

impl Findings {
    /// Adds nothing if `count` is 0.
    fn add_finding(&mut self, code: FindingCode, count: u64, message: String) {
        use FindingCode::*;
        let severity = match code {
            NoQuorum | UnreachableHubs | HubsNotVoting | HubProblems | LaggingHubs => {
                Severity::Problem
            }
            _ => Severity::Warning,
        };
        self.0.extend((count > 0).then_some(Finding {
            code,
            severity,
            count,
            message,
        }));
    }

    fn add_names(&mut self, code: FindingCode, names: Vec<String>, [subject, advice]: [&str; 2]) {
        let message = format!("{subject}: {}; {advice}", format_names(&names));
        self.add_finding(code, names.len() as u64, message);
    }
}

/// `health` must have all its sites.
pub(super) fn list_findings(health: &Health, threshold_seconds: u64) -> Vec<Finding> {
    let mut findings = Findings::default();
    add_hub_findings(&mut findings, health, threshold_seconds);
    let select_sites = |is_selected: fn(&SiteHealth) -> bool| {
        let sites = health.sites.sites.iter().filter(|site| is_selected(site));
        Vec::from_iter(sites.map(|site| site.site.clone()))
    };
    findings.add_names(
        FindingCode::SilentSites,
        select_sites(|site| site.silent),
        ["sites out of contact", "their figures here may be old"],
    );
    findings.add_names(
        FindingCode::LaggingSites,
        select_sites(|site| site.lagging),
        [
            "sites that lack confirmed entries",
            "check their uplinks and budgets",
        ],
    );
    let versions = Vec::from_iter(health.versions.iter().map(|x| x.version.clone()));
    for (code, count, [subject, advice]) in [
        (
            FindingCode::SilentDevices,
            health.sites.silent_device_count as u64,
            [
                "devices out of contact",
                "`kumo fleet --connected false` lists them",
            ],
        ),
        (
            FindingCode::OpenConflicts,
            health.open_conflict_count.unwrap_or(0),
            ["open conflicts", "`kumo conflicts` lists them"],
        ),
        (
            FindingCode::Recounts,
            health.recount_count.unwrap_or(0),
            [
                "rows that need a recount",
                "the console's Recounts page lists them",
            ],
        ),
        (
            FindingCode::NeedsUpgrade,
            health.needs_upgrade_count as u64,
            [
                "members whose release cannot connect",
                "`kumo fleet` marks them",
            ],
        ),
    ] {
        findings.add_finding(code, count, format!("{subject}: {count}; {advice}"));
    }
    if versions.len() > 1 {
        let texts = [
            "several releases are in use",
            "`kumo fleet` lists each member's",
        ];
        findings.add_names(FindingCode::MixedVersions, versions, texts);
    }
    let advice = "run `kumo bundle export` on a hub";
    match health.seconds_since_backup {
        None => findings.add_finding(
            FindingCode::NoBackup,
            1,
            format!("no backup is recorded; {advice}"),
        ),
        Some(seconds @ MAX_BACKUP_AGE_SECONDS..) => {
            let days = seconds / 86_400;
            let message = format!("the last backup is {days} days old; {advice}");
            findings.add_finding(FindingCode::OldBackup, days, message);
        }
        Some(_) => {}
    }
    findings.0
}

fn add_hub_findings(findings: &mut Findings, health: &Health, threshold_seconds: u64) {
    let hubs = &health.hubs;
    let select_hubs = |is_selected: &dyn Fn(&HubItem) -> bool| {
        Vec::from_iter(
            hubs.hubs
                .iter()
                .filter(|hub| is_selected(hub))
                .map(|hub| hub.name.clone()),
        )
    };
    let (margin, advice) = (
        describe_margin(hubs.quorum_margin),
        "run `kumo status` on each",
    );
    findings.add_finding(
        FindingCode::NoQuorum,
        (!hubs.quorum).into(),
        "nothing is being confirmed; `kumo status` says why".to_owned(),
    );
    findings.add_names(
        FindingCode::UnreachableHubs,
        select_hubs(&|hub| hub.state == HubState::Unreachable),
        ["unreachable hubs", &margin],
    );
    findings.add_names(
        FindingCode::HubsNotVoting,
        select_hubs(&|hub| hub.state == HubState::NotVoting),
        ["hubs that do not vote", advice],
    );
    findings.add_names(
        FindingCode::HubProblems,
        select_hubs(&|hub| hub.problem_count > Some(0)),
        ["hubs that report problems", advice],
    );
    findings.add_names(
        FindingCode::LaggingHubs,
        select_hubs(&|hub| hub.lag_seconds >= threshold_seconds.max(1)),
        ["hubs that lack confirmed entries", advice],
    );
    findings.add_finding(
        FindingCode::NoMargin,
        (hubs.hubs.len() < 3).into(),
        "the loss of any hub stops confirmation; run at least three".to_owned(),
    );
}
