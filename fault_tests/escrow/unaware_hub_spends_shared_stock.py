"""Escrow: others wait for an offline writer that lacks a protection, if it gets shares at that site.

Three hubs work at a site without devices. One is partitioned when an item becomes protected. It gets a share without an
acknowledgement, and issues all 100 units as unprotected. With --control, the partition starts after the protection.
"""

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import disconnect_device, start_proxied_hubs, wait_for_automatic_writes
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario


def issue_maximum(node):
    """Issues the greatest quantity that the precheck accepts, and returns it."""
    for quantity in range(100, 0, -1):
        code, body = node.send_operations([build_movement("issue", quantity)])
        if code == 200:
            print(f"{node.name} issued {quantity}: {body['items'][0]}")
            return quantity
        if code != 409:
            raise RuntimeError(f"an issue on {node.name} returned {code}, expected 200 or 409")
    return 0


def check_protection(root):
    hubs = start_proxied_hubs(root, 3)
    owner, connected_hub, partitioned_hub = hubs
    owner.confirm_operations(build_movement("receive", 100))
    wait_until_synchronized(hubs)
    if not IS_CONTROL:
        disconnect_device(partitioned_hub)
    owner.confirm_operations({"type": "item.set", "item": "insulin", "protected": True})
    wait_for_automatic_writes(*(hubs if IS_CONTROL else [owner, connected_hub]))
    disconnect_device(partitioned_hub)
    print(owner.list_items("/v1/reservations?view=latest", limit=10000))
    total = sum(map(issue_maximum, hubs))
    return [f"the hubs issued {total} of 100 units"] if total > 100 else []


run_scenario(check_protection)
