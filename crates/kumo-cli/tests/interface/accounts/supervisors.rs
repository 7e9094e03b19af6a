//! A clerk needs a supervisor for large write-offs, and to override a protection.

use reqwest::Method;
use serde_json::{Value, json};

use crate::ledger_operations::add_fields;
use crate::support::{Response, TestNode, build_issue, build_receive, send_request};

const OPERATIONS: &str = "/v1/operations";
const APPROVED_OPERATOR: &str = "amina; approved by omar";

struct Session<'a> {
    node: &'a TestNode,
    name: &'static str,
    token: String,
}

fn add_accounts(node: &TestNode) {
    node.run_text(&["account", "add", "amina", "--scope", "clerk"], b"4711\n");
    node.run_text(
        &["account", "add", "omar", "--scope", "supervisor"],
        b"4711\n",
    );
}

impl<'a> Session<'a> {
    fn open(node: &'a TestNode, name: &'static str) -> Self {
        let session = node
            .post("/v1/session", &json!({"name": name, "pin": "4711"}))
            .expect_ok();
        Self {
            node,
            name,
            token: session["token"].as_str().unwrap().to_owned(),
        }
    }

    /// Several `entries` are sent as NDJSON.
    fn post_entries(&self, path: &str, entries: &[Value], headers: &[(&str, &str)]) -> Response {
        let format_entry =
            |entry: &Value| add_fields(entry.clone(), json!({"operator": self.name})).to_string();
        let mut request = (self.node.build_anonymous_request(Method::POST, path))
            .bearer_auth(&self.token)
            .body(Vec::from_iter(entries.iter().map(format_entry)).join("\n"));
        if entries.len() > 1 {
            request = request.header("Content-Type", kumo_http::NDJSON_MEDIA_TYPE);
        }
        for (name, value) in headers {
            request = request.header(*name, *value);
        }
        send_request(request)
    }

    fn post_operation(&self, operation: Value) -> Response {
        self.post_entries(OPERATIONS, &[operation], &[])
    }

    fn post_approved(&self, path: &str, entries: &[Value]) -> Response {
        self.post_entries(
            &format!("{path}?supervisor=omar"),
            entries,
            &[("Supervisor-Pin", "4711")],
        )
    }
}

fn build_adjustment(item: &str, delta: i64) -> Value {
    json!({"type": "stock.adjust", "site": "north", "item": item, "delta": delta})
}

fn build_count(site: &str, item: &str, counted: u64) -> Value {
    json!({"type": "stock.count", "site": site, "item": item, "counted": counted})
}

fn build_offer(item: &str) -> Value {
    json!({"type": "handoff.offer", "handoff": item, "from": "north", "to": "south", "item": item, "quantity": 100})
}

fn build_receipt(item: &str, expected: u64, quantity: u64) -> Value {
    let lines = json!([{"item": item, "expected": expected, "quantity": quantity}]);
    json!({"type": "shipment.receive", "shipment": item, "from": "north", "to": "south", "site": "south", "lines": lines})
}

fn write_entry(node: &TestNode, operation: Value) -> Value {
    node.post(OPERATIONS, &operation).expect_ok()["id"].take()
}

fn read_last_operation(node: &TestNode) -> Value {
    let entries = node.get_items("/v1/history?limit=10000");
    let mut operations = entries
        .as_array()
        .unwrap()
        .iter()
        .map(|entry| &entry["operation"]);
    operations
        .rfind(|operation| operation["operator"].is_string())
        .unwrap()
        .clone()
}

