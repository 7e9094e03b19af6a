"""A site's first delivery can be issued by a tablet that reaches the hub.

The hub must not pass the site's escrow to a tablet that was switched off before that delivery.
With --control, both tablets run.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import PLANNING_SECONDS


def run_test(fleet):
    tablets = [fleet.add_device(f"tablet-{index}", serve_arguments=["--site", "north"]) for index in range(2)]
    fleet.hub.write_confirmed(build_protection("insulin"))
    fleet.connect(*tablets, idle_seconds=PLANNING_SECONDS)
    if not IS_CONTROL:
        tablets.pop(0).stop_process()
    tablets[-1].write_confirmed(build_stock("receive", "north", "insulin", 100))
    fleet.connect(*tablets, idle_seconds=2 * PLANNING_SECONDS)
    status, body = tablets[-1].send_operation(build_stock("issue", "north", "insulin", 10))
    check_condition(status == 200, f"the connected tablet issues 10 of 100 units: {body}")


run_fleet_scenario(run_test)
