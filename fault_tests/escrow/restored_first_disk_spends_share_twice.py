"""Escrow, G31: a device that is restored from a copy of its files spends no protected stock until a recount.

The copy is made after the device's first start, and before it has reached a hub. The device then gets a share, and issues
it offline. The copy is restored after a reboot. With --control, the copy is made after the device has reached the hub.
"""

import shutil

from fault_tests.harness.deployment import disconnect_device, start_proxied_hubs, wait_for_automatic_writes
from fault_tests.harness.escrow import check_second_issue, grant_share, issue_guaranteed
from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario


def check_restore(root):
    (hub,) = start_proxied_hubs(root)
    device = Node(root, "tablet", site="north", uses_quic=False).initialize(hub).add_peers(hub)
    hub.add_member(device, "writer")
    hub.confirm_operations({"type": "member.set_sites", "member": device.name, "sites": ["north"]})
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

    device.reboot_machine().restore_backup(root / "backup")
    device.set_connected(True)
    device.start_process().wait_until_ready()
    wait_for_automatic_writes(hub, device)
    return check_second_issue(device, issue, first_receipt)


run_scenario(check_restore)
