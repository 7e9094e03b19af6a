"""L18: `conflict.correct` posts a conflict's movements, and skips only rows with a count that the conflict missed.

After a waiver, a row is counted at 500. An hour later, two nodes that have that count each issue from it, and the hub corrects
the conflict. With --control, there is no waiver.
"""

from fault_tests.harness.clocks import advance_clocks
from fault_tests.harness.damage import waive_damaged_write
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until


def check_correction(cluster):
    hub, tablet = cluster.create_node("hub-0"), cluster.create_node("tablet", "north")
    cluster.start_database(hub, {tablet: ("writer",)})
    if not IS_CONTROL:
        waive_damaged_write(cluster, hub, tablet)

    def write_stock(node, kind, wait="confirmed", **fields):
        return node.write_operation({"type": f"stock.{kind}", "site": "north", "item": "rice", **fields}, wait=wait)[
            "id"
        ]

    write_stock(hub, "receive", quantity=500)
    write_stock(hub, "count", counted=500)
    cluster.wait_until_synchronized(hub, [tablet])
    advance_clocks(cluster.nodes, 3600)
    cluster.network.partition_nodes([tablet], [hub])
    conflict_id = write_stock(tablet, "issue", wait=None, quantity=300)
    write_stock(hub, "issue", quantity=250)
    cluster.network.heal_partitions()
    hub.wait_until_confirmed(conflict_id)
    write_stock(hub, "receive", quantity=200)
    hub.run_command("conflicts", "correct", conflict_id, "--wait")

    # The leader may reconcile the row.
    if poll_until(lambda: hub.get_stock_row("north", "rice")["quantity"] == 150, 30, 0.5):
        return []
    return [f"expected 500 - 250 - 300 + 200 = 150: {hub.get_stock_row('north', 'rice')}"]


run_mesh_scenario(check_correction)
