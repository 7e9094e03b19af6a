"""N3, N4, BR1: without a quorum, nodes that can reach each other exchange their writes, and a full device is no relay.

A camp and a truck share a LAN and have no uplink. The disk of a third device, which has the smallest key, is full.
With --hub, the full node is the only hub instead, and every node can reach it. --control leaves the disk empty.
It needs `unshare -Urm`, to mount a small tmpfs.
"""

import contextlib
import os
import shutil
import subprocess
import sys
import time

from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.packet_network import PacketNode, put_and_wait, run_packet_scenario
from fault_tests.harness.scenario import enter_namespaces
from fault_tests.harness.waiting import poll_until, wait_until

enter_namespaces("-Urm")
IS_HUB_FULL = "--hub" in sys.argv


def fill_disk(directory):
    with open(directory / "filler", "wb", buffering=0) as filler, contextlib.suppress(OSError):
        while True:
            filler.write(bytes(4096))


def run_test(network):
    small_disk = network.root / "small-disk"
    small_disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", small_disk], check=True)
    hub = PacketNode(network, "hub-0", directory=small_disk / "hub" if IS_HUB_FULL else None)
    hub.initialize().start_process().wait_until_ready()
    camp, truck = (
        PacketNode(network, "camp-1", "camp").initialize(hub),
        PacketNode(network, "truck-1", "truck").initialize(hub),
    )
    devices, full = [camp, truck], hub
    if not IS_HUB_FULL:
        devices.append(full := PacketNode(network, "camp-full", "camp", small_disk / "device").initialize(hub))
        while full.public_key > min(camp.public_key, truck.public_key):
            shutil.rmtree(full.directory)
            full.initialize(hub)
    for device in devices:
        hub.add_member(device, "writer")
    for device in devices:
        put_and_wait(device.start_process(peers=devices).wait_until_ready(), f"first-{device.name}", 8000)
    if not IS_CONTROL:
        fill_disk(small_disk)
        # Small writes also use up the last allocated block of the write-ahead log.
        write = {"type": "kv.put", "key": "padding", "value": 1}
        wait_until(lambda: full.send_request("POST", "/v1/operations", write)[0] == 507, "status 507")
    if not IS_HUB_FULL or IS_CONTROL:
        hub.stop_process()
    time.sleep(20)
    camp.put_value("from-camp", os.urandom(500).hex())
    truck.put_value("from-truck", os.urandom(500).hex())
    started_at = time.monotonic()
    has_merged = poll_until(lambda: camp.has_key("from-truck") and truck.has_key("from-camp"), 200)
    print(
        f"after {time.monotonic() - started_at:.1f} s:",
        *(node.describe_status() for node in network.nodes if node.process.poll() is None),
        sep="\n",
    )
    if not has_merged:
        return "two healthy devices that can dial each other have not exchanged their writes after 200 s"


run_packet_scenario(run_test)
