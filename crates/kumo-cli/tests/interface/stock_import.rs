//! Each row of opening stock counts once.

use serde_json::json;

use crate::corrections::correct_all_groups;
use crate::formats::start_with_first_rules;
use crate::support::{TestNode, build_issue, build_receive, format_lines};

const IMPORT: &[&str] = &["import", "stock", "-"];
const FILE: &[u8] = b"site,item,quantity\nnorth,salt,5\nnorth,rice,10\nnorth,rice,10\n";
const LONGER_FILE: &[u8] =
    "Item;Site;Quantity\nrice;north;10\nrice;north;10\nsalt;north;5\ntea;north;१२०\n".as_bytes();

#[test]
fn a_sorted_or_longer_file_on_another_node_adds_only_its_new_rows() {
    let hub = TestNode::start_founder();
    let tablet = hub.start_member("tablet", &["writer"]);
    hub.run_text(IMPORT, FILE);
    hub.write(build_issue("north", "salt", 5));
    tablet.wait_for_same_view(&hub);
    assert!(tablet.run_text(IMPORT, FILE).contains("nothing was saved"));
    assert!(tablet.run_text(IMPORT, LONGER_FILE).contains("skipped 3"));
    let changed_file = b"site,item,quantity\nnorth,oil,1\nnorth,rice,21\n";
    tablet.assert_command_fails(
        IMPORT,
        changed_file,
        "row 3: this lot of \"rice\" at \"north\" was already imported with the quantity 20",
    );
    assert_eq!(
        tablet.get_quantities(""),
        json!({"north/rice/": 20, "north/tea/": 120})
    );
    tablet.run_text(&[IMPORT, &["--repeat"]].concat(), FILE);
    assert_eq!(tablet.get_quantities("")["north/rice/"], 40);
}

#[test]
fn rows_that_two_nodes_import_while_apart_count_once() {
    let hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    tablet.disconnect();
    hub.run_text(IMPORT, FILE);
    assert!(
        tablet
            .run_text(IMPORT, LONGER_FILE)
            .contains("Imported 4 rows")
    );
    tablet.reconnect(&hub);
    let expected = json!({"north/rice/": 20, "north/salt/": 5, "north/tea/": 120});
    assert_eq!(hub.get_quantities(""), expected);
    assert_eq!(correct_all_groups(&hub), 1);
    assert_eq!(hub.get_quantities(""), expected);
}

#[test]
fn a_file_that_the_first_release_imported_is_refused() {
    let hub = start_with_first_rules("hub", &[]);
    let file = b"site,item,quantity\ndepot,kits,10\n";
    hub.assert_command_fails(
        IMPORT,
        file,
        "row 2: this lot of \"kits\" at \"depot\" already has the quantity 9",
    );
}

#[test]
fn a_file_with_more_rows_than_one_request_has_lines_counts_once() {
    let node = TestNode::start_founder();
    let rows = String::from_iter((0..10_001).map(|index| format!("north,item-{index},1,\n")));
    let damaged_file = format!("site,item,quantity,note\nnorth,rice,10,\"torn bags\n{rows}");
    node.assert_command_fails(IMPORT, damaged_file.as_bytes(), "row 2: a quote");
    let file = format!("site,item,quantity,note\n{rows}");
    assert!(
        node.run_text(IMPORT, file.as_bytes())
            .contains("Imported 10001 rows")
    );
    assert!(
        node.run_text(IMPORT, file.as_bytes())
            .contains("nothing was saved")
    );
}

#[test]
fn a_conflict_in_a_long_file_rejects_no_other_lot() {
    let hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    tablet.disconnect();
    hub.run_text(IMPORT, b"site,item,quantity\nnorth,salt,5\n");
    hub.write_confirmed(&[build_issue("north", "salt", 1)]);
    let rows = String::from_iter((0..10_000).map(|index| format!("south,item-{index},1\n")));
    let file = format!("site,item,quantity\nnorth,salt,5\nnorth,tea,7\n{rows}");
    tablet.run_text(IMPORT, file.as_bytes());
    tablet.reconnect(&hub);
    assert_eq!(
        hub.get_quantities("?site=north"),
        json!({"north/salt/": 4, "north/tea/": 7})
    );
}

