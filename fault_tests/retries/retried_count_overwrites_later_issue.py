"""After a wipe, a retry counts once, and a row equals its shelf or is flagged (docs/guarantees.md).

A tablet saves a count of 100 under a client key, without `observed_quantity`, and is wiped before it synchronizes.
The hub then issues 30. The client retries 20 minutes after the tablet's return, which makes the row 100 again.
With --control, it retries after 5 minutes.
"""

from fault_tests.harness.clerks_support import *


def run_test(fleet):
    hub = fleet.hub
    hub.write_confirmed(build_stock("receive", "north", "rice", 100))
    tablet = add_offline_device(fleet, "tablet")
    request = ("POST", "/v1/operations", build_stock("count", "north", "rice", 100), {"Idempotency-Key": "count-1"})
    tablet.send_request(*request)
    tablet.stop_process(signal.SIGKILL)
    shutil.rmtree(tablet.directory / "data")
    fleet.advance_time(HOUR)
    hub.write_confirmed(build_stock("issue", "north", "rice", 30))
    tablet.start_process()
    fleet.connect(tablet)
    wait_until(lambda: tablet.get_json("/v1/status")["state"] == "ready", "the state `ready`", 90)
    fleet.advance_time((5 if IS_CONTROL else 20) * MINUTE)
    tablet.send_request(*request)
    fleet.connect(tablet, idle_seconds=RECONCILE_SECONDS)
    check_shelf(fleet, "north", "rice", 70)


run_scenario(run_test)
