//! A fixed set of random runs, the seeds that once failed, and proof that each checker can fail.

use std::time::Duration;

use kumo_sim::{
    Cluster, ClusterConfig, Defect, FIRST_DAMAGE_SEED, FIRST_FORK_SEED, Property, RunOptions,
    has_single_founder, run_seed, run_seed_with_camps, run_seed_with_defect,
    run_seed_with_enforced_plan, run_seed_with_options, run_seed_with_periods,
    run_seed_without_plan,
};

/// Seeds that failed on some earlier commit. Any change of the protocol's timing changes what a seed does,
/// so these are only further fixed runs: most pass without their fix. A fix needs a scripted test.
const REGRESSION_SEEDS: &[u64] = &[
    26,
    53,
    205,
    342,
    1097,
    1666,
    1791,
    2375,
    2890,
    3593,
    6645,
    7178,
    17663,
    101_363,
    103_021,
    104_324,
    104_891,
    110_832,
    129_672,
    155_747,
    1_009_665,
    1_035_401,
    1_040_052,
    2_000_982,
    4_011_259,
    5_037_271,
    5_071_261,
    5_084_952,
    21_063_729,
    22_936,
    1_000_002_625,
    1_000_003_091,
    300_033_748,
    300_064_041,
    400_019_255,
    400_157_360,
    916_003_584,
    1_000_700_474,
    1_000_770_280,
    1_000_770_537,
    1_000_771_369,
    1_000_910_523,
    1_000_000_600_601,
    1_000_913_005_172,
    1_000_915_001_871,
    1_919_012_935,
    1_919_014_930,
    11_000_206,
    2_000_012_000_183,
    1_000_422_013_043,
    510_000_430,
    1_510_000_007,
];
const SEEDS_PER_TEST: u64 = 100;
/// The most seeds that it may take to catch a defect.
const MAX_DEFECT_SEEDS: u64 = 400;

fn check_seeds(seeds: impl IntoIterator<Item = u64>) {
    let find_failure = |seed| run_seed(seed).err().map(|violation| (seed, violation));
    let failures: Vec<_> = seeds.into_iter().filter_map(find_failure).collect();
    assert_eq!(
        failures,
        [],
        "trace with: cargo run -p kumo-sim -- --camps false --log info --seed SEED"
    );
}

fn list_camp_seeds() -> impl Iterator<Item = u64> {
    (0..SEEDS_PER_TEST / 4).chain([
        1_000_050_306,
        1_000_770_537,
        1_000_771_369,
        1_000_000_600_601,
    ])
}

/// Skips the `seeds` with several founders, whose runs do not depend on the enforcement.
fn check_seeds_with_enforced_plan(
    seeds: impl Iterator<Item = u64>,
    has_camps: bool,
    has_plan: bool,
) {
    let seeds: Vec<_> = seeds
        .filter(|&seed| !has_plan || has_single_founder(seed))
        .collect();
    assert!(!seeds.is_empty());
    for seed in seeds {
        assert_eq!(
            run_seed_with_enforced_plan(seed, has_camps, has_plan).err(),
            None,
            "seed {seed}, has_camps {has_camps}, has_plan {has_plan}"
        );
    }
}

fn check_defect_is_caught(defect: Defect, property: Property) {
    let is_caught =
        |seed| run_seed_with_defect(seed, Some(defect)).is_err_and(|v| v.property == property);
    assert!(
        (0..MAX_DEFECT_SEEDS).any(is_caught),
        "{defect:?} never violates {property:?}"
    );
}

#[test]
fn seeds_that_once_failed_in_other_modes_keep_every_promise() {
    assert_eq!(
        kumo_sim::run_seed_with_custom_application(410_128_089).err(),
        None
    );
    assert_eq!(run_seed_with_camps(1_914_000_429).err(), None);
    assert_eq!(run_seed_with_camps(710_021_017).err(), None);
    let options = kumo_sim::RunOptions {
        has_short_periods: true,
        is_aged: true,
        ..Default::default()
    };
    assert_eq!(
        kumo_sim::run_seed_with_options(1_000_740_004_048, options).err(),
        None
    );
    for (seed, lacks_plan, is_aged) in [
        (2_000_740_003_025, true, false),
        (1_830_011_874, false, true),
    ] {
        let options = kumo_sim::RunOptions {
            lacks_plan,
            is_aged,
            ..Default::default()
        };
        assert_eq!(kumo_sim::run_seed_with_options(seed, options).err(), None);
    }
}

