"""Escrow: nobody spends newly protected stock that a device of its site may still issue as unprotected.

An item becomes protected while tablet-1, which gets shares at the site, is offline. It issues all 100 units. An admin then
moves it to another site. With --join, both tablets are unlimited, and the admin adds a third that is limited to the site.
With --control, the admin changes nothing.
"""

import sys

from fault_tests.harness.escrow import check_issued_total, protect_existing_stock
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import PLANNING_SECONDS


def run_test(fleet):
    is_join = "--join" in sys.argv
    sites = None if is_join else ["north"]
    offline_tablet, tablet = fleet.add_device("tablet-1", sites), fleet.add_device("tablet-2", sites)
    protect_existing_stock(fleet, offline_tablet, tablet)
    offline_tablet.write_operation(build_stock("issue", "north", "insulin", 100))
    if is_join and not IS_CONTROL:
        tablet = fleet.add_device("tablet-3", ["north"])
    elif not IS_CONTROL:
        fleet.hub.write_confirmed({"type": "member.set_sites", "member": offline_tablet.name, "sites": ["south"]})
    fleet.connect(tablet, idle_seconds=PLANNING_SECONDS)
    check_issued_total(fleet, 100, [tablet])


run_fleet_scenario(run_test)
