"""A report for today has the issues of today, with any wall clock.

One hub of three is 400 days ahead while it issues 30, and is connected to the others. `--control` leaves its clock right.
"""

import time

from fault_tests.harness.clocks import DAY_SECONDS, add_hubs, format_time, restart_with_clock_offset
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub = fleet.hub
    _, wrong_hub = add_hubs(fleet, 3)
    hub.write_confirmed(build_stock("receive", "north", "rice", 100))
    restart_with_clock_offset(wrong_hub, 0 if IS_CONTROL else 400 * DAY_SECONDS)
    wait_until(lambda: wrong_hub.get_json("/v1/status")["quorum"], "a quorum on the restarted hub")
    wait_until(lambda: wrong_hub.get_stock_row("north", "rice")["quantity"] == 100, "the receipt on that hub")
    wrong_hub.write_confirmed(build_stock("issue", "north", "rice", 30))
    wait_until(lambda: hub.get_stock_row("north", "rice", view="confirmed")["quantity"] == 70, "the confirmed issue")
    period = {"from": format_time(time.time() - DAY_SECONDS), "to": format_time(time.time() + DAY_SECONDS)}
    issued_quantity = sum(row["issued"] for row in hub.list_items("/v1/reports/period", site="north", **period))
    check_condition(issued_quantity == 30, f"today's report has issued={issued_quantity}, expected 30")


run_fleet_scenario(run_test)
