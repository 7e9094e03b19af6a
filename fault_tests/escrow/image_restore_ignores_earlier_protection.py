"""Escrow: a restored device obeys a protection that started under rules 5. Needs root.

tablet-1's volume is restored from an image that precedes the protection and the raise, and the tablet reboots offline. It
must not issue tablet-2's share, also after a restart. With --control, the image follows the raise.
"""

from fault_tests.harness.storage_support import *


class EarlierHub(Node):
    def run_command(self, *arguments, **options):
        flags = ["--rules-version", "5"] if arguments[0] == "init" else []
        return super().run_command(*arguments, *flags, **options)


def back_up_volume(device, volume, backup_path):
    device.stop_process()
    copy_image(volume, volume.image_path, backup_path)
    device.start_process().wait_until_ready()


def check_restore(root):
    hub = EarlierHub(root, "hub-0", None).initialize_directory()
    hub.start_process().wait_until_ready()
    volume, backup_path = Volume(root / "volume", 512, "ext4"), root / "backup.img"
    restored_tablet = start_site_device(root, "tablet-1", hub, volume=volume)
    tablet = start_site_device(root, "tablet-2", hub)
    write_confirmed(hub, build_movement("receive", 100))
    wait_until_synchronized(hub, restored_tablet, tablet)
    if not IS_CONTROL:
        back_up_volume(restored_tablet, volume, backup_path)
    write_confirmed(hub, {"type": "item.set", "item": "insulin", "protected": True})
    wait_for_automatic_writes(hub, restored_tablet, tablet)
    raise_arguments = ("rules", "upgrade", "--data-dir", str(hub.directory))
    wait_until(lambda: hub.run_command(*raise_arguments, check=False).returncode == 0, "the raise")
    wait_until(lambda: tablet.list_items("/v1/reservations?view=confirmed"), "the shares")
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
        code, body = restored_tablet.write_operations([build_movement("issue", 100)])
        if code == 200:
            return [f"150 of 100 units were issued: {first_receipt}, {body}"]
        if code != 409:
            raise RuntimeError(f"the issue returned {code}, expected 200 or 409")
        restored_tablet.stop_process()
    return []


run_scenario(check_restore)
