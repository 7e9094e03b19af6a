"""An escrow owner on release 0.4.0 can issue the first delivery of an item that an upgraded hub has protected before it.

It waits for an offline laptop that never had the item. With --control, the hub runs 0.4.0 too. It needs KUMO_BINARY_98B94B5D.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import PLANNING_SECONDS


def run_test(fleet):
    tablet = fleet.add_device("tablet", ["north"], serve_arguments=["--site", "north"])
    fleet.add_device("laptop", stays_connected=False)
    fleet.hub.write_confirmed({"type": "site.set", "site": "north", "escrow_owner": "tablet"})
    fleet.hub.write_confirmed(build_protection("insulin"))
    fleet.connect(tablet, idle_seconds=PLANNING_SECONDS)
    tablet.write_confirmed(build_stock("receive", "north", "insulin", 100))
    fleet.connect(tablet, idle_seconds=PLANNING_SECONDS)
    status, body = tablet.send_operation(build_stock("issue", "north", "insulin", 10))
    check_condition(status == 200, f"the owner issues 10 of 100 units: {body}")


run_fleet_scenario(
    run_test, OLD_BINARIES["0.4.0"] if IS_CONTROL else BINARY, OLD_BINARIES["0.4.0"], ["--rules-version", "6"]
)
