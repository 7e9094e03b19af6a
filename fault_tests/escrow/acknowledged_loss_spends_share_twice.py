"""Escrow: after `kumo storage acknowledge-loss`, a device returns its shares and requests a recount of their rows.

In an offline camp, the escrow owner grants a tablet a share, which is unconfirmed. The tablet issues it alone, damage
takes both copies of that issue, and the operator acknowledges the reported loss. With --control, the share is confirmed.
"""

from fault_tests.harness.storage_support import *


def check_damage(root):
    (hub,) = start_hubs(root)
    owner, tablet = (start_site_device(root, name, hub) for name in ("laptop", "tablet"))
    write_confirmed(
        hub,
        {"type": "site.set", "site": "north", "escrow_owner": owner.name},
        {"type": "item.set", "item": "insulin", "protected": True},
    )
    wait_for_automatic_writes(hub, owner, tablet)
    if not IS_CONTROL:
        disconnect_device(owner)
        disconnect_device(tablet)
    write_tentative(owner, build_movement("receive", 100))
    (share,) = wait_until(lambda: owner.list_items("/v1/reservations?view=latest"), "a share")
    if IS_CONTROL:
        wait_until_synchronized(hub, owner, tablet)
        disconnect_device(tablet)
    owner.run_command("bundle", "export", str(root / "camp.kumo"))
    tablet.run_command("bundle", "import", str(root / "camp.kumo"))
    wait_until(lambda: tablet.list_items("/v1/reservations?view=latest"), "the share on the tablet")

    wal_path = max((tablet.data_directory / "wal").glob("*.wal"))
    frame_count = len(list_frames(wal_path))
    issue = build_movement("issue", share["quantity"])
    first_receipt = write_tentative(tablet, issue)
    tablet.stop_process()
    flip_bit(wal_path, max(list_frames(wal_path)[frame_count:], key=lambda frame: len(frame[1]))[0])
    (tablet.data_directory / "integrity" / "synced-end").unlink()
    tablet.start_process().wait_until_ready(needs_quorum=False)
    if tablet.write_operations([issue])[0] != 409:
        raise RuntimeError("the tablet has not detected its loss")
    tablet.run_command("storage", "acknowledge-loss")
    time.sleep(PLANNING_SECONDS)
    return check_second_issue(tablet, issue, first_receipt)


run_scenario(check_damage)
