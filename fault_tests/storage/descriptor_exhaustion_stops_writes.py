"""Idle connections without a token use up a node's file descriptors for a few seconds (G11, H22, BR6).

The node runs under `ulimit -n 1024`. Once the connections are closed, it must accept writes again.
`--control` opens no idle connection.
"""

import http.client
import json
import resource
import socket
import time

from fault_tests.harness.aging import generate_text
from fault_tests.harness.deployment import start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import poll_until

IDLE_CONNECTION_COUNT = 0 if IS_CONTROL else 1030  # docs/api.md allows 2,048 connections without a token.


def check_writes(root):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard_limit, 4096), hard_limit))
    (hub,) = start_proxied_hubs(root)
    hub.stop_process().start_process(prefix=["sh", "-c", 'ulimit -n 1024 && exec "$@"', "sh"]).wait_until_ready()
    client = http.client.HTTPConnection("127.0.0.1", hub.api_port, timeout=30)

    def put_large_value():
        operation = {"type": "kv.put", "key": "photo", "value": generate_text(60000)}
        client.request("POST", "/v1/operations", json.dumps(operation), {"Authorization": f"Bearer {hub.token}"})
        client.getresponse().read()

    put_large_value()
    connections = [socket.create_connection(("127.0.0.1", hub.api_port)) for _ in range(IDLE_CONNECTION_COUNT)]
    for index in range(100):  # These writes fill several WAL segments of 1 MiB.
        put_large_value()
        if connections and index >= 40 and index % 10 == 0:
            connections.pop(0).close()
        time.sleep(0.03)
    for connection in connections:
        connection.close()

    if poll_until(lambda: hub.send_value("after")[0] == 200, 45):
        return []
    print(hub.describe_status())
    return [f"G11: 45 s after the connections closed, a write returns {hub.send_value('after')}"]


run_scenario(check_writes)
