"""Escrow: after a wipe under rules 6, a device spends no reservation of protected stock that it may have spent.

Release 0.3.0 (KUMO_BINARY_2DEE6307) reserves 100 protected units for a device. Both nodes are upgraded, and the rules are
raised to 6. The device issues the units offline, and is wiped. With --control, the reservation follows the raise.
"""

from fault_tests.harness.storage_support import *


def reserve_stock(hub, device):
    write_confirmed(
        hub, build_movement("receive", 100), build_movement("reserve", 100, reservation="clinic", holder=device.name)
    )
    wait_until_synchronized(hub, device)


def check_wipe(root):
    hub, device = Node(root, "hub-0"), Node(root, "tablet", site="north")
    hub.binary = device.binary = os.environ["KUMO_BINARY_2DEE6307"]
    hub.initialize_directory().start_process().wait_until_ready()
    hub.add_member(device.initialize_directory(hub).add_peers(hub), "writer")
    device.start_process().wait_until_ready()
    write_confirmed(hub, {"type": "item.set", "item": "insulin", "protected": True})
    if not IS_CONTROL:
        reserve_stock(hub, device)
    for node in hub, device:
        node.stop_process().binary = BINARY
        node.start_process().wait_until_ready()
    hub.run_command("rules", "upgrade")
    if IS_CONTROL:
        reserve_stock(hub, device)
    wait_until_synchronized(hub, device)

    disconnect_device(device)
    issue = build_movement("issue", 100, reservation="clinic")
    first_receipt = issue_guaranteed(device, issue)
    shutil.rmtree(device.stop_process().data_directory)
    device.set_connected(True)
    device.start_process().wait_until_ready()
    wait_for_automatic_writes(hub, device)
    return check_second_issue(device, issue, first_receipt)


run_scenario(check_wipe)
