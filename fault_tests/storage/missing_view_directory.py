"""The directory `data/view` is deleted while a device runs, and confirmed entries keep arriving (G10, G13, G30, O1).

`--control` deletes it while the device is stopped.
"""

import shutil

from fault_tests.harness.aging import put_rows
from fault_tests.harness.deployment import start_proxied_device, start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario


def check_view(root):
    (hub,) = start_proxied_hubs(root)
    device = start_proxied_device(root, "tablet", [hub])
    if IS_CONTROL:
        device.stop_process()
    shutil.rmtree(device.data_directory / "view")
    if IS_CONTROL:
        device.start_process().wait_until_ready()
    length = put_rows(hub, "row", 3000, value_bytes=20000, batch_size=20)["confirmed_length"]

    receipt = device.send_value("own", wait="confirmed", timeout_ms=30000)[1]
    status = device.get_status()
    print(f"receipt {receipt}\n{device.describe_status()}\n{device.read_log_end(1)}")
    if status["confirmed_length"] < length and not status["problems"] and not status["confirmation_wait"]:
        return [
            f"G10, O1: confirmed_length is {status['confirmed_length']} of {length} after 30 s, and status names no cause"
        ]
    return []


run_scenario(check_view)
