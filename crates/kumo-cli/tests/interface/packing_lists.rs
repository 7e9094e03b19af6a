//! Packing lists and scans as they really arrive.

use serde_json::json;

use crate::support::{TestNode, build_receive};

#[test]
fn repeated_rows_are_one_line_and_a_scan_may_have_a_symbology_prefix() {
    let hub = TestNode::start_founder();
    hub.write_confirmed(&["rice", "oil"].map(|item| build_receive("depot", item, 100)));
    let arguments = [
        "waybill",
        "send",
        "-",
        "--site",
        "depot",
        "--to",
        "camp",
        "--shipment",
        "S",
    ];
    hub.run_text(&arguments, b"item,quantity\nrice,10\noil,1\nrice,5\n");
    let history = hub.get_items("/v1/history");
    let lines = &history.as_array().unwrap().last().unwrap()["operation"]["lines"];
    assert_eq!(
        json!([lines[0]["quantity"], lines[1]["quantity"], lines[2]]),
        json!([15, 1, null])
    );
    let code = hub.get("/v1/waybill?shipment=S").expect_ok()["codes"][0].take();
    hub.run_text(
        &[
            "waybill",
            "receive",
            &format!("]Q1{}", code.as_str().unwrap()),
        ],
        b"",
    );
    assert_eq!(hub.get_quantities("?site=camp")["camp/rice/"], 15);
}

#[test]
fn a_retry_of_a_scanned_receipt_prints_the_first_receipt() {
    let hub = TestNode::start_founder();
    hub.write_confirmed(&[build_receive("depot", "rice", 100)]);
    let [code, other_code] = ["S", "T"].map(|shipment| {
        let route = ["--site", "depot", "--to", "camp", "--shipment", shipment];
        let arguments = [&["waybill", "send", "-"], &route[..]].concat();
        hub.run_text(&arguments, b"item,quantity\nrice,10\n");
        let waybill = (hub.get(&format!("/v1/waybill?shipment={shipment}"))).expect_ok();
        waybill["codes"][0].as_str().unwrap().to_owned()
    });
    // This node lacks the dispatches.
    let camp = TestNode::start_founder();
    let build_arguments = |code, key| ["waybill", "receive", code, "--idempotency-key", key];
    camp.run_text(&build_arguments(&other_code, "other"), b"");
    let [first_id, retry_id] = [(); 2].map(|()| {
        let output = camp.run_text(&build_arguments(&code, "key"), b"");
        output.split_whitespace().next().unwrap().to_owned()
    });
    assert_eq!(retry_id, first_id);
    let output = camp.run_command(&build_arguments(&other_code, "key"), b"");
    assert!(!output.status.success(), "{output:?}");
    assert_eq!(camp.get_quantities("?site=camp")["camp/rice/"], 20);
}

#[test]
fn a_receipt_with_other_options_is_refused_under_a_used_key() {
    let hub = TestNode::start_founder();
    hub.write_confirmed(&["rice", "oil"].map(|item| build_receive("depot", item, 100)));
    let option_lists = [
        "",
        "--site store",
        "--arrived rice=6 --close",
        "--arrived rice=6",
        "--arrived rice=0 --partial",
    ];
    for (index, first_options) in option_lists.iter().enumerate() {
        for is_scanned in [false, true] {
            let shipment = format!("S{index}{}", u8::from(is_scanned));
            let route = ["--site", "depot", "--to", "camp", "--shipment", &shipment];
            let arguments = [&["waybill", "send", "-"], &route[..]].concat();
            hub.run_text(&arguments, b"item,quantity\nrice,10\noil,1\n");
            let waybill = (hub.get(&format!("/v1/waybill?shipment={shipment}"))).expect_ok();
            let code = match is_scanned {
                true => waybill["codes"][0].as_str().unwrap(),
                false => &shipment,
            };
            let receive_shipment = |options: &str| {
                let mut arguments =
                    vec!["waybill", "receive", code, "--idempotency-key", &shipment];
                arguments.extend(options.split_whitespace());
                hub.run_command(&arguments, b"").status.success()
            };
            assert!(receive_shipment(first_options), "{shipment}");
            assert_eq!(
                option_lists.map(receive_shipment),
                option_lists.map(|options| options == *first_options),
                "after {first_options:?} with {code}"
            );
        }
    }
}
