"""Escrow: a restored device obeys a protection that started under rules 5. Needs root.

tablet-1's volume is restored from an image that precedes the protection and the raise, and the tablet reboots offline. It
must not issue tablet-2's share, also after a restart. With --control, the image follows the raise.
"""

import time

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import disconnect_device, start_site_device, wait_for_automatic_writes
from fault_tests.harness.escrow import issue_guaranteed
from fault_tests.harness.node import Node
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import Volume, copy_image
from fault_tests.harness.waiting import CONNECTION_ERRORS, PLANNING_SECONDS, wait_until


def back_up_volume(device, volume, backup_path):
    device.stop_process()
    copy_image(volume, volume.image_path, backup_path)
    device.start_process().wait_until_ready()


def check_restore(root):
    hub = Node(root, "hub-0", uses_quic=False).initialize(None, "--planned-hubs", 1, "--rules-version", 5)
    hub.start_process().wait_until_ready()
    volume, backup_path = Volume(root / "volume", 512, "ext4"), root / "backup.img"
    restored_tablet = start_site_device(root, "tablet-1", hub, volume=volume)
    tablet = start_site_device(root, "tablet-2", hub)
    hub.confirm_operations(build_movement("receive", 100))
    wait_until_synchronized([hub, restored_tablet, tablet])
    if not IS_CONTROL:
        back_up_volume(restored_tablet, volume, backup_path)
    hub.confirm_operations({"type": "item.set", "item": "insulin", "protected": True})
    wait_for_automatic_writes(hub, restored_tablet, tablet)
    raise_arguments = ("rules", "upgrade", "--data-dir", str(hub.directory))
    wait_until(lambda: hub.run_command(*raise_arguments, check=False).returncode == 0, "the raise")
    wait_until(
        lambda: tablet.list_items("/v1/reservations?view=confirmed", limit=10000),
        "the shares",
        ignore=CONNECTION_ERRORS,
    )
    wait_for_automatic_writes(hub, restored_tablet, tablet)
    if IS_CONTROL:
        back_up_volume(restored_tablet, volume, backup_path)
    first_receipt = issue_guaranteed(tablet, build_movement("issue", 50))
    disconnect_device(restored_tablet)
    restored_tablet.reboot_machine()
    copy_image(volume, backup_path, volume.image_path)
    for _ in range(2):
        restored_tablet.start_process().wait_until_ready(needs_quorum=False)
        time.sleep(PLANNING_SECONDS)
        code, body = restored_tablet.send_operations([build_movement("issue", 100)])
        if code == 200:
            return [f"150 of 100 units were issued: {first_receipt}, {body}"]
        if code != 409:
            raise RuntimeError(f"the issue returned {code}, expected 200 or 409")
        restored_tablet.stop_process()
    return []


run_scenario(check_restore)
