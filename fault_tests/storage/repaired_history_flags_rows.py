"""Escrow: history damage that the peers repair completely flags no row.

One flipped bit takes the last checkpoints of the owner hub-0, which has no unconfirmed write. Its process starts twice
before it reaches a peer. With --reboot, its machine reboots between those starts. With --control, it starts once.
"""

import sys

from fault_tests.harness.aging import add_checkpoints, put_rows
from fault_tests.harness.damage import find_checkpoint_offset
from fault_tests.harness.deployment import start_proxied_hubs, start_site_device, wait_for_automatic_writes
from fault_tests.harness.escrow import grant_share
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import flip_bit
from fault_tests.harness.waiting import CONNECTION_ERRORS, poll_until


def check_damage(root):
    hub, *other_hubs = hubs = start_proxied_hubs(root, 3)
    device = start_site_device(root, "tablet", hub, site="road")
    hub.confirm_operations({"type": "site.set", "site": "north", "escrow_owner": hub.name})
    grant_share(hub, device)
    wait_for_automatic_writes(*hubs, device)
    history_path = max((hub.data_directory / "history").glob("*.active"))
    start_offset = history_path.stat().st_size
    add_checkpoints(device, 3)
    wal_paths = list((hub.data_directory / "wal").glob("*.wal"))
    for batch_index in range(100):
        if not any(path.exists() for path in wal_paths):
            break
        put_rows(device, f"other/{batch_index}", 500, value_bytes=1000)
    for node in device, *hubs:
        node.stop_process()
    flip_bit(history_path, find_checkpoint_offset(history_path, start_offset))
    if not IS_CONTROL:
        hub.start_process()
        hub.reboot_machine() if "--reboot" in sys.argv else hub.stop_process()
    for node in hubs:
        node.start_process()
    wait_for_automatic_writes(hub.wait_until_ready(), *other_hubs)
    list_flagged_rows = lambda: [
        row for row in hub.list_items("/v1/stock?view=confirmed", limit=10000) if row.get("needs_recount")
    ]
    return [
        f"the repair has flagged {row}" for row in poll_until(list_flagged_rows, 15, ignore=CONNECTION_ERRORS) or []
    ]


run_scenario(check_damage)
