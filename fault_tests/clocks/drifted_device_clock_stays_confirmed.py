"""Stock: a row equals its shelf or has a flag, whatever the clocks show.

Two tablets of one camp reach no hub for 30 days, and the clock of one loses 100 parts per million: 259 s. It counts 70 of 100,
because 30 have just been issued. The other records those as two issues 9 minutes later. With --control, the clock is wrong by as
much from the start.
"""

import time

from fault_tests.harness.clocks import advance_clocks
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import PLANNING_SECONDS, wait_until

ABSENCE_SECONDS, LOST_SECONDS = 30 * 86400, 259


def run_test(fleet):
    hub = fleet.hub
    relay = fleet.add_device("tablet-1")
    slow_tablet = fleet.add_device("tablet-2", relay=relay)
    if IS_CONTROL:
        slow_tablet.stop_process()
        slow_tablet.start_process(f"--clock-offset-seconds=-{LOST_SECONDS}")
    hub.write_confirmed(build_stock("receive", "north", "rice", 100))
    fleet.connect(relay, slow_tablet, idle_seconds=PLANNING_SECONDS)
    fleet.disconnect(relay)
    time.sleep(3)
    advance_clocks([hub, relay], ABSENCE_SECONDS)
    advance_clocks([slow_tablet], ABSENCE_SECONDS - (0 if IS_CONTROL else LOST_SECONDS))
    receipt = slow_tablet.write_operation(build_stock("count", "north", "rice", 70))
    wait_until(lambda: relay.get_receipt(receipt), "the count on tablet-1")
    advance_clocks(fleet.nodes, 540)
    for quantity in (20, 10):
        relay.write_operation(build_stock("issue", "north", "rice", quantity))
    fleet.connect(relay, slow_tablet, idle_seconds=12)  # A reconcile starts after 5 s.
    row = hub.get_stock_row("north", "rice")
    check_condition(row["quantity"] == 70 or row.get("needs_recount"), f"the shelf has 70, and the row is {row}")


run_fleet_scenario(run_test)
