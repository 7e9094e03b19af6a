//! A model of the physical goods with everything that [`physical`](super::physical) leaves out.
//!
//! Each seed enables a random subset of [`Feature`], because the flags that one feature causes would hide
//! the errors of another. `KUMO_LEDGER_SEED_COUNT` and `KUMO_LEDGER_FIRST_SEED` select other seeds.

mod checks;
mod decisions;
mod trucks;
mod world;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::checks::{Coverage, Violation};
use self::world::World;
use super::{RULES_VERSION, device, fixture};

const SEED_COUNT: u64 = 400;
/// The oldest version under which crews use every feature.
const FULL_FEATURE_VERSION: u32 = if RULES_VERSION < 3 { RULES_VERSION } else { 3 };

#[derive(Clone, Copy, Debug, PartialEq)]
enum Feature {
    Counts,
    /// Cancellations of goods that arrive, and acceptances of none of a returned load.
    DisputedHandoffs,
    ReusedWaybills,
    /// Waybills are reused before the raise too. The earlier rules then leave wrong stock, so shelves are compared
    /// only after all were counted.
    LegacyReuse,
    /// A truck's report may end the next truck's handoff, although its device has every record of their waybill.
    MisdirectedReports,
    /// A truck leaves although its saved offer is rejected.
    RefusedOffers,
    /// Trucks of a used waybill arrive, and their offers are written after both sites have counted.
    LateOffers,
    /// Entries whose goods did not move, `conflict.resolve`, and batches that spell out a correction.
    Resolves,
    UnrecordedGoods,
    Imports,
    Removal,
    /// The database starts below [`FULL_FEATURE_VERSION`].
    Upgrade,
    /// The database has [`FULL_FEATURE_VERSION`] before it is raised to [`RULES_VERSION`].
    IntermediateVersion,
    SkippedPrechecks,
    /// A site has over 256 rows.
    ManyRows,
    /// A site gets over 64 deliveries.
    ManyDeliveries,
    Reservations,
    /// A restored device repeats a write with its idempotency key.
    Retries,
    /// Every write has seen all earlier ones.
    Sequential,
}

use Feature::*;

/// Each feature with its probability.
const FEATURES: [(Feature, f64); 13] = [
    (Counts, 0.5),
    (DisputedHandoffs, 0.3),
    (ReusedWaybills, 0.4),
    (Resolves, 0.4),
    (UnrecordedGoods, 0.3),
    (Imports, 0.3),
    (Removal, 0.4),
    (Upgrade, 0.25),
    (SkippedPrechecks, 0.3),
    (ManyRows, 0.03),
    (ManyDeliveries, 0.03),
    (Reservations, 0.5),
    (Retries, 0.3),
];

fn list_seeds() -> std::ops::Range<u64> {
    let read_variable =
        |name, default| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    let first_seed = read_variable("KUMO_LEDGER_FIRST_SEED", 0);
    first_seed..first_seed + read_variable("KUMO_LEDGER_SEED_COUNT", SEED_COUNT)
}

/// Returns the first violation, and prints the history that led to it.
fn find_violation(
    mut select_features: impl FnMut(u64) -> Vec<Feature>,
    coverage: &mut Coverage,
) -> Option<Violation> {
    list_seeds().find_map(|seed| {
        let mut world = World::new(seed, select_features(seed));
        let violation = world.run_history(coverage).err()?;
        println!(
            "{}\nseed {seed} with {:?}: {violation:?}",
            world.trace.join("\n"),
            world.features
        );
        Some(violation)
    })
}

fn select_features(seed: u64) -> Vec<Feature> {
    let mut random = ChaCha8Rng::seed_from_u64(!seed);
    let enabled = FEATURES
        .iter()
        .filter(|(_, probability)| random.random_bool(*probability));
    enabled.map(|(feature, _)| *feature).collect()
}

#[test]
fn random_features_give_a_violation_only_under_version_2() {
    let mut coverage = Coverage::default();
    let violation = find_violation(select_features, &mut coverage);
    println!("{coverage:?}");
    assert_eq!(violation.is_some(), RULES_VERSION == 2, "{violation:?}");
    // Rules that flagged every row would have no violation.
    assert!(violation.is_some() || coverage.verified_row_count > coverage.row_count / 3);
}

#[test]
fn random_features_give_no_violation_across_a_raise_from_version_3() {
    check_with_features(&[IntermediateVersion]);
}

