"""G14: the newest 50,000 idempotency keys are kept, whatever the clock says.

Trigger: the newest key is written while the wall clock is 30 days behind, and the clock is then corrected.
With `--control` the clock is right during that write, and then jumps 30 days forward.
The hour until the next sweep is an offset that a preloaded library adds to `clock_gettime`; compiling it needs `cc`.
"""

import json
import time

from fault_tests.harness.keyed_load import RECEIVE, SWEEP_INTERVAL_SECONDS, preload_clock_library, send_keyed_writes
from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario

CLOCK_ERROR_SECONDS = 30 * 24 * 3600


def run_test(root):
    node = Node(root, "hub", uses_quic=False).initialize(None, "--planned-hubs", 1)
    set_clock_offsets = preload_clock_library(node)
    node.start_process().wait_until_ready()
    send_keyed_writes(node, 50_000)

    def send_write():
        status, content, headers = node.send_raw_request(
            "POST", "/v1/operations", {**RECEIVE, "item": "insulin", "quantity": 40}, {"Idempotency-Key": "delivery-17"}
        )
        receipt = json.loads(content)
        print(status, receipt.get("id"), "Idempotent-Replayed:", headers.get("Idempotent-Replayed"))

    offset_seconds = 0 if IS_CONTROL else -CLOCK_ERROR_SECONDS
    set_clock_offsets(offset_seconds, 0)
    send_write()
    set_clock_offsets(offset_seconds + CLOCK_ERROR_SECONDS, SWEEP_INTERVAL_SECONDS + 1)
    time.sleep(1)
    node.get_status()
    send_write()
    quantity = node.list_items("/v1/stock", item="insulin")[0]["quantity"]
    return [] if quantity == 40 else [f"the quantity is {quantity} after a retry with the newest key; expected 40"]


run_scenario(run_test)
