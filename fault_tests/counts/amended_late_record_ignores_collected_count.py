"""L1, L7, L19: a late record that the leader has placed before a count is amended, and the difference is posted after it.

The count found 0, and the view collected the row after two idle periods. `--control` leaves out those periods.
"""

import time

from fault_tests.harness.aging import advance_periods
from fault_tests.harness.clocks import DAY_SECONDS, format_time
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub = fleet.hub
    hub.call_api("PUT", "/v1/periods", {"period_entries": 1000})
    hub.write_operation(build_stock("receive", "camp", "rice", 10))
    fleet.advance_time(DAY_SECONDS)
    # 40 arrive and all 50 are issued, both on paper.
    paper_time = fleet.read_time()
    fleet.advance_time(DAY_SECONDS)
    hub.write_count("camp", "rice", 0, lists_emptied=False)
    if not IS_CONTROL:
        advance_periods(fleet.hub, 3, batches_per_period=4)
    fleet.advance_time(20 * DAY_SECONDS)
    hub.write_operation(build_stock("receive", "camp", "rice", 100))
    fleet.advance_time(DAY_SECONDS)
    dated = {"occurred_at": format_time(paper_time)}
    receipt = hub.write_operation(build_stock("receive", "camp", "rice", 4, **dated))
    hub.write_operation(build_stock("issue", "camp", "rice", 50, completed=True, **dated))
    hub.wait_for_confirmation()
    if not fleet.wait_for_reconciliation("camp", "rice"):
        return print("the row stays flagged")
    fleet.check_stock("camp", "rice", 100, accepts_early_receipt=True)
    hub.run_command("amend", receipt["id"], "--quantity", "40")
    # A reconcile starts 5 s after a flag.
    time.sleep(8)
    fleet.check_stock("camp", "rice", 100, accepts_early_receipt=True)


run_fleet_scenario(run_test)
