"""Unlisted waybills count once (docs/console.md), or their row is flagged.

The dispatch has a code and the paper number WB-1, as the console's have. An offline tablet, which lacks it, accepts
WB-1 as unlisted, while the hub receives it by its row. With --control, the shipment is named WB-1.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.shipments import receive_rice
from fault_tests.harness.waiting import RECONCILE_SECONDS


def run_test(fleet):
    hub, route = fleet.hub, {"from": "depot", "to": "north"}
    tablet = fleet.add_device("tablet", stays_connected=False)
    shipment = "WB-1" if IS_CONTROL else hub.call_api("POST", "/v1/shipment-codes")["shipment"]
    goods = {"item": "rice", "quantity": 15}
    hub.write_operation(build_stock("receive", "depot", "rice", 100))
    hub.write_operation(
        {"type": "shipment.dispatch", "shipment": shipment, "waybill": "WB-1", **route, "lines": [goods]}
    )
    tablet.write_operation({"type": "handoff.accept", "handoff": "WB-1", **route, **goods})
    receive_rice(hub, shipment, 15, 15)
    fleet.connect(tablet, idle_seconds=RECONCILE_SECONDS)
    row, conflicts = hub.get_stock_row("north", "rice"), hub.list_items("/v1/conflicts")
    is_met = row["quantity"] == 15 or row.get("needs_recount") or conflicts
    check_condition(is_met, f"15 units have arrived; the row is {row}, with {len(conflicts)} conflicts")


run_fleet_scenario(run_test)
