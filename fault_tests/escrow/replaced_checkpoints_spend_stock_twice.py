"""Escrow: a damaged hub notices that the checkpoints which it fetches are not those that it lost.

A device takes all 100 units with `override_escrow`, and never returns. Damage takes the checkpoints of the owner hub-0 from
that issue on. The other two hubs are restored from older backups, and confirm a longer chain before hub-0 starts again.
With --control, they keep their data, and the row must get no flag.
"""

from fault_tests.harness.aging import add_checkpoints, put_rows
from fault_tests.harness.damage import find_checkpoint_offset
from fault_tests.harness.deployment import start_proxied_hubs, start_site_device, wait_for_automatic_writes
from fault_tests.harness.escrow import check_second_issue, grant_share
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hub, resume_hubs
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import flip_bit
from fault_tests.harness.waiting import CONNECTION_ERRORS, poll_until, wait_until


def check_damage(root):
    hub, *other_hubs = hubs = start_proxied_hubs(root, 3)
    device = start_site_device(root, "tablet", hub, site="road")
    hub.confirm_operations({"type": "site.set", "site": "north", "escrow_owner": hub.name})
    issue = grant_share(hub, device)
    for node in other_hubs:
        back_up_hub(node, root / f"{node.name}-backup")
    wait_for_automatic_writes(*hubs, device)
    history_path = max((hub.data_directory / "history").glob("*.active"))
    start_offset = history_path.stat().st_size
    add_checkpoints(device, 3)
    quantity = 1 if IS_CONTROL else 100
    first_receipt = device.confirm_operations(build_movement("issue", quantity, override_escrow=not IS_CONTROL))
    wal_paths = list((hub.data_directory / "wal").glob("*.wal"))
    for batch_index in range(100):
        if not any(path.exists() for path in wal_paths):
            break
        put_rows(device, f"other/{batch_index}", 500, value_bytes=1000)
    else:
        raise RuntimeError("the hub has not compacted its write-ahead log")
    checkpoint_count = hub.get_status()["checkpoint_count"]
    for node in device, *other_hubs:
        node.stop_process()
    hub.reboot_machine()
    flip_bit(history_path, find_checkpoint_offset(history_path, start_offset))
    for node in other_hubs:
        if not IS_CONTROL:
            node.restore_backup(root / f"{node.name}-backup")
        node.start_process()
    resume_hubs(other_hubs)
    add_checkpoints(other_hubs[0], checkpoint_count)
    wait_for_automatic_writes(hub.start_process().wait_until_ready(), *other_hubs)
    is_flagged = lambda: hub.list_items("/v1/stock?view=confirmed", limit=10000)[0].get("needs_recount")
    if IS_CONTROL:
        wait_until(lambda: hub.send_operations([build_movement("issue", 1)])[0] == 200, "an issue of the owner")
        wait_for_automatic_writes(*hubs)
        return ["the repair has flagged the row"] if is_flagged() else []
    violations = [] if poll_until(is_flagged, 30, ignore=CONNECTION_ERRORS) else ["the row has no `needs_recount`"]
    return violations + check_second_issue(hub, issue, first_receipt)


run_scenario(check_damage)
