"""L7: a receipt is concurrent with a correction that records a shortfall, and is ordered first. The row gets no `needs_recount`.

`--control` merges the same entries in the other order, which gives 100 and the flag.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub, camp, truck = fleet.hub, fleet.add_offline_device("camp"), fleet.add_offline_device("truck")
    hub.write_operation(build_stock("receive", "camp", "rice", 40))
    fleet.synchronize(camp)
    # The camp had a second pallet that the books lacked, and both were issued.
    hub.write_operation(build_stock("issue", "camp", "rice", 40))
    conflict = camp.write_operation(build_stock("issue", "camp", "rice", 40))
    fleet.synchronize(camp, truck)
    print("preview:", camp.list_items("/v1/conflict-groups")[0]["changes"])
    camp.run_command("conflicts", "correct", conflict["id"])
    truck.write_operation(build_stock("receive", "camp", "rice", 100))
    fleet.synchronize(*([camp, truck] if IS_CONTROL else [truck, camp]))
    fleet.check_stock("camp", "rice", 100)


run_fleet_scenario(run_test)
