"""G37: a node's memory does not grow with its operations.

An offline device saves 240 MB of values under 100 keys, and is killed during small writes, up to 30 times. The peak
memory of each start may exceed that of a clean start by half that backlog. With --control, the writes end before the kill.
"""

import re
import signal
from pathlib import Path

from fault_tests.harness.aging import put_rows
from fault_tests.harness.damage import restart_during_writes
from fault_tests.harness.deployment import disconnect_device, start_proxied_device, start_proxied_hubs
from fault_tests.harness.scenario import run_scenario

BACKLOG_MEGABYTES = 240


def read_peak_megabytes(device):
    if device.send_value("probe")[0] != 200:
        raise RuntimeError(f"a write failed: {device.describe_status()}")
    status = Path(f"/proc/{device.process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status).group(1)) // 1000


def check_memory(root):
    (hub,) = start_proxied_hubs(root)
    device = start_proxied_device(root, "tablet", [hub])
    disconnect_device(device)
    for _ in range(BACKLOG_MEGABYTES // 6):
        put_rows(device, "photograph", 100, value_bytes=60000, wait=None)
    device.stop_process().start_process().wait_until_ready(needs_quorum=False)
    clean_megabytes = read_peak_megabytes(device)
    for attempt_index in range(30):
        restart_during_writes(device, signal.SIGKILL)
        if (peak_megabytes := read_peak_megabytes(device)) > clean_megabytes + BACKLOG_MEGABYTES // 2:
            return [
                f"start {attempt_index} has a peak of {peak_megabytes} MB, and a clean start of {clean_megabytes} MB"
            ]
    return []


run_scenario(check_memory)
