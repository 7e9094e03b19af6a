"""Escrow: a device that is restored to before a protection obeys it, if it has kept its XDG_STATE_HOME. Needs root.

tablet-1 has its directory on its own volume, and XDG_STATE_HOME off that volume, as docs/operations.md advises. The volume
is restored from an image that precedes the protection, and the tablet reboots offline. It must not issue tablet-2's
share. With --control, it does not reboot, so its boot marker shows the restore.
"""

import time

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import (
    disconnect_device,
    start_proxied_hubs,
    start_site_device,
    wait_for_automatic_writes,
)
from fault_tests.harness.escrow import issue_guaranteed
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import Volume, copy_image
from fault_tests.harness.waiting import CONNECTION_ERRORS, PLANNING_SECONDS, wait_until


def print_restrictions(node):
    print("restrictions:", [path.read_text() for path in node.state_directory.rglob("*.restrictions-1.json")])


def check_restore(root):
    (hub,) = start_proxied_hubs(root)
    volume, backup_path = Volume(root / "volume", 512, "ext4"), root / "backup.img"
    restored_tablet = start_site_device(root, "tablet-1", hub, volume=volume)
    tablet = start_site_device(root, "tablet-2", hub)
    hub.confirm_operations(build_movement("receive", 100))
    wait_until_synchronized([hub, restored_tablet, tablet])
    restored_tablet.stop_process()
    copy_image(volume, volume.image_path, backup_path)
    restored_tablet.start_process().wait_until_ready()
    hub.confirm_operations({"type": "item.set", "item": "insulin", "protected": True})
    wait_until(
        lambda: tablet.list_items("/v1/reservations?view=confirmed", limit=10000),
        "the shares",
        ignore=CONNECTION_ERRORS,
    )
    wait_for_automatic_writes(hub, restored_tablet, tablet)
    first_receipt = issue_guaranteed(tablet, build_movement("issue", 50))
    disconnect_device(restored_tablet)
    restored_tablet.stop_process() if IS_CONTROL else restored_tablet.reboot_machine()
    copy_image(volume, backup_path, volume.image_path)
    print_restrictions(restored_tablet)
    restored_tablet.start_process().wait_until_ready(needs_quorum=False)
    time.sleep(PLANNING_SECONDS)
    print_restrictions(restored_tablet)
    code, body = restored_tablet.send_operations([build_movement("issue", 100)])
    if code not in (200, 409):
        raise RuntimeError(f"the issue returned {code}, expected 200 or 409")
    return [f"150 of 100 units were issued: {first_receipt}, {body}"] if code == 200 else []


run_scenario(check_restore)
