"""After a wipe, a retry counts once, and a row equals its shelf or is flagged (docs/guarantees.md).

A tablet saves a count of 100 under a client key, without `observed_quantity`, and is wiped before it synchronizes.
The hub then issues 30. The client retries 20 minutes after the tablet's return, which makes the row 100 again.
With --control, it retries after 5 minutes.
"""

import shutil
import signal

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.clocks import HOUR_SECONDS, MINUTE_SECONDS
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import RECONCILE_SECONDS, wait_until


def run_test(fleet):
    hub = fleet.hub
    hub.write_confirmed(build_stock("receive", "north", "rice", 100))
    tablet = fleet.add_device("tablet", stays_connected=False)
    request = ("POST", "/v1/operations", build_stock("count", "north", "rice", 100), {"Idempotency-Key": "count-1"})
    tablet.call_api(*request)
    tablet.stop_process(signal.SIGKILL)
    shutil.rmtree(tablet.directory / "data")
    fleet.advance_time(HOUR_SECONDS)
    hub.write_confirmed(build_stock("issue", "north", "rice", 30))
    tablet.start_process()
    fleet.connect(tablet)
    wait_until(lambda: tablet.get_json("/v1/status")["state"] == "ready", "the state `ready`", 90)
    fleet.advance_time((5 if IS_CONTROL else 20) * MINUTE_SECONDS)
    tablet.call_api(*request)
    fleet.connect(tablet, idle_seconds=RECONCILE_SECONDS)
    fleet.check_stock("north", "rice", 70, accepts_early_receipt=True)


run_clock_scenario(run_test)
