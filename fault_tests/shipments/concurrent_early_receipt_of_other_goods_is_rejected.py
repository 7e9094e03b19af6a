"""Two disconnected devices receive different lines of one shipment, and merge before its dispatch. Both must apply.

With --control, the dispatch merges first.
"""

from fault_tests.harness.week_support import DEVICES, run_check

QUANTITIES = {"rice": 30, "soap": 8}


def check_receipts(cluster, is_control):
    sender, *receivers = DEVICES
    for item in QUANTITIES:
        cluster.write_confirmed(sender, {"type": "stock.receive", "site": "north", "item": item, "quantity": 100})
    route = {
        "shipment": cluster.send_request(sender, "POST", "/v1/shipment-codes")[1]["shipment"],
        "from": "north",
        "to": "south",
    }
    cluster.isolate_nodes(*DEVICES)
    entry_ids = {
        sender: cluster.write_operation(
            sender,
            {
                "type": "shipment.dispatch",
                **route,
                "lines": [{"item": item, "quantity": quantity} for item, quantity in QUANTITIES.items()],
            },
        )
    }
    for name, (item, quantity) in zip(receivers, QUANTITIES.items()):
        entry_ids[name] = cluster.write_operation(
            name,
            {
                "type": "shipment.receive",
                **route,
                "site": "south",
                "lines": [{"item": item, "expected": quantity, "quantity": quantity}],
            },
        )

    violations, merge_order = [], [sender, *receivers] if is_control else [*receivers, sender]
    for index, name in enumerate(merge_order):
        cluster.isolate_nodes(*merge_order[index + 1 :])
        receipt = cluster.wait_until_confirmed(entry_ids[name])
        if receipt["outcome"] != "applied":
            violations.append(f"entry of {name}: expected applied, got {receipt['outcome']} ({receipt['reason']})")
    quantities = {row["item"]: row["quantity"] for row in cluster.list_items("/v1/stock?site=south")}
    if quantities != QUANTITIES:
        violations.append(f"stock of south: expected {QUANTITIES}, got {quantities}")
    return violations


if __name__ == "__main__":
    run_check(check_receipts, __doc__)
