"""Three camps return with backlogs through slow downlinks, while nodes fail or are upgraded.

Every write must be confirmed once, each writer must show the hub's receipts, and all digests must be equal.
`--old=NAME,...` selects the nodes that start on release 0.4.0 by the prefixes of their names, and needs KUMO_BINARY_98B94B5D.
`--faults=NAME,...` selects among the functions `inject_*`. `--aged=true` shortens periods and log generations.
"""

import contextlib
import json
import random
import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from fault_tests.harness.aging import generate_text, shorten_generations
from fault_tests.harness.api import get_common_digest
from fault_tests.harness.cluster import Cluster
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import BINARY, OLD_BINARIES, get_option
from fault_tests.harness.scenario import check_condition, log_step, run_scenario
from fault_tests.harness.waiting import CONNECTION_ERRORS, poll_until, wait_until

RANDOM = random.Random(int(get_option("seed", 1)))
OLD_PREFIXES = tuple(filter(None, get_option("old", "").split(",")))
FAULTS = list(filter(None, get_option("faults", "").split(",")))
BACKLOG_ENTRIES, VALUE_BYTES = int(get_option("backlog", 25000)), int(get_option("value-bytes", 100))
IS_AGED = get_option("aged", "false") == "true"
ITEM_COUNT = 50


def restart_node(cluster, node, change_disk=lambda: None):
    cluster.run_command("stop", node)
    change_disk()
    cluster.run_command("start", node, "--node-binary", node.binary)


def find_leader(cluster):
    name = wait_until(
        lambda: next(filter(None, (hub.get_status()["leader"] for hub in cluster.hubs)), None), "a leader", 180
    )
    return cluster[name]


def inject_upgrade(cluster):
    if nodes := [node for node in cluster.nodes if node.binary != BINARY]:
        node = RANDOM.choice(nodes)
        node.binary = BINARY
        restart_node(cluster, node)
        return node


def inject_leader_kill(cluster):
    restart_node(cluster, node := find_leader(cluster))
    return node


def inject_device_kill(cluster):
    restart_node(cluster, node := RANDOM.choice(cluster.devices))
    return node


def inject_hub_pause(cluster):
    hubs = RANDOM.sample(cluster.hubs, RANDOM.choice([1, 2]))
    cluster.run_command("pause", *hubs)
    time.sleep(RANDOM.choice([4, 15, 35]))
    cluster.run_command("resume", *hubs)
    return hubs


def inject_hub_wipe(cluster):
    if all(hub.get_status()["confirmer_state"] == "current" for hub in cluster.hubs):
        node = RANDOM.choice(cluster.hubs)
        restart_node(cluster, node, lambda: shutil.rmtree(node.directory / "data"))
        return node


def inject_device_wipe(cluster):
    """Wipes the first device of a camp. The second has a copy of its writes."""
    node = RANDOM.choice(cluster.devices[::2])
    restart_node(cluster, node, lambda: shutil.rmtree(node.directory / "data"))
    return node


def inject_hub_split(cluster):
    cluster.run_command("partition", *cluster.hubs[:2])
    time.sleep(15)
    cluster.run_command("heal")


def inject_reboot(cluster):
    """Reboots every hub, so that confirmation waits for `trust-disk`."""
    cluster.run_command("stop", *cluster.hubs)
    for hub in cluster.hubs:
        cluster.remove_boot_marker(hub)
        cluster.run_command("start", hub, "--node-binary", hub.binary)
    time.sleep(40)
    log_statuses(cluster.nodes)
    for hub in cluster.hubs:
        log_step(hub, hub.send_request("POST", "/v1/confirmer/trust-disk"))


def write_backlog(device):
    """Returns the receipts. The camps' issues together exceed the stock, so the merge rejects some."""
    receipts = []
    for start in range(0, BACKLOG_ENTRIES, 2500):
        operations = [
            build_stock("issue", "depot", f"item-{index // 25 % ITEM_COUNT}", 1)
            if index % 25 == 0
            else {"type": "kv.put", "key": f"{device}/{index % 200}", "value": generate_text(VALUE_BYTES)}
            for index in range(start, start + 2500)
        ]
        receipts += device.write_operations(operations, precheck="false", timeout=300)
    return receipts


