"""Escrow: after a wipe under rules 6, a device spends no reservation of protected stock that it may have spent.

Release 0.3.0 (KUMO_BINARY_2DEE6307) reserves 100 protected units for a device. Both nodes are upgraded, and the rules are
raised to 6. The device issues the units offline, and is wiped. With --control, the reservation follows the raise.
"""

import shutil

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import disconnect_device, wait_for_automatic_writes
from fault_tests.harness.escrow import check_second_issue, issue_guaranteed
from fault_tests.harness.node import Node
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import run_scenario


def reserve_stock(hub, device):
    hub.confirm_operations(
        build_movement("receive", 100), build_movement("reserve", 100, reservation="clinic", holder=device.name)
    )
    wait_until_synchronized([hub, device])


def check_wipe(root):
    hub, device = Node(root, "hub-0", uses_quic=False), Node(root, "tablet", site="north", uses_quic=False)
    hub.binary = device.binary = OLD_BINARIES["0.3.0"]
    hub.initialize(None, "--planned-hubs", 1).start_process().wait_until_ready()
    hub.add_member(device.initialize(hub).add_peers(hub), "writer")
    device.start_process().wait_until_ready()
    hub.confirm_operations({"type": "item.set", "item": "insulin", "protected": True})
    if not IS_CONTROL:
        reserve_stock(hub, device)
    for node in hub, device:
        node.stop_process().binary = BINARY
        node.start_process().wait_until_ready()
    hub.run_command("rules", "upgrade")
    if IS_CONTROL:
        reserve_stock(hub, device)
    wait_until_synchronized([hub, device])

    disconnect_device(device)
    issue = build_movement("issue", 100, reservation="clinic")
    first_receipt = issue_guaranteed(device, issue)
    shutil.rmtree(device.stop_process().data_directory)
    device.set_connected(True)
    device.start_process().wait_until_ready()
    wait_for_automatic_writes(hub, device)
    return check_second_issue(device, issue, first_receipt)


run_scenario(check_wipe)
