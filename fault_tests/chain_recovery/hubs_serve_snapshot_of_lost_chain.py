"""BR2, G9, O20, O22: a device that only talks to a hub must get that hub's confirmed order.

All hubs are restored from a backup and confirm a write. A tablet of the lost chain has installed a snapshot, so it
lacks the checkpoint at which the chains differ.
Trigger: that tablet connects to one hub for a few seconds. Afterwards another device, which has been off since before
the backup, synchronizes with that hub.
Control: the tablet of the lost chain stays off.
"""

import time

from fault_tests.harness.aging import wait_for_snapshot, write_filler_entries
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_device, start_hubs
from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hubs, restore_hubs
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.waiting import CONNECTION_ERRORS, poll_until


def check_returning_device(root):
    hubs = start_hubs(root, 3)
    hub = hubs[0]
    tablet, returning = (start_device(root, name, hubs).stop_process() for name in ("tablet", "returning"))
    change_stock(hub, "stock.receive", 100)
    write_filler_entries(hub, 70_000, key_count=1000)
    wait_for_snapshot(hubs, 65_536)
    back_up_hubs(hubs)
    for _ in range(40):
        hub.put_value("lost", wait="confirmed", timeout_ms=40000)
    write_filler_entries(hub, 70_000, key_count=1000)
    wait_for_snapshot(hubs, 131_072)
    wait_until_synchronized([hub, tablet.start_process().wait_until_ready()])
    tablet.stop_process()

    restore_hubs(hubs)
    receipt = change_stock(hub, "stock.issue", 100)
    if not IS_CONTROL:
        tablet.start_process(peers=[hub])
        time.sleep(5)
        tablet.stop_process()
    for _ in range(80):
        hub.put_value("chosen", wait="confirmed", timeout_ms=40000)
    time.sleep(3)
    violations = []
    for status in map(Node.get_status, hubs):
        log_step(
            status["name"], {field: status[field] for field in ("confirmed_length", "snapshot_length", "problems")}
        )
    returning.start_process(peers=[hub])
    if not poll_until(
        lambda: (
            returning.get_body("/v1/digest?view=confirmed").get("order_hash")
            == hub.get_json("/v1/digest?view=confirmed")["order_hash"]
        ),
        20,
        ignore=CONNECTION_ERRORS,
    ):
        violations.append(
            f"confirmed stock is {returning.sum_stock('confirmed')} on the returning device and {hub.sum_stock('confirmed')} on "
            f"its hub; receipt of the confirmed issue: {returning.find_receipt(receipt['id'])}; {returning.describe_status()}"
        )
    exit_code, output = returning.stop_process().capture_command(
        "recover", "follow", "--peer", hub.address, "--yes", check=False
    )
    if exit_code:
        violations.append(f"recover follow exited with {exit_code}: {output}")
    return violations


run_scenario(check_returning_device)
