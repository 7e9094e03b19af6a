//! `kumo demo` and `kumo bench`. The tests check results, never speed.

use std::fs;

use kumo_cluster::subnet::Subnet;
use serde_json::json;

use crate::support::Sandbox;

const SMALL_MERGE: &str = "bench merge --confirmers 3 --camps 2 --devices 8 --truck-devices 4 --items 2 \
                           --warmup-seconds 0 --timeout-seconds 200";

#[test]
fn demo_has_one_winner_and_a_guaranteed_reservation() {
    let sandbox = Sandbox::new();
    let report = sandbox.run_json("demo");
    assert_eq!(report["verified"], true);
    assert_eq!(report["winner"]["confirmed"]["outcome"], "applied");
    assert_eq!(report["loser"]["offline"]["outcome"], "applied");
    assert_eq!(report["conflict"]["reason"], "insufficient_stock");
    assert_eq!(report["reserved"]["offline"]["guaranteed"], true);
    for index in 0..2 {
        assert_eq!(report["protected"][index]["offline"]["guaranteed"], true);
    }
    sandbox.assert_clean();
}

#[test]
fn merge_is_verified_when_the_leader_is_killed_in_mid_merge() {
    let sandbox = Sandbox::new();
    // The slow uplink spreads the backlog over many checkpoints.
    let report = sandbox.run_json(&format!(
        "{SMALL_MERGE} --backlog 4000 --backlog-batch 10 --truck-link up_kbit=400 \
         --kill leader --kill-at-percent 1 --restart-after-seconds 2 --profile"
    ));
    assert_eq!(
        (&report["verified"], &report["merged_operations"]),
        (&json!(true), &json!(16_000))
    );
    let confirmed_at_kill = report["fault"]["confirmed_at_kill"].as_u64().unwrap();
    assert!((1..16_000).contains(&confirmed_at_kill), "{report}");
    assert!(report["time_shares"]["hubs"]["cpu_seconds"]["core"].is_f64());
}

#[test]
fn return_is_verified_when_the_leader_is_lost_and_its_recording_gives_the_same_report() {
    let sandbox = Sandbox::new();
    let report = sandbox.run_json(
        "bench return --confirmers 3 --camps 3 --returning-camps 2 --devices 6 --operations 20000 --items 2 \
         --data field --uplink up_kbit=400 --lose-leader --fault-at-percent 1 --recording recording \
         --merge-timeout-seconds 200",
    );
    assert_eq!(
        (&report["verified"], &report["confirmed_operations"]),
        (&json!(true), &json!(20_000))
    );
    assert_eq!(report["absent_hubs"].as_array().unwrap().len(), 1);
    assert!(report["merge_seconds"].is_f64(), "{report}");
    assert!(report["final_seconds"].is_f64(), "{report}");
    assert!(report["hub_time"]["cpu_seconds"]["core"].is_f64());
    let copy = sandbox.run_json("bench return-report recording");
    for field in ["verified", "absent_hubs", "anchors", "largest_backlog"] {
        assert_eq!(copy[field], report[field]);
    }
}

#[test]
fn return_across_hosts_emulates_each_uplink_and_verifies_the_logs_of_all_members() {
    let subnet = kumo_cluster::subnet::Subnet::claim(None).unwrap();
    let [hub, first, second] = [0, 1, 2].map(|index| subnet.get_listen_address(index).ip());
    let command = format!(
        "bench return --emulate-uplinks --hub-hosts {hub} --camp-hosts {first},{second} --base-port 27500 --secret test \
         --confirmers 1 --camps 4 --returning-camps 3 --devices 4 --members 12 --operations 3000 --items 2 --uplink rtt_ms=400"
    );
    let sandboxes = [(); 4].map(|()| Sandbox::new());
    let _hosts = [(0, hub), (1, first), (2, second)]
        .map(|(index, host)| sandboxes[index].spawn_launcher(&format!("{command} --host {host}")));
    // The setup fails if a camp has another's entries, or a hub has any.
    let report = sandboxes[3].run_json(&command);
    assert_eq!(
        ["verified", "confirmed_operations", "emulated_member_count"].map(|name| &report[name]),
        [&json!(true), &json!(3_000), &json!(8)]
    );
    // A handshake, the upload and the checkpoint cross the emulated link.
    assert!(report["devices"]["p90"].as_f64().unwrap() > 0.8, "{report}");
    assert!(report["hub_time"]["cpu_seconds"]["core"].is_f64());
}

