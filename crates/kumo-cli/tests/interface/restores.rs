//! The durable marker, and the commands that resume confirmation after a power cut or a loss.

use std::fs;

use serde_json::json;

use crate::lost_disks::{add_two_hubs, back_up, get_status, power_off, wait_for_explanation};
use crate::support::{TestNode, build_receive, wait_until};

#[test]
fn the_status_names_one_command_that_resumes_after_a_power_cut_of_most_hubs() {
    let mut founder = TestNode::start_founder();
    let [mut rebooted, mut stopped] = add_two_hubs(&founder);
    let admin = founder.start_member("laptop", &["admin", "writer"]);
    assert_eq!(get_status(&admin)["resumable_hubs"], json!([]));
    [&mut founder, &mut rebooted, &mut stopped]
        .into_iter()
        .for_each(power_off);
    founder.start(&["--site", "hub"]);
    wait_for_explanation(&admin, "fewer than 2 of the 3 hubs are reachable (");
    assert_eq!(get_status(&admin)["resumable_hubs"], json!([]));

    rebooted.start(&["--site", "hub-1", "--peer", &founder.listen_address]);
    wait_until("the status names the command", || {
        (admin.run_text(&["status"], b"")).contains("`kumo confirmer trust-disk hub hub-1`")
    });
    assert_eq!(
        get_status(&admin)["resumable_hubs"],
        json!(["hub", "hub-1"])
    );
    admin.run_json(&["confirmer", "trust-disk", "hub", "hub-1"]);
    admin.write_confirmed(&[build_receive("north", "rice", 1)]);
    assert_eq!(get_status(&admin)["resumable_hubs"], json!([]));
}

#[test]
fn init_suggests_a_durable_marker_and_refuses_one_on_the_file_system_of_the_data() {
    let hub = TestNode::create();
    let path = hub.get_path("");
    let arguments = [
        "init",
        "--name",
        "hub",
        "--durable-marker-directory",
        path.to_str().unwrap(),
    ];
    hub.assert_command_fails(&arguments, b"", "another medium");
    let output = hub.run_command(&arguments[..3], b"");
    assert!(output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("durable_marker_directory"));
}

#[test]
fn a_durable_marker_reveals_a_directory_that_was_renamed_back_before_a_reboot() {
    let medium = tempfile::tempdir_in("/dev/shm").unwrap();
    let option = format!("--durable-marker-directory={}", medium.path().display());
    let mut hub = TestNode::initialize(&["--name", "hub", &option]);
    let run_hub = |hub: &mut TestNode| {
        hub.start(&[]);
        hub.wait_until_ready();
        hub.write_confirmed(&vec![build_receive("north", "rice", 1); 5]);
        power_off(hub);
    };
    let rename_data = |hub: &TestNode, from: &str, to: &str| {
        fs::rename(hub.get_path(from), hub.get_path(to)).unwrap();
    };
    run_hub(&mut hub);
    back_up(&hub, "node/data");
    // The abandoned directory gets the higher ballots and the greater length.
    (0..5).for_each(|_| run_hub(&mut hub));
    rename_data(&hub, "node/data", "abandoned");
    rename_data(&hub, "node/data.backup", "node/data");
    hub.start(&[]);
    wait_for_explanation(&hub, "trust-disk --accept-data-loss");
    hub.assert_command_fails(&["confirmer", "trust-disk"], b"", "--accept-data-loss");
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    hub.wait_until_ready();
    hub.write_confirmed(&[build_receive("south", "salt", 1)]);
    power_off(&mut hub);

    rename_data(&hub, "node/data", "trusted");
    rename_data(&hub, "abandoned", "node/data");
    hub.start(&[]);
    assert_eq!(get_status(&hub)["confirmer_state"], "recovering");
    wait_for_explanation(&hub, "has not kept its data");
}
