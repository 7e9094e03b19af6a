"""The escrow owner reserves shares of a usable lot for the site's devices, with any wall clock (docs/guarantees.md).

One of three hubs is 400 days ahead, and is the default escrow owner. A protected lot that expires in 300 days is
delivered. The tablet and the other hubs have the right time. With --control, all clocks are right.
"""

import time

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.clocks import DAY_SECONDS, format_time
from fault_tests.harness.operations import build_batch, build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import poll_until, wait_until


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet", ["north"], relay=fleet.hubs[1])
    hub.write_confirmed(build_protection("insulin"))
    hub.restart_process(0 if IS_CONTROL else 400 * DAY_SECONDS)
    wait_until(lambda: hub.get_json("/v1/status")["quorum"], "a quorum on the hub")
    expiry = {
        "type": "lot.set",
        "item": "insulin",
        "lot": "a",
        "expires_on": format_time(time.time() + 300 * DAY_SECONDS)[:10],
    }
    tablet.write_confirmed(build_batch(expiry, build_stock("receive", "north", "insulin", 100, lot="a")))
    poll_until(tablet.get_reserved_quantities, 30)
    print({name: hub.get_json("/v1/status")[name] for name in ("problems", "warnings", "notices")})
    receipt = tablet.try_operation(build_stock("issue", "north", "insulin", 1, lot="a"))
    check_condition(receipt, f"the tablet's shares are {tablet.get_reserved_quantities()}")


run_clock_scenario(run_test, hub_count=3)