#[test]
fn each_kind_of_write_off_needs_a_supervisor_on_an_offline_device() {
    let mut hub = TestNode::start_founder();
    let node = hub.start_member("tablet", &["writer"]);
    hub.wait_for_same_view(&node);
    hub.kill();
    add_accounts(&node);
    let clerk = Session::open(&node, "amina");
    let receive = |item| write_entry(&node, build_receive("north", item, 500));
    let offer = |item| {
        receive(item);
        write_entry(&node, build_offer(item))
    };
    let build_amendment = |id, item, fields| {
        add_fields(
            json!({"type": "entry.amend", "id": id, "item": item}),
            fields,
        )
    };
    for item in [
        "adjusted", "batched", "counted", "stale", "imported", "grown",
    ] {
        receive(item);
    }
    for item in [
        "short",
        "closed",
        "accepted",
        "returned",
        "expecting",
        "lost",
    ] {
        offer(item);
    }
    let increased_dispatch = offer("increased");
    write_entry(&node, build_receipt("increased", 100, 99));
    write_entry(&node, build_receipt("lost", 100, 0));
    let part = write_entry(&node, build_receipt("expecting", 40, 40));
    let small_adjustment = write_entry(&node, build_adjustment("grown", -1));
    let raised_receipt = write_entry(&node, build_receive("north", "raised", 1));
    write_entry(
        &node,
        build_amendment(raised_receipt.clone(), "raised", json!({"quantity": 60})),
    );
    let batch = [
        build_adjustment("batched", -30),
        build_adjustment("batched", 500),
        build_adjustment("batched", -30),
    ];
    // Each writes off 60, and the limit is 50.
    let requests = [
        vec![build_adjustment("adjusted", -60)],
        vec![json!({"type": "batch", "operations": batch})],
        vec![
            build_adjustment("imported", -30),
            build_adjustment("imported", -30),
        ],
        vec![build_count("north", "counted", 440)],
        vec![add_fields(
            build_count("north", "stale", 440),
            json!({"observed_quantity": 440}),
        )],
        vec![build_receipt("short", 100, 40)],
        vec![add_fields(
            build_receipt("closed", 60, 0),
            json!({"closes": true}),
        )],
        vec![add_fields(
            build_receipt("returned", 100, 40),
            json!({"site": "north"}),
        )],
        vec![json!({"type": "handoff.accept", "handoff": "accepted", "quantity": 40})],
        vec![json!({"type": "loss.acknowledge", "site": "south", "item": "lost", "quantity": 60})],
        vec![
            json!({"type": "entry.reverse", "id": write_entry(&node, build_receive("north", "reversed", 60))}),
        ],
        vec![json!({"type": "entry.reverse", "id": raised_receipt})],
        vec![
            json!({"type": "entry.reverse", "id": write_entry(&node, build_adjustment("found", 60))}),
        ],
        vec![build_amendment(
            receive("amended"),
            "amended",
            json!({"quantity": 440}),
        )],
        vec![build_amendment(
            small_adjustment,
            "grown",
            json!({"quantity": 61}),
        )],
        vec![build_amendment(part, "expecting", json!({"expected": 100}))],
        vec![build_amendment(
            increased_dispatch,
            "increased",
            json!({"quantity": 160}),
        )],
    ];
    for entries in requests {
        for path in [OPERATIONS, "/v1/operations?precheck=false&bulk=true"] {
            println!("{path} {entries:?}");
            (clerk.post_entries(path, &entries, &[])).assert_error(
                403,
                "supervisor_required",
                "a write-off of 60 ",
            );
        }
        clerk.post_approved(OPERATIONS, &entries).expect_ok();
        assert_eq!(read_last_operation(&node)["operator"], APPROVED_OPERATOR);
    }
    let resolution = json!({"type": "conflict.resolve", "id": receive("resolved")});
    (clerk.post_entries("/v1/operations?precheck=false", &[resolution], &[])).assert_error(
        403,
        "supervisor_required",
        "a write-off of 500 ",
    );
    let movement = json!({"type": "stock.move", "from": "north", "to": "east", "item": "resolved", "quantity": 500});
    let early_acceptance = add_fields(build_offer("early"), json!({"type": "handoff.accept"}));
    for entries in [
        vec![movement, build_count("east", "resolved", 0)],
        vec![early_acceptance],
    ] {
        (clerk.post_entries(OPERATIONS, &entries, &[])).assert_error(
            403,
            "supervisor_required",
            "cannot tell",
        );
    }
}

#[test]
fn a_late_record_writes_off_what_the_count_at_its_destination_has_not_found() {
    let node = TestNode::start_founder();
    add_accounts(&node);
    node.run_json(&["account", "limit", "0"]);
    let clerk = Session::open(&node, "amina");
    for operation in [
        build_receive("north", "rice", 500),
        build_offer("rice"),
        build_count("south", "rice", 40),
    ] {
        clerk.post_operation(operation).expect_ok();
    }
    let movement = json!({"type": "stock.move", "from": "north", "to": "south", "item": "rice", "quantity": 100});
    let acceptance = json!({"type": "handoff.accept", "handoff": "rice"});
    for operation in [movement, acceptance, build_receipt("rice", 100, 100)] {
        for fields in [
            json!({"before_count": ["south"]}),
            json!({"occurred_at": "2020-01-01T00:00:00Z"}),
        ] {
            (clerk.post_operation(add_fields(operation.clone(), fields))).assert_error(
                403,
                "supervisor_required",
                "a write-off of 60 ",
            );
        }
    }
    let part = add_fields(
        build_receipt("rice", 40, 40),
        json!({"before_count": ["south"]}),
    );
    (clerk.post_entries(OPERATIONS, &[part.clone(), part.clone()], &[])).assert_error(
        403,
        "supervisor_required",
        "a write-off of 40 ",
    );
    clerk.post_operation(part.clone()).expect_ok();
    clerk
        .post_operation(part)
        .assert_error(403, "supervisor_required", "a write-off of 40 ");
}

