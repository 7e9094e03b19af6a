"""K2: power fails just after an acknowledged write, and one bit of the last checkpoint flips (G2, G3).

The device's uplink carries no upload meanwhile, so it has the only copy of the write. The write must share its fsync
with a checkpoint, so the script makes several attempts. Needs root, a loop device and e2fsprogs.
`--control` cuts the power and flips no bit.
"""

import contextlib
import http.client
import shutil
import signal
import struct
import threading
import time

from fault_tests.harness.deployment import start_proxied_device, start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import Volume, flip_bit

ATTEMPT_COUNT = 80
FRAME_MAGIC, FRAME_HEADER_BYTES = b"\xb7\x6b", 20


def list_frame_offsets(path):
    """Returns the offsets of the frames of `path` that precede any torn end."""
    content, offsets, offset = path.read_bytes(), [], 0
    while content.startswith(FRAME_MAGIC, offset) and offset + FRAME_HEADER_BYTES < len(content):
        end = offset + FRAME_HEADER_BYTES + struct.unpack_from("<I", content, offset + 4)[0]
        if end > len(content):
            break
        offsets.append(offset)
        offset = end
    return offsets


def check_writes(root):
    (hub,) = start_proxied_hubs(root)
    volume = Volume(root / "volume", 128, "ext4")
    device = start_proxied_device(root, "tablet", [hub], volume)
    for attempt in range(ATTEMPT_COUNT):
        acknowledged_keys, is_stopped = [], threading.Event()

        def write_values(node, prefix):
            with contextlib.suppress(OSError, http.client.HTTPException):
                for index in range(10000):
                    if is_stopped.is_set():
                        break
                    if node.send_value(key := f"{attempt}/{prefix}/{index}")[0] == 200:
                        acknowledged_keys.append(key)

        threads = [
            threading.Thread(target=write_values, args=(node, index))
            for index, node in enumerate([hub] * 2 + [device] * 6)
        ]
        for thread in threads:
            thread.start()
        time.sleep(0.2)
        device.proxies[0].drops_upload = True
        time.sleep(0.1)
        device.process.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        volume.cut_power()
        is_stopped.set()
        device.stop_process(signal.SIGKILL)
        for thread in threads:
            thread.join()
        volume.unmount_volume()
        volume.mount_volume()
        shutil.rmtree(device.runtime_directory)
        device.proxies[0].drops_upload = False
        if not IS_CONTROL:
            for path in device.data_directory.glob("history/*.active"):
                for offset in list_frame_offsets(path)[-1 - 2 * (attempt % 3) :][:1]:
                    flip_bit(path, offset + FRAME_HEADER_BYTES)
        device.start_process().wait_until_ready()
        assert device.send_value("barrier", wait="confirmed")[1]["status"] == "confirmed"
        present_keys = {item["key"] for item in hub.list_items(f"/v1/kv?prefix={attempt}/", limit=10000)}
        lost_keys, problems = set(acknowledged_keys) - present_keys, device.get_status()["problems"]
        if lost_keys:
            return [
                f"G2: attempt {attempt} lost {len(lost_keys)} acknowledged writes from an intact WAL; problems: {problems}"
            ]
        device.send_request("POST", "/v1/storage/acknowledge-loss")
    return []


run_scenario(check_writes)
