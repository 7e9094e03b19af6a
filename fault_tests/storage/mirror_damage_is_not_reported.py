"""docs/operations.md, Lost writes: `kumo status` reports damage to the write-ahead log or to the mirror.

An offline device saves 200 writes and stops. One sector of the mirror's frames becomes zeros. With --control, one of the
write-ahead log does.
"""

import json
import os

from fault_tests.harness.aging import put_rows
from fault_tests.harness.deployment import disconnect_device, start_proxied_device, start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import poll_until


def check_status(root):
    (hub,) = start_proxied_hubs(root)
    device = start_proxied_device(root, "tablet", [hub])
    disconnect_device(device)
    put_rows(device, "offline", 200, wait=None, batch_size=1)
    device.stop_process()
    path = device.data_directory / (f"wal/{0:016x}.wal" if IS_CONTROL else "integrity/synced-end")
    with open(path, "r+b") as file:
        if not any(os.pread(file.fileno(), 4096, 8192)):
            raise RuntimeError(f"{path.name} has no frame at offset 8192")
        os.pwrite(file.fileno(), bytes(4096), 8192)
    device.start_process().wait_until_ready(needs_quorum=False)
    if poll_until(lambda: "damage" in json.dumps(device.get_status()), 10):
        return []
    return [
        (
            f"status does not report the damage to {path.name}: {device.describe_status()}; "
            f"the log mentions it: {'synced-end' in device.log_path.read_text()}"
        )
    ]


run_scenario(check_status)
