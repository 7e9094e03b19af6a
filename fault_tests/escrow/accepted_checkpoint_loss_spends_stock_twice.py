"""Escrow: an only hub that accepts the loss of checkpoints spends no protected stock until a count.

A device takes all 100 units with `override_escrow`, and never returns. Damage takes the hub's checkpoints from that issue
on, and the operator runs `trust-disk --accept-data-loss`. With --control, the hub is restored from a backup instead.
"""

from fault_tests.harness.aging import add_checkpoints, put_rows
from fault_tests.harness.damage import find_checkpoint_offset
from fault_tests.harness.deployment import start_proxied_hubs, start_site_device
from fault_tests.harness.escrow import check_second_issue, grant_share
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hub, restore_only_hub
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import flip_bit
from fault_tests.harness.waiting import CONNECTION_ERRORS, poll_until, wait_until


def check_damage(root):
    (hub,) = start_proxied_hubs(root)
    device = start_site_device(root, "tablet", hub, site="road")
    hub.confirm_operations({"type": "site.set", "site": "north", "escrow_owner": hub.name})
    issue = grant_share(hub, device)
    back_up_hub(hub, root / "backup")
    add_checkpoints(device, 3)
    history_path = max((hub.data_directory / "history").glob("*.active"))
    start_offset = history_path.stat().st_size
    add_checkpoints(device, 3)
    first_receipt = device.confirm_operations(build_movement("issue", 100, override_escrow=True))
    wal_paths = list((hub.data_directory / "wal").glob("*.wal"))
    for batch_index in range(100):
        if not any(path.exists() for path in wal_paths):
            break
        put_rows(device, f"other/{batch_index}", 500, value_bytes=1000)
    else:
        raise RuntimeError("the hub has not compacted its write-ahead log")
    device.stop_process()
    checkpoint_count = hub.get_status()["checkpoint_count"]
    if IS_CONTROL:
        restore_only_hub(hub, root / "backup")
    else:
        hub.stop_process()
        flip_bit(history_path, find_checkpoint_offset(history_path, start_offset))
        hub.start_process()
        arguments = "confirmer", "trust-disk", "--accept-data-loss"
        wait_until(lambda: hub.run_command(*arguments, check=False).returncode == 0, "trust-disk")
        hub.wait_until_ready()
    if [row["quantity"] for row in hub.list_items("/v1/stock?view=confirmed", limit=10000)] != [100]:
        raise RuntimeError("the hub has not lost the issue")
    add_checkpoints(hub, checkpoint_count)
    is_flagged = poll_until(
        lambda: hub.list_items("/v1/stock?view=confirmed", limit=10000)[0].get("needs_recount"),
        30,
        ignore=CONNECTION_ERRORS,
    )
    return ([] if is_flagged else ["the row has no `needs_recount`"]) + check_second_issue(hub, issue, first_receipt)


run_scenario(check_damage)
