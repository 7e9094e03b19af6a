"""A hold acts on each spelling of its lot as on the exact name, also for protected stock.

The lot `ab1` is held as `AB-1`. A tablet can then issue more than its share of the next lot with `first_expiring`, and
dispose of the held row. With --control, the hold names `ab1`.
"""

from fault_tests.harness.escrow import start_site_tablets
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition, require_setup
from fault_tests.harness.waiting import PLANNING_SECONDS


def run_test(fleet):
    hub, tablets = fleet.hub, start_site_tablets(fleet)
    hub.confirm_operations(*(build_stock("receive", "north", "insulin", 60, lot=lot) for lot in ("ab1", "cd2")))
    fleet.connect(*tablets, idle_seconds=PLANNING_SECONDS)
    hub.write_confirmed(
        {"type": "lot.hold", "hold": "recall", "item": "insulin", "lot": "ab1" if IS_CONTROL else "AB-1"}
    )
    fleet.connect(*tablets, idle_seconds=PLANNING_SECONDS)
    require_setup(tablets[1].get_stock_row("north", "insulin", "ab1").get("held"), "the row of `ab1` is not held")
    for operation in (
        build_stock("issue", "north", "insulin", 50, first_expiring=True),
        build_stock("adjust", "north", "insulin", -60, lot="ab1"),
    ):
        status, body = tablets[1].send_operation(operation)
        check_condition(status == 200, f"{operation} is accepted: {body}")


run_fleet_scenario(run_test)
