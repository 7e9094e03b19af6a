"""A draft that waits for its `min_confirmed_length` blocks every other draft of the node for up to 30 s.

`--control` leaves out `min_confirmed_length`.
"""

import contextlib
import http.client
import threading
import time

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import RequestError

MAX_DURATION_SECONDS = 15


def run_test(fleet):
    hub = fleet.hub
    hub.write_confirmed(build_stock("receive", "camp", "rice", 100))

    def request_draft(parameters=""):
        hub.call_api("POST", f"/v1/drafts/stocktake?site=camp{parameters}", b"item;counted\nrice;70\n")

    def request_waiting_draft():
        with contextlib.suppress(RequestError, OSError, http.client.HTTPException):
            request_draft("" if IS_CONTROL else "&min_confirmed_length=1000")

    threading.Thread(target=request_waiting_draft, daemon=True).start()
    time.sleep(1)
    start_time = time.monotonic()
    request_draft()
    duration = time.monotonic() - start_time
    check_condition(duration < MAX_DURATION_SECONDS, f"the draft of one row took {duration:.1f} s")


run_fleet_scenario(run_test)
