"""Escrow, G31: a device that is restored from a copy of its files spends no protected stock until a recount.

The copy is made after the device's first start, and before it has reached a hub. The device then gets a share, and issues
it offline. The copy is restored after a reboot. With --control, the copy is made after the device has reached the hub.
"""

from fault_tests.harness.storage_support import *


def check_restore(root):
    (hub,) = start_hubs(root)
    device = Node(root, "tablet", site="north").initialize_directory(hub).add_peers(hub)
    hub.add_member(device, "writer")
    write_confirmed(hub, {"type": "member.set_sites", "member": device.name, "sites": ["north"]})
    device.set_connected(IS_CONTROL)
    device.start_process()
    if IS_CONTROL:
        device.wait_until_ready()
    shutil.copytree(device.stop_process().directory, root / "backup")

    device.set_connected(True)
    device.start_process().wait_until_ready()
    issue = grant_share(hub, device)
    disconnect_device(device)
    first_receipt = issue_guaranteed(device, issue)

    replace_directory(device.reboot_machine(), root / "backup")
    device.set_connected(True)
    device.start_process().wait_until_ready()
    wait_for_automatic_writes(hub, device)
    return check_second_issue(device, issue, first_receipt)


run_scenario(check_restore)
