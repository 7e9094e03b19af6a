"""After a wipe, a row equals its shelf or is flagged (docs/reconciliation.md, "may repeat a lost attempt").

Under rules 5, a tablet issues 5 under a client key, and is wiped before it synchronizes. A count finds that shortage, and the
next one none. The rules are raised, the tablet returns, and its client retries. With --control, the raise precedes the counts.
"""

import shutil
import signal

from fault_tests.harness.clocks import advance_clocks
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL, NEWEST_RULES_VERSION, OLD_BINARIES
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.upgrades import upgrade_node
from fault_tests.harness.waiting import PLANNING_SECONDS, wait_until


def raise_rules(hub):
    wait_until(lambda: hub.run_command("rules", "upgrade", check=False).returncode == 0, "the raise")
    wait_until(lambda: hub.get_json("/v1/status")["rules_version"] == NEWEST_RULES_VERSION, "the newest rules_version")


def run_test(fleet):
    hub = fleet.hub
    upgrade_node(hub)
    tablet = fleet.add_device("tablet")
    hub.write_confirmed(build_stock("receive", "north", "rice", 100))
    fleet.connect(tablet, idle_seconds=0)
    fleet.disconnect(tablet)
    request = "POST", "/v1/operations", build_stock("issue", "north", "rice", 5), {"Idempotency-Key": "issue-1"}
    tablet.call_api(*request)
    tablet.stop_process(signal.SIGKILL)
    shutil.rmtree(tablet.directory / "data")
    if IS_CONTROL:
        raise_rules(hub)
    for _ in range(2):
        advance_clocks([hub], 3600)
        hub.write_confirmed(build_stock("count", "north", "rice", 95))
    raise_rules(hub)
    tablet.start_process()
    advance_clocks([tablet], 2 * 3600)
    fleet.connect(tablet)
    advance_clocks([hub, tablet], 3600)
    tablet.call_api(*request)
    fleet.connect(tablet, idle_seconds=PLANNING_SECONDS)
    row = hub.get_stock_row("north", "rice")
    check_condition(row["quantity"] == 95 or row.get("needs_recount"), f"the shelf has 95, and the row is {row}")


run_fleet_scenario(run_test, OLD_BINARIES["0.3.0"])
