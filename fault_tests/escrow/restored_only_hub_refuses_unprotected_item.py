"""Escrow: after `trust-disk`, a restored only hub issues an item that its database lists as unprotected. Needs root.

The image of the hub's volume precedes the protection of insulin, so that protection is lost. With --control, the hub
does not reboot, so its boot marker shows the restore.
"""

from fault_tests.harness.operators_support import *


def copy_image(volume, source_path, target_path):
    volume.unmount_volume()
    subprocess.run(["cp", "--sparse=always", source_path, target_path], check=True)
    volume.mount_volume()


def check_restore(root):
    volume = Volume(root / "volume", 512, "ext4")
    (hub,) = start_hubs(root, create_volume=lambda _: volume)
    write_confirmed(hub, build_movement("receive", 100))
    hub.stop_process()
    copy_image(volume, volume.image_path, root / "backup.img")
    hub.start_process().wait_until_ready()
    write_confirmed(hub, {"type": "item.set", "item": "insulin", "protected": True})
    wait_for_automatic_writes(hub)
    hub.stop_process() if IS_CONTROL else hub.reboot_machine()
    copy_image(volume, root / "backup.img", volume.image_path)
    hub.start_process()
    time.sleep(PLANNING_SECONDS)
    resume_hubs([hub])
    issue_unit = lambda: hub.write_operations([build_movement("issue", 1)])
    if poll_until(lambda: time.sleep(1) or issue_unit()[0] == 200, 70):
        return []
    print(hub.describe_status(), hub.list_items("/v1/items?view=latest"), hub.list_items("/v1/stock?view=latest"))
    violation = f"the hub refuses an item that is not protected: {issue_unit()}"
    write_confirmed(hub, {"type": "item.set", "item": "insulin", "protected": False})
    hub.stop_process().start_process().wait_until_ready()
    time.sleep(PLANNING_SECONDS)
    print("after `protected: false` and a restart:", issue_unit())
    return [violation]


run_scenario(check_restore)
