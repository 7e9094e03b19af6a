"""L1, L7, R9: the 10-minute margin of a late record leaves no room for the 30 s by which a confirmed clock may be wrong.

A tablet whose clock is 28 s fast counts 100, and saves that 9 minutes 50 s later. 30 leave 5 s after the count, and
are recorded an hour later with their true `occurred_at`. `--control` leaves the tablet's clock right.
"""

import time

from fault_tests.harness.clocks import HOUR_SECONDS, format_time
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub, camp = fleet.hub, fleet.add_offline_device("camp")
    hub.write_operation(build_stock("receive", "camp", "rice", 100))
    if not IS_CONTROL:
        camp.call_api("PUT", "/v1/clock", {"offset_seconds": 28})
    fleet.synchronize(camp)
    fleet.advance_time(HOUR_SECONDS)
    instance, count_time = camp.get_stock_row("camp", "rice", instances="true")["instance"], fleet.read_time()
    fleet.advance_time(590)
    camp.write_operation(build_stock("count", "camp", "rice", 100, observed_quantity=100, instance=instance))
    if fleet.read_time() - count_time > 598:
        raise RuntimeError("the count was not saved within 598 s")
    fleet.synchronize(camp)
    fleet.advance_time(HOUR_SECONDS)
    hub.write_operation(build_stock("issue", "camp", "rice", 30, occurred_at=format_time(count_time + 5)))
    # A reconcile starts 5 s after a flag.
    time.sleep(8)
    fleet.check_stock("camp", "rice", 70, accepts_early_receipt=True)


run_fleet_scenario(run_test)
