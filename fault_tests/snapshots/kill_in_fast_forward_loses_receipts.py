"""A kill during a fast-forward takes back a receipt that the device had already shown as confirmed (G6, G14).

`--control` kills the device after the snapshot is installed instead.
"""

import signal
import time

from fault_tests.harness.aging import put_rows
from fault_tests.harness.deployment import start_proxied_device, start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import poll_until

ATTEMPT_COUNT = 3


def wait_for_log_text(node, offset, text):
    deadline = time.monotonic() + 20
    while text.encode() not in node.log_path.read_bytes()[offset:] and time.monotonic() < deadline:
        time.sleep(0.0005)


def check_receipt(root):
    (hub,) = start_proxied_hubs(root)
    device = start_proxied_device(root, "tablet", [hub])
    for attempt in range(ATTEMPT_COUNT):
        send_write = lambda: device.send_operations(
            [{"type": "kv.put", "key": "own", "value": 1}], key=f"key-{attempt}", wait="confirmed"
        )
        (receipt,) = send_write()[1]["items"]
        assert receipt["status"] == "confirmed", receipt
        device.set_connected(False)
        for _ in range(4):
            length = put_rows(hub, "row", 70000, value_bytes=200)["confirmed_length"]
        time.sleep(3)
        log_offset = device.log_path.stat().st_size
        device.set_connected(True)
        wait_for_log_text(device, log_offset, "installed a snapshot" if IS_CONTROL else "stored a snapshot")
        device.stop_process(signal.SIGKILL)

        device.set_connected(False)
        device.start_process().wait_until_ready(needs_quorum=False)
        read_receipt = lambda: device.send_request("GET", f"/v1/operations/{receipt['id']}")
        if not poll_until(lambda: read_receipt()[0] == 200, 30):
            return [
                f"G6: the receipt was {receipt}, and is now {read_receipt()}",
                f"G14: the retry returns {send_write()}",
            ]
        device.set_connected(True)
        device.wait_for_confirmed_length(length)
    return []


run_scenario(check_receipt)
