"""L18: a conflict is posted once, by a reconcile or by its correction, also in the period of a waiver.

A conflict follows the last count of its row. A receipt that has missed this count makes the leader reconcile the row, and
the conflict is corrected afterwards. With --control, there is no waiver.
"""

from fault_tests.harness.clocks import advance_clocks
from fault_tests.harness.damage import waive_damaged_write
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until


def check_correction(cluster):
    hub, tablet = cluster.create_node("hub-0"), cluster.create_node("tablet", "north")
    other = cluster.create_node("other", "north")
    cluster.start_database(hub, dict.fromkeys([tablet, other], ("writer",)))
    if not IS_CONTROL:
        waive_damaged_write(cluster, hub, tablet)

    def write_stock(node, kind, wait="confirmed", **fields):
        return node.write_operation({"type": f"stock.{kind}", "site": "north", "item": "rice", **fields}, wait=wait)[
            "id"
        ]

    def is_settled(quantity):
        row = hub.get_stock_row("north", "rice")
        return row["quantity"] == quantity and not row.get("needs_recount")

    write_stock(hub, "receive", quantity=500)
    cluster.wait_until_synchronized(hub, [tablet, other])
    cluster.network.partition_nodes([other], [hub, tablet])
    write_stock(hub, "count", counted=500)
    cluster.wait_until_synchronized(hub, [tablet])
    advance_clocks(cluster.nodes, 3600)
    cluster.network.partition_nodes([tablet], [hub])
    conflict_id = write_stock(tablet, "issue", wait=None, quantity=400)
    write_stock(hub, "issue", quantity=250)
    receipt_id = write_stock(other, "receive", wait=None, quantity=100)
    cluster.network.heal_partitions()
    for entry_id in [conflict_id, receipt_id]:
        hub.wait_until_confirmed(entry_id)
    if not poll_until(lambda: is_settled(350), 120, 0.5):
        return [f"expected 500 - 250 + 100 = 350 without a flag: {hub.get_stock_row('north', 'rice')}"]
    write_stock(hub, "receive", quantity=200)
    hub.run_command("conflicts", "correct", conflict_id, "--wait")
    return [] if is_settled(150) else [f"expected 350 + 200 - 400 = 150: {hub.get_stock_row('north', 'rice')}"]


run_mesh_scenario(check_correction)
