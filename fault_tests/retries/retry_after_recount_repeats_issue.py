"""After a wipe, a retry counts once, and a row equals its shelf or is flagged (docs/guarantees.md).

A tablet records an issue of 30 and a receipt of 20 under client keys, and is wiped before it synchronizes. It is set up
again, and a count then finds the true 90. The client retries both requests. With --control, the tablet keeps its disk.

--recount: the tablet loses only the issue. One count precedes its return, and a second one follows it.
--slow-clock: the tablet loses two issues, and returns after the count with a clock that is reset by 400 days.
"""

import shutil
import signal
import sys

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.clocks import DAY_SECONDS, HOUR_SECONDS
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import RECONCILE_SECONDS, wait_until

HAS_RECOUNT, HAS_SLOW_CLOCK = "--recount" in sys.argv, "--slow-clock" in sys.argv


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    hub.write_confirmed(build_stock("receive", "north", "rice", 100))
    fleet.connect(tablet)
    fleet.disconnect(tablet)
    changes = [-30] if HAS_RECOUNT else [-10, -20] if HAS_SLOW_CLOCK else [-30, 20]
    shelf_quantity, requests = 100 + sum(changes), []
    for index, change in enumerate(changes):
        operation = build_stock("issue" if change < 0 else "receive", "north", "rice", abs(change))
        requests.append(("POST", "/v1/operations", operation, {"Idempotency-Key": f"request-{index}"}))
        tablet.call_api(*requests[-1])
    tablet.stop_process(signal.SIGKILL)
    if not IS_CONTROL:
        shutil.rmtree(tablet.directory / "data")
    fleet.advance_time(HOUR_SECONDS)
    if HAS_RECOUNT or HAS_SLOW_CLOCK:
        hub.write_count("north", "rice", shelf_quantity)
        fleet.advance_time(HOUR_SECONDS)
    tablet.restart_process(-400 * DAY_SECONDS if HAS_SLOW_CLOCK else 0, is_reboot=True)
    fleet.connect(tablet, idle_seconds=RECONCILE_SECONDS)
    wait_until(lambda: tablet.get_json("/v1/status")["state"] == "ready", "the state `ready`", 90)
    fleet.advance_time(HOUR_SECONDS)
    if not HAS_SLOW_CLOCK:
        hub.write_count("north", "rice", shelf_quantity)
        fleet.connect(tablet)
        fleet.advance_time(HOUR_SECONDS)
    for request in requests:
        print(tablet.call_api(*request))
    fleet.connect(tablet, idle_seconds=RECONCILE_SECONDS)
    fleet.check_stock("north", "rice", shelf_quantity)


run_clock_scenario(run_test, hub_count=3 if HAS_SLOW_CLOCK else 1)
