"""Stock, O25: after `recover choose-chain`, a row equals its shelf, has `needs_recount`, or has an open conflict.

A tablet counts 100 on the abandoned chain. A day later, the restored hub issues 30 on the chosen chain, which has fewer
checkpoints than the tablet had seen. The chains are merged. With --control, the chosen chain has more checkpoints.
"""

from fault_tests.harness.aging import add_checkpoints
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_proxied_device, start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hub, restore_only_hub
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import CONNECTION_ERRORS, poll_until

ROW = {"site": "north", "item": "rice"}
RECONCILE_SECONDS = 10


def check_merge(root):
    (hub,) = start_proxied_hubs(root)
    device = start_proxied_device(root, "tablet", [hub], site="north")
    hub.confirm_operations({"type": "stock.receive", **ROW, "quantity": 100})
    back_up_hub(hub, root / "backup")
    add_checkpoints(hub, 20)
    wait_until_synchronized([hub, device])
    device.confirm_operations({"type": "stock.count", **ROW, "counted": 100})
    device.run_command("bundle", "export", str(root / "lost.kumo"))
    device.stop_process()

    restore_only_hub(hub, root / "backup")
    add_checkpoints(hub, 40 if IS_CONTROL else 0)
    hub.send_request("PUT", "/v1/clock", {"advance_seconds": 86400})
    hub.confirm_operations({"type": "stock.issue", **ROW, "quantity": 30})
    hub.run_command("recover", "choose-chain", str(root / "lost.kumo"), "--yes")
    print("after the merge:", hub.list_items("/v1/stock?view=confirmed", limit=10000))
    poll_until(
        lambda: not hub.list_items("/v1/stock?view=confirmed", limit=10000)[0].get("needs_recount"),
        RECONCILE_SECONDS,
        ignore=CONNECTION_ERRORS,
    )
    (row,), conflicts = (
        hub.list_items("/v1/stock?view=confirmed", limit=10000),
        hub.list_items("/v1/conflicts?view=confirmed", limit=10000),
    )
    print("after the reconcile:", row, conflicts)
    if row["quantity"] == 70 or row.get("needs_recount") or conflicts:
        return []
    return [f"the confirmed stock is {row['quantity']} with no flag and no conflict, and the shelf has 70"]


run_scenario(check_merge)