#[test]
fn nodes_csv_has_the_phases_of_each_node() {
    let sandbox = Sandbox::new();
    let report = sandbox.run_json(&format!("{SMALL_MERGE} --backlog 50 --nodes-csv nodes.csv"));
    let text = fs::read_to_string(sandbox.get_path("nodes.csv")).unwrap();
    let rows = Vec::from_iter(text.lines().map(|line| Vec::from_iter(line.split(','))));
    let list_values = |name: &str| {
        let index = rows[0].iter().position(|column| *column == name).unwrap();
        let cells = rows[1..].iter().map(|row| row[index]);
        Vec::from_iter(cells.filter_map(|cell| cell.parse::<f64>().ok()))
    };
    let columns = [
        "pid",
        "merge_seconds",
        "arrival_seconds",
        "catch_up_seconds",
    ];
    assert_eq!(columns.map(|name| list_values(name).len()), [11, 11, 4, 4]);
    let max_seconds = list_values("merge_seconds").into_iter().fold(0.0, f64::max);
    let difference = max_seconds - report["merge_seconds"].as_f64().unwrap();
    assert!(difference.abs() < 0.001, "{text}\n{report}");
}

#[test]
fn light_camps_receive_the_merge_and_have_their_writes_confirmed() {
    // `write_count` covers only the merge, which the round trip extends over many writes.
    let report = Sandbox::new().run_json(&format!(
        "{SMALL_MERGE} --backlog 500 --light-camps 30 --light-write-rate 50 --truck-link rtt_ms=300"
    ));
    assert_eq!(report["verified"], true);
    assert_eq!(report["light_camps"]["camp_count"], 30);
    assert!(
        report["light_camps"]["write_count"].as_u64() > Some(0),
        "{report}"
    );
}

#[test]
fn merge_is_verified_over_packets_or_names_what_the_system_lacks() {
    let sandbox = Sandbox::new();
    let command_line = format!(
        "{SMALL_MERGE} --backlog 2000 --packets --truck-link rtt_ms=20,kbit=2000,loss_percent=5"
    );
    let probe = std::process::Command::new("unshare")
        .args("--map-current-user --keep-caps --net ip tuntap add mode tun".split(' '))
        .output();
    if !probe.is_ok_and(|output| output.status.success()) {
        return sandbox.assert_command_fails(&command_line, "--packets needs user namespaces");
    }
    let report = sandbox.run_json(&command_line);
    assert_eq!(report["verified"], true);
    let lost_count = report["truck_packet_counts"][0]["lost_count"].as_u64();
    assert!(lost_count.unwrap() > 0, "{report}");
    sandbox.assert_clean();
}

#[test]
fn merge_is_verified_with_a_workload_directory() {
    let sandbox = Sandbox::new();
    fs::create_dir_all(sandbox.get_path("workload/devices")).unwrap();
    let issue =
        r#"{"type":"stock.issue","site":"北","item":"cafe\u0301","quantity":2,"note":"مرحبا"}"#;
    let count = r#"{"type":"stock.count","site":"北","item":"café","counted":1}"#;
    for (name, text) in [
        (
            "scenario.json",
            r#"{"offline_devices":["device-0000","device-0002"],"offline_sync_groups":[],"extra":1}"#,
        ),
        (
            "setup.jsonl",
            r#"{"type":"stock.receive","site":"北","item":"café","quantity":3}"#,
        ),
        (
            "devices/device-0000.jsonl",
            &format!("{issue}\r\n\n{count}\n"),
        ),
        ("devices/device-0001.jsonl", issue),
        (
            "devices/device-0002.jsonl",
            r#"{"type":"kv.put","key":"k","value":{"b":1.50,"a":[null]}}"#,
        ),
    ] {
        fs::write(sandbox.get_path("workload").join(name), text).unwrap();
    }
    let report =
        sandbox.run_json("bench merge --workload workload --confirmers 1 --warmup-seconds 0");
    let counts = ["peer_count", "merged_operations", "missed_operations"]
        .map(|name| report[name].as_u64().unwrap());
    assert_eq!((&report["verified"], counts), (&json!(true), [4, 3, 1]));
    assert!(report["rejected_fraction"].as_f64().unwrap() > 0.0);
    sandbox.assert_command_fails(
        "bench merge --workload workload --devices 2",
        "--devices is 2",
    );
    sandbox.assert_clean();
}

