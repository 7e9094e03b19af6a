//! The `kumo cluster` commands.

use std::fs;
use std::time::{SystemTime, UNIX_EPOCH};

use kumo_cluster::subnet::Subnet;
use reqwest::Method;
use serde_json::{Value, json};

use crate::support::{Launcher, Sandbox, wait_until};

const PUT: &str = r#"{"type":"kv.put","key":"counter","value":1}"#;

/// A cluster in the directory `cluster` of a sandbox.
struct TestCluster {
    sandbox: Sandbox,
    http: reqwest::blocking::Client,
}

impl TestCluster {
    fn new() -> TestCluster {
        TestCluster {
            sandbox: Sandbox::new(),
            http: reqwest::blocking::ClientBuilder::from(
                kumo_cluster::client::create_client_builder(),
            )
            .timeout(None)
            .build()
            .unwrap(),
        }
    }

    fn launch(&self, options: &str) -> Launcher {
        let mut launcher = self
            .sandbox
            .spawn_launcher(&format!("cluster up --directory cluster {options}"));
        wait_until("cluster.json exists", || {
            launcher.assert_running();
            self.sandbox.get_path("cluster/cluster.json").exists()
        });
        launcher
    }

    fn control(&self, command_line: &str) {
        self.sandbox
            .run_json(&format!("cluster {command_line} --directory cluster"));
    }

    fn read_nodes(&self) -> Vec<Value> {
        let file: Value = serde_json::from_slice(
            &fs::read(self.sandbox.get_path("cluster/cluster.json")).unwrap(),
        )
        .unwrap();
        file["nodes"].as_array().unwrap().clone()
    }

    fn read_node(&self, name: &str) -> Value {
        self.read_nodes()
            .into_iter()
            .find(|node| node["name"] == name)
            .unwrap()
    }

    fn send_request(&self, name: &str, method: Method, path: &str, body: &'static str) -> Value {
        let node = self.read_node(name);
        let request = self.http.request(
            method,
            format!("{}{path}", node["api_url"].as_str().unwrap()),
        );
        let request = request
            .bearer_auth(node["token"].as_str().unwrap())
            .header("Content-Type", "application/json");
        request.body(body).send().unwrap().json().unwrap()
    }

    fn write(&self, name: &str, query: &str) -> Value {
        self.send_request(name, Method::POST, &format!("/v1/operations?{query}"), PUT)
    }

    fn get(&self, name: &str, path: &str) -> Value {
        self.send_request(name, Method::GET, path, "")
    }

    fn get_receipt(&self, name: &str, receipt: &Value) -> Value {
        self.get(
            name,
            &format!("/v1/operations/{}", receipt["id"].as_str().unwrap()),
        )
    }
}

/// Returns the state letter of `/proc/PID/stat`, unless the process has exited.
fn read_process_state(pid: &Value) -> Option<char> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    text.rsplit_once(") ")?
        .1
        .chars()
        .next()
        .filter(|&state| state != 'Z')
}

#[test]
fn partition_separates_sides_and_survives_a_restart() {
    let cluster = TestCluster::new();
    let _launcher = cluster.launch("--confirmers 3 --camps 2 --devices 4");
    let sites: Vec<Value> = cluster
        .read_nodes()
        .iter()
        .map(|node| node["site"].clone())
        .collect();
    assert_eq!(
        json!(sites[3..]),
        json!(["camp-00", "camp-00", "camp-01", "camp-01"])
    );

    cluster.control("stop device-0002");
    assert_eq!(cluster.read_node("device-0002")["pid"], Value::Null);
    cluster.control("partition device-0000,device-0002");
    cluster.control("start device-0002");
    let offline = cluster.write("device-0002", "");
    wait_until("the other node of the side has the write", || {
        cluster.get_receipt("device-0000", &offline)["status"] == "tentative"
    });
    let online = cluster.write("device-0001", "wait=confirmed&timeout_ms=100000");
    assert_eq!(online["status"], "confirmed");
    assert!(cluster.get_receipt("hub-00", &offline)["error"].is_object());
    assert!(cluster.get_receipt("device-0002", &online)["error"].is_object());

    cluster.control("heal");
    wait_until("the offline write is confirmed", || {
        cluster.get_receipt("device-0003", &offline)["status"] == "confirmed"
    });
}

