//! Runs each target's seeds, and the inputs in `regressions/TARGET` that once exposed a bug.

use std::panic::catch_unwind;
use std::{fs, path::Path};

use kumo_fuzz::{TARGETS, seeds::generate_seeds};

#[test]
fn seeds_pass() {
    let seeds = generate_seeds();
    for (target, check) in TARGETS {
        for (index, seed) in seeds[target].iter().enumerate() {
            assert!(
                catch_unwind(|| check(seed)).is_ok(),
                "seed {index} of {target}"
            );
        }
    }
}

#[test]
fn regressions_pass() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("regressions");
    for (target, check) in TARGETS {
        for entry in fs::read_dir(root.join(target)).into_iter().flatten() {
            let path = entry.unwrap().path();
            let input = fs::read(&path).unwrap();
            assert!(catch_unwind(|| check(&input)).is_ok(), "{}", path.display());
        }
    }
}
