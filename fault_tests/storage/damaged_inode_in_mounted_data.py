"""G38: after one bad sector, a device starts, and uploads its saved writes, also if its `data/` is a mount point.

One bit flips in the inode of `data/has-synced-end`, on ext4. With --control, the node's whole directory is on that
volume instead. It needs root, for a loop device.
"""

import shutil

from fault_tests.harness.aging import put_rows
from fault_tests.harness.deployment import disconnect_device, start_proxied_hubs
from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import Volume
from fault_tests.harness.waiting import wait_until


def check_damage(root):
    (hub,) = start_proxied_hubs(root)
    volume = Volume(root / "volume", 64, "ext4") if IS_CONTROL else None
    device = Node(root, "tablet", volume=volume, uses_quic=False).initialize(hub).add_peers(hub)
    if not IS_CONTROL:
        shutil.rmtree(device.data_directory, ignore_errors=True)
        volume = Volume(device.data_directory, 64, "ext4")
    hub.add_member(device, "writer")
    disconnect_device(device.start_process().wait_until_ready())
    receipt = put_rows(device, "own", 10, wait=None)
    device.stop_process()
    path = device.data_directory / "has-synced-end"
    volume.flip_inode_bit(path)
    device.set_connected(True)
    device.spawn_process()

    def is_confirmed():
        return hub.send_request("GET", f"/v1/operations/{receipt['id']}")[1].get("status") == "confirmed"

    wait_until(lambda: device.process.poll() is not None or is_confirmed(), "the exit or the upload of the tablet")
    if is_confirmed():
        return []
    return [f"{path.name}: the tablet exited with {device.process.returncode}: {device.read_log_end(1)}"]


run_scenario(check_damage)
