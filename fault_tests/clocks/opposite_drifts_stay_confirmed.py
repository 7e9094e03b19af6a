"""Stock: a row equals its shelf or has a flag, whatever the clocks show.

Two tablets of one camp reach no hub for 6 days. One clock was 25 s slow and loses 190 parts per million, and the other does
the opposite. The slow one counts 70 of 100, because 30 have just been issued. The other records those as two issues
9.5 minutes later. With --control, neither clock drifts.
"""

import time

from fault_tests.harness.clocks import advance_clocks
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import PLANNING_SECONDS, wait_until

ABSENCE_SECONDS, OFFSET_SECONDS, DRIFT_SECONDS = 6 * 86400, 25, 0 if IS_CONTROL else 98


def run_test(fleet):
    hub = fleet.hub
    fast_tablet = fleet.add_device("tablet-1")
    slow_tablet = fleet.add_device("tablet-2", relay=fast_tablet)
    for tablet, offset_seconds in (fast_tablet, OFFSET_SECONDS), (slow_tablet, -OFFSET_SECONDS):
        tablet.stop_process()
        tablet.start_process(f"--clock-offset-seconds={offset_seconds}")
    hub.write_confirmed(build_stock("receive", "north", "rice", 100))
    fleet.connect(fast_tablet, slow_tablet, idle_seconds=PLANNING_SECONDS)
    fleet.disconnect(fast_tablet)
    time.sleep(3)
    for node, drift_seconds in (hub, 0), (fast_tablet, DRIFT_SECONDS), (slow_tablet, -DRIFT_SECONDS):
        advance_clocks([node], ABSENCE_SECONDS + drift_seconds)
    receipt = slow_tablet.write_operation(build_stock("count", "north", "rice", 70))
    wait_until(lambda: fast_tablet.get_receipt(receipt), "the count on tablet-1")
    advance_clocks(fleet.nodes, 570)
    for quantity in (20, 10):
        fast_tablet.write_operation(build_stock("issue", "north", "rice", quantity))
    fleet.connect(fast_tablet, slow_tablet, idle_seconds=12)  # A reconcile starts after 5 s.
    row = hub.get_stock_row("north", "rice")
    check_condition(row["quantity"] == 70 or row.get("needs_recount"), f"the shelf has 70, and the row is {row}")


run_fleet_scenario(run_test)
