"""Escrow: no two devices issue the same protected units, also at a site whose stock the admin had not seen.

The offline tablet-1 receives 100 units, of which tablet-2 learns by a bundle. The hub protects the item, and then gets that
receipt from tablet-2. Each tablet issues what it may. With --control, the hub has the receipt before the protection.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import PLANNING_SECONDS


def run_test(fleet):
    hub, tablets = fleet.hub, [fleet.add_device(name, ["north"]) for name in ("tablet-1", "tablet-2")]
    fleet.connect(*tablets, idle_seconds=0)
    fleet.disconnect(*tablets)
    tablets[0].write_operation(build_stock("receive", "north", "insulin", 100))
    tablets[1].import_from(tablets[0])
    if IS_CONTROL:
        fleet.connect(tablets[1], idle_seconds=0)
    hub.write_confirmed(build_protection("insulin"))
    fleet.connect(tablets[1], idle_seconds=PLANNING_SECONDS)
    quantities = [tablet.issue_maximum("north", "insulin", 100)[0] for tablet in tablets]
    check_condition(sum(quantities) <= 100, f"the tablets issued {quantities} of the delivery of 100")


run_fleet_scenario(run_test)
