"""Escrow: a node stores the name of a protected item before it acknowledges the protection, and obeys it after a restore.

The volume of the tablet's XDG_STATE_HOME is full while insulin becomes protected, and has space again afterwards. The
tablet is later restored offline, and must not issue the other tablet's share. With --control, the volume is never full.
"""

import shutil

from fault_tests.harness.aging import add_checkpoints
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import (
    disconnect_device,
    start_proxied_hubs,
    start_site_device,
    wait_for_automatic_writes,
)
from fault_tests.harness.escrow import issue_guaranteed
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import Volume
from fault_tests.harness.waiting import CONNECTION_ERRORS, wait_until


def check_restore(root):
    (hub,) = start_proxied_hubs(root)
    volume = Volume(root / "tablet-1-state", 1)
    restored_tablet, tablet = start_site_device(root, "tablet-1", hub), start_site_device(root, "tablet-2", hub)
    hub.confirm_operations(build_movement("receive", 100))
    wait_until_synchronized([hub, restored_tablet, tablet])
    shutil.copytree(restored_tablet.stop_process().directory, root / "backup")
    restored_tablet.start_process().wait_until_ready()
    if not IS_CONTROL:
        volume.fill_volume()
    hub.confirm_operations({"type": "item.set", "item": "insulin", "protected": True})
    wait_for_automatic_writes(hub, restored_tablet, tablet)
    volume.remove_filler()
    add_checkpoints(hub, 3)
    wait_until(
        lambda: tablet.list_items("/v1/reservations?view=confirmed", limit=10000),
        "the shares",
        ignore=CONNECTION_ERRORS,
    )
    wait_for_automatic_writes(hub, restored_tablet, tablet)
    print(restored_tablet.describe_status())
    first_receipt = issue_guaranteed(tablet, build_movement("issue", 50))
    disconnect_device(restored_tablet)
    restored_tablet.stop_process().restore_backup(root / "backup")
    restored_tablet.start_process().wait_until_ready(needs_quorum=False)
    code, body = restored_tablet.send_operations([build_movement("issue", 100)])
    if code not in (200, 409):
        raise RuntimeError(f"the issue returned {code}, expected 200 or 409")
    return [f"150 of 100 units were issued: {first_receipt}, {body}"] if code == 200 else []


run_scenario(check_restore)