def log_statuses(nodes):
    for node in nodes:
        with contextlib.suppress(*CONNECTION_ERRORS):
            status = node.get_status()
            fields = ("state", "confirmer_state", "quorum", "confirmed_length", "length", "snapshot_length")
            fields += ("fleet_backlog_count", "confirmation_wait", "problems", "notices")
            jump_count = status["counters"].get("snapshot_jumps")
            log_step(node, json.dumps([status.get(field) for field in fields])[:700], f"jumps={jump_count}")


def check_receipts(cluster, receipts_by_device):
    items = cluster.hub.list_items("/v1/history", limit=10000, timeout=120)
    counts, history = Counter(item["id"] for item in items), {item["id"]: item for item in items}
    fields = ("position", "outcome", "reason")
    for device, receipts in receipts_by_device.items():
        wrong_ids = [receipt["id"] for receipt in receipts if counts[receipt["id"]] != 1]
        check_condition(not wrong_ids, f"{len(wrong_ids)} writes of {device} are not in the history once")
        differences = []
        for receipt in RANDOM.sample(receipts[::25], 60) + RANDOM.sample(receipts, 30) + receipts[-1:]:
            actual, expected = device.find_receipt(receipt["id"]), history.get(receipt["id"], {})
            if actual.get("status") != "confirmed" or any(actual.get(field) != expected.get(field) for field in fields):
                differences.append((actual, expected))
        check_condition(not differences, f"{len(differences)} receipts of {device} differ: {differences[:1]}")
    log_step(Counter(item["outcome"] for item in items))


def run_test(root):
    options = ["--links", "field", "--uplink", get_option("uplink", "rtt_ms=200,up_kbit=4000,down_kbit=1000")]
    options += ["--node-binary", OLD_BINARIES["0.4.0"]] * bool(OLD_PREFIXES) + ["--period-entries", 20000] * IS_AGED
    options += ["--planned-hubs", 15] * ("reboot" in FAULTS)
    with Cluster(root, 3, 3, 6, *options) as cluster:
        for node in cluster.nodes:
            node.binary = OLD_BINARIES["0.4.0"] if node.name.startswith(OLD_PREFIXES) else BINARY
            if OLD_PREFIXES and node.binary == BINARY:
                restart_node(cluster, node)
        cluster.hub.wait_until_ready()
        if IS_AGED:
            shorten_generations(cluster.hub)
        quantity = BACKLOG_ENTRIES // 25 // ITEM_COUNT * len(cluster.devices) // 2
        cluster.hub.confirm_operations(
            *(build_stock("receive", "depot", f"item-{index}", quantity) for index in range(ITEM_COUNT))
        )
        cluster.wait_for_convergence()
        sites = sorted({device.site for device in cluster.devices})
        cluster.run_command("partition", *([node for node in cluster.devices if node.site == site] for site in sites))
        with ThreadPoolExecutor() as executor:
            receipts_by_device = dict(zip(cluster.devices, executor.map(write_backlog, cluster.devices)))
        camp_count = BACKLOG_ENTRIES * len(cluster.devices) // len(sites)
        wait_until(
            lambda: all(node.get_status()["length"] > camp_count for node in cluster.devices), "the camps' copies"
        )
        log_step("healing; the leader is", find_leader(cluster))
        cluster.run_command("heal")
        for _ in range(int(get_option("fault-count", 6)) if FAULTS else 0):
            time.sleep(RANDOM.uniform(1, 6))
            name = RANDOM.choice(FAULTS)
            with contextlib.suppress(*CONNECTION_ERRORS):
                log_step(name, globals()[f"inject_{name}"](cluster))
                log_statuses(cluster.hubs[:1])
        total_count = BACKLOG_ENTRIES * len(cluster.devices)
        for _ in range(20):
            digest = poll_until(lambda: get_common_digest(cluster.nodes), 25, interval=3)
            log_statuses(cluster.nodes)
            if digest and digest["length"] > total_count:
                break
        check_condition(digest, f"the common digest is {digest}")
        check_receipts(cluster, receipts_by_device)


run_scenario(run_test)
