//! A small fleet whose camps all return at once. `kumo-sim --overload` runs larger ones.

use std::sync::LazyLock;
use std::time::Duration;

use kumo_sim::{Defect, HubFault, Invariant, OverloadReport, OverloadScenario, SiteLink};

use crate::support::TestResult;

static PLAIN_REPORT: LazyLock<OverloadReport> = LazyLock::new(|| build_scenario().run().unwrap());

/// Five hubs and six camps, with backlogs of eight admission windows.
fn build_scenario() -> OverloadScenario {
    let build_link = |upload_rate, download_rate, delay_ms| SiteLink {
        upload_rate,
        download_rate: Some(download_rate),
        delay: Duration::from_millis(delay_ms),
    };
    let mut camp_links = vec![build_link(1_250_000, 6_250_000, 20); 5];
    camp_links.push(build_link(64_000, 250_000, 275));
    OverloadScenario {
        seed: 0,
        hub_count: 5,
        hub_upload_rate: 12_500_000,
        camp_links,
        backlogs: vec![4000, 3000, 2000, 1500, 1000, 600, 200],
        flood_rate: 0,
        scale: 256,
        fault: None,
        defect: None,
    }
}

fn check_report(report: &OverloadReport) -> TestResult {
    println!("{report}");
    report.check_invariants()
}

fn check_fault(fault: HubFault) -> TestResult {
    let scenario = OverloadScenario {
        fault: Some(fault),
        ..build_scenario()
    };
    check_report(&scenario.run()?)
}

fn check_defect_is_found(defect: Defect, invariants: &[Invariant]) -> TestResult {
    let scenario = OverloadScenario {
        defect: Some(defect),
        ..build_scenario()
    };
    let report = scenario.run()?;
    for invariant in invariants {
        let result = report.check_invariant(*invariant);
        assert!(
            result.is_err(),
            "{invariant:?} holds with {defect:?}: {report}"
        );
    }
    Ok(())
}

#[test]
fn hubs_merge_all_returning_camps() -> TestResult {
    check_report(&PLAIN_REPORT)
}

#[test]
fn a_merge_continues_after_a_pause_of_a_majority() -> TestResult {
    check_fault(HubFault::PausedMajority(Duration::from_millis(1800)))
}

#[test]
fn a_merge_continues_without_the_leader_and_another_hub() -> TestResult {
    check_fault(HubFault::LostMinority)
}

fn run_split(seed: u64) -> OverloadReport {
    let scenario = OverloadScenario {
        seed,
        fault: Some(HubFault::Split(Duration::from_secs(16))),
        ..build_scenario()
    };
    scenario.run().unwrap()
}

#[test]
fn a_split_heals_during_a_merge() -> TestResult {
    let report = run_split(0);
    let invariants = [
        Invariant::LinearWork,
        Invariant::ControlFirst,
        Invariant::Recovery,
    ];
    (invariants.iter()).try_for_each(|invariant| report.check_invariant(*invariant))
}

#[test]
#[should_panic(expected = "blocks decoded")]
fn known_issue_a_core_thread_decodes_a_spilled_block_after_a_split() {
    for seed in 0..3 {
        (run_split(seed).check_invariant(Invariant::BoundedSteps)).unwrap();
    }
}

#[test]
fn a_hub_with_a_slow_uplink_takes_part_in_a_merge() -> TestResult {
    check_fault(HubFault::SlowUplink)
}

#[test]
fn a_hub_with_a_slow_view_does_not_delay_its_camps() -> TestResult {
    let mut scenario = OverloadScenario {
        backlogs: vec![6000; 6],
        ..build_scenario()
    };
    scenario.camp_links[5] = scenario.camp_links[0];
    let plain_duration = scenario.run()?.devices_merged_at.unwrap();
    scenario.fault = Some(HubFault::SlowView);
    let report = scenario.run()?;
    let duration = report.devices_merged_at.unwrap();
    assert!(
        duration < plain_duration * 5 / 4,
        "{duration:?}, against {plain_duration:?}"
    );
    report.check_invariant(Invariant::Recovery)
}

#[test]
fn a_hub_whose_chain_falls_behind_neither_anchors_nor_holds_backlogs_back() -> TestResult {
    let mut scenario = OverloadScenario {
        backlogs: vec![6000; 6],
        fault: Some(HubFault::SlowCore(22)),
        ..build_scenario()
    };
    scenario.camp_links[5] = scenario.camp_links[0];
    let report = scenario.run()?;
    report.check_invariant(Invariant::NoFalseOutage)?;
    report.check_invariant(Invariant::Recovery)
}

#[test]
fn an_overload_run_is_reproducible() -> TestResult {
    assert_eq!(build_scenario().run()?, *PLAIN_REPORT);
    Ok(())
}

#[test]
fn unlimited_admission_is_found() -> TestResult {
    // The usual backlogs arrive hardly faster than the hubs confirm them.
    let mut scenario = OverloadScenario {
        backlogs: vec![4000; 6],
        ..build_scenario()
    };
    scenario.run()?.check_invariant(Invariant::BoundedTail)?;
    scenario.defect = Some(Defect::UnlimitedAdmission);
    let report = scenario.run()?;
    println!("{report}");
    assert!(report.check_invariant(Invariant::BoundedTail).is_err());
    Ok(())
}

#[test]
fn dropped_votes_are_found() -> TestResult {
    let invariants = [Invariant::NoFalseOutage, Invariant::Recovery];
    check_defect_is_found(Defect::DroppedVotes, &invariants)
}

#[test]
fn repeated_mesh_messages_are_found() -> TestResult {
    check_defect_is_found(Defect::RepeatedMeshMessages, &[Invariant::BalancedEgress])
}

#[test]
fn a_delayed_view_is_found() -> TestResult {
    check_defect_is_found(Defect::DelayedView, &[Invariant::SnapshotPreempts])
}

#[test]
fn votes_overtake_bulk_data_on_a_hub_with_4_mbit_per_second() {
    let scenario = OverloadScenario {
        hub_upload_rate: 500_000,
        ..build_scenario()
    };
    let report = scenario.run().unwrap();
    report.check_invariant(Invariant::ControlFirst).unwrap();
}
