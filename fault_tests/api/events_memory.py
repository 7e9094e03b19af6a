"""H21: unsent responses must stay near the limit of 128 MiB, or get a 429.

Trigger: 12 clients resume `/v1/events` from before 110 MB of writes, and read slowly.
With `--control` the same clients request the same entries from `/v1/history`.
"""

import base64
import os
import socket
import time
from pathlib import Path

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.events import EventStream
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until

MAX_GROWTH_MIB = 4 * 128


def read_resident_mib(node):
    return int(Path(f"/proc/{node.process.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20


def run_test(root):
    hub = start_hub(root)
    stream = EventStream(hub)
    cursor = wait_until(lambda: stream.events, "the start event")[0][0]
    stream.close()

    def build_batch():
        return {
            "type": "batch",
            "operations": [
                {"type": "kv.put", "key": f"photo-{index}", "value": base64.b85encode(os.urandom(52_400)).decode()}
                for index in range(4)
            ],
        }

    for _ in range(7):
        hub.write_operations([build_batch() for _ in range(60)], wait="confirmed")
    time.sleep(3)
    initial_mib = read_resident_mib(hub)
    path = "/v1/history" if IS_CONTROL else f"/v1/events?after={cursor}"
    connections = [socket.create_connection(("127.0.0.1", hub.api_port)) for _ in range(12)]
    for connection in connections:
        connection.sendall(
            f"GET {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {hub.token}\r\n\r\n".encode()
        )
    statuses = [connection.recv(12)[9:].decode() for connection in connections]
    time.sleep(15)
    growth_mib = read_resident_mib(hub) - initial_mib
    print(f"statuses: {statuses}; resident memory grew by {growth_mib} MiB from {initial_mib} MiB")
    return [f"unsent responses hold {growth_mib} MiB"] if growth_mib > MAX_GROWTH_MIB else []


run_scenario(run_test)
