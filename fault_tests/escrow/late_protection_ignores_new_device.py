"""Escrow: nobody spends newly protected stock until each device that gets shares at its site has acknowledged that.

An admin's laptop protects an item offline. Before that entry reaches the hub, tablet-1 is enrolled, synchronizes and
disconnects. With --control, tablet-1 is enrolled before the laptop disconnects.
"""

from fault_tests.harness.escrow import check_issued_total
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import PLANNING_SECONDS


def run_test(fleet):
    laptop, tablet = fleet.add_device("laptop", roles=("writer", "admin")), fleet.add_device("tablet-2", ["north"])
    fleet.hub.write_confirmed(build_stock("receive", "north", "insulin", 100))
    if IS_CONTROL:
        offline_tablet = fleet.add_device("tablet-1", ["north"])
    fleet.connect(laptop, idle_seconds=0)
    fleet.disconnect(laptop)
    laptop.write_operation(build_protection("insulin"))
    if not IS_CONTROL:
        offline_tablet = fleet.add_device("tablet-1", ["north"])
    fleet.disconnect(offline_tablet)
    fleet.connect(laptop, tablet, idle_seconds=PLANNING_SECONDS)
    print(fleet.hub.get_reserved_quantities())
    check_issued_total(fleet, 0, [offline_tablet, tablet])


run_fleet_scenario(run_test)
