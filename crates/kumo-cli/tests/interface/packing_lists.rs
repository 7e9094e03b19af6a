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
