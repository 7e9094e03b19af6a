"""G1, G3, G38: after one bad sector or lost file, a device starts, and uploads its saved writes.

For each of four files, an offline device saves ten writes and stops. One bit flips in the file's inode on ext4, so `stat`
and `open` return EBADMSG. With --control, the bit flips in the file's content. It needs root, for a loop device.
"""

from fault_tests.harness.aging import put_rows
from fault_tests.harness.deployment import disconnect_device, start_proxied_device, start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import Volume, flip_bit
from fault_tests.harness.waiting import poll_until

PATTERNS = ["overlay/current", "history/*.sealed", "wal/*.wal", "integrity/synced-end"]


def check_damage(root):
    (hub,) = start_proxied_hubs(root)
    put_rows(hub, "row", 8000, value_bytes=1000, batch_size=500)
    violations = []
    for index, pattern in enumerate(PATTERNS):
        device = start_proxied_device(root, f"tablet-{index}", [hub], Volume(root / f"volume-{index}", 64, "ext4"))
        for _ in range(2):
            device.wait_for_confirmed_length(put_rows(hub, "row", 10)["position"] + 1)
        disconnect_device(device)
        receipt = put_rows(device, f"own-{index}", 10, wait=None)
        device.stop_process()
        path = min(device.data_directory.glob(pattern))
        flip_bit(path, path.stat().st_size // 2) if IS_CONTROL else device.volume.flip_inode_bit(path)
        device.set_connected(True)
        device.spawn_process()
        is_confirmed = lambda: (
            hub.send_request("GET", f"/v1/operations/{receipt['id']}")[1].get("status") == "confirmed"
        )
        poll_until(lambda: device.process.poll() is not None or is_confirmed(), 40)
        if not is_confirmed():
            violations.append(
                f"{pattern}: the writes are not confirmed; exit code {device.process.poll()}: {device.read_log_end(1)}"
            )
        device.stop_process()
    return violations


run_scenario(check_damage)
