"""P2: the confirmed length that a hub has served never decreases.

One hub of three serves a confirmed issue. It is restored from an earlier disk image, and reboots with no link to another
hub. With --control, it reboots on its own disk. It needs root, for a loop device.
"""

from fault_tests.harness.deployment import start_proxied_hubs
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import Volume, copy_image
from fault_tests.harness.waiting import poll_until


def check_restore(root):
    hubs = start_proxied_hubs(root, 3, lambda name: Volume(root / "volume", 256, "ext4") if name == "hub-2" else None)
    hub, image_path = hubs[2], root / "backup.img"
    hub.confirm_operations(build_movement("receive", 100))
    copy_image(hub.stop_process().volume, hub.volume.image_path, image_path)
    hub.start_process().wait_until_ready().confirm_operations(build_movement("issue", 30))
    served_length = hub.get_status()["confirmed_length"]
    hub.reboot_machine().set_connected(False)
    if not IS_CONTROL:
        copy_image(hub.volume, image_path, hub.volume.image_path)
    hub.start_process()

    def read_stock():
        code, body = hub.send_request("GET", "/v1/stock?view=confirmed")
        return code == 200 and body

    # A hub that refuses the read keeps the promise.
    page = poll_until(read_stock, 60)
    if page and page["confirmed_length"] < served_length:
        return [f"expected a confirmed_length of at least {served_length}, got {page}"]
    return []


run_scenario(check_restore)
