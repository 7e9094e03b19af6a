"""Escrow: after a wipe has destroyed an escrow owner's issue, the row that it could spend needs a recount.

In an offline camp, a tablet records a delivery of 100 protected units, and leaves. The owner issues what it has not
granted, and is wiped. It reaches the hub before the tablet does. With --control, the tablet reaches the hub first.
"""

from fault_tests.harness.storage_support import *


def check_wipe(root):
    (hub,) = start_hubs(root)
    owner = start_site_device(root, "laptop", hub)
    tablet = start_device(root, "truck", [hub], site="road")
    write_confirmed(
        hub,
        {"type": "site.set", "site": "north", "escrow_owner": owner.name},
        {"type": "item.set", "item": "insulin", "protected": True},
    )
    wait_for_automatic_writes(hub, owner, tablet)
    disconnect_device(owner)
    disconnect_device(tablet)
    write_tentative(tablet, build_movement("receive", 100))
    tablet.run_command("bundle", "export", str(root / "delivery.kumo"))
    owner.run_command("bundle", "import", str(root / "delivery.kumo"))
    wait_until(lambda: owner.list_items("/v1/stock?view=latest"), "the delivery on the owner")
    issue = build_movement("issue", 100)
    first_receipt = write_tentative(owner, issue)

    shutil.rmtree(owner.stop_process().data_directory)
    if IS_CONTROL:
        tablet.set_connected(True)
        wait_until_synchronized(hub, tablet)
    owner.set_connected(True)
    owner.start_process().wait_until_ready()
    wait_for_automatic_writes(hub, owner)
    tablet.set_connected(True)
    wait_for_automatic_writes(hub, owner, tablet)
    return check_second_issue(owner, issue, first_receipt)


run_scenario(check_wipe)
