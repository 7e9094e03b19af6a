"""Atomicity, Idempotency: a write that got a 4xx without `possibly_saved` is not saved, unless that is `retry_undecidable`.

Under rules 5, a tablet reverses an issue with a client's key. After the raise, 300 further keyed writes and two periods, it is
wiped, and retries that reversal. With --control, the raise precedes the reversal.
"""

import os
import shutil
import time

from fault_tests.harness.aging import advance_short_periods
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.upgrades import upgrade_node
from fault_tests.harness.waiting import PLANNING_SECONDS, RequestError, poll_until, wait_until


def raise_rules(fleet, tablet):
    for node in (fleet.hub, tablet):
        upgrade_node(node)
    wait_until(lambda: fleet.hub.run_command("rules", "upgrade", check=False).returncode == 0, "the raise")
    fleet.connect(tablet, idle_seconds=0)


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet", binary=OLD_BINARIES["0.3.0"])
    if IS_CONTROL:
        raise_rules(fleet, tablet)
    tablet.write_confirmed(build_stock("receive", "north", "rice", 100))
    reversal = {"type": "entry.reverse", "id": tablet.write_confirmed(build_stock("issue", "north", "rice", 20))["id"]}
    request = "POST", "/v1/operations?wait=confirmed", reversal, {"Idempotency-Key": "reversal"}
    tablet.call_api(*request)
    if not IS_CONTROL:
        raise_rules(fleet, tablet)
    for index in range(300):
        tablet.call_api("POST", "/v1/operations", {"type": "kv.delete", "key": "k"}, {"Idempotency-Key": str(index)})
    advance_short_periods(hub, 2)
    fleet.connect(tablet, idle_seconds=0)
    tablet.stop_process()
    shutil.rmtree(tablet.directory / "data")
    tablet.start_process()
    fleet.connect(tablet, idle_seconds=PLANNING_SECONDS)

    def send_retry():
        """Returns None while the tablet, which a new key makes reload its keys, answers `possibly_saved`."""
        headers = {"Idempotency-Key": os.urandom(8).hex()}
        tablet.call_api("POST", "/v1/operations?wait=confirmed", {"type": "kv.delete", "key": "k"}, headers)
        time.sleep(1)
        try:
            return tablet.call_api(*request)
        except RequestError as error:
            return None if error.code != "retry_undecidable" and "possibly_saved" in str(error) else error

    result = poll_until(send_retry, 40)
    is_denied = isinstance(result, RequestError) and result.code != "retry_undecidable"
    check_condition(not is_denied, f"the retry of a saved write got {result}")


run_fleet_scenario(run_test, OLD_BINARIES["0.3.0"])
