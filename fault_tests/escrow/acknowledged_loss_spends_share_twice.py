"""Escrow: after `kumo storage acknowledge-loss`, a device returns its shares and requests a recount of their rows.

In an offline camp, the escrow owner grants a tablet a share, which is unconfirmed. The tablet issues it alone, damage
takes both copies of that issue, and the operator acknowledges the reported loss. With --control, the share is confirmed.
"""

import time

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.damage import list_frames
from fault_tests.harness.deployment import (
    disconnect_device,
    start_proxied_hubs,
    start_site_device,
    wait_for_automatic_writes,
)
from fault_tests.harness.escrow import check_second_issue
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import flip_bit
from fault_tests.harness.waiting import CONNECTION_ERRORS, PLANNING_SECONDS, wait_until


def check_damage(root):
    (hub,) = start_proxied_hubs(root)
    owner, tablet = (start_site_device(root, name, hub) for name in ("laptop", "tablet"))
    hub.confirm_operations(
        {"type": "site.set", "site": "north", "escrow_owner": owner.name},
        {"type": "item.set", "item": "insulin", "protected": True},
    )
    wait_for_automatic_writes(hub, owner, tablet)
    if not IS_CONTROL:
        disconnect_device(owner)
        disconnect_device(tablet)
    owner.write_operations([build_movement("receive", 100)])
    (share,) = wait_until(
        lambda: owner.list_items("/v1/reservations?view=latest", limit=10000), "a share", ignore=CONNECTION_ERRORS
    )
    if IS_CONTROL:
        wait_until_synchronized([hub, owner, tablet])
        disconnect_device(tablet)
    owner.run_command("bundle", "export", str(root / "camp.kumo"))
    tablet.run_command("bundle", "import", str(root / "camp.kumo"))
    wait_until(
        lambda: tablet.list_items("/v1/reservations?view=latest", limit=10000),
        "the share on the tablet",
        ignore=CONNECTION_ERRORS,
    )

    wal_path = max((tablet.data_directory / "wal").glob("*.wal"))
    frame_count = len(list_frames(wal_path))
    issue = build_movement("issue", share["quantity"])
    first_receipt = tablet.write_operations([issue])[-1]
    tablet.stop_process()
    flip_bit(wal_path, max(list_frames(wal_path)[frame_count:], key=lambda frame: len(frame[1]))[0])
    (tablet.data_directory / "integrity" / "synced-end").unlink()
    tablet.start_process().wait_until_ready(needs_quorum=False)
    if tablet.send_operations([issue])[0] != 409:
        raise RuntimeError("the tablet has not detected its loss")
    tablet.run_command("storage", "acknowledge-loss")
    time.sleep(PLANNING_SECONDS)
    return check_second_issue(tablet, issue, first_receipt)


run_scenario(check_damage)
