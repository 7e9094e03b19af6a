//! Commands whose node, link or output stalls, changes or fails while they run.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Output, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use reqwest::Method;
use serde_json::{Value, json};

use crate::support::{TestNode, build_issue, build_receive, send_request, wait_until};

/// Forwards connections to `target`, and returns its own address. Before it forwards bytes from `target`, it
/// passes them to `should_forward`, which may block, or return false to close the connection.
fn start_proxy(
    target: &str,
    should_forward: impl Fn(&[u8]) -> bool + Clone + Send + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let target = target.trim_start_matches("http://").to_owned();
    thread::spawn(move || -> io::Result<()> {
        loop {
            let (mut client, _) = listener.accept()?;
            let mut server = TcpStream::connect(&target)?;
            let (mut client_reader, mut server_writer) = (client.try_clone()?, server.try_clone()?);
            thread::spawn(move || io::copy(&mut client_reader, &mut server_writer));
            let should_forward = should_forward.clone();
            thread::spawn(move || {
                let mut buffer = [0; 4096];
                while let Ok(byte_count @ 1..) = server.read(&mut buffer)
                    && should_forward(&buffer[..byte_count])
                {
                    client.write_all(&buffer[..byte_count])?;
                }
                client.shutdown(Shutdown::Both)
            });
        }
    });
    address
}

fn parse_output(output: &Output) -> (Option<i32>, Value) {
    (
        output.status.code(),
        serde_json::from_slice(&output.stdout).unwrap(),
    )
}

#[test]
fn a_write_whose_response_is_lost_once_succeeds_and_counts_once() {
    let node = TestNode::start_founder();
    let has_dropped = Arc::new(AtomicBool::new(false));
    let proxy = start_proxy(&node.api_url, move |_| {
        has_dropped.swap(true, Ordering::SeqCst)
    });
    let receive = build_receive("north", "rice", 5).to_string();
    node.run_json(&["write", &receive, "--api-url", &proxy]);
    assert_eq!(node.get_quantities(""), json!({"north/rice/": 5}));
}

#[test]
fn a_write_whose_result_stays_unknown_reports_its_idempotency_key() {
    let node = TestNode::start_founder();
    // An import fetches its draft before it writes.
    let proxy = start_proxy(&node.api_url, |bytes| {
        String::from_utf8_lossy(bytes).contains("row_numbers")
    });
    let receive = build_receive("north", "rice", 5).to_string();
    for (arguments, input) in [
        (&["write"][..], &*receive),
        (
            &["import", "stock", "-", "--repeat"],
            "site,item,quantity\nnorth,salt,7\n",
        ),
    ] {
        let output = node.run_command(
            &[arguments, &["--json", "--api-url", &proxy]].concat(),
            input.as_bytes(),
        );
        let (exit_code, body) = parse_output(&output);
        assert_eq!(
            (exit_code, &body["error"]["possibly_saved"]),
            (Some(4), &json!(true))
        );
        let key = body["error"]["idempotency_key"].as_str().unwrap();
        node.run_text(
            &[arguments, &["--idempotency-key", key]].concat(),
            input.as_bytes(),
        );
    }
    assert_eq!(
        node.get_quantities(""),
        json!({"north/rice/": 5, "north/salt/": 7})
    );
}

#[test]
fn the_exit_code_and_error_object_say_whether_a_failed_write_is_saved() {
    let node = TestNode::start_founder();
    let lines = format!(
        "{}\n{}\n",
        build_receive("north", "rice", 1),
        build_issue("north", "rice", 2)
    );
    let (exit_code, body) = parse_output(&node.run_command(&["write", "--json"], lines.as_bytes()));
    assert_eq!((exit_code, &body["error"]["line"]), (Some(1), &json!(2)));
    assert_eq!(body["error"].get("possibly_saved"), None);
    let arguments = ["write", "--json", "--no-precheck", "--wait"];
    let (exit_code, body) = parse_output(&node.run_command(&arguments, lines.as_bytes()));
    assert_eq!(
        (exit_code, &body["error"]["saved"]),
        (Some(3), &json!(true))
    );
}

