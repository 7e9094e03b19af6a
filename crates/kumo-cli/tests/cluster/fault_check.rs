//! `kumo check`, with its own cluster and with one that is already running.

use crate::support::{Sandbox, wait_until};

#[test]
fn seeded_faults_violate_no_promise() {
    let sandbox = Sandbox::new();
    let report = sandbox.run_json(
        "check --seed 1 --seconds 30 --camps 2 --devices 5 --rate 150 --backlog 600 --save record",
    );
    assert_eq!(report["violation_count"], 0, "{report}");
    for count in ["acknowledged_operations", "membership_changes_accepted"] {
        assert!(report["counts"][count].as_u64() > Some(0), "{report}");
    }
    assert!(report["faults"]["partition"].as_u64() > Some(0), "{report}");
    assert_eq!(sandbox.run_json("check --load-record record"), report);
    sandbox.assert_clean();
}

#[test]
fn running_nodes_are_driven_and_a_false_fault_declaration_fails() {
    let sandbox = Sandbox::new();
    let mut launcher = sandbox.spawn_launcher("cluster up --directory c --camps 1 --devices 2");
    wait_until("the cluster is up", || {
        launcher.assert_running();
        sandbox.get_path("c/cluster.json").exists()
    });
    let report = sandbox.run_json("check --nodes c/cluster.json --seconds 4 --save record");
    assert_eq!(report["violation_count"], 0, "{report}");
    let refused_count = report["counts"]["offline_hubs_refused"].as_u64();
    assert!(refused_count > Some(0), "{report}");
    launcher.terminate();
    let fault = r#"{"kind":"no_majority","nodes":["hub-00"],"interval":{"start":0,"end":1e12}}"#;
    std::fs::write(sandbox.get_path("faults"), fault).unwrap();
    sandbox.assert_command_fails("check --load-record record --faults faults", "violations");
}

/// Both programs are this one. The extended `kumo_check` cases of `fault_tests` start from the released ones.
#[test]
fn the_replay_follows_an_upgrade_of_the_rules_under_load() {
    let sandbox = Sandbox::new();
    std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_kumo"), sandbox.get_path("old")).unwrap();
    let report = sandbox.run_json(
        "check --upgrade-from ./old --seconds 4 --confirmers 1 --camps 1 --devices 2 --rate 100",
    );
    assert_eq!(report["violation_count"], 0, "{report}");
    let [old_count, entry_count] =
        ["entries_under_old_rules", "entries"].map(|name| report["counts"][name].as_u64().unwrap());
    assert!((1..entry_count).contains(&old_count), "{report}");
    sandbox.assert_clean();
}

#[test]
fn the_replay_follows_the_periods_of_rules_5_under_faults() {
    let report = Sandbox::new().run_json("check --rules-version 5 --period-entries 20 --seconds 4 --confirmers 1 --camps 1 --devices 2 --rate 100");
    assert_eq!(report["violation_count"], 0, "{report}");
    assert!(report["counts"]["entries"].as_u64() > Some(100), "{report}");
    assert!(
        !report["faults"].as_object().unwrap().is_empty(),
        "{report}"
    );
}

/// The first round of this seed wipes, restores and damages different devices.
#[test]
fn writes_with_both_kinds_of_key_are_repeated_after_each_kind_of_disk_loss() {
    let report = Sandbox::new()
        .run_json("check --seed 956 --seconds 8 --confirmers 3 --camps 2 --devices 6 --rate 200");
    assert_eq!(report["violation_count"], 0, "{report}");
    for key_kind in ["client", "issued"] {
        for loss in ["wipe", "restore", "corruption"] {
            let count = &report["counts"][format!("{key_kind}_key_retries_after_{loss}")];
            assert!(count.as_u64() > Some(0), "{key_kind} {loss}: {report}");
        }
    }
}

#[test]
fn devices_catch_up_by_steps_after_an_absence() {
    let report = Sandbox::new().run_json(
        "check --absence-operations 140000 --seconds 2 --confirmers 1 --camps 1 --devices 2 --rate 40 --backlog 400",
    );
    assert_eq!(report["violation_count"], 0, "{report}");
    assert!(
        report["counts"]["nodes_with_steps"].as_u64() > Some(0),
        "{report}"
    );
}
