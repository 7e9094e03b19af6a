//! Starts nodes as processes and calls them.

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use reqwest::Method;
use reqwest::blocking::{Client, ClientBuilder, RequestBuilder};
use reqwest::header::HeaderMap;
use serde_json::{Value, json};
use tempfile::TempDir;

/// Bounds every wait, so that a failure ends the test.
pub const TIMEOUT: Duration = Duration::from_secs(90);

/// A node with its own data directory and runtime directory. Dropping it kills its process.
pub struct TestNode {
    root: TempDir,
    process: Option<Child>,
    client: Client,
    /// The output of `kumo init --json`.
    pub identity: Value,
    pub api_url: String,
    pub listen_address: String,
    pub token: String,
    /// The name of `XDG_RUNTIME_DIR` in the node's temporary directory.
    pub runtime_name: &'static str,
    /// Further environment variables of the node's commands.
    pub environment: Vec<(&'static str, std::ffi::OsString)>,
}

pub struct Response {
    pub status: u16,
    pub headers: HeaderMap,
    /// The parsed body, or its text if that is not JSON.
    pub body: Value,
}

impl Response {
    /// Returns the body of a 200.
    #[track_caller]
    pub fn expect_ok(self) -> Value {
        assert_eq!(self.status, 200, "{}", self.body);
        self.body
    }

    /// Checks the status and code of an error, and that its message contains `fragment`.
    #[track_caller]
    pub fn assert_error(&self, status: u16, code: &str, fragment: &str) {
        let error = &self.body["error"];
        assert_eq!(
            (self.status, error["code"].as_str()),
            (status, Some(code)),
            "{}",
            self.body
        );
        assert!(
            error["message"].as_str().unwrap().contains(fragment),
            "{fragment:?} is not in {error}"
        );
    }
}

pub fn send_request(request: RequestBuilder) -> Response {
    let response = request.send().unwrap();
    let (status, headers) = (response.status().as_u16(), response.headers().clone());
    let text = response.text().unwrap();
    Response {
        status,
        headers,
        body: serde_json::from_str(&text).unwrap_or(Value::String(text)),
    }
}

impl TestNode {
    /// A node whose data directory does not exist yet.
    pub fn create() -> Self {
        Self {
            root: tempfile::tempdir().unwrap(),
            process: None,
            client: ClientBuilder::from(kumo_cluster::client::create_client_builder())
                .timeout(TIMEOUT)
                .build()
                .unwrap(),
            identity: Value::Null,
            api_url: String::new(),
            listen_address: allocate_listen_address(),
            token: String::new(),
            runtime_name: "runtime",
            environment: Vec::new(),
        }
    }

    /// Runs `kumo init` with `arguments`.
    pub fn initialize(arguments: &[&str]) -> Self {
        let mut node = Self::create();
        node.set_up(&[&["init"], arguments].concat());
        node
    }

    /// Runs a command that creates the node's identity.
    pub fn set_up(&mut self, arguments: &[&str]) {
        self.identity = self.run_json(arguments);
        let token = std::fs::read_to_string(self.data_directory().join("api-token")).unwrap();
        self.token = token.trim().to_owned();
    }

    /// Starts the only node of a new database, named `hub`, with the rules of [`get_rules_version`].
    pub fn start_founder() -> Self {
        Self::start_with_rules(get_rules_version())
    }

    pub fn start_with_rules(version: u32) -> Self {
        let mut node =
            Self::initialize(&["--name", "hub", "--rules-version", &version.to_string()]);
        node.start(&["--site", "hub"]);
        node.wait_until_ready();
        node
    }

    /// Creates an identity for this node's database.
    pub fn initialize_peer(&self) -> Self {
        Self::initialize(&["--database", self.identity["database_id"].as_str().unwrap()])
    }

    /// Enrols and starts a member that dials this node.
    pub fn start_member(&self, name: &str, roles: &[&str]) -> Self {
        let mut node = self.initialize_peer();
        let member =
            json!({"name": name, "public_key": node.identity["public_key"], "roles": roles});
        self.post("/v1/members", &member).expect_ok();
        node.start(&["--site", name, "--peer", &self.listen_address]);
        wait_until("the member knows its name", || {
            node.get("/v1/status").body["name"] == name
        });
        node.wait_for_same_view(self);
        node
    }

