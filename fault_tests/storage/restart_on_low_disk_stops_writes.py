"""G10, O20: an offline device with free space keeps writing after a restart. If it cannot, its status names the disk.

The device has 8 MB of unconfirmed writes and 4 MiB of free space. It gets SIGTERM during small writes, up to 60 times.
With --kill, it gets SIGKILL. With --control, the writes end before the signal. It needs root, for a tmpfs.
"""

import signal
import sys
import time

from fault_tests.harness.aging import put_rows
from fault_tests.harness.damage import restart_during_writes
from fault_tests.harness.deployment import disconnect_device, start_proxied_device, start_proxied_hubs
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import Volume
from fault_tests.harness.waiting import poll_until


def check_restarts(root):
    (hub,) = start_proxied_hubs(root)
    device = start_proxied_device(root, "tablet", [hub], Volume(root / "volume", 96))
    disconnect_device(device)
    put_rows(device, "offline", 20000, value_bytes=500, wait=None)
    for attempt_index in range(60):
        device.volume.remove_filler()
        device.volume.fill_volume(free_bytes=4 << 20)
        restart_during_writes(device, signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
        if device.send_value("probe")[0] == 200:
            continue
        length = device.get_status()["length"]
        if poll_until(lambda: time.sleep(2) or device.send_value("probe")[0] == 200, 40):
            continue
        status = device.get_status()
        print(f"attempt_index {attempt_index}:", device.describe_status())
        if any("disk" in problem for problem in status["problems"]) and status["length"] == length:
            return []
        return [
            (
                f"with {device.volume.get_free_bytes()} free bytes, each write returns {device.send_value('probe')}; "
                f"{status['length'] - length} refused writes were saved, and problems is {status['problems']}"
            )
        ]
    return []


run_scenario(check_restarts)
