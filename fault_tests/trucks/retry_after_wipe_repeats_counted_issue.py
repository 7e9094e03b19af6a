"""After a wipe, a retry counts once, and a row equals its shelf or is flagged (docs/guarantees.md).

A tablet records two issues at once, with issued keys, and is wiped before it synchronizes. A count finds the 70 units
that are left. The client then retries both requests. With --control, the tablet keeps its disk.
"""

from trucks_support import *


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    hub.write_confirmed(build_stock("receive", "north", "rice", 100))
    fleet.connect(tablet)
    fleet.disconnect(tablet)
    requests = []
    for quantity in (10, 20):
        operation = build_stock("issue", "north", "rice", quantity)
        headers = {"Idempotency-Key": tablet.send_request("POST", "/v1/idempotency-keys", operation)["key"]}
        requests.append(("POST", "/v1/operations", operation, headers))
        tablet.send_request(*requests[-1])
    tablet.stop_process(signal.SIGKILL)
    if not IS_CONTROL:
        shutil.rmtree(tablet.directory / "data")
    fleet.advance_time(2 * HOUR)
    hub.write_count("north", "rice", 70)
    fleet.advance_time(2 * HOUR)
    tablet.start_process()
    fleet.connect(tablet)
    for request in requests:
        print(tablet.send_request(*request))
    fleet.connect(tablet, idle_seconds=RECONCILE_SECONDS)
    fleet.check_stock_row("north", "rice", 70)


run_scenario(run_test)