#[test]
fn an_acceptance_is_compared_with_its_own_line() {
    let node = TestNode::start_founder();
    add_accounts(&node);
    let lines = json!([{"item": "oil", "quantity": 5}, {"item": "rice", "quantity": 500}]);
    node.write_confirmed(&[
        build_receive("north", "oil", 5),
        build_receive("north", "rice", 500),
        json!({"type": "shipment.dispatch", "shipment": "w", "from": "north", "to": "south", "lines": lines}),
    ]);
    let (clerk, handoffs) = (
        Session::open(&node, "amina"),
        node.get_items("/v1/handoffs?instances=true"),
    );
    let accept_line = |index: usize| {
        clerk.post_operation(json!({"type": "handoff.accept", "handoff": "w", "quantity": 5, "instance": handoffs[index]["instance"]}))
    };
    accept_line(1).assert_error(403, "supervisor_required", "a write-off of 495 ");
    accept_line(0).expect_ok();
}

#[test]
fn a_short_acceptance_needs_a_supervisor_under_earlier_rules() {
    let node = TestNode::start_with_rules(4);
    add_accounts(&node);
    node.write_confirmed(&[build_receive("north", "rice", 500), build_offer("rice")]);
    let clerk = Session::open(&node, "amina");
    let accept = |quantity| {
        clerk.post_operation(
            json!({"type": "handoff.accept", "handoff": "rice", "quantity": quantity}),
        )
    };
    accept(40).assert_error(403, "supervisor_required", "a write-off of 60 ");
    accept(99).expect_ok();
}

#[test]
fn a_loss_that_the_rules_derive_needs_a_supervisor() {
    let node = TestNode::start_founder();
    add_accounts(&node);
    let clerk = Session::open(&node, "amina");
    let write = |operation| write_entry(&node, operation);
    // A closure follows other entries only under a name that is never reused.
    let name_trip = |item: &str| format!("{item}-7c9e6679-7425-40de-944b-e07fc1f90ae7");
    let dispatch = |item| {
        write(build_receive("north", item, 500));
        write(add_fields(
            build_offer(item),
            json!({"handoff": name_trip(item)}),
        ))
    };
    let build_part = |item, expected, quantity| {
        let receipt = build_receipt(item, expected, quantity);
        add_fields(receipt, json!({"shipment": name_trip(item)}))
    };
    let build_closure = |item| add_fields(build_part(item, 1, 0), json!({"closes": true}));
    let close_after_part = |item| {
        dispatch(item);
        let part = write(build_part(item, 99, 99));
        write(build_closure(item));
        part
    };
    let build_amendment = |id, item, quantity| json!({"type": "entry.amend", "id": id, "item": item, "quantity": quantity});
    let build_move = |item, quantity| json!({"type": "stock.move", "from": "north", "to": "south", "item": item, "quantity": quantity});
    let part_amendment = build_amendment(close_after_part("amended"), "amended", 0);
    write(build_amendment(dispatch("raised"), "raised", 400));
    let batch = [
        build_part("batched", 100, 99),
        build_amendment(dispatch("batched"), "batched", 400),
    ];
    let count_after_move = |item, counted| {
        write(build_receive("north", item, 500));
        let id = write(build_move(item, 300));
        write(build_count("north", item, counted));
        json!({"type": "entry.reverse", "id": id})
    };
    let requests = [
        (
            json!({"type": "entry.reverse", "id": close_after_part("reversed")}),
            99,
        ),
        (add_fields(part_amendment, json!({"expected": 0})), 99),
        (build_closure("raised"), 301),
        (json!({"type": "batch", "operations": batch}), 301),
        (count_after_move("moved", 200), 300),
    ];
    for (operation, quantity) in requests {
        println!("{operation}");
        clerk.post_operation(operation.clone()).assert_error(
            403,
            "supervisor_required",
            &format!("a write-off of {quantity} "),
        );
        clerk.post_approved(OPERATIONS, &[operation]).expect_ok();
        assert_eq!(read_last_operation(&node)["operator"], APPROVED_OPERATOR);
    }
    // The count has found that these goods never left.
    clerk
        .post_operation(count_after_move("found", 500))
        .expect_ok();
}

