"""After a wipe, a row equals its shelf or is flagged, wherever the raise is.

The argument orders the steps after the lost issue: c (a count), r (the raise), w (the wiped tablet returns),
and p (a period). With --control, no period passes.
"""

import shutil
import signal
import sys

from fault_tests.harness.aging import advance_short_periods
from fault_tests.harness.clocks import advance_clocks
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL, NEWEST_RULES_VERSION
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import PLANNING_SECONDS, wait_until


def run_test(fleet):
    hub = fleet.hub
    tablet = fleet.add_device("tablet")
    hub.write_confirmed(build_stock("receive", "north", "rice", 100))
    fleet.connect(tablet, idle_seconds=0)
    fleet.disconnect(tablet)
    request = "POST", "/v1/operations", build_stock("issue", "north", "rice", 5), {"Idempotency-Key": "issue-1"}
    tablet.call_api(*request)
    tablet.stop_process(signal.SIGKILL)
    shutil.rmtree(tablet.directory / "data")
    nodes, seconds = [hub], 0
    for step in sys.argv[1].replace("p", "") if IS_CONTROL else sys.argv[1]:
        if step == "c":
            advance_clocks(nodes, 3600)
            seconds += 3600
            hub.write_confirmed(build_stock("count", "north", "rice", 95))
        elif step == "r":
            wait_until(lambda: hub.run_command("rules", "upgrade", check=False).returncode == 0, "the raise")
            wait_until(
                lambda: hub.get_json("/v1/status")["rules_version"] == NEWEST_RULES_VERSION, "the newest rules_version"
            )
        elif step == "p":
            advance_short_periods(hub, 1)
        else:
            tablet.start_process()
            if seconds:
                advance_clocks([tablet], seconds)
            fleet.connect(tablet)
            nodes.append(tablet)
    fleet.connect(tablet, idle_seconds=0)
    advance_clocks(nodes, 3600)
    print(tablet.call_api(*request))
    fleet.connect(tablet, idle_seconds=PLANNING_SECONDS)
    row = hub.get_stock_row("north", "rice")
    check_condition(row["quantity"] == 95 or row.get("needs_recount"), f"the shelf has 95, and the row is {row}")


run_fleet_scenario(run_test, init_arguments=("--rules-version", "5"))