    pub fn data_directory(&self) -> PathBuf {
        self.get_path("node")
    }

    /// A path in the node's temporary directory.
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    /// A `kumo` command with this node's data directory.
    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_kumo"));
        command
            .args(arguments)
            .arg("--data-dir")
            .arg(self.data_directory());
        if arguments.first() == Some(&"join") {
            // The download runs a node, which would otherwise use the default port and the LAN.
            let listen = format!("--listen={}", self.listen_address);
            let flags = [
                ("--listen", &listen[..]),
                ("--no-discovery", "--no-discovery"),
            ];
            let missing = flags.iter().filter(|(name, _)| !arguments.contains(name));
            command.args(missing.map(|(_, flag)| flag));
        }
        command.env("XDG_RUNTIME_DIR", self.get_path(self.runtime_name));
        command.env("XDG_STATE_HOME", self.get_path("state"));
        command.envs(self.environment.clone());
        command
    }

    /// Runs a command with `input` on its standard input.
    pub fn run_command(&self, arguments: &[&str], input: &[u8]) -> Output {
        let mut command = self.build_command(arguments);
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        child.stdin.take().unwrap().write_all(input).unwrap();
        child.wait_with_output().unwrap()
    }

    /// Runs a command that must succeed, and returns its output.
    #[track_caller]
    pub fn run_text(&self, arguments: &[&str], input: &[u8]) -> String {
        let output = self.run_command(arguments, input);
        assert!(
            output.status.success(),
            "{arguments:?}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    pub fn run_json(&self, arguments: &[&str]) -> Value {
        serde_json::from_str(&self.run_text(&[arguments, &["--json"]].concat(), b"")).unwrap()
    }

    /// Runs a command that must fail with a message that contains `fragment`.
    #[track_caller]
    pub fn assert_command_fails(&self, arguments: &[&str], input: &[u8], fragment: &str) {
        let output = self.run_command(arguments, input);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && message.contains(fragment),
            "{arguments:?}: {message}"
        );
    }

    /// Repeats a command while it fails with one of the error codes in `transient_codes`. Any other error fails the test.
    #[track_caller]
    pub fn run_until_accepted(&self, arguments: &[&str], transient_codes: &[&str]) {
        wait_until(&format!("{arguments:?} succeeds"), || {
            let output = self.run_command(arguments, b"");
            let message = String::from_utf8_lossy(&output.stderr);
            assert!(
                output.status.success()
                    || transient_codes.iter().any(|code| message.contains(code)),
                "{arguments:?}: {message}"
            );
            output.status.success()
        });
    }

    /// Like [`Self::run_until_accepted`], for a request.
    #[track_caller]
    pub fn post_until_accepted(&self, path: &str, body: &Value, transient_codes: &[&str]) {
        wait_until(&format!("POST {path} succeeds"), || {
            let Response { status, body, .. } = self.post(path, body);
            let is_transient = transient_codes
                .iter()
                .any(|code| body["error"]["code"] == *code);
            assert!(
                status == 200 || is_transient,
                "POST {path}: {status} {body}"
            );
            status == 200
        });
    }

    /// Runs `trust-disk --accept-data-loss` on a hub that may still be fetching a linked node's checkpoints.
    #[track_caller]
    pub fn trust_disk_after_catch_up(&self) {
        wait_until("the disk is trusted", || {
            let response = self.post("/v1/confirmer/trust-disk?accept_data_loss=true", &json!({}));
            if response.status != 200 {
                response.assert_error(409, "trust_ineffective", "");
            }
            response.status == 200 || self.get("/v1/status").body["confirmer_state"] == "current"
        });
    }

