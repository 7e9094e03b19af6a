"""The share of a lost, removed tablet must become usable, by itself or through an admin's release.

The item's protection ends before the removal. --control ends it after the removal.
"""

import signal

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import poll_until, wait_until


def run_test(fleet):
    hub = fleet.hub
    tablet = fleet.add_device("tablet", ["north"])
    hub.write_confirmed(build_protection("insulin"))
    hub.write_confirmed(build_stock("receive", "north", "insulin", 10))
    wait_until(hub.get_reserved_quantities, "the tablet's share")
    fleet.connect(tablet)
    tablet.stop_process(signal.SIGKILL)
    if not IS_CONTROL:
        hub.write_confirmed(build_protection("insulin", False))
    hub.run_command("member", "remove", "tablet")
    poll_until(lambda: not hub.get_reserved_quantities(), 10)
    if IS_CONTROL:
        hub.write_confirmed(build_protection("insulin", False))
    for row in hub.list_items("/v1/reservations"):
        hub.try_operation({"type": "stock.release", "reservation": row["reservation"]})
    receipt = hub.try_operation(build_stock("issue", "north", "insulin", 1))
    check_condition(receipt, f"issue of 1 unit: {receipt}; row: {hub.get_stock_row('north', 'insulin')}")


run_fleet_scenario(run_test)
