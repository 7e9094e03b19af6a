"""One 4 KiB block of a device's WAL returns EIO. The block has only entries that are already confirmed (G1, G2, O18).

Needs root, a loop device and e2fsprogs. `--history` puts the block in the active history segment instead.
`--control` flips a bit at the same offset, so that the block is damaged but readable.
"""

import sys

from fault_tests.harness.aging import put_rows
from fault_tests.harness.deployment import start_proxied_device, start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import Volume, flip_bit
from fault_tests.harness.waiting import CONNECTION_ERRORS, poll_until

OFFLINE_WRITE_COUNT = 200


def check_start(root):
    (hub,) = start_proxied_hubs(root)
    volume = Volume(root / "volume", 64, "ext4")
    device = start_proxied_device(root, "tablet", [hub], volume)
    put_rows(device, "confirmed", 200, value_bytes=200, batch_size=1)
    (path,) = device.data_directory.glob("history/*.active" if "--history" in sys.argv else "wal/*.wal")
    offset = path.stat().st_size // 2
    device.set_connected(False)
    put_rows(device, "offline", OFFLINE_WRITE_COUNT, wait=None, batch_size=1)
    device.stop_process()
    if IS_CONTROL:
        flip_bit(path, offset)
    else:
        volume.make_block_unreadable(path, offset)

    device.set_connected(True)
    count_rows = lambda: len(hub.list_items("/v1/kv?prefix=offline", limit=10000))
    for _ in range(3):
        device.spawn_process()
        poll_until(
            lambda: device.process.poll() is not None or count_rows() == OFFLINE_WRITE_COUNT,
            60,
            ignore=CONNECTION_ERRORS,
        )
        if device.process.poll() is None:
            break
        print(f"exit code {device.process.returncode}: {device.read_log_end(1)}")
    if (row_count := count_rows()) < OFFLINE_WRITE_COUNT:
        return [
            f"G2: {row_count} of {OFFLINE_WRITE_COUNT} acknowledged writes, all in readable blocks, reached the hub"
        ]
    return []


run_scenario(check_start)
