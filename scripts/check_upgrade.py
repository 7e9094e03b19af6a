#!/usr/bin/env python3
"""Upgrades a cluster of each released program on loopback, one node at a time.

One cluster is under load, with open conflicts and an offline truck. For a release up to 0.2.0,
which does not connect to this one, an idle cluster precedes it. A later release also has shares.
"""

import argparse
import hashlib
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from check_mixed_cluster import (
    HOST,
    HUB_COUNT,
    TIMEOUT_SECONDS,
    Node,
    form_cluster,
    wait_for_convergence,
    wait_until,
)
from upgrade_workload import SITES, SUMMED_ITEMS, Workload, iterate_items, read_stock

# More than the 65,536 entries between two snapshots.
SNAPSHOT_OPERATION_COUNT = 70_000
BATCH_OPERATION_COUNT = 20
# A node's first starts on the new program are killed after these times.
KILL_DELAYS_SECONDS = [0.002, 0.005, 0.01, 0.02, 0.04, 0.08, 0.16]
PROTECTED_ROW = {"site": "pharmacy", "item": "insulin"}
PROTECTED_QUANTITY = 300
RULES_VERSION = 7


def is_link_compatible(program: list[str]) -> bool:
    """Whether `program` is release 0.3.0 or later."""
    version = subprocess.check_output([*program, "--version"], text=True).split()[1]
    return tuple(map(int, version.split(".")[:2])) >= (0, 3)


def hash_files(node: Node) -> dict[Path, str]:
    paths = (path for path in (node.root / node.name).rglob("*") if path.is_file())
    return {path: hashlib.sha256(path.read_bytes()).hexdigest() for path in paths}


def read_confirmed_outcomes(node: Node) -> list[Any]:
    items = node.fetch_json("history?view=confirmed&limit=1000")["items"]
    return [(item["id"], item["outcome"]) for item in items]


def list_outdated_members(hub: Node) -> set[str]:
    items = hub.fetch_json("fleet").get("items", [])
    return {item["name"] for item in items if item["needs_upgrade"]}