#[test]
fn concurrent_requests_write_off_no_more_than_the_limit() {
    let node = TestNode::start_founder();
    add_accounts(&node);
    let clerk = Session::open(&node, "amina");
    // Either order is safe by itself: the count then needs a supervisor, or precedes the move.
    for index in 0..10 {
        let item = &format!("item-{index}");
        write_entry(&node, build_receive("north", item, 500));
        let movement = json!({"type": "stock.move", "from": "north", "to": "south", "item": item, "quantity": 500});
        let barrier = std::sync::Barrier::new(2);
        std::thread::scope(|scope| {
            for operation in [movement, build_count("south", item, 0)] {
                let request = (node.build_anonymous_request(Method::POST, OPERATIONS))
                    .bearer_auth(&clerk.token)
                    .json(&add_fields(operation, json!({"operator": "amina"})));
                let barrier = &barrier;
                scope.spawn(move || {
                    barrier.wait();
                    send_request(request)
                });
            }
        });
        let rows = node.get_items(&format!("/v1/stock?site=south&item={item}"));
        assert_eq!(rows[0]["quantity"], 500, "{item}");
    }
}

#[test]
fn routine_work_needs_no_supervisor() {
    let node = TestNode::start_founder();
    add_accounts(&node);
    node.run_json(&["account", "limit", "0"]);
    let clerk = Session::open(&node, "amina");
    let write = |operation| clerk.post_operation(operation).expect_ok()["id"].take();
    let receipt = write(build_receive("north", "rice", 4000));
    write(json!({"type": "entry.amend", "id": receipt, "item": "rice", "quantity": 5000}));
    let issue = write(build_issue("north", "rice", 3000));
    write(json!({"type": "entry.amend", "id": issue, "item": "rice", "quantity": 4000}));
    write(json!({"type": "entry.reverse", "id": issue}));
    let dispatch = write(build_offer("rice"));
    write(json!({"type": "entry.amend", "id": dispatch, "item": "rice", "quantity": 200}));
    let part = write(build_receipt("rice", 100, 100));
    write(json!({"type": "entry.reverse", "id": part}));
    write(json!({"type": "handoff.accept", "handoff": "rice", "quantity": 200}));
    write(build_count("north", "rice", 4900));
    assert_eq!(read_last_operation(&node)["operator"], "amina");
    (clerk.post_operation(build_adjustment("rice", -1))).assert_error(
        403,
        "supervisor_required",
        "may write off 0 in",
    );
    // Neither a supervisor nor the API token has a limit.
    Session::open(&node, "omar")
        .post_operation(build_adjustment("rice", -2000))
        .expect_ok();
    assert_eq!(read_last_operation(&node)["operator"], "omar");
    write_entry(&node, build_adjustment("rice", -2000));
}

#[test]
fn an_allowance_sums_saved_write_offs_and_survives_a_restart() {
    let mut node = TestNode::start_founder();
    add_accounts(&node);
    write_entry(&node, build_receive("north", "rice", 500));
    assert_eq!(node.run_json(&["account", "limit"])["quantity"], 50);
    node.run_json(&["account", "limit", "70"]);
    let clerk = Session::open(&node, "amina");
    (clerk.post_operation(build_adjustment("beans", -70))).assert_error(
        409,
        "insufficient_stock",
        "beans",
    );
    let post_keyed = |key, delta| {
        clerk.post_entries(
            OPERATIONS,
            &[build_adjustment("rice", delta)],
            &[("Idempotency-Key", key)],
        )
    };
    // The first retry fits the allowance, and the second one does not.
    for (key, delta) in [("first", -20), ("second", -40)] {
        assert_eq!(
            post_keyed(key, delta).expect_ok()["id"],
            post_keyed(key, delta).expect_ok()["id"]
        );
    }
    clerk
        .post_approved(OPERATIONS, &[build_adjustment("rice", -11)])
        .expect_ok();
    node.kill();
    node.start(&[]);
    node.wait_until_ready();
    let clerk = Session::open(&node, "amina");
    (clerk.post_operation(build_adjustment("rice", -11))).assert_error(
        403,
        "supervisor_required",
        "70 in 24 hours, and has 10 left",
    );
    clerk
        .post_operation(build_adjustment("rice", -10))
        .expect_ok();
    for name in ["amina", "omar"] {
        let request = node.build_anonymous_request(Method::PUT, "/v1/write-off-limit");
        let request = request
            .bearer_auth(Session::open(&node, name).token)
            .json(&json!({"quantity": 9000}));
        send_request(request).assert_error(403, "forbidden", "api-token");
    }
}

