"""L19: the draft of an amendment is the same on a hub and on a linked device that has pruned the entries after its target.

A loss is acknowledged under release 0.3.0. After the raise, another shipment loses 7, and a third is delivered in part. A
tablet that has skipped all that amends the first and the last receipt. With --control, the hub amends them.
"""

from fault_tests.harness.aging import start_device_from_snapshot
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import deliver_rice
from fault_tests.harness.upgrades import start_old_database, upgrade_database


def check_amendments(cluster):
    hub, tablet = cluster.create_node("hub-0"), cluster.create_node("tablet", "north")

    def write_operation(type_name, **fields):
        return hub.write_operation({"type": type_name, **fields}, wait="confirmed")["id"]

    start_old_database(cluster, hub)
    _, receipt_id = deliver_rice(hub, "first", 50, 40)
    write_operation("loss.acknowledge", site="north", item="rice", quantity=10)
    upgrade_database(hub)
    deliver_rice(hub, "second", 50, 43)
    route = {"shipment": "third", "from": "depot", "to": "north"}
    write_operation("stock.receive", site="depot", item="rice", quantity=50)
    write_operation("shipment.dispatch", **route, lines=[{"item": "rice", "quantity": 50}])
    lines = [{"item": "rice", "expected": 20, "quantity": 20}]
    partial_id = write_operation("shipment.receive", **route, site="north", lines=lines)
    start_device_from_snapshot(cluster, hub, tablet)

    for entry_id, quantity in [(receipt_id, "50"), (partial_id, "15")]:
        result = (hub if IS_CONTROL else tablet).run_command(
            "amend", entry_id, "--quantity", quantity, "--wait", check=False
        )
        if result.returncode:
            return [f"the amendment to {quantity} fails: {result.stderr.strip()}"]
    cluster.wait_until_synchronized(hub, [tablet])
    quantities = [item["quantity"] for item in hub.get_json("/v1/losses")["items"]]
    return [] if quantities == [7] else [f"the losses are {quantities}; expected the second shipment's 7"]


run_mesh_scenario(check_amendments)
