//! Random histories of protected stock on the ledger's own precheck, planner and rules, judged by the physical shelves.
//!
//! - After every step, all members together can take at most what a shelf has, apart from events that one has not received.
//! - No merge rejects an issue for a shortage.
//! - Connected nodes stop writing, whatever their clocks show.
//! - After a count, one device can get a whole shelf on demand. The members of a site can issue it together, and each has a part.
//!
//! `KUMO_ESCROW_SEEDS=100..5000` selects other histories. The model has no reconciler, and never ends the protection.

mod fleet;
mod history;
mod shelves;

use std::ops::Range;

use kumo_ledger::{FIRST_PERIOD_RULES_VERSION, RULES_VERSION};

use crate::history::History;

const DEFAULT_SEEDS: Range<u64> = 0..200;

#[test]
fn each_unit_has_one_spender_and_every_unit_can_be_issued() {
    let seeds = std::env::var("KUMO_ESCROW_SEEDS").map_or(DEFAULT_SEEDS, |text| {
        let (start, end) = text
            .split_once("..")
            .expect("KUMO_ESCROW_SEEDS must be START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let mut failures = Vec::new();
    for seed in seeds {
        let mut history = History::new(seed, RULES_VERSION);
        if let Err(message) = history.run() {
            if failures.is_empty() {
                println!("{}", history.fleet.trace.join("\n"));
            }
            failures.push(format!("seed {seed}: {message}"));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// `journal/ledger/grants.md` describes each.
#[test]
fn regression_seeds_spend_no_unit_twice() {
    for seed in [
        1_003_255, 2_027_020, 2_075_440, 3_022_947, 3_032_605, 3_054_219, 4_000_782, 4_005_296,
    ] {
        History::new(seed, RULES_VERSION).run().unwrap();
    }
}

#[test]
fn model_finds_a_double_spend_under_rules_5() {
    assert!(DEFAULT_SEEDS.into_iter().any(|seed| {
        let result = History::new(seed, FIRST_PERIOD_RULES_VERSION).run();
        result.is_err_and(|message| message.starts_with("double spend"))
    }));
}