#[test]
fn seeds_that_once_failed_in_combined_modes_keep_every_promise() {
    for (seed, is_aged, has_late_retries) in [
        (1_000_830_022_597, false, true),
        (1_830_013_996, true, true),
        (1_000_830_015_185, true, false),
        (830_018_838, true, false),
    ] {
        let options = kumo_sim::RunOptions {
            has_custom_application: !is_aged,
            has_short_periods: is_aged,
            has_late_retries,
            is_aged,
            ..Default::default()
        };
        let violation = kumo_sim::run_seed_with_options(seed, options).err();
        assert_eq!(violation, None, "seed {seed}");
    }
    let options = kumo_sim::RunOptions {
        has_late_retries: true,
        ..Default::default()
    };
    let violation = kumo_sim::run_seed_with_options(940_005_668, options).err();
    assert_eq!(violation, None);
    let violation = kumo_sim::run_seed_with_options(2_000_940_009_178, Default::default()).err();
    assert_eq!(violation, None);
}

#[test]
fn the_first_fixed_seeds_keep_every_promise() {
    check_seeds(0..SEEDS_PER_TEST);
}

#[test]
fn the_next_fixed_seeds_keep_every_promise() {
    check_seeds(SEEDS_PER_TEST..2 * SEEDS_PER_TEST);
}

#[test]
fn fixed_seeds_with_a_forked_writer_keep_every_promise() {
    check_seeds(FIRST_FORK_SEED..FIRST_FORK_SEED + SEEDS_PER_TEST / 2);
}

#[test]
fn fixed_seeds_with_destroyed_writes_keep_every_promise() {
    check_seeds(
        (0..24)
            .chain([105, 121, 130, 162, 222, 327, 358, 435])
            .map(|index| 2_000_000_000_000 + index),
    );
}

#[test]
fn fixed_seeds_with_damaged_writers_keep_every_promise() {
    check_seeds(FIRST_DAMAGE_SEED..FIRST_DAMAGE_SEED + SEEDS_PER_TEST / 5);
}

#[test]
fn fixed_seeds_with_the_production_topology_keep_every_promise() {
    for seed in list_camp_seeds() {
        assert_eq!(
            run_seed_with_camps(seed).err(),
            None,
            "--camps true --seed {seed}"
        );
    }
    assert_eq!(run_seed_with_camps(0), run_seed_with_camps(0));
}

#[test]
fn fixed_seeds_without_a_planned_hub_count_keep_every_promise() {
    for seed in 0..SEEDS_PER_TEST / 4 {
        assert_eq!(
            run_seed_without_plan(seed).err(),
            None,
            "--no-plan --seed {seed}"
        );
    }
}

#[test]
fn seeds_that_once_failed_keep_every_promise() {
    check_seeds(REGRESSION_SEEDS.iter().copied());
}

#[test]
fn fixed_seeds_with_an_enforced_plan_keep_every_promise() {
    check_seeds_with_enforced_plan(0..2 * SEEDS_PER_TEST, false, true);
}

#[test]
fn damage_and_regression_seeds_with_an_enforced_plan_keep_every_promise() {
    let seeds = (FIRST_DAMAGE_SEED..FIRST_DAMAGE_SEED + SEEDS_PER_TEST / 5)
        .chain(REGRESSION_SEEDS.iter().copied());
    check_seeds_with_enforced_plan(seeds, false, true);
}

#[test]
fn camp_seeds_with_an_enforced_plan_keep_every_promise() {
    check_seeds_with_enforced_plan(list_camp_seeds(), true, true);
}

#[test]
fn unplanned_seeds_with_the_promotion_check_keep_every_promise() {
    check_seeds_with_enforced_plan(0..SEEDS_PER_TEST / 4, false, false);
}

#[test]
fn a_seed_reproduces_every_message_and_its_time() {
    for seed in 1000..1015 {
        assert_eq!(run_seed(seed), run_seed(seed), "seed {seed}");
    }
}

#[test]
fn a_write_lost_by_an_ignored_fsync_is_caught() {
    check_defect_is_caught(Defect::IgnoredFsync, Property::ExactlyOnce);
}

#[test]
fn a_write_that_a_retry_repeats_is_caught() {
    check_defect_is_caught(Defect::ForgottenIdempotencyKey, Property::ExactlyOnce);
}

#[test]
fn a_prefix_that_wiped_confirmers_change_is_caught() {
    check_defect_is_caught(Defect::ForgedBootMarker, Property::StablePrefix);
}

#[test]
fn a_write_ordered_before_what_its_client_saw_is_caught() {
    check_defect_is_caught(Defect::MissingDependencies, Property::CausalOrder);
}

#[test]
fn a_divergent_view_is_caught() {
    check_defect_is_caught(Defect::DivergentApplication, Property::IdenticalViews);
}

#[test]
fn a_refused_change_that_takes_effect_is_caught() {
    check_defect_is_caught(Defect::RefusalAfterAppend, Property::Availability);
}

