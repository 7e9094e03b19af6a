"""A hub's clock decides the day of expiry, once the node has reached one (docs/ledger.md).

The only hub has the right time. One tablet has been 400 days behind since before it joined, and reboots offline. Another
is 400 days ahead, and connected. With --control, the first restarts without a reboot, and the second has the right time.
Only --fast checks the second.
"""

import sys

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.clocks import DAY_SECONDS
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.stock import receive_lot


def run_test(fleet):
    receive_lot(fleet, "expired", -30)
    receive_lot(fleet, "usable", 300)
    fleet.initial_clock_errors = {"slow": -400 * DAY_SECONDS, "fast": 0 if IS_CONTROL else 400 * DAY_SECONDS}
    slow, fast = fleet.add_device("slow"), fleet.add_device("fast")
    fleet.connect(slow, fast, idle_seconds=4)
    issue = build_stock("issue", "north", "insulin", 1, lot="expired")
    if slow.try_operation(issue):
        raise RuntimeError("expected the refusal of the expired lot before the reboot")
    fleet.disconnect(slow)
    slow.restart_process(is_reboot=not IS_CONTROL)
    receipt = slow.try_operation(issue)
    check_condition(not receipt, f"the issue of the expired lot gives {receipt}")
    if "--fast" in sys.argv:
        receipt = fast.try_operation({**issue, "lot": "usable"})
        check_condition(receipt, f"the issue of the usable lot gives {receipt}")


run_clock_scenario(run_test)
