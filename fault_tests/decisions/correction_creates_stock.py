"""L7, L22: every receipt and issue is recorded once, and they sum to 30, but the row has 60 with no `needs_recount`.

The correction records a shortfall, and the truck's concurrent receipt is ordered before it.
`--control` merges the truck after the clerk.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub, truck, clerk = fleet.hub, fleet.add_offline_device("truck"), fleet.add_offline_device("clerk")
    hub.write_operation(build_stock("receive", "camp", "rice", 60))
    fleet.synchronize(truck, clerk)
    hub.write_operation(build_stock("issue", "camp", "rice", 30))
    truck.write_operation(build_stock("receive", "camp", "rice", 30))
    conflict = clerk.write_operation(build_stock("issue", "camp", "rice", 60))
    fleet.synchronize(clerk)
    clerk.run_command("conflicts", "correct", conflict["id"])
    clerk.write_operation(build_stock("receive", "camp", "rice", 60))
    hub.write_operation(build_stock("issue", "camp", "rice", 30))
    fleet.synchronize(*([clerk, truck] if IS_CONTROL else [truck, clerk]))
    fleet.check_stock("camp", "rice", 60 - 30 + 30 - 60 + 60 - 30)


run_fleet_scenario(run_test)
