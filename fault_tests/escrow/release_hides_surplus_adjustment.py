"""L25: a correction batch adjusts by what a reservation withholds, and the reservation is concurrently released.
The adjustment is added although nothing is lacking, and the row gets no `needs_recount`. `--control` leaves out the release.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_batch, build_stock
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_offline_device("tablet")
    hub.write_operation(build_stock("receive", "depot", "rice", 100))
    fleet.synchronize(tablet)
    hub.write_operation(build_stock("reserve", "depot", "rice", 90, reservation="R1"))
    conflict = tablet.write_operation(build_stock("issue", "depot", "rice", 40))
    fleet.synchronize(tablet)
    tablet.write_operation(
        build_batch(
            {"type": "conflict.resolve", "id": conflict["id"]},
            build_stock("adjust", "depot", "rice", 30),
            build_stock("issue", "depot", "rice", 40),
        )
    )
    if not IS_CONTROL:
        hub.write_operation({"type": "stock.release", "reservation": "R1"})
    fleet.synchronize(tablet)
    fleet.check_stock("depot", "rice", 60)


run_fleet_scenario(run_test)
