"""Escrow: after a wipe has destroyed an escrow owner's issue, the row that it could spend needs a recount.

In an offline camp, a tablet records a delivery of 100 protected units, and leaves. The owner issues what it has not
granted, and is wiped. It reaches the hub before the tablet does. With --control, the tablet reaches the hub first.
"""

import shutil

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import (
    disconnect_device,
    start_proxied_device,
    start_proxied_hubs,
    start_site_device,
    wait_for_automatic_writes,
)
from fault_tests.harness.escrow import check_second_issue
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import CONNECTION_ERRORS, wait_until


def check_wipe(root):
    (hub,) = start_proxied_hubs(root)
    owner = start_site_device(root, "laptop", hub)
    tablet = start_proxied_device(root, "truck", [hub], site="road")
    hub.confirm_operations(
        {"type": "site.set", "site": "north", "escrow_owner": owner.name},
        {"type": "item.set", "item": "insulin", "protected": True},
    )
    wait_for_automatic_writes(hub, owner, tablet)
    disconnect_device(owner)
    disconnect_device(tablet)
    tablet.write_operations([build_movement("receive", 100)])
    tablet.run_command("bundle", "export", str(root / "delivery.kumo"))
    owner.run_command("bundle", "import", str(root / "delivery.kumo"))
    wait_until(
        lambda: owner.list_items("/v1/stock?view=latest", limit=10000),
        "the delivery on the owner",
        ignore=CONNECTION_ERRORS,
    )
    issue = build_movement("issue", 100)
    first_receipt = owner.write_operations([issue])[-1]

    shutil.rmtree(owner.stop_process().data_directory)
    if IS_CONTROL:
        tablet.set_connected(True)
        wait_until_synchronized([hub, tablet])
    owner.set_connected(True)
    owner.start_process().wait_until_ready()
    wait_for_automatic_writes(hub, owner)
    tablet.set_connected(True)
    wait_for_automatic_writes(hub, owner, tablet)
    return check_second_issue(owner, issue, first_receipt)


run_scenario(check_wipe)
