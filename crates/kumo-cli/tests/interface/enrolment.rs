//! `kumo enrol` adds a camp from one file.

use serde_json::{Value, json};

use crate::support::{TestNode, build_receive, wait_until};

const CLEAN_FILE: &str = "device,site,site_name,role\ntablet-1,camp,Camp <Nord>,\ntablet-2,camp,,reader\ntruck,camp,,\ntruck,depot,,\n";
const SAVED_FILE: &str = "\u{feff}Site;Site name;Tablet;Role\r\n\r\ncamp;Camp <Nord>; tablet-1 ;\r\n;;;\r\ncamp;;tablet-2;Reader\r\ncamp;;truck;\r\ndepot;;truck;\r\n\r\n";

fn enrol_devices(hub: &TestNode, content: &str, arguments: &[&str]) -> Value {
    let output_path = hub.get_path("sheet.html");
    let command = [
        "enrol",
        "-",
        "--json",
        "--output",
        output_path.to_str().unwrap(),
    ];
    serde_json::from_str(&hub.run_text(&[&command, arguments].concat(), content.as_bytes()))
        .unwrap()
}

#[test]
fn a_saved_spreadsheet_enrols_a_camp_and_can_be_repeated() {
    let hub = TestNode::start_with_rules(kumo_ledger::RULES_VERSION);
    let draft = enrol_devices(&hub, CLEAN_FILE, &["--dry-run"]);
    assert_eq!(draft, enrol_devices(&hub, SAVED_FILE, &["--dry-run"]));
    assert_eq!(
        draft["devices"][2],
        json!({"name": "truck", "role": "writer", "sites": ["camp", "depot"]})
    );
    assert_eq!(hub.get_items("/v1/sites"), json!([]));

    let first_run = enrol_devices(&hub, SAVED_FILE, &[]);
    let token = first_run["invitations"][0]["token"].as_str().unwrap();
    let sheet = std::fs::read_to_string(hub.get_path("sheet.html")).unwrap();
    assert!(sheet.contains(token) && sheet.contains("Camp &lt;Nord&gt;"));
    assert_eq!(sheet.matches("<svg").count(), 3);
    let second_run = enrol_devices(&hub, SAVED_FILE, &[]);
    assert_eq!(second_run["changed_sites"], json!([]));

    let mut tablet = TestNode::create();
    tablet.set_up(&["join", token, "--no-discovery"]);
    let arguments = [
        "join",
        second_run["invitations"][0]["token"].as_str().unwrap(),
        "--no-discovery",
    ];
    TestNode::create().assert_command_fails(&arguments, b"", "has already been used");
    tablet.start(&["--site", "camp"]);
    tablet.wait_for_same_view(&hub);
    tablet.write(build_receive("camp", "rice", 1));
    let response = tablet.post("/v1/operations", &build_receive("depot", "rice", 1));
    assert_eq!(response.body["error"]["code"], "site_not_allowed");
    let third_run = enrol_devices(&hub, SAVED_FILE, &[]);
    assert_eq!(third_run["enrolled_devices"], json!(["tablet-1"]));
    assert_eq!(third_run["invitations"].as_array().unwrap().len(), 2);

    let mut reader = TestNode::create();
    reader.set_up(&[
        "join",
        third_run["invitations"][0]["token"].as_str().unwrap(),
        "--no-discovery",
    ]);
    wait_until("the reader is enrolled", || {
        enrol_devices(&hub, SAVED_FILE, &["--dry-run"])["enrolled_devices"]
            == json!(["tablet-1", "tablet-2"])
    });
}

#[test]
fn a_bad_row_is_named_and_changes_nothing() {
    let hub = TestNode::start_with_rules(kumo_ledger::RULES_VERSION);
    let path = hub.get_path("sheet.html");
    let long_name = "x".repeat(200);
    for (row, fragment) in [
        ("b,,,", "row 3: the device \"b\" has no site"),
        ("b,camp,,admin", "row 3: role is \"admin\""),
        (
            "a,depot,,reader",
            "row 3: the device \"a\" has another role in row 2",
        ),
        ("b,camp,South,", "row 3: site_name is \"South\""),
        ("hub,camp,,", "row 3: a member with other sites or roles"),
        ("b,Camp,,", "only in letter case"),
        (&format!("{long_name},camp,,"), "row 3: "),
        (&format!("b,{long_name},,"), "row 3: "),
    ] {
        let content = format!("device,site,site_name,role\na,camp,North,\n{row}\n");
        hub.assert_command_fails(
            &["enrol", "-", "--output", path.to_str().unwrap()],
            content.as_bytes(),
            fragment,
        );
    }
    let missing_path = hub.get_path("missing/sheet.html");
    let arguments = ["enrol", "-", "--output", missing_path.to_str().unwrap()];
    hub.assert_command_fails(&arguments, CLEAN_FILE.as_bytes(), "cannot write");
    assert_eq!(
        (hub.get_items("/v1/sites"), path.exists()),
        (json!([]), false)
    );
}

#[test]
fn the_first_site_name_stops_no_site_that_is_in_use() {
    let hub = TestNode::start_with_rules(kumo_ledger::RULES_VERSION);
    let limit = json!({"type": "member.set_sites", "member": "other", "sites": ["empty-camp"]});
    hub.write_confirmed(&[build_receive("store", "rice", 1), limit]);
    enrol_devices(&hub, CLEAN_FILE, &[]);
    for site in ["store", "empty-camp", "camp", "depot"] {
        hub.write(build_receive(site, "soap", 1));
    }
    assert_eq!(
        enrol_devices(&hub, CLEAN_FILE, &[])["changed_sites"],
        json!([])
    );
}
