"""A holder can issue its share of a protected item offline (docs/ledger.md, "Escrow"), for four days or more (the brief).

A count finds a shortage of 10. The tablet, whose clock is 25 s slow, then reaches no hub for four days, and issues 5 units
every hour. Options: --hours=N for the absence, --clock-error=SECONDS. With --control, the absence lasts one day.
"""

import time

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.clocks import HOUR_SECONDS
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL, get_option
from fault_tests.harness.scenario import check_condition

ABSENCE_HOURS = 24 if IS_CONTROL else int(get_option("hours", 92))


def run_test(fleet):
    fleet.initial_clock_errors["tablet"] = -int(get_option("clock-error", 25))
    hub, tablet = fleet.hub, fleet.add_device("tablet", ["north"])
    hub.write_confirmed(build_protection("insulin"))
    fleet.connect(tablet)
    hub.write_confirmed(build_stock("receive", "north", "insulin", 1000))
    fleet.connect(tablet)
    tablet.write_count("north", "insulin", 990)
    fleet.connect(tablet, idle_seconds=4)
    fleet.disconnect(tablet)
    time.sleep(3)
    fleet.advance_time(ABSENCE_HOURS * HOUR_SECONDS)
    shelf_quantity, refusal_count = 990, 0
    for _ in range(4):
        fleet.advance_time(HOUR_SECONDS)
        if tablet.try_operation(build_stock("issue", "north", "insulin", 5)):
            shelf_quantity -= 5
        else:
            refusal_count += 1
            tablet.write_count("north", "insulin", shelf_quantity)
    check_condition(not refusal_count, f"{refusal_count} of 4 issues were refused, each followed by a recount")


run_clock_scenario(run_test)
