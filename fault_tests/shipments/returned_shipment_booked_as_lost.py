"""L7: a truck returns with its load. The depot cancels the handoff, and the camp concurrently records that 0 arrived.
In both orders the correction books the load as lost, and the depot's row gets no `needs_recount`.

`--control` leaves out the camp's acceptance.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock, build_transfer
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub, depot, camp = fleet.hub, fleet.add_offline_device("depot"), fleet.add_offline_device("camp")
    for item, merge_order in [("rice", [depot, camp]), ("nets", [camp, depot])]:
        hub.write_operation(build_stock("receive", "depot", item, 100))
        hub.write_operation(build_transfer("handoff.offer", "depot", "camp", item, 40, handoff=f"WB-{item}"))
        fleet.synchronize(depot, camp)
        depot.write_operation({"type": "handoff.cancel", "handoff": f"WB-{item}"})
        if not IS_CONTROL:
            camp.write_operation({"type": "handoff.accept", "handoff": f"WB-{item}", "quantity": 0})
        fleet.synchronize(*merge_order)
        print(
            "corrected groups:",
            [(group["cause"]["operation"]["type"], group["changes"]) for group in hub.correct_groups()],
        )
        fleet.check_stock("depot", item, 100)
    print("losses (expected none):", hub.list_items("/v1/losses", view="confirmed"))


run_fleet_scenario(run_test)
