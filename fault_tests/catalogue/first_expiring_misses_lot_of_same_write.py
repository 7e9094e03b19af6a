"""L13: `first_expiring` ignores a lot whose row an earlier operation of the same write has created.

The write is a `batch`, or with `--ndjson` two lines of one request. `--control` sends two requests.
"""

import sys

from fault_tests.harness.clocks import DAY_SECONDS, format_time
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_batch, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub = fleet.hub
    for lot, day_count in [("old", 30), ("new", 400)]:
        expiry_date = format_time(fleet.read_time() + day_count * DAY_SECONDS)[:10]
        hub.write_operation({"type": "lot.set", "item": "insulin", "lot": lot, "expires_on": expiry_date})
    hub.write_operation(build_stock("receive", "camp", "insulin", 100, lot="new"))
    operations = [
        build_stock("receive", "camp", "insulin", 30, lot="old"),
        build_stock("issue", "camp", "insulin", 30, first_expiring=True),
    ]
    if IS_CONTROL:
        for operation in operations:
            hub.write_operation(operation)
    elif "--ndjson" in sys.argv:
        hub.write_operations(operations)
    elif not hub.try_operation(build_batch(*operations), refusals=(400, 409)):
        return
    quantities = {lot: hub.get_stock_row("camp", "insulin", lot)["quantity"] for lot in ("old", "new")}
    check_condition(quantities == {"old": 0, "new": 100}, f"quantities by lot: {quantities}; expected old=0, new=100")


run_fleet_scenario(run_test)
