"""Escrow: a site waits for a device that lacks a protection, also if the view has collected its empty row.

The offline tablet-1 knows of 100 units, which tablet-2 then issues. Two periods later, the item becomes protected, and 100 more
arrive. Each tablet issues what it may. With --control, no period passes, so the view still has the empty row.
"""

from fault_tests.harness.aging import advance_short_periods
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import PLANNING_SECONDS


def run_test(fleet):
    hub, tablets = fleet.hub, [fleet.add_device(name, ["north"]) for name in ("tablet-1", "tablet-2")]
    hub.write_confirmed(build_stock("receive", "north", "insulin", 100))
    fleet.connect(*tablets, idle_seconds=0)
    fleet.disconnect(tablets[0])
    tablets[1].write_confirmed(build_stock("issue", "north", "insulin", 100))
    if not IS_CONTROL:
        advance_short_periods(hub, 2)
        hub.write_confirmed({"type": "kv.delete", "key": "filler"})  # The sweep follows a checkpoint.
    hub.write_confirmed(build_protection("insulin"))
    hub.write_confirmed(build_stock("receive", "north", "insulin", 100))
    fleet.connect(tablets[1], idle_seconds=PLANNING_SECONDS)
    quantities = [tablet.issue_maximum("north", "insulin", 100)[0] for tablet in tablets]
    check_condition(sum(quantities) <= 100, f"the tablets issued {quantities} of the delivery of 100")


run_fleet_scenario(run_test)
