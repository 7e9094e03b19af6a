"""An early receipt has the name of a completed shipment, but other goods. Its dispatch must leave no row flagged.

With --control, the second shipment has a new name.
"""

import time

from fault_tests.harness.cluster import DEVICES, run_camps_scenario
from fault_tests.harness.options import IS_CONTROL

RECONCILIATION_SECONDS = 15


def build_shipment(name, item, quantity):
    """Return the dispatch and the receipt of one line."""
    route = {"shipment": name, "from": "north", "to": "south"}
    return (
        {"type": "shipment.dispatch", **route, "lines": [{"item": item, "quantity": quantity}]},
        {
            "type": "shipment.receive",
            **route,
            "site": "south",
            "lines": [{"item": item, "expected": quantity, "quantity": quantity}],
        },
    )


def check_flags(cluster):
    sender, receiver, _ = DEVICES
    for item in ("rice", "soap"):
        cluster.write_everywhere(sender, {"type": "stock.receive", "site": "north", "item": item, "quantity": 100})
    for name, operation in zip((sender, receiver), build_shipment("A7", "rice", 30)):
        cluster.write_everywhere(name, operation)
    cluster.isolate_nodes(receiver)
    entry_ids = [
        cluster[name].write_applied(operation)["id"]
        for name, operation in zip((sender, receiver), build_shipment("B9" if IS_CONTROL else "A7", "soap", 8))
    ]
    cluster.isolate_nodes()
    for entry_id in entry_ids:
        cluster.wait_until_confirmed(entry_id)

    deadline = time.monotonic() + RECONCILIATION_SECONDS
    while (rows := cluster.hub.list_items("/v1/stock?needs_recount=true")) and time.monotonic() < deadline:
        time.sleep(0.5)
    return [
        f"{row['site']}/{row['item']} (quantity {row['quantity']}): expected no flag, got "
        f"{[reason['code'] for reason in row['recount_reasons']]}"
        for row in rows
    ]


if __name__ == "__main__":
    run_camps_scenario(check_flags)
