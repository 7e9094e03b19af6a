//! Receiving in parts, closing as short, and the records of closed shipments.

use serde_json::{Value, json};

use crate::audit::list_fields;
use crate::corrections::start_partitioned_with_rules;
use crate::support::{TestNode, build_receive};

fn build_dispatch(name: &str, quantity: u64) -> Value {
    json!({"type": "shipment.dispatch", "shipment": name, "from": "depot", "to": "camp", "waybill": format!("<{name}>"),
        "lines": [{"item": "oil", "quantity": 5}, {"item": "rice", "quantity": quantity}]})
}

fn start_camp<const N: usize>(dispatches: &[Value]) -> (TestNode, [TestNode; N]) {
    let stock = ["oil", "rice"].map(|item| build_receive("depot", item, 1000));
    start_partitioned_with_rules(kumo_ledger::RULES_VERSION, &[&stock, dispatches].concat())
}

/// Returns the `sent`, `received`, `returned`, `lost` and `in_transit` of each line.
fn list_figures(delivery: &Value) -> Value {
    let get_figures = |line: &Value| {
        json!(["sent", "received", "returned", "lost", "in_transit"].map(|name| &line[name]))
    };
    delivery["lines"]
        .as_array()
        .unwrap()
        .iter()
        .map(get_figures)
        .collect()
}

#[test]
fn a_closed_shipment_lists_its_parts_and_differences_at_both_ends() {
    let (hub, [mut ben, mut ana]) = start_camp(&[build_dispatch("A", 100)]);
    let dispatched_on = hub.get_items("/v1/shipments")[0]["dispatched_on"].take();
    ana.run_json(&[
        "waybill",
        "receive",
        "A",
        "--arrived=rice=50",
        "--arrived=oil=0",
        "--operator=Ana",
    ]);
    let delivery = ana.get_items("/v1/deliveries?site=camp")[0].take();
    assert_eq!(delivery["state"], "open");
    assert_eq!(
        list_figures(&delivery),
        json!([[5, 0, 0, 0, 5], [100, 50, 0, 0, 50]])
    );

    let close = ["waybill", "close", "A", "--idempotency-key=close", "--json"];
    let output = ana.run_command(&close, b"");
    let ben_name = ben.get("/v1/status").body["name"].take();
    assert!(
        String::from_utf8_lossy(&output.stderr).contains(ben_name.as_str().unwrap()),
        "{output:?}"
    );
    assert_eq!(ana.run_command(&close, b"").stdout, output.stdout);
    ben.run_json(&[
        "waybill",
        "receive",
        "A",
        "--arrived=rice=50",
        "--arrived=oil=0",
    ]);
    ana.reconnect(&hub);
    ben.reconnect(&hub);

    for site in ["camp", "depot"] {
        let delivery = hub.run_json(&["deliveries", "--site", site])["items"][0].take();
        let names = ["shipment", "waybill", "from", "to", "state"].map(|name| &delivery[name]);
        assert_eq!(names, ["A", "<A>", "depot", "camp", "closed"]);
        assert_eq!(
            list_figures(&delivery),
            json!([[5, 0, 0, 5, 0], [100, 100, 0, 0, 0]])
        );
        assert_eq!(
            list_fields(delivery["receipts"].as_array().unwrap(), "kind"),
            json!(["receipt", "closure", "receipt"])
        );
        assert_eq!(
            delivery["dispatches"][0]["time"].as_str().unwrap()[..10],
            dispatched_on
        );
        assert_eq!(
            list_fields(delivery["receipts"].as_array().unwrap(), "operator"),
            json!(["Ana", null, null])
        );
    }
    assert_eq!(hub.get_items("/v1/stock?needs_recount=true"), json!([]));
    assert!(
        hub.run_text(&["deliveries", "--site=camp"], b"")
            .contains("oil: 5 sent, 5 lost")
    );
    let html = hub.run_text(&["waybill", "note", "A", "--site=camp"], b"");
    assert!(html.contains("&lt;A&gt;") && html.contains("Ana"), "{html}");
    hub.assert_command_fails(&["waybill", "note", "B", "--site=camp"], b"", "not_found");
    hub.assert_command_fails(&["waybill", "close", "A"], b"", "no open shipment");
}

#[test]
fn pages_list_each_delivery_once_from_the_last_one_that_changed() {
    let names = ["A", "B", "C", "D", "E"];
    let (hub, [mut ana]) = start_camp(&names.map(|name| build_dispatch(name, 10)));
    let receive = |node: &TestNode, name, quantity| {
        node.run_json(&[
            "waybill",
            "receive",
            name,
            &format!("--arrived=rice={quantity}"),
            "--arrived=oil=0",
        ])
    };
    for name in names {
        receive(&ana, name, 4);
    }
    ana.reconnect(&hub);
    drop(hub);
    let mistake = receive(&ana, "D", 6);
    ana.run_json(&["reverse", mistake["id"].as_str().unwrap()]);
    let part = receive(&ana, "A", 3);
    ana.run_json(&[
        "amend",
        part["id"].as_str().unwrap(),
        "--item=rice",
        "--quantity=2",
    ]);
    for limit in 1..=6 {
        let (mut deliveries, mut cursor) = (Vec::new(), Some(String::new()));
        while let Some(after) = cursor {
            let page = ana
                .get(&format!("/v1/deliveries?site=camp&limit={limit}{after}"))
                .expect_ok();
            deliveries.extend(page["items"].as_array().unwrap().iter().map(|delivery| {
                json!([
                    delivery["shipment"],
                    delivery["lines"][1]["received"],
                    delivery["receipts"].as_array().unwrap().len()
                ])
            }));
            cursor = page["next"].as_str().map(|next| format!("&after={next}"));
        }
        assert_eq!(
            json!(deliveries),
            json!([
                ["A", 6, 2],
                ["D", 4, 1],
                ["E", 4, 1],
                ["C", 4, 1],
                ["B", 4, 1]
            ]),
            "limit {limit}"
        );
    }
    assert_eq!(ana.get("/v1/deliveries?site=camp&after=x").status, 400);
}