def upgrade_node(node: Node, program: list[str], signal_number: int) -> None:
    """Interrupts the migration, and checks that the old program refuses the migrated directory."""
    old_program = node.program
    node.stop_process(signal_number)
    for delay in KILL_DELAYS_SECONDS:
        node.process = subprocess.Popen(
            [*program, "serve", "--data-dir", node.name],
            cwd=node.root,
            env=node.environment,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        time.sleep(delay)
        node.stop_process()
    node.program = program
    node.start_process()
    node.stop_process()

    node.program, expected_hashes = old_program, hash_files(node)
    try:
        node.run_command("serve")
    except RuntimeError as error:
        assert re.search(r"version is \d", str(error)), error
    else:
        raise AssertionError(f"the old program opened the migrated directory of {node.name}")
    assert hash_files(node) == expected_hashes, f"the old program changed a file of {node.name}"
    node.program = program
    node.start_process()
    wait_until(f"{node.name} has a view", lambda: bool(node.fetch_json("digest")))


def check_outdated_devices(hubs: list[Node], devices: list[Node], quantity: int) -> int:
    """Checks that `devices` get no data and are named. Returns the hubs' new `quantity`."""
    names = {device.name for device in devices}
    wait_until(
        f"each hub's fleet names {names}",
        lambda: all(list_outdated_members(hub) == names for hub in hubs),
    )

    def has_upgrade_problem(hub: Node) -> bool:
        problems = " ".join(hub.fetch_json("status")["problems"])
        return all(word in problems for word in [*names, "upgrade"])

    wait_until(f"each hub's status names {names}", lambda: all(map(has_upgrade_problem, hubs)))
    expected_digests = [device.fetch_json("digest") for device in devices]
    quantity += hubs[0].receive_stock(1, "--wait")
    wait_for_convergence(hubs, quantity)
    time.sleep(3)
    assert [device.fetch_json("digest") for device in devices] == expected_digests
    assert not any(device.fetch_json("status")["quorum"] for device in devices)
    return quantity


def move_to_camp(device: Node, peer: Node) -> None:
    """Runs `device` at the site `camp` with `peer` as its only peer, until its next restart."""
    path = device.root / device.name / "kumo.toml"
    device.stop_process()
    own_settings = path.read_text()
    path.write_text(
        f'listen = "{device.listen}"\napi = "{device.api}"\nsite = "camp"\n'
        f'peers = ["camp={peer.listen}"]\ndiscovery = false\nconfigured_peers_only = true\n'
    )
    device.start_process()
    path.write_text(own_settings)


def check_idle_upgrade(nodes: list[Node], program: list[str]) -> None:
    hubs, devices = nodes[:HUB_COUNT], nodes[HUB_COUNT:]
    form_cluster(nodes)
    quantity = sum(node.receive_stock(BATCH_OPERATION_COUNT, "--wait") for node in nodes)
    wait_for_convergence(nodes, quantity)
    expected_outcomes = read_confirmed_outcomes(hubs[0])
    assert len(expected_outcomes) > quantity
    hubs[0].run_command("bundle", "export", "hub.bundle")

    for hub, signal_number in zip(
        hubs, [signal.SIGINT, signal.SIGKILL, signal.SIGKILL], strict=True
    ):
        upgrade_node(hub, program, signal_number)
        quantity += sum(node.receive_stock(BATCH_OPERATION_COUNT) for node in hubs)
    wait_for_convergence(hubs, quantity)
    print("  the hubs are upgraded one at a time, without an operator or a lost write", flush=True)

    backlog = devices[0].receive_stock(BATCH_OPERATION_COUNT)
    quantity = check_outdated_devices(hubs, devices, quantity)
    print("  old devices keep writing, get no data, and are named", flush=True)

    def has_both_backlogs(device: Node) -> bool:
        rows = device.fetch_json(f"stock?site={devices[1 - devices.index(device)].name}")
        return sum(row["quantity"] for row in rows.get("items", [])) == 2 * BATCH_OPERATION_COUNT

    backlog += devices[1].receive_stock(BATCH_OPERATION_COUNT)
    move_to_camp(devices[0], devices[1])
    move_to_camp(devices[1], devices[0])
    wait_until("each old device has both backlogs", lambda: all(map(has_both_backlogs, devices)))
    upgrade_node(devices[0], program, signal.SIGKILL)
    wait_for_convergence([*hubs, devices[0]], quantity + backlog)
    # The bundle repeats the backlogs that the first device has carried.
    quantity += backlog + devices[1].receive_stock(BATCH_OPERATION_COUNT)
    devices[1].run_command("bundle", "export", "device.bundle")
    for name in ["device.bundle", "hub.bundle"]:
        hubs[1].run_command("bundle", "import", name)
    wait_for_convergence([*hubs, devices[0]], quantity)
    upgrade_node(devices[1], program, signal.SIGINT)
    wait_for_convergence(nodes, quantity)
    wait_until("no hub names a member", lambda: not any(map(list_outdated_members, hubs)))
    print("  their backlogs merge once, through an upgraded device and by bundle", flush=True)

    hubs[0].run_command("rules", "upgrade")
    quantity += sum(node.receive_stock(1, "--wait") for node in nodes)
    wait_for_convergence(nodes, quantity)
    for node in nodes:
        outcomes = read_confirmed_outcomes(node)[: len(expected_outcomes)]
        assert outcomes == expected_outcomes, f"a confirmed outcome has changed on {node.name}"
    print("  the confirmed outcomes are unchanged under the newest rules", flush=True)


def set_connectivity(device: Node, is_online: bool) -> None:
    """Restarts `device` with its own settings, or with no peers and another port."""
    path, saved_path = device.root / device.name / "kumo.toml", device.root / f"{device.name}.toml"
    device.stop_process()
    if is_online:
        saved_path.replace(path)
    else:
        shutil.copy(path, saved_path)
        settings = f'listen = "{HOST}:0"\napi = "{device.api}"\nsite = "{device.name}"\n'
        path.write_text(f"{settings}discovery = false\nconfigured_peers_only = true\n")
    device.start_process()


def wait_for_equal_views(nodes: list[Node]) -> None:
    def is_converged() -> bool:
        digests = [node.fetch_json("digest") for node in nodes]
        hashes = {(digest.get("order_hash"), digest.get("view_hash")) for digest in digests}
        is_confirmed = all(d and d["length"] == d["confirmed_length"] for d in digests)
        return is_confirmed and len(hashes) == 1

    wait_until(f"equal confirmed views on {[node.name for node in nodes]}", is_converged)


def write_until_snapshot(workload: Workload, hub: Node) -> None:
    receipt = {"type": "stock.receive", "site": "warehouse", "item": "rice", "quantity": 1}
    for _ in range(SNAPSHOT_OPERATION_COUNT // 5000):
        assert workload.write_operations(hub, [receipt] * 5000)


def create_conflicts(workload: Workload, hub: Node, devices: list[Node]) -> None:
    """Lets `hub` and each of the `devices`, which go offline, issue the same last units."""
    goods = [{"site": "clinic", "item": item, "quantity": 10} for item in SUMMED_ITEMS]
    workload.write_operations(hub, [{"type": "stock.receive"} | line for line in goods])
    wait_for_equal_views([hub, *devices])
    for device in devices:
        set_connectivity(device, is_online=False)
    for node in [hub, *devices]:
        assert workload.write_operations(node, [{"type": "stock.issue"} | line for line in goods])


def grant_shares(workload: Workload, hub: Node, devices: list[Node]) -> dict[str, int]:
    """Protects an item at the site of `devices`, and returns the share of each by name."""
    limits = [
        {"type": "member.set_sites", "member": device.name, "sites": [*SITES, "clinic", "pharmacy"]}
        for device in devices
    ]
    protection = {"type": "item.set", "item": "insulin", "protected": True}
    receipt = {"type": "stock.receive", "quantity": PROTECTED_QUANTITY} | PROTECTED_ROW
    assert workload.write_operations(hub, [*limits, protection, receipt])

    def read_shares(node: Node) -> dict[str, int]:
        rows = iterate_items(node, "reservations?item=insulin&")
        return {row["holder"]: row["quantity"] for row in rows}

    names = {device.name for device in devices}
    wait_until(
        "each device has its share", lambda: all(names <= set(read_shares(d)) for d in devices)
    )
    return read_shares(hub)


def spend_shares(workload: Workload, devices: list[Node], shares: dict[str, int]) -> list[str]:
    """Issues a quarter of the share of each of `devices`, and returns the ids of those entries."""
    entry_ids = []
    for device in devices if shares else []:
        issue = {"type": "stock.issue", "quantity": shares[device.name] // 4} | PROTECTED_ROW
        saved_ids = workload.write_operations(device, [issue])
        assert saved_ids, f"{device.name} cannot spend its share: {device.fetch_json('status')}"
        assert device.fetch_json(f"operations/{saved_ids[0]}")["guaranteed"], saved_ids
        entry_ids += saved_ids
    return entry_ids


def check_share_limit(workload: Workload, device: Node, shares: dict[str, int]) -> None:
    """The offline `device` has spent a part of its share, so it cannot issue all of it."""
    issue = {"type": "stock.issue", "quantity": shares[device.name]} | PROTECTED_ROW
    assert not workload.write_operations(device, [issue]), f"{device.name} exceeds its share"


def check_spent_shares(workload: Workload, hub: Node, entry_ids: list[str]) -> None:
    for entry_id in entry_ids:
        receipt = hub.fetch_json(f"operations/{entry_id}")
        assert (receipt["status"], receipt["outcome"]) == ("confirmed", "applied"), receipt
    issued = sum(workload.saved_operations[entry_id]["quantity"] for entry_id in entry_ids)
    (row,) = iterate_items(hub, "stock?site=pharmacy&")
    assert row["quantity"] == PROTECTED_QUANTITY - issued and not row.get("needs_recount"), row


def wait_for_confirmation(workload: Workload, nodes: list[Node]) -> None:
    """Requires that a new write of each of `nodes` is confirmed."""
    for node in nodes:
        put = {"type": "kv.put", "key": node.name, "value": 1}
        (entry_id,) = workload.write_operations(node, [put])
        query = f"operations/{entry_id}?wait=confirmed&timeout_ms={TIMEOUT_SECONDS * 500}"
        assert node.fetch_json(query).get("status") == "confirmed", node.fetch_json("status")


def check_backup(device: Node, program: list[str], expected_stock: object) -> None:
    """Imports the old hub's bundle into the wiped `device`, which is offline."""
    device.stop_process()
    shutil.rmtree(device.root / device.name / "data")
    device.program = program
    device.start_process()
    device.run_command("bundle", "import", "hub.bundle")
    wait_until("the backup's stock is restored", lambda: read_stock(device) == expected_stock)


def check_loaded_upgrade(nodes: list[Node], program: list[str]) -> None:
    hubs, (camp, *truck, spare) = nodes[:HUB_COUNT], nodes[HUB_COUNT:]
    online_nodes, workload = [*hubs, camp], Workload()
    form_cluster(nodes)
    write_until_snapshot(workload, hubs[0])
    is_compatible = is_link_compatible(camp.program)
    shares = grant_shares(workload, hubs[0], [camp, *truck]) if is_compatible else {}
    create_conflicts(workload, hubs[0], [camp, *truck])
    set_connectivity(camp, is_online=True)
    set_connectivity(spare, is_online=False)
    wait_for_equal_views(online_nodes)
    old_conflict_ids = {conflict["id"] for conflict in iterate_items(hubs[0], "conflicts?")}
    assert len(old_conflict_ids) == len(SUMMED_ITEMS)
    workload.record_confirmed_entries(iterate_items(hubs[0], "history?"))
    hubs[0].run_command("bundle", "export", "hub.bundle")
    backup_stock = read_stock(hubs[0])
    truck_lengths = [device.fetch_json("status")["confirmed_length"] for device in truck]

    workload.start_clients([*online_nodes, *truck])
    try:
        issue_ids = spend_shares(workload, [camp, *truck], shares)
        for node in online_nodes:
            time.sleep(3)
            upgrade_node(node, program, signal.SIGKILL)
            wait_for_confirmation(workload, online_nodes if is_compatible else [])
        time.sleep(3)
        hubs[0].run_command("rules", "upgrade")
        write_until_snapshot(workload, hubs[1])
        issue_ids += spend_shares(workload, [camp, *truck], shares)
        time.sleep(3)
    finally:
        workload.stop_clients()
    assert [device.fetch_json("status")["confirmed_length"] for device in truck] == truck_lengths
    print("  the hubs, a camp and the rules are upgraded under load", flush=True)

    truck[1].run_command("bundle", "export", "truck.bundle")
    hubs[2].run_command("bundle", "import", "truck.bundle")
    for device in truck:
        upgrade_node(device, program, signal.SIGKILL)
        workload.check_retry(device)
        issue_ids += spend_shares(workload, [device], shares)
        if shares:
            check_share_limit(workload, device, shares)
        set_connectivity(device, is_online=True)
    wait_for_equal_views([*online_nodes, *truck])
    workload.check_history(hubs[0])
    versions = {node.fetch_json("status")["rules_version"] for node in [*online_nodes, *truck]}
    assert versions == {RULES_VERSION}, versions
    if shares:
        check_spent_shares(workload, hubs[0], issue_ids)
    print(f"  each of {len(workload.saved_operations)} saved writes is confirmed once", flush=True)

    conflicts = list(iterate_items(hubs[0], "conflicts?"))
    assert old_conflict_ids <= {conflict["id"] for conflict in conflicts}
    corrections = [{"type": "conflict.correct", "id": conflict["id"]} for conflict in conflicts]
    assert workload.write_operations(camp, corrections)
    check_backup(spare, program, backup_stock)
    set_connectivity(spare, is_online=True)
    wait_for_equal_views(nodes)
    for hub in hubs:
        workload.check_history(hub)
    print(f"  {len(conflicts)} conflicts are corrected, and the old backup restores", flush=True)


def run_cluster(
    check: Callable[[list[Node], list[str]], None],
    device_count: int,
    old_program: list[str],
    program: list[str],
) -> None:
    with tempfile.TemporaryDirectory() as directory:
        root = Path(directory)
        (root / "runtime").mkdir(mode=0o700)
        nodes = [Node(root, index, old_program) for index in range(HUB_COUNT + device_count)]
        try:
            check(nodes, program)
        except Exception:
            for path in sorted(root.glob("*.log")):
                print(f"{path.name}:", *path.read_text().splitlines()[-15:], sep="\n")
            raise
        finally:
            for node in nodes:
                node.stop_process()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=os.path.abspath, help="the kumo to upgrade to")
    parser.add_argument("old_programs", type=os.path.abspath, nargs="+", help="released programs")
    arguments = parser.parse_args()
    for old_program in arguments.old_programs:
        print(f"from {old_program}:", flush=True)
        if not is_link_compatible([old_program]):
            run_cluster(check_idle_upgrade, 2, [old_program], [arguments.program])
        run_cluster(check_loaded_upgrade, 4, [old_program], [arguments.program])


if __name__ == "__main__":
    main()
