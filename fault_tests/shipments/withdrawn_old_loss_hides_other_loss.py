"""docs/ledger.md, Amendments: withdrawing a receipt's loss changes no other loss, even if it was acknowledged.

Under release 0.3.0, a dispatch of 40 is mistyped as 50, and the loss of 10 is acknowledged. After the raise to rules 6, another
shipment loses 7, and the dispatch is amended, or with --reverse its receipt is reversed. With --control, the raise comes first.
"""

import sys

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import deliver_rice
from fault_tests.harness.upgrades import start_old_database, upgrade_database


def check_losses(cluster):
    hub = cluster.create_node("hub-0")
    start_old_database(cluster, hub)
    if IS_CONTROL:
        upgrade_database(hub)
    dispatch_id, receipt_id = deliver_rice(hub, "first", 50, 40)
    hub.write_operation({"type": "loss.acknowledge", "site": "north", "item": "rice", "quantity": 10}, wait="confirmed")
    if not IS_CONTROL:
        upgrade_database(hub)
    deliver_rice(hub, "second", 50, 43)

    arguments = ["reverse", receipt_id] if "--reverse" in sys.argv else ["amend", dispatch_id, "--quantity", "40"]
    hub.run_command(*arguments, "--wait")
    quantities = [item["quantity"] for item in hub.get_json("/v1/losses")["items"]]
    return [] if quantities == [7] else [f"the losses are {quantities}; expected the second shipment's 7"]


run_mesh_scenario(check_losses)