    /// Runs `kumo serve`, on the listen address of the previous run if there was one.
    pub fn start(&mut self, arguments: &[&str]) {
        let mut command =
            self.build_command(&["serve", "--json", "--no-discovery", "--log-level", "warn"]);
        command
            .args(["--api", "127.0.0.1:0", "--listen", &self.listen_address])
            .args(arguments);
        let process = self
            .process
            .insert(command.stdout(Stdio::piped()).spawn().unwrap());
        let mut line = String::new();
        BufReader::new(process.stdout.as_mut().unwrap())
            .read_line(&mut line)
            .unwrap();
        let addresses: Value = serde_json::from_str(&line).unwrap();
        self.api_url = addresses["api_url"]
            .as_str()
            .unwrap_or_else(|| panic!("{line}"))
            .to_owned();
        self.listen_address = addresses["listen"].as_str().unwrap().to_owned();
    }

    /// Restarts the node on a new address, with no peer to dial.
    pub fn disconnect(&mut self) {
        assert!(self.terminate());
        let settings_path = self.data_directory().join("kumo.toml");
        std::fs::write(settings_path, "configured_peers_only = true").unwrap();
        self.listen_address = allocate_listen_address();
        self.start(&[]);
        self.wait_until_ready();
    }

    /// Ends a [`disconnect`](Self::disconnect), and waits for the merge with `hub`.
    pub fn reconnect(&mut self, hub: &Self) {
        assert!(self.terminate());
        self.start(&["--peer", &hub.listen_address]);
        self.wait_for_same_view(hub);
    }

    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    pub fn run_while_paused(&self, action: impl FnOnce()) {
        use rustix::process::{Pid, Signal, WaitOptions, waitpid};
        self.send_signal(Signal::STOP);
        let process_id = Pid::from_child(self.process.as_ref().unwrap());
        waitpid(Some(process_id), WaitOptions::UNTRACED).unwrap();
        action();
        self.send_signal(Signal::CONT);
    }

    pub fn send_signal(&self, signal: rustix::process::Signal) {
        let process_id = rustix::process::Pid::from_child(self.process.as_ref().unwrap());
        rustix::process::kill_process(process_id, signal).unwrap();
    }

    /// Sends SIGTERM and returns whether the process exited with status 0.
    pub fn terminate(&mut self) -> bool {
        let mut process = self.process.take().unwrap();
        let process_id = rustix::process::Pid::from_child(&process);
        rustix::process::kill_process(process_id, rustix::process::Signal::TERM).unwrap();
        process.wait().unwrap().success()
    }

    pub fn build_anonymous_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.client
            .request(method, format!("{}{path}", self.api_url))
    }

    pub fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.build_anonymous_request(method, path)
            .bearer_auth(&self.token)
    }

    pub fn get(&self, path: &str) -> Response {
        send_request(self.build_request(Method::GET, path))
    }

    pub fn post(&self, path: &str, body: &Value) -> Response {
        send_request(self.build_request(Method::POST, path).json(body))
    }

    pub fn post_lines(&self, query: &str, body: impl Into<String>) -> Response {
        let request = self.build_request(Method::POST, &format!("/v1/operations{query}"));
        send_request(
            request
                .header("content-type", "application/x-ndjson")
                .body(body.into()),
        )
    }

    /// Writes `operation`, and returns its receipt.
    #[track_caller]
    pub fn write(&self, operation: Value) -> Value {
        self.post("/v1/operations", &operation).expect_ok()
    }

    /// Writes `operations` and waits for their confirmation.
    #[track_caller]
    pub fn write_confirmed(&self, operations: &[Value]) -> Vec<Value> {
        let mut body = self
            .post_lines("?wait=confirmed&timeout_ms=80000", format_lines(operations))
            .expect_ok();
        let receipts: Vec<Value> = serde_json::from_value(body["items"].take()).unwrap();
        assert!(
            receipts
                .iter()
                .all(|receipt| receipt["status"] == "confirmed"),
            "{receipts:?}"
        );
        receipts
    }

    /// Confirms enough overwrites of one key that a peer which lacks them fast-forwards to a snapshot.
    pub fn write_until_snapshot(&self) {
        for start in (0..70_000_u128).step_by(10_000) {
            let build_put = |index: u128| {
                let value = format!("{:x}", (index | 1 << 40).wrapping_pow(41));
                json!({"type": "kv.put", "key": "k", "value": value})
            };
            self.write_confirmed(&Vec::from_iter((start..start + 10_000).map(build_put)));
        }
        wait_until("a snapshot is certified", || {
            self.get("/v1/status").body["snapshot_length"] != 0
        });
    }

    /// The items of a list's first page.
    #[track_caller]
    pub fn get_items(&self, path: &str) -> Value {
        self.get(path).expect_ok()["items"].take()
    }

    /// The stock as an object from `SITE/ITEM/LOT` to the quantity.
    #[track_caller]
    pub fn get_quantities(&self, query: &str) -> Value {
        let rows = self.get_items(&format!("/v1/stock{query}"));
        let describe_row = |row: &Value| {
            let names = ["site", "item", "lot"].map(|field| row[field].as_str().unwrap());
            (names.join("/"), row["quantity"].clone())
        };
        rows.as_array().unwrap().iter().map(describe_row).collect()
    }

    /// The number of operation entries in the order.
    pub fn count_operations(&self) -> usize {
        let items = self.get_items("/v1/history?limit=10000");
        items
            .as_array()
            .unwrap()
            .iter()
            .filter(|item| item["kind"] == "operation")
            .count()
    }

    pub fn wait_until_ready(&self) {
        wait_until("the node is ready", || {
            self.get("/v1/status").body["state"] == "ready"
        });
    }

    /// Waits until both nodes show the same, fully confirmed view.
    pub fn wait_for_same_view(&self, other: &Self) {
        wait_until("both nodes have the same confirmed view", || {
            let (own, other) = (self.get("/v1/digest"), other.get("/v1/digest"));
            own.status == 200
                && own.body == other.body
                && own.body["length"] == own.body["confirmed_length"]
        });
    }
}

