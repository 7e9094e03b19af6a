"""Two disconnected devices receive different lines of one shipment, and merge before its dispatch. Both must apply.

With --control, the dispatch merges first.
"""

from fault_tests.harness.cluster import DEVICES, run_camps_scenario
from fault_tests.harness.options import IS_CONTROL

QUANTITIES = {"rice": 30, "soap": 8}


def check_receipts(cluster):
    sender, *receivers = DEVICES
    for item in QUANTITIES:
        cluster.write_everywhere(sender, {"type": "stock.receive", "site": "north", "item": item, "quantity": 100})
    route = {
        "shipment": cluster[sender].send_request("POST", "/v1/shipment-codes")[1]["shipment"],
        "from": "north",
        "to": "south",
    }
    cluster.isolate_nodes(*DEVICES)
    entry_ids = {
        sender: cluster[sender].write_applied(
            {
                "type": "shipment.dispatch",
                **route,
                "lines": [{"item": item, "quantity": quantity} for item, quantity in QUANTITIES.items()],
            }
        )["id"]
    }
    for name, (item, quantity) in zip(receivers, QUANTITIES.items()):
        entry_ids[name] = cluster[name].write_applied(
            {
                "type": "shipment.receive",
                **route,
                "site": "south",
                "lines": [{"item": item, "expected": quantity, "quantity": quantity}],
            }
        )["id"]

    violations, merge_order = [], [sender, *receivers] if IS_CONTROL else [*receivers, sender]
    for index, name in enumerate(merge_order):
        cluster.isolate_nodes(*merge_order[index + 1 :])
        receipt = cluster.wait_until_confirmed(entry_ids[name])
        if receipt["outcome"] != "applied":
            violations.append(f"entry of {name}: expected applied, got {receipt['outcome']} ({receipt['reason']})")
    quantities = {row["item"]: row["quantity"] for row in cluster.hub.list_items("/v1/stock?site=south")}
    if quantities != QUANTITIES:
        violations.append(f"stock of south: expected {QUANTITIES}, got {quantities}")
    return violations


if __name__ == "__main__":
    run_camps_scenario(check_receipts)
