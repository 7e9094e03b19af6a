"""Idempotency: a backlog with issued keys that were each used once is applied, however late it merges.

Under rules 5, a tablet uses a key that it had issued before the restart for its upgrade. After the raise, it claims a task and
receives goods offline under new issued keys, and returns two periods later. With --control, the late use follows the raise.
"""

from fault_tests.harness.aging import advance_short_periods
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.upgrades import upgrade_node
from fault_tests.harness.waiting import wait_until


def issue_key(node, operation):
    return {"Idempotency-Key": node.call_api("POST", "/v1/idempotency-keys", operation)["key"]}


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet", binary=OLD_BINARIES["0.3.0"])
    operation = {"type": "task.create", "task": "unload", "site": "north", "title": "Unload"}
    headers = issue_key(tablet, operation)
    upgrade_node(hub)
    upgrade_node(tablet)
    if not IS_CONTROL:
        tablet.call_api("POST", "/v1/operations?wait=confirmed", operation, headers)
    wait_until(lambda: hub.run_command("rules", "upgrade", check=False).returncode == 0, "the raise")
    fleet.connect(tablet, idle_seconds=0)
    if IS_CONTROL:
        tablet.call_api("POST", "/v1/operations?wait=confirmed", operation, headers)
    upgrade_node(tablet)
    fleet.connect(tablet, idle_seconds=0)
    fleet.disconnect(tablet)
    receipts = [
        tablet.call_api("POST", "/v1/operations", operation, issue_key(tablet, operation))
        for operation in ({"type": "task.claim", "task": "unload"}, build_stock("receive", "north", "rice", 5))
    ]
    advance_short_periods(hub, 2)
    fleet.connect(tablet, idle_seconds=0)
    print(hub.get_stock_row("north", "rice"))
    receipt = hub.get_receipt(receipts[0])
    check_condition(receipt["outcome"] == "applied", f"the only claim of the task has {receipt}")


run_fleet_scenario(run_test, OLD_BINARIES["0.3.0"])
