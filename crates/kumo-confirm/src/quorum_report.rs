//! Explains why the confirmers confirm nothing, with their names and the remedy.

use crate::{DiskState, ProcessState, QuorumError, WaitReason};
use kumo_chain::UNPLANNED_CONFIRMER_COUNT;
use serde::{Deserialize, Serialize};

/// Why a node that has received a conflicting certificate does not vote, and the remedy.
pub const CONFLICT_PROBLEM: &str = "two certificates conflict: a majority of confirmers lost durable \
    state; run `kumo recover choose-chain` on a hub of the chain to keep, and `kumo recover follow` on each \
    node of the other";

/// What a confirmer without a quorum knows about all confirmers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuorumReport {
    /// Why the reporting confirmer waits.
    pub reason: WaitReason,
    /// Each confirmer's name, and its process if it is reachable.
    pub hubs: Vec<(String, Option<ProcessState>)>,
}

impl QuorumReport {
    /// The cause, the hubs that it concerns, and the remedy.
    pub fn describe_wait(&self) -> String {
        let hubs = self.hubs.iter();
        let hubs =
            hubs.map(|(name, process)| (name.as_str(), process.map(|process| process.disk_state)));
        describe_reason(self.reason, &Vec::from_iter(hubs), &self.describe_trust())
    }

    /// The names of the rebooted hubs, if vouching for their disks would give a `current` majority.
    pub fn list_resumable_hubs(&self) -> Vec<String> {
        let iter_names = |state| {
            (self.hubs.iter())
                .filter(move |(_, process)| {
                    process.is_some_and(|process| process.disk_state == state)
                })
                .map(|(name, _)| name.clone())
        };
        let mut names = Vec::from_iter(iter_names(DiskState::Unverified));
        names.sort_unstable();
        let (current_count, majority) = (
            iter_names(DiskState::Current).count(),
            self.hubs.len() / 2 + 1,
        );
        let is_resumable = matches!(self.reason, WaitReason::NoQuorum(_))
            && (current_count + 1..=current_count + names.len()).contains(&majority);
        if is_resumable { names } else { Vec::new() }
    }

    /// How to vouch for the rebooted hubs: with one command, if that resumes confirmation.
    fn describe_trust(&self) -> String {
        let names = self.list_resumable_hubs();
        let separator = names
            .iter()
            .any(|name| name.starts_with('-'))
            .then_some("--");
        match shlex::try_join(separator.into_iter().chain(names.iter().map(String::as_str))) {
            Ok(arguments) if !names.is_empty() => format!(
                "if no rebooted hub's disk was restored or replaced, run `kumo confirmer trust-disk {arguments}` on an admin's node"
            ),
            _ => "run `kumo confirmer trust-disk` on each rebooted hub whose disk was not restored or replaced".to_owned(),
        }
    }
}

/// `hubs` has each confirmer's name, and its state if it is reachable.
fn describe_reason(reason: WaitReason, hubs: &[(&str, Option<DiskState>)], remedy: &str) -> String {
    let (hub_count, majority) = (hubs.len(), hubs.len() / 2 + 1);
    let (cause, remedy) = match reason {
        WaitReason::Electing => {
            let cause = "the confirmers are electing a leader".to_owned();
            let remedy = "if that lasts, run `kumo status` on each hub, since one may have a full disk or still fetch data";
            if hubs.iter().all(|hub| hub.1 == Some(DiskState::Current)) {
                return format!("{cause}; {remedy}");
            }
            (cause, remedy.to_owned())
        }
        WaitReason::CatchingUp => {
            return "the hub has restarted without its boot marker, and first fetches the checkpoints that its peers report; if that never ends, run `kumo confirmer trust-disk` on it".to_owned();
        }
        WaitReason::Halted => {
            return CONFLICT_PROBLEM.to_owned();
        }
        WaitReason::Reverted => {
            return "the hub has forgotten one of its votes, as after a revert to a snapshot of its machine; restart it".to_owned();
        }
        WaitReason::NoQuorum(QuorumError::NoMajority) => (
            format!("fewer than {majority} of the {hub_count} hubs are reachable"),
            "start or reconnect the unreachable hubs; only if they are gone for good, see `kumo recover takeover --help`".to_owned(),
        ),
        WaitReason::NoQuorum(QuorumError::MissingConfirmers) => (
            format!("fewer than {majority} of the {hub_count} hubs are reachable and current"),
            format!("reconnect every unreachable hub, or {remedy}"),
        ),
        WaitReason::NoQuorum(QuorumError::SmallEpoch { .. }) if hub_count == 1 => (
            "the only hub cannot tell a reboot from a restored disk image".to_owned(),
            "if its disk was not restored or replaced, run `kumo confirmer trust-disk` on it; otherwise first connect the node with the most checkpoints".to_owned(),
        ),
        WaitReason::NoQuorum(QuorumError::SmallEpoch { planned_count: UNPLANNED_CONFIRMER_COUNT }) => (
            format!("fewer than {majority} of the {hub_count} hubs are reachable and current, and a hub cannot tell a reboot from a restored disk image"),
            format!("reconnect any unreachable hub, or {remedy}; if a disk was restored, first connect the node with the most checkpoints, and wait until every hub has as many"),
        ),
        WaitReason::NoQuorum(QuorumError::SmallEpoch { planned_count }) => (
            format!("with {hub_count} of {planned_count} planned hubs, a reboot looks like a restore from before the others were added"),
            format!("connect a hub that was added later; if there is none, {remedy}"),
        ),
        WaitReason::NoQuorum(QuorumError::LostMajority) if hub_count == 1 => (
            "the only known hub has not kept its data, or has rebooted between `kumo init` and its first start".to_owned(),
            "if the database has never run, run `kumo confirmer trust-disk --accept-data-loss` on it; otherwise connect a hub that was added later; if there is none, connect the node with the most checkpoints or import its bundle, then run that command".to_owned(),
        ),
        WaitReason::NoQuorum(QuorumError::LostMajority) => (
            format!("fewer than {majority} of the {hub_count} known hubs have kept their data"),
            "connect a hub that was added later; if there is none, connect the node with the most checkpoints or import its bundle, wait until every hub has as many, then run `kumo confirmer trust-disk --accept-data-loss` on each hub".to_owned(),
        ),
    };
    let groups = [
        ("unreachable", None),
        ("rebooted", Some(DiskState::Unverified)),
        ("lost data", Some(DiskState::Lost)),
    ];
    let groups = groups.into_iter().filter_map(|(label, state)| {
        let mut names = Vec::from_iter(hubs.iter().filter(|hub| hub.1 == state).map(|hub| hub.0));
        names.sort_unstable();
        (!names.is_empty()).then(|| format!("{label}: {}", names.join(", ")))
    });
    format!("{cause} ({}); {remedy}", Vec::from_iter(groups).join("; "))
}
