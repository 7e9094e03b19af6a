"""L7: an inflow that is concurrent with a shortfall sets no `needs_recount` if it is itself corrected.

The shortfall was a pallet that the books lacked, so cancelling it with a later delivery leaves the row 40 too low.
`--control` leaves the depot enough stock, so that the same delivery is no conflict.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_batch, build_stock, build_transfer
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub, camp, truck = fleet.hub, fleet.add_offline_device("camp"), fleet.add_offline_device("truck")
    hub.write_operations([build_stock("receive", "camp", "rice", 40), build_stock("receive", "depot", "rice", 100)])
    fleet.synchronize(camp, truck)
    hub.write_operation(build_stock("issue", "camp", "rice", 40))
    hub.write_operation(build_stock("reserve", "depot", "rice", 10 if IS_CONTROL else 50, reservation="R1"))
    conflict = camp.write_operation(build_stock("issue", "camp", "rice", 40))
    fleet.synchronize(camp)
    # This is the example of docs/ledger.md: "pallet was in the annex". The camp now has nothing.
    hub.write_operation(
        build_batch(
            {"type": "conflict.resolve", "id": conflict["id"]},
            build_stock("adjust", "camp", "rice", 40),
            build_stock("issue", "camp", "rice", 40),
        )
    )
    truck.write_operation(build_transfer("stock.move", "depot", "camp", "rice", 60))
    fleet.synchronize(truck)
    print("corrected groups:", [group["changes"] for group in hub.correct_groups()])
    fleet.check_stock("depot", "rice", 40)
    fleet.check_stock("camp", "rice", 60)


run_fleet_scenario(run_test)
