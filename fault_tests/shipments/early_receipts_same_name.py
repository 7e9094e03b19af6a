"""L14, H8: `/v1/early-receipts` must list every acceptance whose offer has not arrived.

Trigger: two depots number their waybills independently, so two shipments are both WB-17. With `--control` the names differ.
"""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario


def run_test(root):
    hub = start_hub(root)
    shipments = [
        {"handoff": "WB-17", "from": "depot-a", "to": "camp-1", "item": "nets", "lot": "", "quantity": 200},
        {
            "handoff": "WB-18" if IS_CONTROL else "WB-17",
            "from": "depot-b",
            "to": "camp-2",
            "item": "insulin",
            "lot": "",
            "quantity": 30,
        },
    ]
    hub.write_operations([{"type": "handoff.accept", **shipment} for shipment in shipments], wait="confirmed")
    items = hub.list_items("/v1/early-receipts")
    print("stock:", hub.list_items("/v1/stock"), "early receipts:", items, sep="\n")
    return [
        f"the list lacks {shipment}"
        for shipment in shipments
        if not any(shipment.items() <= item.items() for item in items)
    ]


run_scenario(run_test)
