"""A report for today has the issues of today, with any wall clock.

One hub of three is 400 days ahead while it issues 30, and is connected to the others. `--control` leaves its clock right.
"""

from fault_tests.harness.reports_support import *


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
    issued_quantity = sum(row["issued"] for row in hub.list_items("reports/period", site="north", **period))
    fleet.check_condition(issued_quantity == 30, f"today's report has issued={issued_quantity}, expected 30")


run_scenario(run_test)