#[test]
fn an_override_needs_the_pin_of_a_supervisor_and_no_clerk_can_claim_one() {
    let node = TestNode::start_founder();
    add_accounts(&node);
    write_entry(&node, build_receive("north", "insulin", 500));
    let clerk = Session::open(&node, "amina");
    let entries = [add_fields(
        build_issue("north", "insulin", 1),
        json!({"override_escrow": true}),
    )];
    let batch = json!({"type": "batch", "operations": entries});
    for operation in [entries[0].clone(), batch] {
        clerk
            .post_operation(operation)
            .assert_error(403, "supervisor_required", "protected stock");
    }
    let post_approval = |name, pin| {
        let headers = [("Supervisor-Pin", pin), ("Idempotency-Key", "override")];
        clerk.post_entries(
            &format!("{OPERATIONS}?supervisor={name}"),
            &entries,
            &headers,
        )
    };
    post_approval("amina", "4711").assert_error(
        403,
        "supervisor_required",
        "no supervisor \"amina\"",
    );
    post_approval("omar", "0000").assert_error(403, "wrong_pin", "omar");
    let id = post_approval("omar", "4711").expect_ok()["id"].take();
    assert_eq!(
        node.get_items("/v1/stock-card?site=north&item=insulin")[1]["operator"],
        APPROVED_OPERATOR
    );
    // A retry after a reload of the page has no PIN.
    let retry = clerk.post_entries(OPERATIONS, &entries, &[("Idempotency-Key", "override")]);
    assert_eq!(retry.expect_ok()["id"], id);
    let amendment = json!({"type": "entry.amend", "id": id, "item": "insulin", "quantity": 400});
    clerk
        .post_operation(amendment)
        .assert_error(403, "supervisor_required", "protected stock");
    let forger = Session {
        name: APPROVED_OPERATOR,
        ..Session::open(&node, "amina")
    };
    (forger.post_operation(build_issue("north", "insulin", 1))).assert_error(
        403,
        "forbidden",
        "`operator` must be",
    );
    let account = json!({"name": APPROVED_OPERATOR, "scope": "clerk", "pin": "4711"});
    node.post("/v1/accounts", &account)
        .assert_error(400, "bad_request", "marks an approval");
    let guess_pin = || {
        clerk.post_entries(
            "/v1/operations?supervisor=omar",
            &entries,
            &[("Supervisor-Pin", "0000")],
        )
    };
    for _ in 0..5 {
        guess_pin().assert_error(403, "wrong_pin", "omar");
    }
    clerk
        .post_approved(OPERATIONS, &entries)
        .assert_error(429, "locked_out", "omar");
}

#[test]
fn correcting_a_rejected_write_off_needs_a_supervisor() {
    let hub = TestNode::start_founder();
    let mut device = hub.start_member("tablet", &["writer"]);
    hub.write_confirmed(&[build_receive("north", "rice", 100)]);
    hub.wait_for_same_view(&device);
    device.disconnect();
    let id = write_entry(&device, build_adjustment("rice", -60));
    hub.write_confirmed(&[build_issue("north", "rice", 100)]);
    device.reconnect(&hub);
    device.write_confirmed(&[build_receive("south", "rice", 1)]);
    add_accounts(&device);
    let clerk = Session::open(&device, "amina");
    let path = format!("/v1/conflict-groups/{}/correct", id.as_str().unwrap());
    for response in [
        clerk.post_entries(&path, &[json!({})], &[]),
        clerk.post_operation(json!({"type": "conflict.correct", "id": id})),
    ] {
        response.assert_error(403, "supervisor_required", "a write-off of 60 ");
    }
    clerk.post_approved(&path, &[json!({})]).expect_ok();
    assert_eq!(read_last_operation(&device)["operator"], APPROVED_OPERATOR);
}

#[test]
fn accounts_of_release_0_4_0_stay_clerks_with_the_default_limit() {
    let mut node = TestNode::start_founder();
    node.run_text(&["account", "add", "amina", "--scope", "clerk"], b"4711\n");
    write_entry(&node, build_receive("north", "rice", 500));
    node.kill();
    let path = node.data_directory().join("accounts.json");
    let file: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    std::fs::write(
        &path,
        json!({"version": 1, "accounts": file["accounts"]}).to_string(),
    )
    .unwrap();
    node.start(&[]);
    node.wait_until_ready();
    let clerk = Session::open(&node, "amina");
    (clerk.post_operation(build_adjustment("rice", -51))).assert_error(
        403,
        "supervisor_required",
        "may write off 50",
    );
    clerk
        .post_operation(build_adjustment("rice", -50))
        .expect_ok();
}
