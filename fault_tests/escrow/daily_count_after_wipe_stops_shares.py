"""A count that has seen every movement clears a row's flag, and holders then spend their shares (docs/ledger.md).

A tablet is wiped with no unsent write. Its protected row is then counted daily, without a variance. On every second day,
the tablet's first issue under a new client key flags the row, which stops every holder until the next count.
With --control, the tablet keeps its disk.
"""

import shutil

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.clocks import HOUR_SECONDS
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import RECONCILE_SECONDS, poll_until


def run_test(fleet):
    hub, tablets = fleet.hub, [fleet.add_device(name, ["north"]) for name in ("tablet", "other")]
    (tablet, other), shelf_quantity, stopped_days = tablets, 1000, []
    for operation in (build_protection("insulin"), build_stock("receive", "north", "insulin", shelf_quantity)):
        hub.write_confirmed(operation)
        fleet.connect(*tablets)
    tablet.stop_process()
    if not IS_CONTROL:
        shutil.rmtree(tablet.directory / "data")
    tablet.start_process()
    # The first count must follow the recount request of the wiped tablet.
    poll_until(lambda: hub.get_stock_row("north", "insulin").get("needs_recount"), 20)
    fleet.connect(*tablets)
    issue = build_stock("issue", "north", "insulin", 5, completed=True)
    for day in range(1, 6):
        other.write_count("north", "insulin", shelf_quantity)
        fleet.connect(*tablets, idle_seconds=5)
        fleet.advance_time(HOUR_SECONDS)
        tablet.call_api("POST", "/v1/operations", issue, {"Idempotency-Key": f"day-{day}"})
        fleet.connect(*tablets, idle_seconds=RECONCILE_SECONDS)
        is_issued = other.try_operation(issue) is not None
        shelf_quantity -= 5 + 5 * is_issued
        stopped_days += [] if is_issued else [day]
        fleet.advance_time(23 * HOUR_SECONDS)
    # One recount may be needed to rule out a lost attempt.
    check_condition(len(stopped_days) <= 1, f"the other tablet could not issue on the days {stopped_days}")


run_clock_scenario(run_test)
