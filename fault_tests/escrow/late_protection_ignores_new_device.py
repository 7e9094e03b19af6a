"""Escrow: nobody spends newly protected stock until each device that gets shares at its site has acknowledged that.

An admin's laptop protects an item offline. Before that entry reaches the hub, tablet-1 is enrolled, synchronizes and
disconnects. With --control, tablet-1 is enrolled before the laptop disconnects.
"""

from fault_tests.harness.shelves_support import *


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


run_scenario(run_test)
