"""N6: over QUIC, a transfer continues through a new address.

A device with `--listen IP:7400` gets a new IP during an upload at 2 Mbit/s with a round trip of 300 ms.
With --control, it has the default listen address.
"""

import base64
import fcntl
import json
import os
import queue
import struct
import subprocess
import threading
import time

from fault_tests.harness.lan import LanNode, run_ip, run_lan_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import measure_until, wait_until

TUNSETIFF, TAP_FLAGS = 0x400454CA, 0x1002


def shape_link(node):
    """Puts two TAP interfaces between `node` and the bridge, and forwards frames with a delay and a rate limit."""

    def receive_frames(descriptor, frames):
        free_at = 0
        while frame := os.read(descriptor, 70_000):
            if free_at - time.monotonic() < 0.5:
                free_at = max(free_at, time.monotonic()) + len(frame) / 250_000
                frames.put((free_at + 0.15, frame))

    def send_frames(descriptor, frames):
        for send_time, frame in iter(frames.get, None):
            time.sleep(max(0, send_time - time.monotonic()))
            os.write(descriptor, frame)

    run_ip("link set lan address 02:00:00:00:00:fe")
    run_ip("link add camp up type bridge")
    run_ip(f"link set {node.name} master camp")
    descriptors = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(2)]
    for descriptor, bridge in zip(descriptors, ["lan", "camp"]):
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", f"tap-{bridge}".encode(), TAP_FLAGS))
        run_ip(f"link set tap-{bridge} master {bridge} up")
    for source, target in [descriptors, descriptors[::-1]]:
        frames = queue.Queue()
        threading.Thread(target=receive_frames, args=(source, frames), daemon=True).start()
        threading.Thread(target=send_frames, args=(target, frames), daemon=True).start()


def run_test(root):
    hub, device = LanNode(root, "hub", "192.0.2.1"), LanNode(root, "tablet", "192.0.2.2")
    shape_link(device)
    hub.initialize().start_process("--no-discovery").wait_until_ready()
    hub.add_member(device.initialize(hub, "camp", "0.0.0.0" if IS_CONTROL else "192.0.2.2"), "writer")
    device.start_process("--no-discovery", "--peer", "hub=192.0.2.1:7400").wait_until_ready()
    wait_until(lambda: 'transport="QUIC"' in device.log_path.read_text(), "a QUIC uplink")
    lines = [
        json.dumps({"type": "kv.put", "key": f"key-{index}", "value": base64.b64encode(os.urandom(30_000)).decode()})
        for index in range(100)
    ]
    subprocess.run(
        [*device.build_command(), "write"],
        input="\n".join(lines),
        text=True,
        capture_output=True,
        check=True,
        env=device.build_environment(),
    )
    wait_until(lambda: hub.get_status()["bytes_received"] > 1_000_000, "the first megabyte")
    run_ip("-n tablet -4 address flush dev eth0")
    run_ip("-n tablet address add 192.0.2.20/24 dev eth0")
    byte_count = hub.get_status()["bytes_received"]
    seconds = measure_until(lambda: hub.get_status()["bytes_received"] > byte_count + 500_000, 90) or 90
    print(f"the next 500 kB took {seconds:.1f} s")
    return [f"transfers that stalled for over 15 s: {count}"] if (count := int(seconds > 15)) else []


run_lan_scenario(run_test)