impl Drop for TestNode {
    fn drop(&mut self) {
        self.kill();
    }
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timeout waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Returns `KUMO_TEST_RULES_VERSION`, or else the rules version of a new database.
pub fn get_rules_version() -> u32 {
    let text = std::env::var("KUMO_TEST_RULES_VERSION");
    text.map_or(kumo_ledger::DEFAULT_RULES_VERSION, |text| {
        text.parse().unwrap()
    })
}

pub fn format_lines(operations: &[Value]) -> String {
    operations
        .iter()
        .map(|operation| format!("{operation}\n"))
        .collect()
}

pub fn build_receive(site: &str, item: &str, quantity: u64) -> Value {
    json!({"type": "stock.receive", "site": site, "item": item, "quantity": quantity})
}

pub fn build_issue(site: &str, item: &str, quantity: u64) -> Value {
    json!({"type": "stock.issue", "site": site, "item": item, "quantity": quantity})
}

/// Returns `operation` as history shows it, if its writer had seen no count of its rows.
pub fn add_empty_state(mut operation: Value) -> Value {
    if get_rules_version() < 5 {
        operation["observed_state"] = "00".repeat(8).into();
    } else {
        (operation["observed_counts"], operation["observed_period"]) = (json!([0]), json!(0));
    }
    operation
}

pub fn copy_directory(source: &Path, target: &Path) {
    assert!(
        Command::new("cp")
            .arg("-a")
            .arg(source)
            .arg(target)
            .status()
            .unwrap()
            .success()
    );
}

/// Each node has a loopback address of its own, so that no other socket takes its port while it is down.
fn allocate_listen_address() -> String {
    static NODE_COUNT: AtomicU16 = AtomicU16::new(0);
    let index = NODE_COUNT.fetch_add(1, Ordering::Relaxed);
    format!("127.0.{}.{}:0", 1 + index / 250, 1 + index % 250)
}

/// Returns `json` without the random clock evidence that the first write of a log records.
pub fn remove_clock_evidence(json: &Value) -> Value {
    match json {
        Value::Array(items) => items.iter().map(remove_clock_evidence).collect(),
        Value::Object(members) => (members.iter().filter(|(name, _)| *name != "observed_clock"))
            .map(|(name, value)| (name, remove_clock_evidence(value)))
            .collect(),
        _ => json.clone(),
    }
}

/// The error codes of a membership change that a repetition may not get.
pub const TRANSIENT_CHANGE_CODES: &[&str] = &["no_quorum", "not_caught_up"];
