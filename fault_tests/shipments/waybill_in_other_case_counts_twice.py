"""Unlisted waybills count once (docs/console.md), or their row is flagged.

The dispatch has a code and the paper number WB-1. An offline tablet accepts it as wb-1 (or as --name=NAME), which the
console takes for the same number, while the hub receives it by its row. With --control, the tablet types WB-1.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL, get_option
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.shipments import accept_rice, receive_rice
from fault_tests.harness.waiting import RECONCILE_SECONDS


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet", stays_connected=False)
    shipment = hub.call_api("POST", "/v1/shipment-codes")["shipment"]
    hub.write_operation(build_stock("receive", "depot", "rice", 100))
    dispatch = {"type": "shipment.dispatch", "shipment": shipment, "waybill": "WB-1", "from": "depot", "to": "north"}
    hub.write_operation({**dispatch, "lines": [{"item": "rice", "quantity": 15}]})
    accept_rice(tablet, "WB-1" if IS_CONTROL else get_option("name", "wb-1"), 15)
    receive_rice(hub, shipment, 15, 15)
    fleet.connect(tablet, idle_seconds=RECONCILE_SECONDS)
    row, conflicts = hub.get_stock_row("north", "rice"), hub.list_items("/v1/conflicts")
    is_met = row["quantity"] == 15 or row.get("needs_recount") or conflicts
    check_condition(is_met, f"15 units have arrived; the row is {row}, with {len(conflicts)} conflicts")


run_fleet_scenario(run_test)
