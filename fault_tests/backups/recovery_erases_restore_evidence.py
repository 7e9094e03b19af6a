"""G31, G18, L15: a restore by `rsync -a` is detected, so an offline device does not spend its share twice.

An offline device is copied while it runs, issues its whole share, and loses power. The copy is put back as
`rsync -a --delete` does. With --control, the directory is deleted before that.
"""

import shutil
import signal
import time

from fault_tests.harness.damage import copy_running_directory, synchronize_directory
from fault_tests.harness.deployment import disconnect_device, start_proxied_device, start_proxied_hubs
from fault_tests.harness.escrow import check_issue_after_restore, grant_share, issue_guaranteed
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario


def check_restore(root):
    (hub,) = start_proxied_hubs(root)
    device = start_proxied_device(root, "tablet", [hub], site="north")
    issue = grant_share(hub, device)
    time.sleep(2)
    disconnect_device(device)
    device.stop_process().start_process().wait_until_ready(needs_quorum=False)
    device.send_value("before-backup")
    time.sleep(1)
    copy_running_directory(device, root / "backup")
    time.sleep(1)
    receipt = issue_guaranteed(device, issue)
    device.reboot_machine(signal.SIGKILL)
    time.sleep(1)
    if IS_CONTROL:
        shutil.rmtree(device.directory)
    synchronize_directory(root / "backup", device.directory)
    return check_issue_after_restore(device, issue, receipt)


run_scenario(check_restore)