#[test]
fn each_feature_gives_a_violation_only_under_version_2() {
    for features in [
        &[DisputedHandoffs][..],
        &[ReusedWaybills],
        &[Resolves],
        &[UnrecordedGoods],
        &[Removal],
        &[Upgrade],
        &[Reservations],
        &[Retries],
        &[ManyDeliveries],
    ] {
        let violation = find_violation(|_| features.to_vec(), &mut Coverage::default());
        assert_eq!(
            violation.is_some(),
            RULES_VERSION == 2,
            "{features:?}: {violation:?}"
        );
    }
}

#[test]
fn a_history_without_concurrency_or_discrepancy_has_no_flag() {
    let mut features = vec![Sequential, Counts, Imports, Reservations];
    if RULES_VERSION >= 3 {
        features.extend([ReusedWaybills, Retries]);
    }
    assert_eq!(
        find_violation(|_| features.clone(), &mut Coverage::default()),
        None
    );
}

#[test]
fn leftover_handoff_of_an_ambiguous_legacy_end_requests_recounts() {
    for seed in [13_041_260, 13_047_984] {
        let result = World::new(seed, select_features(seed)).run_history(&mut Coverage::default());
        assert!(
            RULES_VERSION == 2 || result.is_ok(),
            "seed {seed}: {result:?}"
        );
    }
}

#[test]
fn regression_seeds_have_no_violation() {
    for seed in [13_002_701, 14_053_636, 22_013_945, 30_054_337, 42_015_754] {
        let result = World::new(seed, select_features(seed)).run_history(&mut Coverage::default());
        // Version 3 is frozen with the violations of the other seeds.
        let is_fixed = RULES_VERSION > 3 || seed == 22_013_945;
        assert!(
            RULES_VERSION == 2 || result.is_ok() == is_fixed,
            "seed {seed}: {result:?}"
        );
    }
}

/// Asserts that the random features, together with `features`, give a violation only under version 2.
fn check_with_features(features: &[Feature]) {
    let select = |seed| [&select_features(seed), features].concat();
    let violation = find_violation(select, &mut Coverage::default());
    assert_eq!(violation.is_some(), RULES_VERSION == 2, "{violation:?}");
}

/// Other seeds can have a violation, which no rules could prevent.
#[test]
fn misdirected_reports_give_no_violation_in_the_default_seeds() {
    check_with_features(&[MisdirectedReports]);
}

#[test]
fn corrections_commute_after_legacy_reuse_except_on_flagged_rows_of_version_1() {
    for seed in list_seeds().filter(|_| RULES_VERSION > 3) {
        let mut world = World::new(
            seed,
            [
                select_features(seed),
                vec![Upgrade, ReusedWaybills, LegacyReuse],
            ]
            .concat(),
        );
        match (
            world.devices[0].rules_version,
            world.run_history(&mut Coverage::default()),
        ) {
            (1, Err(Violation::OrderDependence(_, [(_, true), (_, true)]))) => {}
            (_, result) => assert_eq!(result, Ok(()), "{}\nseed {seed}", world.trace.join("\n")),
        }
    }
}

#[test]
fn known_issue_corrections_depend_on_their_order_after_reuse_under_version_1() {
    let features = [select_features(342), vec![Upgrade, LegacyReuse]].concat();
    let result = World::new(342, features).run_history(&mut Coverage::default());
    assert!(RULES_VERSION == 2 || matches!(result, Err(Violation::OrderDependence(..))));
}

#[test]
fn known_issue_corrections_of_a_legacy_backlog_with_a_reused_waybill_depend_on_their_order() {
    let seed = 30_085_047;
    let result = World::new(seed, select_features(seed)).run_history(&mut Coverage::default());
    assert!(RULES_VERSION == 2 || matches!(result, Err(Violation::OrderDependence(..))));
}

#[test]
fn known_issue_a_retry_that_ends_another_handoff_leaves_wrong_goods_in_transit() {
    for seed in [11_034_404, 14_060_020, 22_031_627, 49_007_746, 60_069_499] {
        let result = World::new(seed, select_features(seed)).run_history(&mut Coverage::default());
        assert!(
            RULES_VERSION == 2 || matches!(result, Err(Violation::Transit(_))),
            "seed {seed}: {result:?}"
        );
    }
}

#[test]
fn refused_and_late_offers_give_a_violation_only_below_version_4() {
    let features = [SkippedPrechecks, RefusedOffers, LateOffers];
    let select = |seed| [&select_features(seed), &features[..]].concat();
    let violation = find_violation(select, &mut Coverage::default());
    assert_eq!(violation.is_some(), RULES_VERSION < 4, "{violation:?}");
}
