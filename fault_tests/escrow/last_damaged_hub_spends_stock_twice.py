"""Escrow: a hub whose lost checkpoints the operator has given up spends no protected stock until a count.

A device takes all 100 units with `override_escrow`, and never returns. Damage takes the checkpoints of the owner hub-0 from
that issue on, and the other two hubs are restored from older backups. All reboot. The operator runs
`trust-disk --accept-data-loss` on each hub, last on hub-0. With --control, hub-0 is the first.
"""

import time

from fault_tests.harness.aging import add_checkpoints, put_rows
from fault_tests.harness.damage import find_checkpoint_offset
from fault_tests.harness.deployment import start_proxied_hubs, start_site_device, wait_for_automatic_writes
from fault_tests.harness.escrow import check_second_issue, grant_share
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hub
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import flip_bit
from fault_tests.harness.waiting import CONNECTION_ERRORS, poll_until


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
    first_receipt = device.confirm_operations(build_movement("issue", 100, override_escrow=True))
    wal_paths = list((hub.data_directory / "wal").glob("*.wal"))
    for batch_index in range(100):
        if not any(path.exists() for path in wal_paths):
            break
        put_rows(device, f"other/{batch_index}", 500, value_bytes=1000)
    else:
        raise RuntimeError("the hub has not compacted its write-ahead log")
    checkpoint_count = hub.get_status()["checkpoint_count"]
    for node in device, *hubs:
        node.reboot_machine()
    flip_bit(history_path, find_checkpoint_offset(history_path, start_offset))
    for node in other_hubs:
        node.restore_backup(root / f"{node.name}-backup")
    for node in hubs:
        node.start_process()
    time.sleep(8)
    for node in hubs if IS_CONTROL else reversed(hubs):
        print(node.name, node.run_command("confirmer", "trust-disk", "--accept-data-loss").stdout)
        time.sleep(5)
    if [row["quantity"] for row in hub.wait_until_ready().list_items("/v1/stock?view=confirmed", limit=10000)] != [100]:
        raise RuntimeError("the hubs have not lost the issue")
    add_checkpoints(hub, checkpoint_count)
    is_flagged = poll_until(
        lambda: hub.list_items("/v1/stock?view=confirmed", limit=10000)[0].get("needs_recount"),
        30,
        ignore=CONNECTION_ERRORS,
    )
    return ([] if is_flagged else ["the row has no `needs_recount`"]) + check_second_issue(hub, issue, first_receipt)


run_scenario(check_damage)
