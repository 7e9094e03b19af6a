"""Devices of release 0.3.0 stay too old while the fleet writes several snapshots and periods, and are then upgraded offline.

Each device must then write offline, keep its receipts and idempotency keys, and converge.
`--control` upgrades the devices before the raise. Exit codes: 0 if all holds, 1 on a violation, 2 for a setup error.
"""

import os
import time

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.upgrades import upgrade_node
from fault_tests.harness.waiting import RequestError, poll_until


def write_keyed(node, key):
    try:
        return node.call_api(
            "POST", "/v1/operations?timeout_ms=20000", build_stock("receive", "north", key, 1), {"Idempotency-Key": key}
        )
    except RequestError as error:
        return {"error": str(error)}


def write_load(hub, count):
    for start in range(0, count, 10000):
        hub.write_operations(
            [{"type": "kv.put", "key": f"k{index % 50}", "value": os.urandom(8).hex()} for index in range(10000)]
        )
        hub.wait_for_confirmation()


def print_status(node):
    status = node.get_json("/v1/status")
    fields = ("state", "rules_version", "length", "confirmed_length", "checkpoint_count", "snapshot_jumps", "problems")
    print(node.name, {field: status.get(field) for field in fields}, flush=True)


def run_fleet(fleet):
    hub, create_node = fleet.hub, fleet.create_node
    fleet.create_node = lambda name, _=None: create_node(
        name, BINARY if IS_CONTROL or name.startswith("new") else OLD_BINARIES["0.3.0"]
    )
    online, truck, late_truck = map(fleet.add_device, ("online", "truck", "late-truck"))
    upgrade_node(hub)
    followers = [fleet.add_device(f"new-behind-{relay.name}", relay=relay) for relay in (online, truck)]
    devices = [online, truck, late_truck, *followers]
    receipts = {(node, f"{node.name}-1"): write_keyed(node, f"{node.name}-1") for node in devices}
    fleet.connect(*devices)
    fleet.disconnect(truck, late_truck)
    receipts |= {(node, f"{node.name}-2"): write_keyed(node, f"{node.name}-2") for node in devices}
    hub.run_command("rules", "upgrade")
    hub.call_api("PUT", "/v1/periods", {"period_entries": 50000})
    write_load(hub, 140000)
    receipts |= {(node, f"{node.name}-3"): write_keyed(node, f"{node.name}-3") for node in devices}
    truck.proxy.is_open = True
    time.sleep(10)
    write_load(hub, 200000)
    late_truck.proxy.is_open = True
    time.sleep(20)
    for node in (hub, *devices):
        print_status(node)
    for node in followers:
        is_equal = poll_until(lambda node=node: node.get_json("/v1/digest") == hub.get_json("/v1/digest"), 60)
        check_condition(is_equal, f"{node.name} follows the hub through its old relay")
    receipts = {key: receipt for key, receipt in receipts.items() if "id" in receipt}
    for (node, key), receipt in receipts.items():
        check_condition(hub.get_stock_row("north", key)["quantity"] == 1, f"the hub has {key}")
    fleet.disconnect(*devices)
    for node in devices[:3]:
        upgrade_node(node)
        receipt = write_keyed(node, f"{node.name}-4")
        check_condition("id" in receipt, f"{node.name} writes offline after its upgrade: {receipt}")
        print_status(node)
    for (node, key), receipt in receipts.items():
        print("offline retry", key, write_keyed(node, key))
    fleet.connect(*devices)
    for (node, key), receipt in receipts.items():
        retry = write_keyed(node, key)
        check_condition(retry.get("id") == receipt["id"], f"the retry of {key} returns its receipt: {retry}")
        check_condition(hub.get_stock_row("north", key)["quantity"] == 1, f"{key} counts once")
    for node in (hub, *devices):
        print_status(node)


run_fleet_scenario(run_fleet, OLD_BINARIES["0.3.0"])
