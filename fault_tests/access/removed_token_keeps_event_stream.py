"""A token must get no further entries once its account is removed, or its clerk has signed out.

--control opens each event stream after the removal instead of before it.
"""

import contextlib
import http.client
import time

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition

MARKER = "written-after-the-removal"


def open_event_stream(node, token):
    connection = http.client.HTTPConnection("127.0.0.1", node.api_port, timeout=5)
    connection.request("GET", "/v1/events", headers={"Authorization": f"Bearer {token}"})
    return connection.getresponse()


def has_marker(response):
    deadline = time.monotonic() + 5
    with contextlib.suppress(OSError, http.client.HTTPException):
        while time.monotonic() < deadline and (line := response.readline()):
            if MARKER.encode() in line:
                print(f"event: {line.decode().strip()}")
                return True
    return False


def run_test(fleet):
    hub = fleet.hub
    hub.add_account("amina", "clerk", pin="1234")
    tokens = {
        "removed read token": hub.add_account("donor", "read"),
        "ended session": hub.open_session("amina", "1234"),
    }
    streams = {} if IS_CONTROL else {name: open_event_stream(hub, token) for name, token in tokens.items()}
    hub.call_api("DELETE", "/v1/accounts/donor")
    hub.call_api("DELETE", "/v1/session", token=tokens["ended session"])
    time.sleep(20)
    new_streams = {name: open_event_stream(hub, token) for name, token in tokens.items()}
    print(f"status of new requests: { {name: response.status for name, response in new_streams.items()} }")
    hub.write_confirmed(build_stock("receive", "north", "insulin", 10, note=MARKER))
    for name, response in (streams or new_streams).items():
        check_condition(not has_marker(response), f"the {name} gets no entry that was written 20 s later")


run_fleet_scenario(run_test)
