"""Escrow: after `trust-disk`, a restored only hub issues an item that its database lists as unprotected. Needs root.

The image of the hub's volume precedes the protection of insulin, so that protection is lost. With --control, the hub
does not reboot, so its boot marker shows the restore.
"""

import subprocess
import time

from fault_tests.harness.deployment import start_proxied_hubs, wait_for_automatic_writes
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import resume_hubs
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import Volume
from fault_tests.harness.waiting import CONNECTION_ERRORS, PLANNING_SECONDS, poll_until


def copy_image(volume, source_path, target_path):
    volume.unmount_volume()
    subprocess.run(["cp", "--sparse=always", source_path, target_path], check=True)
    volume.mount_volume()


def check_restore(root):
    volume = Volume(root / "volume", 512, "ext4")
    (hub,) = start_proxied_hubs(root, create_volume=lambda _: volume)
    hub.confirm_operations(build_movement("receive", 100))
    hub.stop_process()
    copy_image(volume, volume.image_path, root / "backup.img")
    hub.start_process().wait_until_ready()
    hub.confirm_operations({"type": "item.set", "item": "insulin", "protected": True})
    wait_for_automatic_writes(hub)
    hub.stop_process() if IS_CONTROL else hub.reboot_machine()
    copy_image(volume, root / "backup.img", volume.image_path)
    hub.start_process()
    time.sleep(PLANNING_SECONDS)
    resume_hubs([hub])
    issue_unit = lambda: hub.send_operations([build_movement("issue", 1)])
    if poll_until(lambda: time.sleep(1) or issue_unit()[0] == 200, 70, ignore=CONNECTION_ERRORS):
        return []
    print(
        hub.describe_status(),
        hub.list_items("/v1/items?view=latest", limit=10000),
        hub.list_items("/v1/stock?view=latest", limit=10000),
    )
    violation = f"the hub refuses an item that is not protected: {issue_unit()}"
    hub.confirm_operations({"type": "item.set", "item": "insulin", "protected": False})
    hub.stop_process().start_process().wait_until_ready()
    time.sleep(PLANNING_SECONDS)
    print("after `protected: false` and a restart:", issue_unit())
    return [violation]


run_scenario(check_restore)
