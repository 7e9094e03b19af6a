//! The client commands, `init` and `serve`.

use serde_json::json;

use crate::support::{TestNode, build_issue, build_receive, format_lines};

#[test]
fn setup_errors_name_their_cause() {
    let mut node = TestNode::start_founder();
    node.assert_command_fails(&["init", "--name", "again"], b"", "already initialized");
    node.assert_command_fails(&["init", "--database", "xyz"], b"", "database id");
    node.assert_command_fails(
        &["serve", "--no-discovery", "--api", "127.0.0.1:0"],
        b"",
        "locked",
    );
    let other = node.initialize_peer();
    let address = node.api_url.trim_start_matches("http://");
    other.assert_command_fails(
        &[
            "serve",
            "--no-discovery",
            "--listen",
            "127.0.0.1:0",
            "--api",
            address,
        ],
        b"",
        address,
    );
    other.assert_command_fails(
        &["serve", "--no-discovery", "--peer", "nowhere"],
        b"",
        "nowhere",
    );
    assert!(node.terminate());
    node.assert_command_fails(&["status"], b"", "kumo serve");
    std::fs::remove_file(node.data_directory().join("identity.json")).unwrap();
    node.assert_command_fails(&["serve"], b"", "kumo init");
}

#[test]
fn invalid_settings_create_no_node() {
    let node = TestNode::create();
    for (flag, value) in [
        ("--peer", "no-port"),
        ("--advertise", "no-port"),
        ("--site", &"x".repeat(129)),
    ] {
        node.assert_command_fails(&["init", "--name", "hub", flag, value], b"", value);
        assert!(!node.data_directory().exists(), "{flag}");
    }
}

#[test]
fn header_values_are_sent_as_text_or_refused() {
    let node = TestNode::start_founder();
    let operation = build_receive("a", "rice", 1).to_string();
    let build_write = |key| ["write", &operation, "--idempotency-key", key];
    let [first, second] = [(); 2].map(|()| node.run_json(&build_write("reçu №1"))["id"].take());
    assert_eq!(first, second);
    node.assert_command_fails(&build_write("a\nb"), b"", "--idempotency-key");
    node.assert_command_fails(&["status", "--token", "a\nb"], b"", "--token");
    node.assert_command_fails(&["status", "--api-url", "127.0.0.1:x"], b"", "--api-url");
    std::fs::write(node.data_directory().join("api-token"), "clé").unwrap();
    node.assert_command_fails(&["status"], b"", "api-token");
    assert_eq!(node.count_operations(), 1);
}

#[test]
fn clean_shutdown_keeps_writes_and_only_the_specified_files() {
    let mut node = TestNode::start_founder();
    node.write(build_receive("a", "rice", 5));
    let _events = crate::events::open_events(&node, None);
    assert!(node.terminate());
    let mut names: Vec<_> = std::fs::read_dir(node.data_directory())
        .unwrap()
        .map(|entry| entry.unwrap().file_name())
        .collect();
    names.sort();
    assert_eq!(names, ["api-token", "data", "identity.json", "kumo.toml"]);
    std::fs::write(
        node.data_directory().join("kumo.toml"),
        "site = \"from-file\"",
    )
    .unwrap();
    node.start(&[]);
    node.wait_until_ready();
    assert_eq!(node.get_items("/v1/stock")[0]["quantity"], 5);
    assert_eq!(node.get("/v1/status").expect_ok()["site"], "from-file");
}

#[test]
fn wait_flag_may_precede_the_positional_argument() {
    let node = TestNode::start_founder();
    let operation = build_receive("a", "rice", 1).to_string();
    let receipt = node.run_json(&["write", "--wait", &operation]);
    assert_eq!(receipt["status"], "confirmed");
    let id = receipt["id"].as_str().unwrap();
    assert_eq!(node.run_json(&["receipt", "--wait", id])["id"], id);
    node.assert_command_fails(&["write", &operation, "--wait", "saved"], b"", "\"saved\"");
    node.assert_command_fails(&["write", "--file", "-", "--wait", "saved"], b"", "--file");
    node.assert_command_fails(&["receipt", "--wait"], b"", "ID is missing");
    assert_eq!(node.count_operations(), 1);
}

#[test]
fn waiting_for_status_finds_a_node_that_starts_on_another_address() {
    let mut node = TestNode::initialize(&["--name", "hub"]);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let settings = format!("api = \"{}\"", listener.local_addr().unwrap());
    std::fs::write(node.data_directory().join("kumo.toml"), settings).unwrap();
    let mut command = node.build_command(&["status", "--wait"]);
    let child = command
        .stdout(std::process::Stdio::piped())
        .spawn()
        .unwrap();
    let first_connection = listener.accept().unwrap();
    node.start(&["--site", "hub"]);
    drop(first_connection);
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success());
    assert!(String::from_utf8_lossy(&output.stdout).contains("hub (admin"));
}

