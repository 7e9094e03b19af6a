"""An idle fleet must stop writing, also if one holder's clock is past the expiry date of a protected lot.

The lot expires in 30 days, and the tablet's clock is 60 days ahead. --control leaves the clock right.
"""

import time

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition

DAY_SECONDS = 86400
LOT_COUNT = 10
MEASUREMENT_SECONDS = 30


def run_test(fleet):
    hub = fleet.hub
    tablet = fleet.add_device(
        "tablet", ["north"], serve_arguments=[] if IS_CONTROL else ["--clock-offset-seconds", str(60 * DAY_SECONDS)]
    )
    expires_on = time.strftime("%Y-%m-%d", time.gmtime(time.time() + 30 * DAY_SECONDS))
    hub.write_confirmed(build_protection("insulin"))
    for index in range(LOT_COUNT):
        hub.write_operations(
            [
                {"type": "lot.set", "item": "insulin", "lot": f"L{index}", "expires_on": expires_on},
                build_stock("receive", "north", "insulin", 10, lot=f"L{index}"),
            ]
        )
    time.sleep(15)
    start = hub.get_json("/v1/digest")["length"]
    time.sleep(MEASUREMENT_SECONDS)
    types = [
        item["operation"]["type"] for item in hub.list_items("/v1/history", **{"from": start}) if item.get("operation")
    ]
    counts = {name: types.count(name) for name in set(types) if name.startswith(("stock.re", "escrow."))}
    for node in (hub, tablet):
        status = node.get_json("/v1/status")
        print(node.name, {field: status.get(field) for field in ("problems", "warnings", "notices")})
    check_condition(
        sum(counts.values()) <= 2 * LOT_COUNT,
        f"automatic entries in {MEASUREMENT_SECONDS} s without a client's write: {counts}",
    )


run_fleet_scenario(run_test)
