"""G1, G3, G38: after one bad sector or lost file, a device starts, and uploads its saved writes.

For each of four files, an offline device saves ten writes and stops. One bit flips in the file's inode on ext4, so `stat`
and `open` return EBADMSG. With --control, the bit flips in the file's content. It needs root, for a loop device.
"""

from fault_tests.harness.disks_support import *

PATTERNS = ["overlay/current", "history/*.sealed", "wal/*.wal", "integrity/synced-end"]


def check_damage(root):
    (hub,) = start_hubs(root)
    hub.put_rows("row", 8000, 1000, batch_size=500)
    violations = []
    for index, pattern in enumerate(PATTERNS):
        device = start_device(root, f"tablet-{index}", [hub], Volume(root / f"volume-{index}", 64, "ext4"))
        for _ in range(2):
            device.wait_for_confirmed_length(hub.put_rows("row", 10)["position"] + 1)
        disconnect_device(device)
        receipt = device.put_rows(f"own-{index}", 10, query="")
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
