"""Withdrawing a receipt's loss changes no other loss, even if it was acknowledged (docs/ledger.md).

A loss of 10 is acknowledged. The row then gets 520 acknowledged and 520 open losses, and the first receipt is amended.
With --control, it gets 500 of each.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition

LOSS_COUNT = 500 if IS_CONTROL else 520


def build_delivery(shipment, lost_quantity):
    route = {"shipment": shipment, "from": "depot", "to": "north"}
    receipt_line = {"item": "rice", "expected": 100, "quantity": 100 - lost_quantity}
    return [
        {"type": "shipment.dispatch", **route, "lines": [{"item": "rice", "quantity": 100}]},
        {"type": "shipment.receive", **route, "site": "north", "lines": [receipt_line]},
    ]


def build_acknowledgment(quantity):
    return {"type": "loss.acknowledge", "site": "north", "item": "rice", "quantity": quantity}


def run_test(fleet):
    hub = fleet.hub
    hub.write_operation(build_stock("receive", "depot", "rice", 200_000))
    _, receipt = hub.write_operations(build_delivery("first", 10))
    hub.write_operation(build_acknowledgment(10))
    for index in range(2 * LOSS_COUNT):
        hub.write_operations(build_delivery(f"trip-{index}", 1))
        if index < LOSS_COUNT:
            hub.write_operation(build_acknowledgment(1))
    hub.write_confirmed({"type": "entry.amend", "id": receipt["id"], "item": "rice", "quantity": 100})
    quantities = [row["quantity"] for row in hub.list_items("/v1/losses")]
    check_condition(quantities == [LOSS_COUNT], f"expected the open losses [{LOSS_COUNT}], got {quantities}")


run_fleet_scenario(run_test)
