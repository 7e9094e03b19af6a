"""G11, H22: idle API connections within the documented limits must not stop a node's writes for good.

Trigger: under a hard limit of 1,024 open files, connections without a token leave one descriptor free.
With `--control` they leave 100. The check follows after all of them have closed.
"""

import http.client
import json
import os
import resource
import socket
import time

from fault_tests.harness.keyed_load import RECEIVE
from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until

FILE_LIMIT = 1024


def run_test(root):
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * FILE_LIMIT, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    hub = Node(root, "hub", uses_quic=False).initialize(None, "--planned-hubs", 1)
    hub.start_process(
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_LIMIT, FILE_LIMIT))
    ).wait_until_ready()
    writer = http.client.HTTPConnection("127.0.0.1", hub.api_port, timeout=60)

    def send_write():
        body = "\n".join(json.dumps({**RECEIVE, "note": os.urandom(500).hex()}) for _ in range(300))
        writer.request(
            "POST",
            "/v1/operations",
            body,
            {"Authorization": f"Bearer {hub.token}", "Content-Type": "application/x-ndjson"},
        )
        response = writer.getresponse()
        response.read()
        return response.status

    send_write()
    time.sleep(1)
    connection_count = FILE_LIMIT - len(os.listdir(f"/proc/{hub.process.pid}/fd")) - (100 if IS_CONTROL else 1)
    connections = [socket.create_connection(("127.0.0.1", hub.api_port)) for _ in range(connection_count)]
    time.sleep(1)
    print(f"with {connection_count} idle connections:", [send_write() for _ in range(10)])
    for connection in connections:
        connection.close()
    try:
        wait_until(lambda: hub.send_request("POST", "/v1/operations", RECEIVE)[0] == 200, "an accepted write", 40)
    except TimeoutError:
        return [f"writes fail 40 s after the connections closed: {hub.get_status()['problems']}"]
    return []


run_scenario(run_test)
