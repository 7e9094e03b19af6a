"""L6, L23: a count is concurrent with a rejected move, and gets no `needs_recount`. The move's correction then skips the row.

The count compares a revision number, which depends on the order: the counting device's correction batch added 2,
and the concurrent `conflict.correct` that replaces it adds 1. `--control` leaves out that `conflict.correct`.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_batch, build_stock, build_transfer
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub, camp, truck = fleet.hub, fleet.add_offline_device("camp"), fleet.add_offline_device("truck")
    hub.write_operation(build_stock("receive", "camp", "rice", 40))
    hub.write_operation(build_stock("receive", "depot", "rice", 100))
    fleet.synchronize(camp, truck)
    hub.write_operation(build_stock("issue", "camp", "rice", 40))
    hub.write_operation(build_stock("reserve", "depot", "rice", 50, reservation="R1"))
    conflict = camp.write_operation(build_stock("issue", "camp", "rice", 40))
    fleet.synchronize(camp)

    camp.write_operation(
        build_batch(
            {"type": "conflict.resolve", "id": conflict["id"]},
            build_stock("adjust", "camp", "rice", 40),
            build_stock("issue", "camp", "rice", 40),
        )
    )
    if not IS_CONTROL:
        hub.correct_groups()
    camp.write_operation(build_stock("count", "camp", "rice", 0))
    # After the count, the truck delivers 60. It has not seen the reservation, so its move becomes a conflict.
    truck.write_operation(build_transfer("stock.move", "depot", "camp", "rice", 60))
    fleet.synchronize(truck, camp)
    print("corrected groups:", [(group["cause"]["goods"], group["changes"]) for group in hub.correct_groups()])
    fleet.check_stock("depot", "rice", 40)
    fleet.check_stock("camp", "rice", 60)


run_fleet_scenario(run_test)
