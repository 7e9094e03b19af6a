"""Escrow: a wiped device does not issue its share again, also if `recover choose-chain` has merged that share.

The share is granted on an abandoned chain of 200 checkpoints, and merged into a shorter one. The device follows, issues
the share offline, and is wiped. With --control, the chosen chain is the longer one, and the row is counted and shared again.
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
from fault_tests.harness.escrow import check_second_issue, grant_share
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hub, restore_only_hub
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import CONNECTION_ERRORS, wait_until


def try_offline_issue(hub, device, issue):
    """Returns the receipt of `issue`, or None while `device` lacks a confirmed share that it may spend."""
    device.set_connected(True)
    wait_until_synchronized([hub, device])
    if hub.list_items("/v1/stock?view=confirmed", limit=10000)[0].get("needs_recount"):
        hub.confirm_operations({"type": "stock.count", "site": "north", "item": "insulin", "counted": 100})
        return None
    disconnect_device(device)
    confirmed, latest = (
        device.list_items(f"/v1/reservations?view={view}", limit=10000) for view in ("confirmed", "latest")
    )
    if not latest or confirmed != latest:
        return None
    code, body = device.send_operations([issue])
    if code == 409:
        return None
    if code != 200 or not body["items"][0]["guaranteed"]:
        raise RuntimeError(f"the first issue returned {code}: {body}")
    return body["items"][0]


def check_wipe(root):
    (hub,) = start_proxied_hubs(root)
    device = start_site_device(root, "tablet", hub)
    back_up_hub(hub, root / "backup")
    add_checkpoints(hub, 200)
    issue = grant_share(hub, device)
    wait_until_synchronized([hub, device])
    device.run_command("bundle", "export", str(root / "lost.kumo"))
    device.stop_process()

    restore_only_hub(hub, root / "backup")
    add_checkpoints(hub, 250 if IS_CONTROL else 5)
    hub.run_command("recover", "choose-chain", str(root / "lost.kumo"), "--yes")
    device.run_command("recover", "follow", "--peer", hub.address, "--yes")
    device.start_process().wait_until_ready()
    wait_for_automatic_writes(hub, device)
    issue["before_count"] = []
    first_receipt = wait_until(
        lambda: try_offline_issue(hub, device, issue), "a guaranteed issue", timeout=180, ignore=CONNECTION_ERRORS
    )
    shutil.rmtree(device.stop_process().data_directory)
    device.set_connected(True)
    device.start_process().wait_until_ready()
    wait_for_automatic_writes(hub, device)
    return check_second_issue(device, issue, first_receipt)


run_scenario(check_wipe)