#[test]
fn merge_is_verified_across_hosts() {
    let (sandbox, subnet) = (Sandbox::new(), Subnet::claim(None).unwrap());
    let [first, second] = [0, 1].map(|index| subnet.get_listen_address(index).ip());
    let hosts = format!(
        "--hub-hosts {first},{second} --camp-hosts {second},{first} --base-port 27500 --secret merge"
    );
    let _launchers = [first, second].map(|host| {
        sandbox.spawn_launcher(&format!(
            "cluster host --directory {host} --host {host} {hosts} \
             --confirmers 3 --camps 2 --devices 8 --offline-devices 4"
        ))
    });
    let report = sandbox.run_json(&format!("{SMALL_MERGE} --backlog 100 {hosts}"));
    assert_eq!(
        (&report["verified"], &report["peer_count"]),
        (&json!(true), &json!(11))
    );
}

#[test]
fn field_merge_with_keys_and_counts_spans_a_period_start_on_tablets() {
    let report = Sandbox::new().run_json(&format!("{SMALL_MERGE} --rules-version 5 --data field --age-days 8 --backlog 500 --missed-operations 20000 --tablet"));
    let fields = ["verified", "keys", "missed_period_starts"].map(|name| &report[name]);
    assert_eq!(json!(fields), json!([true, "issued", 1]));
    assert_eq!(report["tablet"]["enforced_device_count"], 8);
}

#[test]
fn throughput_is_verified() {
    let report = Sandbox::new().run_json(
        "bench throughput --confirmers 3 --devices 2 --operations 20000 --batch 1000 --items 2",
    );
    assert_eq!(
        (&report["verified"], &report["operations"]),
        (&json!(true), &json!(20_000))
    );
}

#[test]
fn bootstrap_is_verified_and_replays_only_what_follows_the_snapshot() {
    let report = Sandbox::new().run_json(
        "bench bootstrap --confirmers 1 --camps 1 --joiners-per-camp 3 --operations 140000 --items 2",
    );
    let run = &report["runs"][0];
    assert_eq!(report["verified"], true);
    assert!(run["history_length"].as_u64().unwrap() > 140_000);
    assert!(
        run["uplink_join"]["entries_applied"].as_u64().unwrap() < 140_000,
        "{report}"
    );
}

#[test]
fn a_heal_is_verified_and_the_heavier_side_keeps_its_order() {
    let report = Sandbox::new().run_json(
        "bench heal --sides 1,1 --shares 9,1 --operations 20000 --devices-per-side 1 --items 2",
    );
    assert_eq!(
        (&report["verified"], &report["sides"][0]["is_order_kept"]),
        (&json!(true), &json!(true))
    );
}

#[test]
fn the_entries_of_simulated_writers_are_verified() {
    let report = Sandbox::new().run_json(
        "bench tail writers --confirmers 3 --reachable-hubs 1 --devices 2 --camp-size 1 --items 2 \
         --simulated-writers 48 --write-rate 50 --seconds 2 --search-seconds 1 --idle-seconds 1",
    );
    assert_eq!(report["verified"], json!(true));
    assert!(report["entry_count"].as_u64() >= Some(48), "{report}");
}
