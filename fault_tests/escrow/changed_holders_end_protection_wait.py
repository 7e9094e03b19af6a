"""Escrow: nobody spends newly protected stock that a device of its site may still issue as unprotected.

An item becomes protected while tablet-1, which gets shares at the site, is offline. It issues all 100 units. An admin then
moves it to another site. With --join, both tablets are unlimited, and the admin adds a third that is limited to the site.
With --control, the admin changes nothing.
"""

from fault_tests.harness.shelves_support import *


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


run_scenario(run_test)