#[test]
fn commands_fail_if_the_node_accepts_connections_and_never_answers() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url_argument = format!("--api-url={}", listener.local_addr().unwrap());
    let node = TestNode::initialize(&["--name", "hub"]);
    let receive = build_receive("north", "rice", 5).to_string();
    let children = [
        (&["status", "--wait"][..], 1),
        (&["receipt", "a:0", "--wait", "--timeout-ms=1"], 1),
        (&["stock"], 1),
        (&["write", &receive], 4),
    ]
    .map(|(arguments, expected)| {
        let mut command = node.build_command(arguments);
        (
            command
                .arg(&url_argument)
                .stderr(Stdio::piped())
                .spawn()
                .unwrap(),
            expected,
        )
    });
    for (mut child, expected) in children {
        wait_until("the command ends", || child.try_wait().unwrap().is_some());
        let output = child.wait_with_output().unwrap();
        assert_eq!(output.status.code(), Some(expected), "{output:?}");
        assert!(
            output.stderr.starts_with(b"error: no response"),
            "{output:?}"
        );
    }
}

#[test]
fn commands_wait_for_a_paused_node_as_long_as_their_timeout_asks() {
    let node = TestNode::start_founder();
    let receive = build_receive("north", "rice", 5);
    let id = node.write(receive.clone())["id"].take();
    node.send_signal(rustix::process::Signal::STOP);
    let children = [
        ["write", &receive.to_string()],
        ["receipt", id.as_str().unwrap()],
    ]
    .map(|arguments| {
        (node.build_command(&arguments))
            .args(["--wait", "--timeout-ms=120000"])
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap()
    });
    // Longer than a probe's timeout and the retries of a write together.
    std::thread::sleep(std::time::Duration::from_secs(24));
    node.send_signal(rustix::process::Signal::CONT);
    for child in children {
        let output = child.wait_with_output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    assert_eq!(node.get_items("/v1/stock")[0]["quantity"], 10);
}

/// Runs `kumo stock --json` on two pages of rows, and calls `interrupt` between the pages.
fn list_stock_with_interruption(interrupt: impl FnOnce(&mut TestNode)) -> (Option<i32>, Value) {
    let mut node = TestNode::start_founder();
    node.write(build_receive("camp", "insulin", 40));
    node.write_confirmed(&Vec::from_iter(
        (0..10_000).map(|index| build_receive("north", &format!("item-{index}"), 1)),
    ));
    let mut child = node
        .build_command(&["stock", "--json"])
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    // The first page does not fit into the pipe, so the command blocks within it.
    let mut first_byte = [0];
    child
        .stdout
        .as_mut()
        .unwrap()
        .read_exact(&mut first_byte)
        .unwrap();
    interrupt(&mut node);
    let mut output = child.wait_with_output().unwrap();
    output.stdout.insert(0, first_byte[0]);
    parse_output(&output)
}

#[test]
fn a_list_counts_goods_that_move_between_its_pages_once() {
    let (exit_code, body) = list_stock_with_interruption(|node| {
        node.write_confirmed(&[json!({"type": "stock.move", "from": "camp", "to": "west", "item": "insulin", "quantity": 40})]);
    });
    let rows = body["items"].as_array().unwrap();
    let total: u64 = rows
        .iter()
        .map(|row| row["quantity"].as_u64().unwrap())
        .sum();
    assert_eq!((exit_code, total), (Some(0), 10_040));
}

#[test]
fn a_list_that_fails_between_its_pages_prints_one_json_document() {
    let (exit_code, body) = list_stock_with_interruption(TestNode::kill);
    assert_eq!(
        (exit_code, &body["error"]["code"]),
        (Some(1), &json!("failed"))
    );
}

#[test]
fn pinned_views_expire_once_their_rows_exceed_the_memory_limit() {
    let node = TestNode::start_founder();
    let view_ids = Vec::from_iter((0..40).map(|round| {
        let value = format!("{round}{}", "v".repeat(60_000));
        let lines =
            (0..100).map(|key| json!({"type": "kv.put", "key": key.to_string(), "value": value}));
        node.post_lines("", crate::support::format_lines(&Vec::from_iter(lines)))
            .expect_ok();
        node.post("/v1/views", &Value::Null).expect_ok()["view_id"].take()
    }));
    let read_view = |index: usize| node.get(&format!("/v1/stock?view_id={}", view_ids[index]));
    read_view(0).assert_error(410, "view_expired", "view_id");
    read_view(38).expect_ok();
}

#[test]
fn a_pinned_view_is_unchanged_until_it_is_released_or_evicted() {
    let node = TestNode::start_founder();
    node.write(build_receive("north", "rice", 5));
    let pin_view = || node.post("/v1/views", &Value::Null).expect_ok()["view_id"].take();
    let [released_id, evicted_id] = [pin_view(), pin_view()];
    node.write_confirmed(&[build_issue("north", "rice", 5)]);
    assert_eq!(
        node.get_quantities(&format!("?view_id={released_id}")),
        json!({"north/rice/": 5})
    );
    let assert_expired = |id: &Value| {
        node.get(&format!("/v1/stock?view_id={id}"))
            .assert_error(410, "view_expired", "view_id")
    };
    send_request(node.build_request(Method::DELETE, &format!("/v1/views/{released_id}")));
    assert_expired(&released_id);
    (0..64).for_each(|_| drop(pin_view()));
    assert_expired(&evicted_id);
}

#[test]
fn waiting_for_status_includes_checkpoints_that_are_still_in_transit() {
    let hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    tablet.disconnect();
    let lock = Arc::new(std::sync::RwLock::new(()));
    let proxy_lock = lock.clone();
    let proxy = start_proxy(&hub.listen_address, move |_| proxy_lock.read().is_ok());
    assert!(tablet.terminate());
    tablet.start(&["--no-quic", "--peer", &proxy]);
    tablet.run_json(&["status", "--wait"]);

    let delay_guard = lock.write().unwrap();
    let receipt = hub
        .write_confirmed(&[build_receive("north", "rice", 5)])
        .remove(0);
    let status = thread::scope(|scope| {
        let command = scope.spawn(|| tablet.run_json(&["status", "--wait"]));
        thread::sleep(Duration::from_secs(1));
        drop(delay_guard);
        command.join().unwrap()
    });
    assert_eq!(status["confirmed_length"], receipt["confirmed_length"]);
}

#[test]
fn a_node_whose_standard_error_is_blocked_serves_and_stops() {
    let (_reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(b"\n").is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let node = TestNode::initialize(&["--name", "hub"]);
    let mut command = node.build_command(&[
        "serve",
        "--no-discovery",
        "--api=127.0.0.1:0",
        "--listen=127.0.0.1:0",
        "--json",
    ]);
    let addresses_path = node.get_path("addresses.json");
    command.stdout(std::fs::File::create(&addresses_path).unwrap());
    let mut server = ChildGuard(command.stderr(OwnedFd::from(writer)).spawn().unwrap());
    wait_until("the node listens", || {
        addresses_path.metadata().unwrap().len() > 0
    });
    node.run_json(&["status", "--wait"]);
    node.run_json(&[
        "write",
        &build_receive("north", "rice", 5).to_string(),
        "--wait",
    ]);
    let process_id = rustix::process::Pid::from_child(&server.0);
    rustix::process::kill_process(process_id, rustix::process::Signal::TERM).unwrap();
    wait_until("the node stops", || server.0.try_wait().unwrap().is_some());
    assert!(server.0.wait().unwrap().success());
}

/// Kills its process when it is dropped.
struct ChildGuard(std::process::Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
