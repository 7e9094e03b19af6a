"""H22: a client is disconnected only after 30 s of not reading.

The client reads a bundle and a list without a pause, at 160 kbit/s for 70 s and then at full speed.
With --control it reads at 1.6 Mbit/s instead.
"""

import base64
import contextlib
import http.client
import os
import time
from concurrent.futures import ThreadPoolExecutor

from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario

BYTES_PER_SECOND = 200_000 if IS_CONTROL else int(os.environ.get("BYTES_PER_SECOND", "20_000"))


def is_response_truncated(node, path):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", node.api_port, timeout=60)) as connection:
        connection.request("GET", path, headers={"Authorization": f"Bearer {node.token}"})
        response = connection.getresponse()
        assert response.status == 200, response.status
        started_at = last_read_at = time.monotonic()
        byte_count, longest_pause, error = 0, 0, None
        try:
            while chunk := response.read(BYTES_PER_SECOND // 10):
                byte_count, now = byte_count + len(chunk), time.monotonic()
                longest_pause, last_read_at = max(longest_pause, now - last_read_at), now
                if now - started_at < 70:
                    time.sleep(0.1)
            error = f"{response.length} bytes are missing" if response.length else None
        except (OSError, http.client.HTTPException) as exception:
            error = type(exception).__name__
    print(f"{path}: received {byte_count} bytes, longest pause {longest_pause:.2f} s, error: {error}")
    return error is not None


def run_test(root):
    hub = Node(root, "hub-00").initialize(configured_peers_only=False).start_process().wait_until_ready()
    for index in range(300):
        operation = {"type": "kv.put", "key": f"key-{index}", "value": base64.b64encode(os.urandom(40_000)).decode()}
        assert hub.send_request("POST", "/v1/operations", operation)[0] == 200
    results = ThreadPoolExecutor().map(lambda path: is_response_truncated(hub, path), ["/v1/bundle", "/v1/kv"])
    return [f"truncated responses: {count}"] if (count := sum(results)) else []


run_scenario(run_test)
