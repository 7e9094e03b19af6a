"""Liveness: after `trust-disk --accept-data-loss`, an only hub confirms its own writes again, or names a remedy.

One flipped bit takes the hub's checkpoints from a device's write on, and that device never returns. Three own writes of
the hub followed it. The operator runs `trust-disk`, `storage acknowledge-loss`, each waiver that the status names, and
restarts the hub. With --control, the lost checkpoints have no write of the hub.
"""

import re

from fault_tests.harness.aging import add_checkpoints, put_rows
from fault_tests.harness.damage import find_checkpoint_offset
from fault_tests.harness.deployment import start_proxied_hubs, start_site_device
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import flip_bit
from fault_tests.harness.waiting import poll_until, wait_until


def is_write_confirmed(hub):
    path = f"/v1/operations/{hub.write_operations([build_movement('receive', 1)])[-1]['id']}"
    return poll_until(lambda: hub.send_request("GET", path)[1].get("status") == "confirmed", 30)


def check_damage(root):
    (hub,) = start_proxied_hubs(root)
    device = start_site_device(root, "tablet", hub)
    add_checkpoints(hub, 3)
    history_path = max((hub.data_directory / "history").glob("*.active"))
    start_offset = history_path.stat().st_size
    add_checkpoints(device, 3)
    add_checkpoints(device if IS_CONTROL else hub, 3)
    wal_paths = list((hub.data_directory / "wal").glob("*.wal"))
    for batch_index in range(100):
        if not any(path.exists() for path in wal_paths):
            break
        put_rows(device, f"other/{batch_index}", 500, value_bytes=1000)
    else:
        raise RuntimeError("the hub has not compacted its write-ahead log")
    device.stop_process()
    hub.stop_process()
    flip_bit(history_path, find_checkpoint_offset(history_path, start_offset))
    hub.start_process()
    arguments = "confirmer", "trust-disk", "--accept-data-loss"
    wait_until(lambda: hub.run_command(*arguments, check=False).returncode == 0, "trust-disk")
    if is_write_confirmed(hub.wait_until_ready()):
        return []
    for command in [*re.findall(r"`kumo (log waive[^`]*)`", hub.describe_status()), "storage acknowledge-loss"]:
        print(hub.run_command(*command.split(), check=False))
    if is_write_confirmed(hub.stop_process().start_process().wait_until_ready()):
        return []
    print(hub.describe_status())
    removal = hub.run_command("member", "remove", device.name, check=False)
    return [f"the hub confirms no own write; `member remove` exited with {removal.returncode}: {removal.stderr}"]


run_scenario(check_damage)
