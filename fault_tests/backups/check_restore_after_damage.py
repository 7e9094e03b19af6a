"""A restore is detected, also if its copy is of a disk that still lacks the checkpoints that damage took.

The copy precedes the repair and an issue of the whole share. --reboot precedes the start of the restored disk, --in-place keeps
the inodes, and --state also restores XDG_STATE_HOME. With --control, the disk has no damage.
"""

import shutil
import sys
import time
from pathlib import Path

from fault_tests.harness.aging import add_checkpoints, put_rows
from fault_tests.harness.damage import find_checkpoint_offset, synchronize_directory
from fault_tests.harness.deployment import (
    disconnect_device,
    start_proxied_hubs,
    start_site_device,
    wait_for_automatic_writes,
)
from fault_tests.harness.escrow import grant_share, issue_guaranteed
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import flip_bit


def check_restore(root):
    hub, *_ = hubs = start_proxied_hubs(root, 3)
    device = start_site_device(root, "tablet", hub, site="road")
    hub.confirm_operations({"type": "site.set", "site": "north", "escrow_owner": hub.name})
    issue = grant_share(hub, device)
    wait_for_automatic_writes(*hubs, device)
    history_path = max((device.data_directory / "history").glob("*.active"))
    start_offset = history_path.stat().st_size
    add_checkpoints(hub, 3)
    wal_paths = list((device.data_directory / "wal").glob("*.wal"))
    for batch_index in range(100):
        if not any(path.exists() for path in wal_paths):
            break
        put_rows(device, f"other/{batch_index}", 500, value_bytes=1000)
    disconnect_device(device)
    device.stop_process()
    if not IS_CONTROL:
        flip_bit(history_path, find_checkpoint_offset(history_path, start_offset))
    device.start_process()
    print(device.describe_status())
    device.stop_process()
    paths = [device.data_directory, *([Path(device.build_environment()["XDG_STATE_HOME"])] * ("--state" in sys.argv))]
    for index, path in enumerate(paths):
        shutil.copytree(path, root / f"copy-{index}")
    device.set_connected(True)
    device.start_process().wait_until_ready()
    wait_for_automatic_writes(*hubs, device)
    disconnect_device(device)
    first_receipt = issue_guaranteed(device, issue)
    device.reboot_machine() if "--reboot" in sys.argv else device.stop_process()
    for index, path in enumerate(paths):
        if "--in-place" in sys.argv:
            synchronize_directory(root / f"copy-{index}", path)
        else:
            shutil.rmtree(path)
            shutil.copytree(root / f"copy-{index}", path)
    device.start_process().stop_process()
    device.set_connected(True)
    device.start_process().wait_until_ready()
    time.sleep(8)
    code, body = device.send_operations([issue])
    print(code, body)
    return [f"{first_receipt} and {body} spend one share"] if code == 200 and body["items"][0]["guaranteed"] else []


run_scenario(check_restore)
