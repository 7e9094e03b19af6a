//! How a node learns which takeover codes it needs.

use super::*;

fn take_over(node: &mut TestNode, name: &str) -> String {
    assert!(node.terminate());
    let result = run_recovery(node, &["takeover", "--confirmer", name]);
    start_trusted_hub(node);
    result["code"].as_str().unwrap().to_owned()
}

#[test]
fn a_backup_restores_a_hub_whose_settings_precede_the_takeover() {
    let mut founder = TestNode::start_founder();
    let mut hub = founder.start_member("survivor", &["writer", "admin"]);
    let settings_path = hub.data_directory().join("kumo.toml");
    let settings = fs::read(&settings_path).unwrap();
    founder.kill();
    let code = take_over(&mut hub, "survivor");
    confirm_write(&hub, build_receive("north", "rice", 40));
    let path = export_bundle(&hub);
    power_off(&mut hub);
    fs::remove_dir_all(hub.data_directory().join("data")).unwrap();
    fs::write(settings_path, settings).unwrap();

    start_node(&mut hub, "hub", &[]);
    let advice = format!("`kumo recover accept {code} --yes`");
    hub.assert_command_fails(&["bundle", "import", &path], b"", &advice);
    wait_for_problem(&hub, "takeover in the chain of an imported bundle");
    run_recovery(&hub, &["accept", &code]);
    assert!(hub.terminate());
    start_node(&mut hub, "hub", &[]);
    hub.run_json(&["bundle", "import", &path]);
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    hub.wait_until_ready();
    confirm_write(&hub, build_issue("north", "rice", 1));
    assert_eq!(hub.get_items("/v1/stock")[0]["quantity"], 39);
}

#[test]
fn a_device_that_missed_two_takeovers_reports_that_and_needs_only_the_last_code() {
    let mut founder = TestNode::start_founder();
    let mut tablet = founder.start_member("tablet", &["writer"]);
    assert!(tablet.terminate());
    let [mut first, mut second] =
        ["first", "second"].map(|name| founder.start_member(name, &["writer", "admin"]));
    first.wait_for_same_view(&founder);
    founder.kill();
    second.kill();
    let first_code = take_over(&mut first, "first");
    confirm_write(&first, build_receive("north", "rice", 5));
    run_recovery(&second, &["accept", &first_code]);
    restart_node(&mut second, "second", &[&first.listen_address]);
    second.wait_for_same_view(&first);
    first.kill();
    let code = take_over(&mut second, "second");

    restart_node(&mut tablet, "tablet", &[&second.listen_address]);
    wait_for_problem(&tablet, &format!("starts with {},", &first_code[..8]));
    run_recovery(&tablet, &["accept", &code]);
    restart_node(&mut tablet, "tablet", &[&second.listen_address]);
    tablet.wait_for_same_view(&second);
}

#[test]
fn accepting_a_code_keeps_the_comments_of_the_settings() {
    let node = TestNode::initialize(&["--database", &"1".repeat(64)]);
    let path = node.data_directory().join("kumo.toml");
    let settings = "# The uplink.\npeer = [ 'hub=127.0.0.1:1' ] # A proxy.\n# quic = false";
    fs::write(&path, settings).unwrap();
    let [first, second] = ["a", "b"].map(|digit| digit.repeat(64));
    run_recovery(&node, &["accept", &first]);
    let expected = format!("{settings}\naccepted_takeovers = [\"{first}\"]");
    assert_eq!(fs::read_to_string(&path).unwrap(), format!("{expected}\n"));
    fs::write(&path, format!("{expected} # January.\n")).unwrap();
    run_recovery(&node, &["accept", &second]);
    assert_eq!(
        fs::read_to_string(&path).unwrap(),
        format!("{settings}\naccepted_takeovers = [\"{first}\", \"{second}\"] # January.\n")
    );
}
