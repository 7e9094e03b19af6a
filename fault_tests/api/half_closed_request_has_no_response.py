"""A client that sends a complete request, and then shuts down its sending side, must receive the response.

Trigger: `shutdown(SHUT_WR)` after the request, as `nc -N` and `socat` do. `--control` omits the shutdown.
"""

import json
import socket
import time

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario

DEFAULT_INPUT = {
    "method": "POST",
    "path": "/v1/operations",
    "request_count": 10,
    "body": {"type": "stock.receive", "site": "north", "item": "rice", "quantity": 1},
}


def run_test(root, test_input):
    hub = start_hub(root)
    body = json.dumps(test_input["body"]) if test_input["body"] else ""
    request = (
        f"{test_input['method']} {test_input['path']} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
        f"Authorization: Bearer {hub.token}\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    ).encode()
    unanswered_count = 0
    for _ in range(test_input["request_count"]):
        with socket.create_connection(("127.0.0.1", hub.api_port), timeout=30) as connection:
            connection.sendall(request)
            if not IS_CONTROL:
                connection.shutdown(socket.SHUT_WR)
            unanswered_count += not connection.makefile("rb").read().startswith(b"HTTP/1.1 200")
    if unanswered_count == 0:
        return []
    time.sleep(0.5)
    total = sum(row["quantity"] for row in hub.list_items("/v1/stock"))
    return [f"{unanswered_count} of {test_input['request_count']} requests got no response; the stock total is {total}"]


run_scenario(run_test, load_input(DEFAULT_INPUT))
