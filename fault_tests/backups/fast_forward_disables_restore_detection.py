"""G31, G18, L15: a restore by `rsync -a` is detected, so an offline device does not spend its share twice.

A device fast-forwards to a snapshot, and goes offline before the next checkpoint. It is copied while it runs, issues its
whole share, runs for 35 s more, and is shut down cleanly. The copy is put back as `rsync -a --delete` does.
With --control, the device receives one more checkpoint before it goes offline.
"""

import time

from fault_tests.harness.aging import write_until_snapshot
from fault_tests.harness.damage import copy_running_directory, synchronize_directory
from fault_tests.harness.deployment import disconnect_device, start_proxied_device, start_proxied_hubs
from fault_tests.harness.escrow import check_issue_after_restore, grant_share, issue_guaranteed
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until


def check_restore(root):
    (hub,) = start_proxied_hubs(root)
    device = start_proxied_device(root, "tablet", [hub], site="north")
    issue = grant_share(hub, device)
    disconnect_device(device)
    length = write_until_snapshot(hub, interval_count=6, row_count=100000, value_bytes=100)
    device.set_connected(True)
    device.wait_for_confirmed_length(length)
    wait_until(lambda: "fast-forwarded to" in device.log_path.read_text(), "the fast-forward")
    if IS_CONTROL:
        device.wait_for_confirmed_length(
            hub.confirm_operations({"type": "kv.put", "key": "next", "value": 1})[0]["position"] + 1
        )
    time.sleep(2)
    disconnect_device(device)
    copy_running_directory(device, root / "backup")
    time.sleep(1)
    receipt = issue_guaranteed(device, issue)
    time.sleep(35)
    device.reboot_machine()
    time.sleep(1)
    synchronize_directory(root / "backup", device.directory)
    return check_issue_after_restore(device, issue, receipt)


run_scenario(check_restore)
