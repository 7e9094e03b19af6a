"""L1, L7, L13: a late record with `first_expiring` picks its lots from the present stock, not from that at `occurred_at`.

An issue on paper empties the lot that expires first. A count finds that lot empty, and the issue is then recorded with
its `occurred_at`. `--control` names the lot instead of setting `first_expiring`.
"""

import time

from fault_tests.harness.clocks import DAY_SECONDS, HOUR_SECONDS, format_time
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub = fleet.hub
    for lot, quantity, day_count in [("old", 30, 100), ("new", 100, 400)]:
        expiry_date = format_time(fleet.read_time() + day_count * DAY_SECONDS)[:10]
        hub.write_operation({"type": "lot.set", "item": "insulin", "lot": lot, "expires_on": expiry_date})
        hub.write_operation(build_stock("receive", "camp", "insulin", quantity, lot=lot))
    fleet.advance_time(HOUR_SECONDS)
    issue_time = fleet.read_time()
    fleet.advance_time(HOUR_SECONDS)
    hub.write_operation(build_stock("count", "camp", "insulin", 0, lot="old"))
    fleet.advance_time(HOUR_SECONDS)
    fields = {"lot": "old"} if IS_CONTROL else {"first_expiring": True}
    if not hub.try_operation(
        build_stock("issue", "camp", "insulin", 30, occurred_at=format_time(issue_time), completed=True, **fields),
        refusals=(400, 409),
    ):
        return
    # A reconcile starts 5 s after a flag.
    time.sleep(8)
    fleet.check_stock("camp", "insulin", 0, accepts_early_receipt=True, lot="old")
    fleet.check_stock("camp", "insulin", 100, accepts_early_receipt=True, lot="new")


run_fleet_scenario(run_test)
