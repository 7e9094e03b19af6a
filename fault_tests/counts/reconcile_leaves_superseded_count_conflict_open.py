"""A row with a concurrent_count conflict is recounted at once, and later reconciled. The conflict must be closed.

With --control, the leader reconciles the concurrent counts before the recount.
"""

import time

from fault_tests.harness.cluster import DEVICES, HUB, run_camps_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import CONNECTION_ERRORS, wait_until

ROW = {"site": "north", "item": "rice"}
INTERVAL_SECONDS = 3000
CLOSING_TIMEOUT_SECONDS = 20


def write_concurrently(cluster, operations):
    """Write each of operations on its own disconnected device, INTERVAL_SECONDS apart, and merge them."""
    cluster.isolate_nodes(*DEVICES)
    entry_ids = []
    for name, operation in zip(DEVICES, operations):
        for node in (HUB, *DEVICES):
            cluster[node].send_request("PUT", "/v1/clock", {"advance_seconds": INTERVAL_SECONDS})
        entry_ids.append(cluster[name].write_applied(operation)["id"])
    cluster.isolate_nodes()
    for entry_id in entry_ids:
        cluster.wait_until_confirmed(entry_id)


def wait_until_reconciled(cluster):
    wait_until(
        lambda: not cluster.hub.list_items("/v1/stock?needs_recount=true"),
        "a reconcile that clears the flag",
        ignore=CONNECTION_ERRORS,
    )


def check_conflicts(cluster):
    cluster.write_everywhere(HUB, {"type": "stock.receive", **ROW, "quantity": 100})
    time.sleep(2)  # Each device samples the hub's clock when its contact begins.
    write_concurrently(cluster, [{"type": "stock.count", **ROW, "counted": counted} for counted in (90, 80)])
    if [conflict["reason"] for conflict in cluster.hub.list_items("/v1/conflicts")] != ["concurrent_count"]:
        raise RuntimeError("expected one concurrent_count conflict after the merge")
    if IS_CONTROL:
        wait_until_reconciled(cluster)
    cluster.write_everywhere(HUB, {"type": "stock.count", **ROW, "counted": 80})
    write_concurrently(
        cluster, [{"type": "stock.issue", **ROW, "quantity": 10}, {"type": "stock.count", **ROW, "counted": 70}]
    )
    wait_until_reconciled(cluster)
    if (quantities := [row["quantity"] for row in cluster.hub.list_items("/v1/stock")]) != [70]:
        raise RuntimeError(f"quantities after the reconcile: expected [70], got {quantities}")

    deadline = time.monotonic() + CLOSING_TIMEOUT_SECONDS
    while (conflicts := cluster.hub.list_items("/v1/conflicts")) and time.monotonic() < deadline:
        time.sleep(0.5)
    return [
        f"expected no conflict {CLOSING_TIMEOUT_SECONDS} s after the reconcile, got {conflict['reason']} "
        f"for the count of {conflict['operation']['counted']}"
        for conflict in conflicts
    ]


if __name__ == "__main__":
    run_camps_scenario(check_conflicts)
