"""Escrow: a protection of existing stock waits for an offline, unlimited device, although that gets no shares at the site.

With --control, that device has received the protection.
"""

from fault_tests.harness.escrow import check_issued_total, protect_existing_stock
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import PLANNING_SECONDS, poll_until


def run_test(fleet):
    visitor, tablet = fleet.add_device("visitor"), fleet.add_device("tablet", ["north"])
    protect_existing_stock(fleet, visitor, tablet)
    if IS_CONTROL:
        fleet.connect(visitor, tablet)
        fleet.disconnect(visitor)
    poll_until(tablet.get_reserved_quantities, 2 * PLANNING_SECONDS)
    check_issued_total(fleet, 0, [visitor, tablet])


run_fleet_scenario(run_test)