#[test]
fn a_lot_that_the_first_release_imported_is_refused_after_it_has_left() {
    let hub = start_with_first_rules("hub", &[]);
    let receive = build_receive("delta", "insulin", 20);
    hub.post_lines("", format_lines(&[receive.clone(), receive]))
        .expect_ok();
    hub.write(build_issue("delta", "insulin", 40));
    for other_row in ["", "west,oil,1\n"] {
        let file = format!("site,item,quantity\ndelta,insulin,40\n{other_row}");
        hub.assert_command_fails(
            IMPORT,
            file.as_bytes(),
            "was already received with the quantity 40",
        );
    }
    hub.run_text(IMPORT, b"site,item,quantity\ndelta,oil,40\n");
    assert_eq!(hub.get_quantities("?site=delta"), json!({"delta/oil/": 40}));
}

#[test]
fn a_lot_with_more_notes_than_a_batch_has_operations_keeps_every_note() {
    let node = TestNode::start_founder();
    let rows = String::from_iter((0..2500).map(|index| format!("north,lamp,1,serial {index}\n")));
    node.run_text(
        IMPORT,
        format!("site,item,quantity,note\n{rows}").as_bytes(),
    );
    assert_eq!(node.get_quantities(""), json!({"north/lamp/": 2500}));
    assert_eq!(
        node.get_items("/v1/history")
            .to_string()
            .matches("serial ")
            .count(),
        2500
    );
}

#[test]
fn ignored_cells_get_a_warning() {
    let file = b"north,tea,many\nsite,item,,quantity,\nnorth,rice,A1,5,\n";
    let output = TestNode::create().run_command(&[IMPORT, &["--dry-run"]].concat(), file);
    assert_eq!(
        String::from_utf8_lossy(&output.stderr),
        "warning: the columns [\"unnamed column 3\"] are ignored\n\
         warning: the rows [1] are above the header, and are ignored\n"
    );
}

#[test]
fn a_pruned_device_asks_a_hub_for_imports_of_the_first_release() {
    let mut hub = start_with_first_rules("hub", &[]);
    hub.identity = hub.run_json(&["status"]);
    hub.run_json(&["confirmer", "trust-disk"]);
    hub.write_confirmed(&[
        build_receive("delta", "insulin", 40),
        build_issue("delta", "insulin", 40),
    ]);
    hub.write_until_snapshot();
    let tablet = hub.start_member("new-tablet", &["writer"]);
    assert_eq!(tablet.get("/v1/history").status, 410);
    let file = b"site,item,quantity\ndelta,insulin,40\n";
    tablet.assert_command_fails(IMPORT, file, "was already received with the quantity 40");

    // More searches than a node keeps open.
    let barrier = std::sync::Barrier::new(48);
    let fetch_card = || {
        barrier.wait();
        tablet.get("/v1/stock-card?site=delta&item=insulin")
    };
    let responses = std::thread::scope(|scope| {
        [(); 48]
            .map(|()| scope.spawn(fetch_card))
            .map(|request| request.join().unwrap())
    });
    for response in responses.iter().filter(|response| response.status != 200) {
        response.assert_error(503, "hub_busy", "retry");
    }

    hub.kill();
    tablet.assert_command_fails(IMPORT, file, "cannot check whether release 0.1.0");
}

const ESCAPED_FILE: &[u8] = b"site,item,lot,quantity\nnorth,insulin,'12JAN27,40\n";

#[test]
fn a_lot_counts_once_if_an_earlier_release_keeps_its_apostrophe() {
    // This gives the lot and the marker that an earlier release derives from `ESCAPED_FILE`.
    let earlier_file: &[u8] = b"site,item,lot,quantity\nnorth,insulin,''12JAN27,40\n";
    for [first, second] in [[earlier_file, ESCAPED_FILE], [ESCAPED_FILE, earlier_file]] {
        let hub = TestNode::start_founder();
        hub.run_text(IMPORT, first);
        assert!(hub.run_text(IMPORT, second).contains("nothing was saved"));
    }
}

#[test]
fn correcting_a_second_import_of_an_escaped_lot_adds_nothing() {
    let hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    tablet.disconnect();
    hub.run_text(IMPORT, ESCAPED_FILE);
    tablet.run_text(IMPORT, ESCAPED_FILE);
    tablet.reconnect(&hub);
    assert_eq!(correct_all_groups(&hub), 1);
    assert_eq!(hub.get_quantities(""), json!({"north/insulin/12JAN27": 40}));
}