#[test]
fn a_change_accepted_without_a_reachable_majority_is_caught() {
    check_defect_is_caught(Defect::HiddenPartition, Property::Availability);
}

#[test]
fn a_write_refused_without_a_majority_is_caught() {
    check_defect_is_caught(Defect::RefusedOfflineWrites, Property::Availability);
}

#[test]
fn a_node_that_never_catches_up_is_caught() {
    check_defect_is_caught(Defect::StalledBulkLane, Property::Liveness);
}

#[test]
fn a_confirmed_length_that_a_power_loss_shortens_is_caught() {
    check_defect_is_caught(Defect::DeferredSync, Property::StablePrefix);
}

#[test]
fn a_write_before_what_was_shown_until_a_power_loss_is_caught() {
    let (writer, reader) = (1, 2);
    let write_and_run = |cluster: &mut Cluster, node| {
        cluster.start_node(reader)?;
        cluster.run_for(Duration::from_secs(6))?;
        cluster.write_operations(node, &[r#"{"type":"kv.delete","key":"k"}"#], false)?;
        cluster.run_for(Duration::from_secs(2))
    };
    let mut config = ClusterConfig::new(1, 2);
    config.defect = Some(Defect::DeferredSync);
    let cluster = &mut Cluster::start(config).unwrap();
    cluster.converge().unwrap();
    cluster.stop_node(0, false);
    cluster.stop_node(reader, false);
    write_and_run(cluster, writer).unwrap();
    cluster.stop_node(writer, false);
    cluster.stop_node(reader, true);
    let violation = write_and_run(cluster, reader).unwrap_err();
    assert_eq!(violation.property, Property::CausalOrder);
}

#[test]
fn data_that_is_sent_to_a_non_member_is_caught() {
    check_defect_is_caught(Defect::WrongPeerKey, Property::Access);
}

#[test]
fn a_role_that_a_refused_change_grants_is_caught() {
    check_defect_is_caught(Defect::EnrolmentBeforeRefusal, Property::Availability);
}

#[test]
fn a_lost_write_that_the_status_omits_is_caught() {
    let device = 1;
    let mut config = ClusterConfig::new(1, 1);
    config.defect = Some(Defect::EmptyStatus);
    let mut cluster = Cluster::start(config).unwrap();
    cluster.converge().unwrap();
    cluster.stop_node(0, false);
    cluster
        .write_operations(device, &[r#"{"type":"kv.delete","key":"k"}"#], false)
        .unwrap();
    cluster.run_for(Duration::from_secs(1)).unwrap();
    cluster.delete_file(device, "wal/");
    cluster.delete_file(device, "integrity/");
    let violation = cluster.start_node(device).unwrap_err();
    assert_eq!(violation.property, Property::ExactlyOnce);
}

#[test]
fn a_stall_that_the_status_omits_is_caught() {
    check_defect_is_caught(Defect::EmptyStatus, Property::Diagnosis);
}

#[test]
fn a_false_cause_of_a_stall_is_caught() {
    check_defect_is_caught(Defect::WrongCause, Property::Diagnosis);
}

#[test]
fn a_refusal_to_trust_an_intact_disk_is_caught() {
    let mut config = ClusterConfig::new(1, 0);
    config.defect = Some(Defect::FalseDataLoss);
    let mut cluster = Cluster::start(config).unwrap();
    cluster.converge().unwrap();
    cluster.stop_node(0, true);
    cluster.start_node(0).unwrap();
    let violation = cluster.trust_disk(0).unwrap_err();
    assert_eq!(violation.property, Property::Robustness);
}

#[test]
fn an_undecidable_retry_after_a_plain_crash_is_caught() {
    let mut config = ClusterConfig::new(1, 0);
    config.defect = Some(Defect::UndecidableRetry);
    let mut cluster = Cluster::start(config).unwrap();
    cluster.converge().unwrap();
    let operations = [r#"{"type":"kv.delete","key":"k"}"#];
    let write = cluster.write_operations(0, &operations, false).unwrap();
    cluster.stop_node(0, false);
    cluster.converge().unwrap();
    let result = cluster.retry_write(write).and_then(|()| cluster.converge());
    assert_eq!(result.unwrap_err().property, Property::Availability);
}

#[test]
fn an_abandoned_promotion_that_takes_effect_is_caught() {
    check_defect_is_caught(Defect::FalseAbandonment, Property::Availability);
}

#[test]
fn runs_with_a_custom_application_keep_the_promises() {
    for seed in 0..8 {
        if let Err(violation) = kumo_sim::run_seed_with_custom_application(seed) {
            panic!("seed {seed}: {violation}");
        }
    }
}

#[test]
fn runs_with_short_periods_and_issued_keys_keep_every_promise() {
    for seed in (0..8)
        .chain(FIRST_DAMAGE_SEED..FIRST_DAMAGE_SEED + 2)
        .chain(FIRST_FORK_SEED..FIRST_FORK_SEED + 2)
    {
        if let Err(violation) = run_seed_with_periods(seed) {
            panic!("seed {seed}: {violation}");
        }
    }
}

/// Runs each of `seeds` with `options`, and requires that together they reach each of `expected_states`.
fn check_seeds_with_options(
    seeds: impl IntoIterator<Item = u64>,
    options: RunOptions,
    expected_states: &[&str],
) {
    let mut missing_states = expected_states.to_vec();
    for seed in seeds {
        let statistics = run_seed_with_options(seed, options)
            .unwrap_or_else(|violation| panic!("seed {seed}, {options:?}: {violation}"));
        missing_states.retain(|state| statistics.counts.get(state).is_none_or(|count| *count == 0));
    }
    assert_eq!(missing_states, [""; 0]);
}

#[test]
fn a_retry_after_each_loss_of_data_applies_once() {
    let seeds = [0, FIRST_DAMAGE_SEED, 2 * FIRST_DAMAGE_SEED].map(|first| first..first + 8);
    let options = RunOptions {
        has_late_retries: true,
        ..Default::default()
    };
    let states = [
        "wipe",
        "restore",
        "late retry with a lost client key",
        "late retry with a lost issued key",
        "late retry with a stored key",
        "other body under a stored key",
    ];
    check_seeds_with_options(seeds.into_iter().flatten(), options, &states);
}

#[test]
fn aged_clusters_keep_every_promise() {
    let seeds = (0..6).chain(FIRST_DAMAGE_SEED..FIRST_DAMAGE_SEED + 4);
    let options = RunOptions {
        has_late_retries: true,
        is_aged: true,
        ..Default::default()
    };
    let states = [
        "archive of retired logs",
        "device with pruned history",
        "fast-forward of a running process",
        "node without all retired logs",
    ];
    check_seeds_with_options(seeds, options, &states);
}

#[test]
fn a_retry_that_applies_again_after_a_wipe_is_caught() {
    let device = 1;
    for defect in [None, Some(Defect::ForgottenKeyAfterLoss)] {
        let mut cluster = Cluster::start(ClusterConfig {
            defect,
            ..ClusterConfig::new(1, 1)
        })
        .unwrap();
        cluster.converge().unwrap();
        let operations = [r#"{"type":"kv.put","key":"k","value":1}"#];
        let write = cluster
            .write_operations(device, &operations, false)
            .unwrap();
        cluster.converge().unwrap();
        cluster.wipe_disk(device);
        cluster.converge().unwrap();
        let result = (cluster.retry_after_loss(write)).and_then(|_| cluster.converge());
        assert_eq!(
            result.err().map(|violation| violation.property),
            defect.map(|_| Property::ExactlyOnce)
        );
    }
}

#[test]
fn seeds_with_late_retries_that_once_failed_keep_every_promise() {
    let options = RunOptions {
        has_late_retries: true,
        ..Default::default()
    };
    check_seeds_with_options([2_000_560_001_215, 2_000_560_001_432], options, &[]);
}

fn run_lagging_seed(seed: u64, defect: Option<Defect>) -> Option<kumo_sim::Violation> {
    let options = RunOptions {
        has_camps: seed % 2 == 1,
        has_lagging_devices: true,
        defect,
        ..Default::default()
    };
    run_seed_with_options(seed, options).err()
}

#[test]
fn runs_with_lagging_devices_keep_every_promise() {
    let first_seeds = [0, FIRST_FORK_SEED, FIRST_DAMAGE_SEED];
    for seed in first_seeds.into_iter().flat_map(|first| first..first + 15) {
        assert_eq!(run_lagging_seed(seed, None), None, "seed {seed}");
    }
}

#[test]
fn defects_of_bulletins_are_caught() {
    for (defect, expected_message) in [
        (Defect::WrongDecision, "has the decision"),
        (Defect::PrecheckSkippedByBulletin, "has passed a precheck"),
        (
            Defect::PrecheckSkippedByBulletin,
            "has issued a lot whose recall",
        ),
    ] {
        let mut violations =
            (0..MAX_DEFECT_SEEDS).filter_map(|seed| run_lagging_seed(seed, Some(defect)));
        assert!(
            violations.any(|violation| violation.message.contains(expected_message)),
            "{defect:?} never causes {expected_message:?}"
        );
    }
}

#[test]
fn budgets_keep_every_promise() {
    for (seeds, has_camps) in [(0..12, false), (12..24, true)] {
        let options = RunOptions {
            has_camps,
            has_budgets: true,
            ..Default::default()
        };
        check_seeds_with_options(seeds, options, &["fast-forward of a running process"]);
    }
}
