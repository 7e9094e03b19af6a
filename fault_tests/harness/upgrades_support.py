"""Adds upgrades, waivers and short periods to the fleet of `rights_support`."""

import os
import re

from fault_tests.harness.rights_support import *

OLD_BINARY = os.environ.get("KUMO_BINARY_2DEE6307")
DAMAGED_VALUE = "3f9a1c77e0b54d2286aa41c9d7e3b05f"
ACKNOWLEDGMENT = {"type": "loss.acknowledge", "site": "north", "item": "rice", "quantity": 5}
# Automatic writes are planned once per second.
PLANNING_SECONDS = 4


def upgrade_node(node):
    node.stop_process()
    node.binary = BINARY
    node.start_process()


def add_old_device(fleet, *arguments, **options):
    create_node = fleet.create_node
    fleet.create_node = lambda name: create_node(name, OLD_BINARY)
    device = fleet.add_device(*arguments, **options)
    fleet.create_node = create_node
    return device


def put_value(node, value):
    return node.write_operation({"type": "kv.put", "key": "note", "value": value})


def waive_damaged_write(fleet, device, later_operation):
    """Damages both copies of an offline write of `device` that `later_operation` follows, and runs the advised waiver."""
    fleet.disconnect(device)
    put_value(device, "first")
    put_value(device, DAMAGED_VALUE)
    receipt = device.write_operation(later_operation)
    device.stop_process()
    for path in [*(device.directory / "data/wal").iterdir(), device.directory / "data/integrity/synced-end"]:
        for match in re.finditer(DAMAGED_VALUE.encode(), path.read_bytes()):
            with open(path, "r+b") as file:
                file.seek(match.start())
                file.write(b"\0")
    device.proxy.is_open = True
    device.start_process()
    command = wait_until(
        lambda: re.search(r"kumo (log waive \w+ --keep [-,0-9]+)", " ".join(device.get_json("/v1/status")["problems"])),
        "the advice to waive",
    )
    wait_until(lambda: fleet.hub.run_command(*command[1].split(), check=False).returncode == 0, "the waiver")
    wait_until(lambda: fleet.hub.get_receipt(receipt)["status"] == "confirmed", "the later write")
    device.run_command("storage", "acknowledge-loss")
    fleet.connect(device, idle_seconds=0)


def advance_periods(hub, count):
    """Shortens the periods to 200 entries, and writes values until `count` more have started."""
    if hub.get_json("/v1/periods")["period_entries"] != 200:
        hub.send_request("PUT", "/v1/periods", {"period_entries": 200})
    last_period = hub.get_json("/v1/periods")["period"] + count
    while hub.get_json("/v1/periods")["period"] < last_period:
        hub.write_lines([{"type": "kv.put", "key": "filler", "value": index} for index in range(100)])
        hub.wait_for_confirmation()


def advance_clocks(nodes, seconds):
    for node in nodes:
        node.send_request("PUT", "/v1/clock", {"advance_seconds": seconds})


def book_loss(hub, quantity):
    route = {"shipment": hub.send_request("POST", "/v1/shipment-codes")["shipment"], "from": "depot", "to": "north"}
    hub.write_confirmed({"type": "shipment.dispatch", **route, "lines": [{"item": "rice", "quantity": 20}]})
    line = {"item": "rice", "expected": 20, "quantity": 20 - quantity}
    return hub.write_confirmed({"type": "shipment.receive", **route, "site": "north", "lines": [line]})