#[test]
fn a_short_row_or_a_trailing_delimiter_does_not_make_other_cells_ambiguous() {
    let node = TestNode::create();
    let arguments = ["import", "stock", "--dry-run", "-"];
    for file in [
        "site;item;lot;quantity;note\nnord;huile 1,5 L;A1;40;fragile, urgent\nnord;riz;A2;5\n",
        "site\titem\tlot\tquantity\tnote\nnord\tNaCl 0,9%, 500 ml\tA1\t40\tsterile\nnord\triz\tA2\t5\n",
        "site,item,quantity,lot\n\"north\",\"rice\",\"40\",\"17\"\n\"north\",\"oil\",\"5\"\n",
    ] {
        let output = node.run_text(&arguments, file.as_bytes());
        let parse_quantity =
            |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["quantity"].take();
        assert_eq!(Vec::from_iter(output.lines().map(parse_quantity)), [40, 5]);
    }
    for rows in [
        "north,rice,40,2401,\nnorth,oil,5,",
        "north,rice,40,2500,\nnorth,oil,5,0000,",
    ] {
        let file = format!("site,item,quantity,lot\n{rows}\n");
        node.assert_command_fails(&arguments, file.as_bytes(), "or two cells");
    }
}

#[test]
fn a_file_with_two_readings_is_refused() {
    let node = TestNode::create();
    for (file, fragment) in [
        (
            "site,quantity,item,lot\nnorth,7,salt\nnorth,5,rice,red\n",
            "row 3: \"rice,red\" may be one item",
        ),
        (
            "site,item,quantity,lot\nnorth,rice,40,A1,\nnorth,gloves,7,300001,\n",
            "row 3: \"7,300001\" may be one quantity",
        ),
        (
            "site,item,quantity,note\nnorth,rice,5,\"dry\nnorth,pipe 5\"\n",
            "row 2: a quote joins 2 rows",
        ),
    ] {
        node.assert_command_fails(
            &[IMPORT, &["--dry-run"]].concat(),
            file.as_bytes(),
            fragment,
        );
    }
}

#[test]
fn a_correction_of_an_imported_lot_to_zero_is_refused() {
    let node = TestNode::start_founder();
    let file = b"site,item,lot,quantity\nnorth,ORS,A1,500\nnorth,ORS,A1,0\nnorth,ORS,A2,0\n";
    node.run_text(IMPORT, file);
    assert!(node.run_text(IMPORT, file).contains("nothing was saved"));
    node.assert_command_fails(
        IMPORT,
        b"site,item,lot,quantity\nnorth,ORS,A1,0\nnorth,ORS,A2,500\n",
        "row 2: this lot of \"ORS\" at \"north\" was already imported with the quantity 500, and the file has 0",
    );
    assert_eq!(node.get_quantities(""), json!({"north/ORS/A1": 500}));
}

#[test]
fn a_comma_in_a_name_is_ambiguous_if_every_row_exceeds_the_header() {
    let node = TestNode::create();
    let arguments = ["import", "stock", "--dry-run", "-"];
    for (file, fragment) in [
        (
            "site,item,quantity,lot\nnorth,needle 0,8,1251,\nnorth,gloves,7,3000,\n",
            "row 2: \"8,1251\" may be",
        ),
        (
            "site,item,quantity,lot\nnorth,rice,40,240115,\nnorth,gloves,7,3000,\n",
            "give every row 4 cells",
        ),
        (
            "site,item,quantity,lot\nnorth,rice,40,A1,\n\"a,b\",size 7,5,300000,\n",
            "row 3: \"5,300000\" may be one quantity",
        ),
        (
            "site,item,quantity,lot\nnorth,rice,40,A1,\nnorth,gloves, 7,300000,\n",
            "row 3: \"7,300000\" may be one quantity",
        ),
        (
            "site,quantity,item,lot\nnorth,5,size 7,5,\nnorth,9,needle 0,8,\n",
            "row 2: \"size 7,5\" may be one item",
        ),
        (
            "site,quantity,item,lot\nnorth,5,rice, red,\nnorth,9,oil,A1,\n",
            "row 2: \"rice, red\" may be one item",
        ),
    ] {
        node.assert_command_fails(&arguments, file.as_bytes(), fragment);
    }
    for file in [
        "site,item,lot,quantity,note\nnorth,rice,A1,40,dry,\nnorth,oil,A2,5,,\n",
        "site,item,quantity,lot\nnorth,\"size 7\",5,\"240115\",\nnorth,\"oil\",5,\"240116\",\n",
    ] {
        assert_eq!(
            node.run_text(&arguments, file.as_bytes()).lines().count(),
            2
        );
    }
}
