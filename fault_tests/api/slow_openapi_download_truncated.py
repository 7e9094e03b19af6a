"""A client that reads a response without a pause must receive all of it.

The response is the OpenAPI document, which needs no token. A small receive buffer stands for a slow link.
Trigger: reading at `bits_per_second`. With `--control` the connection first carries the token in another request.
"""

import contextlib
import http.client
import socket
import time

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario

DEFAULT_INPUT = {"bits_per_second": 24000, "read_bytes": 512}


def run_test(root, test_input):
    hub = start_hub(root)
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", hub.api_port)) as connection:
        connection.sock = socket.socket()
        connection.sock.settimeout(30)
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        connection.sock.connect(("127.0.0.1", hub.api_port))
        if IS_CONTROL:
            connection.request("GET", "/v1/status", headers={"Authorization": f"Bearer {hub.token}"})
            connection.getresponse().read()
        connection.request("GET", "/v1/openapi.json")
        response = connection.getresponse()
        expected_bytes, received_bytes = int(response.getheader("content-length")), 0
        with contextlib.suppress(ConnectionResetError):
            while chunk := response.read(test_input["read_bytes"]):
                received_bytes += len(chunk)
                time.sleep(len(chunk) * 8 / test_input["bits_per_second"])
    if received_bytes == expected_bytes:
        return []
    return [f"the connection closed after {received_bytes} of {expected_bytes} bytes"]


run_scenario(run_test, load_input(DEFAULT_INPUT))
