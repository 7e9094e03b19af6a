"""A reversed entry is reversed again two periods later. The node accepts that, and undoes the entry twice.

Promise L18: a decision on a void entry is `not_found`. For a `loss.acknowledge`, no row is flagged. `--control` waits one period.
"""

import sys

from fault_tests.harness.aging import advance_periods
from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario

sys.dont_write_bytecode = True


def check_reversals(root):
    with Cluster(root, 1, 1, 1, "--period-entries", "200") as cluster:
        hub, route = (
            cluster.hub,
            {
                "shipment": cluster.hub.send_request("POST", "/v1/shipment-codes")[1]["shipment"],
                "from": "depot",
                "to": "north",
            },
        )
        for item in ("rice", "oil"):
            hub.write_operation({"type": "stock.receive", "site": "depot", "item": item, "quantity": 100})
        hub.write_operation({"type": "shipment.dispatch", **route, "lines": [{"item": "oil", "quantity": 30}]})
        hub.write_operation(
            {
                "type": "shipment.receive",
                **route,
                "site": "north",
                "lines": [{"item": "oil", "expected": 30, "quantity": 20}],
            }
        )
        targets = [
            hub.write_operation({"type": "stock.issue", "site": "depot", "item": "rice", "quantity": 40}),
            hub.write_operation({"type": "loss.acknowledge", "site": "north", "item": "oil", "quantity": 10}),
        ]
        for target in targets:
            hub.write_operation({"type": "entry.reverse", "id": target["id"]}, wait="confirmed")
        advance_periods(hub, 1 if IS_CONTROL else 2)
        statuses = [
            hub.send_operation({"type": "entry.reverse", "id": target["id"]}, wait="confirmed")[0] for target in targets
        ]
        row, losses = (
            hub.get_stock_row("depot", "rice"),
            [item["quantity"] for item in hub.get_json("/v1/losses")["items"]],
        )
        flagged_items = [item["item"] for item in hub.get_json("/v1/stock?needs_recount=true")["items"]]
        print(
            f"second reversals: {statuses}; rice: expected 100, got {row['quantity']}; losses of oil: expected [10], got {losses}; flagged: {flagged_items}"
        )
        return row["quantity"] != 100 or losses != [10]


run_scenario(check_reversals)