#[test]
fn client_commands_match_the_api() {
    let node = TestNode::start_founder();
    let task = json!({"type": "task.create", "task": "t", "site": "a", "title": "Unload"});
    let lines = format_lines(&[
        build_receive("a", "rice", 5),
        build_receive("b", "salt", 1),
        task,
    ]);
    assert_eq!(
        node.run_text(&["write"], lines.as_bytes())
            .matches("applied")
            .count(),
        3
    );
    let receipt = node.run_json(&[
        "write",
        &build_issue("a", "rice", 1).to_string(),
        "--wait",
        "confirmed",
    ]);
    assert_eq!(receipt["status"], "confirmed");
    node.assert_command_fails(
        &["write", &build_issue("a", "rice", 9).to_string()],
        b"",
        "insufficient_stock",
    );
    for list in [
        "stock",
        "tasks",
        "history",
        "conflicts",
        "handoffs",
        "reservations",
        "kv",
    ] {
        assert_eq!(
            node.run_json(&[list]),
            node.get(&format!("/v1/{list}")).expect_ok(),
            "{list}"
        );
    }
    let table = node.run_text(&["stock", "--site", "a"], b"");
    assert!(table.contains("rice") && !table.contains("salt"), "{table}");
    assert_eq!(node.run_json(&["status"])["name"], "hub");
    assert!(
        node.run_text(&["status"], b"")
            .contains("Confirmation is working")
    );
}

#[test]
fn stock_import_is_all_or_nothing_and_round_trips() {
    let node = TestNode::start_founder();
    let arguments = ["import", "stock", "-"];
    node.assert_command_fails(
        &arguments,
        b"site,item,quantity\na,rice,5\n\na,salt,x\n",
        "row 4",
    );
    node.assert_command_fails(
        &arguments,
        b"site,item,quantity\na,rice,9007199254740991\na,rice,1\n",
        "row 3",
    );
    assert_eq!(node.count_operations(), 0);
    let file = "\u{feff}Opening stock;;\r\nSite;Item;Quantity;Lot\r\na;=rice;1 200\r\n;;\r\nb;thé;3;007\r\n";
    assert!(
        node.run_text(&arguments, file.as_bytes())
            .contains("Imported 2 rows")
    );
    assert!(
        node.run_text(&arguments, file.as_bytes())
            .contains("already imported")
    );
    let export = node.run_text(&["stock", "--csv"], b"");
    assert!(export.contains("\"a\",\"'=rice\",\"\",1200,0"), "{export}");
    assert!(export.contains("\"thé\",\"'007\",3,0"), "{export}");
    let other = TestNode::start_founder();
    other.run_text(&arguments, export.as_bytes());
    assert_eq!(other.run_text(&["stock", "--csv"], b""), export);
    assert_eq!(other.get_quantities(""), node.get_quantities(""));
}

#[test]
fn member_import_is_all_or_nothing() {
    let node = TestNode::start_founder();
    let keys = [(); 2].map(|()| {
        node.initialize_peer().identity["public_key"]
            .as_str()
            .unwrap()
            .to_owned()
    });
    let build_file = |name| {
        format!(
            "Name,Public key,Roles\na,{},Writer\n{name},{},\"writer, admin\"\n",
            keys[0], keys[1]
        )
    };
    let arguments = ["import", "members", "-"];
    node.assert_command_fails(
        &arguments,
        build_file("a").as_bytes(),
        "row 3: name \"a\" is also in row 2",
    );
    node.assert_command_fails(&arguments, build_file("hub").as_bytes(), "row 3");
    assert_eq!(node.get_items("/v1/members").as_array().unwrap().len(), 1);
    node.run_text(&arguments, build_file("b").as_bytes());
    assert_eq!(
        node.get_items("/v1/members")[1]["roles"],
        json!(["admin", "writer"])
    );
}

#[test]
fn interface_benchmark_verifies_every_case() {
    let arguments = [
        "bench",
        "interfaces",
        "--json",
        "--stock-rows",
        "2000",
        "--duration-ms",
        "0",
    ];
    let output = std::process::Command::new(env!("CARGO_BIN_EXE_kumo"))
        .args(arguments)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["results"].as_array().unwrap().len(), 31);
}

#[test]
fn a_file_that_fits_only_without_an_idempotency_key_is_saved_unless_a_key_is_given() {
    let node = TestNode::start_with_rules(4);
    let put = json!({"type": "kv.put", "key": "k0", "value": "v".repeat(1640)});
    let lines = format!("{put}\n").repeat(10_000);
    node.assert_command_fails(
        &["write", "--idempotency-key=a"],
        lines.as_bytes(),
        "too_large",
    );
    let receipts = node.run_text(&["write"], lines.as_bytes());
    assert_eq!(receipts.matches(" applied").count(), 10_000);
}