#[test]
fn clock_of_a_paused_node_has_its_last_offset_after_the_resume() {
    let cluster = TestCluster::new();
    let _launcher = cluster.launch("--confirmers 1 --camps 1 --devices 1");
    cluster.control("pause device-0000");
    cluster.control("clock device-0000 --offset-seconds 500");
    cluster.control("clock device-0000 --offset-seconds -86400");
    cluster.control("resume device-0000");
    let position = &cluster.write("device-0000", "wait=confirmed&timeout_ms=100000")["position"];
    let entry = &cluster.get("device-0000", &format!("/v1/history?from={position}"))["items"][0];
    let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    assert!(
        entry["timestamp_ms"].as_u64().unwrap() <= now_ms - 86_400_000,
        "{entry}"
    );
}

#[test]
fn pause_clock_and_invalid_requests() {
    let cluster = TestCluster::new();
    let _launcher = cluster.launch("--confirmers 1 --camps 1 --devices 1");
    let pid = cluster.read_node("device-0000")["pid"].clone();
    cluster.control("pause device-0000");
    wait_until("the process is stopped", || {
        read_process_state(&pid) == Some('T')
    });
    cluster.control("resume device-0000");

    cluster.control("clock device-0000 --offset-seconds -86400");
    for _ in 0..2 {
        let position =
            cluster.write("device-0000", "wait=confirmed&timeout_ms=100000")["position"].clone();
        let entry =
            &cluster.get("device-0000", &format!("/v1/history?from={position}"))["items"][0];
        let now_ms = SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap()
            .as_millis() as u64;
        assert!(
            entry["timestamp_ms"].as_u64().unwrap() <= now_ms - 86_400_000,
            "{entry}"
        );
        cluster.control("stop device-0000");
        cluster.control("start device-0000");
        wait_until("the node is ready", || {
            cluster.get("device-0000", "/v1/status")["state"] == "ready"
        });
    }

    let assert_fails =
        |command_line, fragment| cluster.sandbox.assert_command_fails(command_line, fragment);
    assert_fails(
        "cluster stop --directory cluster device-0009",
        "device-0009",
    );
    assert_fails(
        "cluster partition --directory cluster hub-00 hub-00",
        "more than one side",
    );
    assert_fails(
        "cluster up --directory cluster --confirmers 1",
        "another launcher",
    );
    assert_fails("cluster heal --directory missing", "no cluster is running");
    assert_fails(
        "cluster up --directory other --confirmers 0",
        "--confirmers",
    );
}

#[test]
fn nodes_end_with_their_launcher_and_data_is_reused() {
    let cluster = TestCluster::new();
    let launcher = cluster.launch("--confirmers 3 --camps 1 --devices 1");
    let receipt = cluster.write("device-0000", "wait=confirmed&timeout_ms=100000");
    let nodes = cluster.read_nodes();
    launcher.terminate();
    assert!(
        nodes
            .iter()
            .all(|node| read_process_state(&node["pid"]).is_none())
    );
    cluster.sandbox.assert_clean();
    cluster.sandbox.assert_command_fails(
        "cluster up --directory cluster --confirmers 5",
        "--confirmers is 5",
    );

    let launcher = cluster.launch("--confirmers 3 --camps 1 --devices 2");
    wait_until("the new device has the old write", || {
        cluster.get_receipt("device-0001", &receipt)["status"] == "confirmed"
    });
    let nodes = cluster.read_nodes();
    drop(launcher);
    wait_until("the nodes of a killed launcher have exited", || {
        nodes
            .iter()
            .all(|node| read_process_state(&node["pid"]).is_none())
    });
}

#[test]
fn two_hosts_form_one_cluster() {
    let subnet = Subnet::claim(None).unwrap();
    let [first, second] = [0, 1].map(|index| subnet.get_listen_address(index).ip());
    let clusters = [TestCluster::new(), TestCluster::new()];
    let _launchers = [(&clusters[0], first), (&clusters[1], second)].map(|(cluster, host)| {
        cluster.sandbox.spawn_launcher(&format!(
            "cluster host --directory cluster --host {host} --hub-hosts {first},{second} --camp-hosts {second},{first} \
             --base-port 27500 --secret test --confirmers 3 --camps 2 --devices 2"
        ))
    });
    wait_until("both hosts are up", || {
        clusters
            .iter()
            .all(|cluster| cluster.sandbox.get_path("cluster/cluster.json").exists())
    });
    let receipt = clusters[1].write("device-0000", "");
    wait_until("the other host has the write", || {
        clusters[0].get_receipt("device-0001", &receipt)["status"] == "confirmed"
    });
    clusters[0]
        .sandbox
        .assert_command_fails("cluster stop --directory cluster hub-01", "another host");
}
