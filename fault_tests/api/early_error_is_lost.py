"""H1, H20: a wrong token is a 401, and a body above the limit is a 413.

Python's http.client sends a valid NDJSON body of 8 MB with a wrong token, and a JSON body of 5 MB at 10 Mbit/s.
With --control, the first body has one line, and the second is sent at full speed.
"""

import contextlib
import http.client
import json
import time

from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario


def generate_chunks():
    for _ in range(40):
        yield b" " * 125_000
        time.sleep(0 if IS_CONTROL else 0.1)


def run_test(root):
    hub = Node(root, "hub-00").initialize(configured_peers_only=False).start_process().wait_until_ready()
    line = json.dumps({"type": "kv.put", "key": "key", "value": "x" * 800}) + "\n"
    requests = [
        (
            401,
            line * (1 if IS_CONTROL else 10_000),
            {"Authorization": "Bearer wrong", "Content-Type": "application/x-ndjson"},
        ),
        (413, generate_chunks(), {"Authorization": f"Bearer {hub.token}", "Content-Length": "5000000"}),
    ]
    failure_count = 0
    for expected, body, headers in requests:
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", hub.api_port, timeout=60)) as connection:
            try:
                connection.request("POST", "/v1/operations", body, headers)
                result = connection.getresponse().status
            except ConnectionError as error:
                result = repr(error)
        print(f"expected {expected}, got {result}")
        failure_count += result != expected
    return [f"lost error responses: {count}"] if (count := failure_count) else []


run_scenario(run_test)
