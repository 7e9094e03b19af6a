"""After a wipe, a row equals its shelf or is flagged, however the shortage of a lost issue was counted.

Each item has another history of counts under rules 6. With --control, no clean count follows the one with the shortage.
"""

import shutil
import signal

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.clocks import HOUR_SECONDS
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import RECONCILE_SECONDS, wait_until

ITEMS = "plain", "rejected-count", "reversed-order", "missed-issue", "late-issue", "reversal", "empty"


def run_test(fleet):
    hub = fleet.hub
    tablet, other = (fleet.add_device(name, ["north"]) for name in ("tablet", "other"))
    for item in ITEMS:
        hub.write_confirmed(build_stock("receive", "north", item, 100))
    shelves = dict.fromkeys(ITEMS, 95)
    fleet.connect(tablet, other)
    fleet.disconnect(tablet, other)
    write = lambda node, kind, item, quantity, **fields: node.write_operation(
        build_stock(kind, "north", item, quantity, **fields)
    )
    hub.write_count("north", "rejected-count", 100)
    other.write_count("north", "reversed-order", 100)
    write(hub, "issue", "missed-issue", 20)
    mistake = write(hub, "issue", "reversal", 5)
    fleet.advance_time(HOUR_SECONDS)
    requests = [
        ("POST", "/v1/operations", build_stock("issue", "north", item, 5), {"Idempotency-Key": item}) for item in ITEMS
    ]
    for request in requests:
        tablet.call_api(*request)
    tablet.stop_process(signal.SIGKILL)
    shutil.rmtree(tablet.directory / "data")
    fleet.advance_time(HOUR_SECONDS)
    shelves |= {"missed-issue": 75, "late-issue": 75}
    for item in ITEMS:
        node = other if item in ("rejected-count", "missed-issue") else hub
        node.write_count("north", item, shelves[item])
    fleet.advance_time(HOUR_SECONDS)
    write(hub, "issue", "late-issue", 20, before_count=["north"])
    hub.write_operation({"type": "entry.reverse", "id": mistake["id"]})
    write(hub, "issue", "empty", 95)
    shelves["empty"] = 0
    fleet.connect(other, idle_seconds=RECONCILE_SECONDS)
    for _ in range(0 if IS_CONTROL else 2):
        fleet.advance_time(HOUR_SECONDS)
        for item in ITEMS:
            hub.write_count("north", item, shelves[item])
    fleet.advance_time(HOUR_SECONDS)
    write(hub, "receive", "empty", 50)
    shelves["empty"] = 50
    tablet.start_process()
    fleet.connect(tablet, other)
    wait_until(lambda: tablet.get_json("/v1/status")["state"] == "ready", "the state `ready`", 90)
    fleet.advance_time(HOUR_SECONDS)
    for request in requests:
        tablet.call_api(*request)
    fleet.connect(tablet, other, idle_seconds=RECONCILE_SECONDS)
    for item in ITEMS:
        row = hub.get_stock_row("north", item)
        check_condition(
            row["quantity"] == shelves[item] or row.get("needs_recount"), f"the shelf has {shelves[item]}: {row}"
        )


run_clock_scenario(run_test)
