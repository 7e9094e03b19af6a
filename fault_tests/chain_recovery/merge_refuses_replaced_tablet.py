"""Joining two chains keeps the confirmed writes of a tablet that was replaced under its name after the hub's backup.

After the backup, `tablet` issues 30 of 100 units and is lost. The admin removes it, and enrols a new `tablet` with a site
limit. The hub is restored, and the operator merges the new tablet's bundle, following each error's advice. Only the
abandoned chain has reused the name. With --control, the replacement gets another name. With --shares, no site is
limited, and only the automatic shares of a protected item name the tablet.
"""

import sys

from fault_tests.harness.aging import add_checkpoints
from fault_tests.harness.deployment import (
    disconnect_device,
    start_proxied_device,
    start_proxied_hubs,
    start_site_device,
    wait_for_automatic_writes,
)
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hub, restore_only_hub
from fault_tests.harness.scenario import run_scenario


def check_merge(root):
    (hub,) = start_proxied_hubs(root)
    uses_shares = "--shares" in sys.argv
    start_tablet = (
        (lambda path, name, hub: start_proxied_device(path, name, [hub])) if uses_shares else start_site_device
    )
    old_tablet = start_tablet(root, "tablet", hub)
    hub.confirm_operations(build_movement("receive", 100))
    back_up_hub(hub, root / "backup")
    (receipt,) = old_tablet.confirm_operations(build_movement("issue", 30))
    old_tablet.stop_process()
    hub.run_command("member", "remove", "tablet")
    (root / "replacement").mkdir()
    tablet = start_tablet(root / "replacement", "tablet-2" if IS_CONTROL else "tablet", hub)
    tablet.confirm_operations(build_movement("issue", 5))
    if uses_shares:
        hub.confirm_operations({"type": "item.set", "item": "vaccine", "protected": True})
        hub.confirm_operations(build_movement("receive", 100, item="vaccine"))
        wait_for_automatic_writes(hub, tablet)
    disconnect_device(tablet)
    restore_only_hub(hub, root / "backup")
    add_checkpoints(hub, 3)
    tablet.run_command("bundle", "export", bundle_path := str(root / "lost.kumo"))
    merge_bundle = lambda: hub.run_command("recover", "choose-chain", bundle_path, "--yes", check=False)
    if (result := merge_bundle()).returncode:
        print(result.stderr)
        hub.run_command("member", "remove", "tablet")
        result = merge_bundle()
    print(result.stdout, result.stderr, hub.list_items("/v1/members?view=confirmed", limit=10000))
    print(
        hub.list_items("/v1/site-rights?view=confirmed", limit=10000),
        hub.list_items("/v1/conflicts?view=confirmed", limit=10000),
    )
    (row,), merged_receipt = (
        hub.list_items("/v1/stock?site=north&item=insulin&view=confirmed", limit=10000),
        hub.find_receipt(receipt["id"]),
    )
    if result.returncode == 0 and merged_receipt["outcome"] == "applied" and row["quantity"] == 65:
        return []
    return [f"expected 65 units and an applied issue, got {row} and {merged_receipt}"]


run_scenario(check_merge)
