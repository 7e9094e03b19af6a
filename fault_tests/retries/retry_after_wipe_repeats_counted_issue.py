"""After a wipe, a retry counts once, and a row equals its shelf or is flagged (docs/guarantees.md).

A tablet records two issues at once, with issued keys, and is wiped before it synchronizes. A count finds the 70 units
that are left. The client then retries both requests. With --control, the tablet keeps its disk and has saved both.

--client-keys: the client chooses the keys.
--restore: the tablet gets an older copy of its data, and the client retries while it is offline.
--crash: the tablet keeps its disk, but is killed after it has issued the keys and before the requests arrive.
"""

import shutil
import signal
import sys

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.clocks import HOUR_SECONDS
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import RECONCILE_SECONDS, wait_until

HAS_CLIENT_KEYS, IS_RESTORE, IS_CRASH = (flag in sys.argv for flag in ("--client-keys", "--restore", "--crash"))


def wait_until_ready(node):
    wait_until(lambda: node.get_json("/v1/status")["state"] == "ready", f"the state `ready` on {node.name}", 90)


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    hub.write_confirmed(build_stock("receive", "north", "rice", 100))
    fleet.connect(tablet)
    fleet.disconnect(tablet)
    data_directory, backup_directory = tablet.directory / "data", fleet.root / "backup"
    if IS_RESTORE:
        tablet.stop_process(signal.SIGTERM)
        shutil.copytree(data_directory, backup_directory)
        tablet.start_process()
        wait_until_ready(tablet)
    requests = []
    for quantity in (10, 20):
        operation, key = build_stock("issue", "north", "rice", quantity), f"issue-{quantity}"
        if not HAS_CLIENT_KEYS:
            key = tablet.call_api("POST", "/v1/idempotency-keys", operation)["key"]
        requests.append(("POST", "/v1/operations", operation, {"Idempotency-Key": key}))
        if IS_CONTROL or not IS_CRASH:
            tablet.call_api(*requests[-1])
    tablet.stop_process(signal.SIGKILL)
    if not (IS_CONTROL or IS_CRASH):
        shutil.rmtree(data_directory)
        if IS_RESTORE:
            shutil.copytree(backup_directory, data_directory)
    fleet.advance_time(2 * HOUR_SECONDS)
    hub.write_count("north", "rice", 70)
    fleet.advance_time(2 * HOUR_SECONDS)
    tablet.start_process()
    if not IS_RESTORE:
        fleet.connect(tablet)
    wait_until_ready(tablet)
    for request in requests:
        print(tablet.call_api(*request))
    fleet.connect(tablet, idle_seconds=RECONCILE_SECONDS)
    fleet.check_stock("north", "rice", 70)


run_clock_scenario(run_test)
