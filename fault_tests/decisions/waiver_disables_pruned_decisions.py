"""L18, L19: a waiver outdates only entries that precede it, also for a device that fetches its target from a hub.

After a waiver, a clerk counts two rows, and an hour later mistypes a receipt and an issue. A tablet that has skipped those
entries amends and reverses them. With --control, there is no waiver. With --on-hub, the hub decides them, which passes.
"""

import sys

from fault_tests.harness.aging import start_device_from_snapshot
from fault_tests.harness.clocks import advance_clocks
from fault_tests.harness.damage import waive_damaged_write
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until


def check_decisions(cluster):
    hub, other = cluster.create_node("hub-0"), cluster.create_node("other", "south")
    tablet = cluster.create_node("tablet", "north")
    cluster.start_database(hub, {other: ("writer",)})
    if not IS_CONTROL:
        waive_damaged_write(cluster, hub, other)

    def write_stock(kind, item, **fields):
        operation = {"type": f"stock.{kind}", "site": "north", "item": item, **fields}
        return hub.write_operation(operation, wait="confirmed")["id"]

    for item in ["rice", "oil"]:
        write_stock("receive", item, quantity=500)
        write_stock("count", item, counted=500)
    advance_clocks([hub, other], 3600)
    receipt_id, issue_id = write_stock("receive", "rice", quantity=1000), write_stock("issue", "oil", quantity=400)
    start_device_from_snapshot(cluster, hub, tablet)
    advance_clocks([tablet], 3600)
    node = hub if "--on-hub" in sys.argv else tablet
    node.run_command("amend", receipt_id, "--quantity", "100", "--wait")
    node.run_command("reverse", issue_id, "--wait")

    def list_violations():
        return [
            f"{item} is not {expected} without a flag: {row}"
            for item, expected in [("rice", 600), ("oil", 500)]
            if (row := hub.get_stock_row("north", item))["quantity"] != expected or row.get("needs_recount")
        ]

    poll_until(lambda: not list_violations(), 30, 0.5)  # The leader may reconcile the rows.
    return list_violations()


run_mesh_scenario(check_decisions)
