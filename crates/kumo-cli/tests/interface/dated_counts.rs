//! A count states the shelf at its `occurred_at`, and adds its variance once.

use reqwest::Method;
use serde_json::{Value, json};

use crate::corrections::build_count;
use crate::reconciliation::advance_clocks;
use crate::reconciling_hubs::wait_for_quantity;
use crate::support::{Response, TestNode, build_issue, build_receive, send_request};

fn start_hub() -> TestNode {
    let hub = TestNode::start_with_rules(6);
    hub.write_confirmed(&[build_receive("camp", "rice", 100)]);
    advance_clocks(&[&hub], 3600);
    hub
}

/// Returns the time of `hub`, and then lets an hour pass.
fn take_time(hub: &TestNode) -> Value {
    advance_clocks(&[hub], 3600);
    let time = hub.get("/v1/stocktake-sheet?site=camp").expect_ok()["time"]
        .as_str()
        .unwrap()
        .parse::<jiff::Timestamp>();
    advance_clocks(&[hub], 3600);
    format!("{:.0}", time.unwrap()).into()
}

/// Returns a count whose form is opened now.
fn open_form(hub: &TestNode, counted: u64) -> Value {
    let row = &hub.get_items("/v1/stock?instances=true")[0];
    let mut count = build_count("camp", "rice", counted);
    (count["observed_quantity"], count["instance"]) =
        (row["quantity"].clone(), row["instance"].clone());
    count
}

fn get_quantity(hub: &TestNode) -> Value {
    hub.get_items("/v1/stock")[0]["quantity"].clone()
}

fn draft_stocktake(hub: &TestNode, text: String) -> Response {
    send_request(
        hub.build_request(Method::POST, "/v1/drafts/stocktake?site=camp")
            .body(text),
    )
}

#[test]
fn a_dated_count_includes_only_the_movements_before_it_whenever_its_form_was_opened() {
    std::thread::scope(|scope| {
        for form_step in 0..4 {
            scope.spawn(move || {
                let hub = start_hub();
                let mut forms = vec![open_form(&hub, 65)];
                hub.write_confirmed(&[build_issue("camp", "rice", 30)]);
                forms.push(open_form(&hub, 65));
                let time = take_time(&hub);
                hub.write_confirmed(&[build_issue("camp", "rice", 20)]);
                forms.extend([open_form(&hub, 65), build_count("camp", "rice", 65)]);
                let mut count = forms.swap_remove(form_step);
                count["occurred_at"] = time;
                for _ in 0..2 {
                    advance_clocks(&[&hub], 3600);
                    hub.write_confirmed(std::slice::from_ref(&count));
                    assert_eq!(get_quantity(&hub), 45, "{count}");
                    wait_for_quantity(&hub, "camp", 45);
                }
            });
        }
    });
}

#[test]
fn a_dated_count_replaces_no_later_one() {
    let hub = start_hub();
    let time = take_time(&hub);
    hub.write_confirmed(&[build_count("camp", "rice", 80)]);
    let mut count = open_form(&hub, 90);
    count["occurred_at"] = time;
    hub.write_confirmed(&[count]);
    assert_eq!(get_quantity(&hub), 80);
    wait_for_quantity(&hub, "camp", 80);
}

#[test]
fn the_second_save_of_one_form_is_refused() {
    let hub = start_hub();
    let count = open_form(&hub, 70);
    hub.write_confirmed(&[count.clone(), build_issue("camp", "rice", 5)]);
    let response = hub.post("/v1/operations", &count);
    assert!(
        response.body.to_string().contains("concurrent_count"),
        "{}",
        response.body
    );
    hub.post("/v1/operations?precheck=false", &count)
        .expect_ok();
    assert_eq!(get_quantity(&hub), 65);
}

#[test]
fn a_stocktake_refuses_rows_of_one_lot_that_were_counted_apart() {
    let hub = start_hub();
    let [first, second] = [(); 2].map(|()| take_time(&hub));
    let text = format!("item,counted,counted_at\nrice,60,{first}\nrice,40,{second}\n");
    assert!(
        draft_stocktake(&hub, text)
            .body
            .to_string()
            .contains("in row 3 of the same lot")
    );
}

#[test]
fn a_stocktake_saves_a_new_expiry_date_and_warns_of_other_cells() {
    let hub = start_hub();
    let dates = ["A", "B"].map(
        |lot| json!({"type": "lot.set", "item": "rice", "lot": lot, "expires_on": "2030-02-01"}),
    );
    hub.write_confirmed(&dates);
    let text = "item,lot,counted,expires_on,unit\nrice,A,1,01/02/2030,\nrice,B,1,2031-02-01,\nrice,C,1,2020-11-30,kg\n";
    let draft = draft_stocktake(&hub, text.into()).expect_ok();
    let expected =
        json!({"type": "lot.set", "item": "rice", "lot": "C", "expires_on": "2020-11-30"});
    assert_eq!(draft["operations"].as_array().unwrap()[3..], [expected]);
    let warnings = draft["warnings"].to_string();
    assert!(
        warnings.contains("get one, in row 3 (such rows: 1)")
            && warnings.contains("converted, in row 4"),
        "{warnings}"
    );
}
