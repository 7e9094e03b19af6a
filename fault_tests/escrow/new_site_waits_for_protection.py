"""Escrow: only a site that already has an item waits for the acknowledgements of its protection.

150 camps have insulin when it becomes protected, and an unlimited laptop is offline. `north` has never had insulin, and
gets its first delivery afterwards. Its tablet must get a share. With --control, only one camp has insulin.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import PLANNING_SECONDS, poll_until


def run_test(fleet):
    tablet, laptop = fleet.add_device("tablet", ["north"]), fleet.add_device("laptop")
    for index in range(1 if IS_CONTROL else 150):
        fleet.hub.write_operation(build_stock("receive", f"camp-{index}", "insulin", 100))
    fleet.connect(tablet, laptop, idle_seconds=0)
    fleet.disconnect(laptop)
    fleet.hub.write_confirmed(build_protection("insulin"))
    fleet.hub.write_confirmed(build_stock("receive", "north", "insulin", 100))
    fleet.connect(tablet, idle_seconds=PLANNING_SECONDS)
    poll_until(lambda: tablet.get_reserved_quantities("confirmed"), 20)
    check_condition(tablet.try_operation(build_stock("issue", "north", "insulin", 1)), "the tablet issues 1 unit")


run_fleet_scenario(run_test)
