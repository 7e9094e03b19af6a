"""After one transient write error of the block device, the restart that O17 prescribes fails until a reboot.

The loop device's backing store is full for a moment, so one fsync fails. On recent Linux kernels, ext4 then returns EIO
for the unwritten end of the file until the next mount. Needs root, a loop device and e2fsprogs.
`--control` mounts the volume again before the restart, as a reboot would.
"""

import subprocess

from fault_tests.harness.aging import generate_text
from fault_tests.harness.deployment import start_proxied_device, start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import Volume
from fault_tests.harness.waiting import CONNECTION_ERRORS, poll_until, wait_until


def check_restart(root):
    (hub,) = start_proxied_hubs(root)
    backing_volume = Volume(root / "backing", 96)
    volume = Volume(backing_volume.path / "volume", 64, "ext4")
    device = start_proxied_device(root, "tablet", [hub], volume)
    device.set_connected(False)
    device.send_value("saved")
    # Only the free blocks of the image stay sparse, so the journal and the metadata remain writable.
    for command in ["sync", "-f", volume.path], ["fallocate", "-l", "64M", volume.image_path], ["fstrim", volume.path]:
        subprocess.run(command, check=True)
    backing_volume.fill_volume()
    wait_until(lambda: device.send_value("large", generate_text(30000))[0] == 507, "a failed fsync")
    backing_volume.remove_filler()
    print(device.describe_status())

    device.stop_process()
    if IS_CONTROL:
        volume.unmount_volume()
        volume.mount_volume()
    for _ in range(3):
        device.spawn_process()
        is_working = lambda: device.send_request("GET", "/v1/kv/saved")[0] == device.send_value("later")[0] == 200
        if (
            poll_until(lambda: device.process.poll() is not None or is_working(), 30, ignore=CONNECTION_ERRORS)
            and device.process.poll() is None
        ):
            return []
    return [f"O17: after 3 restarts, the exit code is {device.process.poll()}: {device.read_log_end(1)}"]


run_scenario(check_restart)
