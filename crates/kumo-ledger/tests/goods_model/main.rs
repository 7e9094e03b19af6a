//! Checks the ledger, the reconciler and the verified clocks against simulated goods.
//!
//! The invariant: if every movement is recorded once, within ten minutes or with `occurred_at`, each stock row
//! equals its shelf, has `needs_recount`, or is named by an open conflict or an early receipt.
//! `docs/testing.md` says how to run more histories, and how to print a minimal counterexample.

mod camp;
mod dated_counts;
mod faults;
mod fleet;
mod index_batches;
mod late_movements;
mod orders;
mod parts;
mod scenarios;
mod variances;
mod waybill_numbers;
mod world;

use std::collections::BTreeSet;
use std::ops::Range;

use kumo_ledger::rows::RecountCauses;

use self::faults::Fault;
use self::world::{Feature, Statistics, World};

/// The most counterexamples that one run prints.
const MAX_TRACE_COUNT: usize = 2;

/// Returns the trace of `seed`, without the steps and features that its violation does not need.
fn minimize_counterexample(seed: u64) -> String {
    let (mut world, mut skipped_steps) = (World::new(seed, None), BTreeSet::new());
    // Removing the feature would keep the length of the periods, and end only the excuses that need it.
    let is_removable = |feature: &Feature| *feature != Feature::ShortPeriods;
    for _ in 0..3 {
        for step in (0..world.step_count).rev() {
            if skipped_steps.insert(step) && world.clone().run_history(&skipped_steps).is_ok() {
                skipped_steps.remove(&step);
            }
        }
        for feature in world.features.clone().into_iter().filter(is_removable) {
            world.features.remove(&feature);
            if world.clone().run_history(&skipped_steps).is_ok() {
                world.features.insert(feature);
            }
        }
    }
    world.fleet.trace = Some(vec![format!("seed {seed} with {:?}", world.features)]);
    let violation = world.run_history(&skipped_steps).unwrap_err();
    format!("{}\n{violation}\n", world.fleet.trace.unwrap().join("\n"))
}

fn check_seeds(seeds: impl Iterator<Item = u64>) -> Statistics {
    let (mut statistics, mut failed_seeds) = (Statistics::default(), Vec::new());
    for seed in seeds {
        let mut world = World::new(seed, None);
        if let Err(violation) = world.run_history(&BTreeSet::new()) {
            println!("seed {seed} fails: {violation}");
            failed_seeds.push(seed);
        }
        world
            .statistics
            .0
            .into_iter()
            .for_each(|(name, count)| statistics.add_events(name, count));
    }
    for &seed in failed_seeds.iter().take(MAX_TRACE_COUNT) {
        println!("{}", minimize_counterexample(seed));
    }
    println!("{:?}", statistics.0);
    assert!(
        failed_seeds.is_empty(),
        "{} seeds fail: {failed_seeds:?}",
        failed_seeds.len()
    );
    statistics
}

#[test]
fn no_row_is_wrong_and_unflagged() {
    let statistics = check_seeds(0..400);
    let outcomes = [
        "concurrent_count",
        "duplicate",
        "insufficient_stock",
        "lot_held",
        "site_not_allowed",
        "writer_revoked",
    ];
    for name in outcomes.into_iter().chain(["compared transits"]) {
        assert!(statistics.0.contains_key(name), "no history has {name}");
    }
    assert!(statistics.0["compared rows"] > 10_000);
}

#[test]
fn no_row_is_wrong_and_unflagged_after_amendments() {
    check_seeds(world::FIRST_AMENDMENT_SEED..world::FIRST_AMENDMENT_SEED + 200);
}

#[test]
fn no_row_is_wrong_and_unflagged_with_closures_and_a_raise_from_rules_6() {
    // A closure beside a false return, and two trips with one name.
    let pinned_seeds = [4_000_004_157, 4_000_110_692, 4_000_002_791, 4_000_006_434];
    check_seeds((world::FIRST_CLOSURE_SEED..world::FIRST_CLOSURE_SEED + 200).chain(pinned_seeds));
}

#[test]
fn no_row_is_wrong_and_unflagged_under_rules_5() {
    let amendment_seeds = world::FIRST_AMENDMENT_SEED..world::FIRST_AMENDMENT_SEED + 200;
    let pinned_seeds = [1150, 7_009_391, 7_012_399, 7_015_042, 7_039_548, 40_070_432];
    for seed in (0..400).chain(amendment_seeds).chain(pinned_seeds) {
        let result = World::with_max_rules_version(seed, None, 5).run_history(&BTreeSet::new());
        result.unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn a_sealed_run_keeps_the_count_times_of_an_idle_row() {
    check_seeds([1150].into_iter());
}

#[test]
fn the_postings_of_a_removed_writers_repeated_dispatch_add_up_to_the_balances() {
    check_seeds([7_009_391, 7_012_399, 7_015_042, 7_039_548].into_iter());
}

#[test]
fn a_rejected_join_hides_no_concurrent_movement_from_a_count() {
    check_seeds([40_070_432].into_iter());
}

#[test]
fn a_first_attempt_flags_its_row_two_periods_after_a_retry_under_rules_5() {
    check_seeds([3_031_018_511].into_iter());
}

fn read_seeds() -> Range<u64> {
    let text =
        std::env::var("KUMO_SEEDS").expect("KUMO_SEEDS must be a range, such as 1000..51000");
    let (start, end) = text
        .split_once("..")
        .expect("KUMO_SEEDS must be START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
#[ignore = "runs the seeds in KUMO_SEEDS, such as 1000..51000"]
fn no_row_is_wrong_and_unflagged_in_the_given_seeds() {
    check_seeds(read_seeds());
}

#[test]
fn each_planted_fault_is_found() {
    let causes = RecountCauses::CONCURRENT
        | RecountCauses::STALE_COUNT
        | RecountCauses::REJECTED_ENTRY
        | RecountCauses::REPEATED_RECEIPT
        | RecountCauses::DECISION
        | RecountCauses::POSSIBLE_RETRY;
    let faults = causes.iter().map(Fault::CauseSetsNoFlag).chain([
        Fault::RejectionsAreNotRecorded,
        Fault::StaleReconcilesApply,
        Fault::RowsExpireEarly,
        Fault::GapsAreIgnored,
        Fault::ClockStepsAreUndetected,
        Fault::HubClocksAreTrusted,
        Fault::LateRecordsHaveNoTime,
    ]);
    let shows_fault = |seed, fault| {
        let (mut faulty, mut sound) = (World::new(seed, Some(fault)), World::new(seed, None));
        (sound.features, sound.fleet.period_length) =
            (faulty.features.clone(), faulty.fleet.period_length);
        faulty.run_history(&BTreeSet::new()).is_err() && sound.run_history(&BTreeSet::new()).is_ok()
    };
    for fault in faults {
        let seed = (0..5_000).find(|&seed| shows_fault(seed, fault));
        println!(
            "{fault:?} fails with seed {}",
            seed.unwrap_or_else(|| panic!("no history shows {fault:?}"))
        );
    }
}
