"""G18, G19, G3: a device that has detected its restore still spends no protected stock after one damaged WAL frame.

A device's issue of its share is confirmed. An older copy is restored offline, and refuses that share. One bit then flips
in the WAL frame that records the restore, and the device reboots. With --control, no bit flips.
"""

import shutil

from fault_tests.harness.damage import list_frames
from fault_tests.harness.deployment import disconnect_device, start_proxied_hubs, start_site_device
from fault_tests.harness.escrow import check_second_issue, grant_share
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import flip_bit

# The key `W`, and the value 1 for a restore (docs/formats/storage.md, Records).
RESTORE_RECORD = b"\x01W\x01\x01\x01"


def check_damage(root):
    (hub,) = start_proxied_hubs(root)
    device = start_site_device(root, "tablet", hub)
    issue = grant_share(hub, device)
    shutil.copytree(device.stop_process().directory, root / "backup")
    device.start_process().wait_until_ready()
    (first_receipt,) = device.confirm_operations(issue)

    disconnect_device(device)
    device.reboot_machine().restore_backup(root / "backup")
    device.start_process().wait_until_ready(needs_quorum=False)
    if device.send_operations([issue])[0] != 409:
        raise RuntimeError("the device has not detected its restore")
    device.reboot_machine()
    paths = sorted((device.data_directory / "wal").glob("*.wal"))
    frames = [(path, offset) for path in paths for offset, payload in list_frames(path) if RESTORE_RECORD in payload]
    if not IS_CONTROL:
        flip_bit(*frames[-1])
    device.start_process().wait_until_ready(needs_quorum=False)
    return check_second_issue(device, issue, first_receipt)


run_scenario(check_damage)
