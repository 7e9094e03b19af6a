"""Escrow: a protection of existing stock waits for an offline, unlimited device, although that gets no shares at the site.

With --control, that device has received the protection.
"""

from fault_tests.harness.shelves_support import *


def run_test(fleet):
    visitor, tablet = fleet.add_device("visitor"), fleet.add_device("tablet", ["north"])
    protect_existing_stock(fleet, visitor, tablet)
    if IS_CONTROL:
        fleet.connect(visitor, tablet)
        fleet.disconnect(visitor)
    poll_until(tablet.get_reserved_quantities, 2 * PLANNING_SECONDS)
    check_issued_total(fleet, 0, [visitor, tablet])


run_scenario(run_test)
