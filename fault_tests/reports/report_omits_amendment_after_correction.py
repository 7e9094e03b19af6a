"""A report and a stock card must show an amendment that follows the correction of its conflict in one batch.

The control saves the same two operations as two entries.
"""

import json

from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import get_stock


def run_test(root):
    hub = start_hub(root)
    tablet = add_device(root, hub, "tablet")
    row = {"site": "north", "item": "rice"}
    hub.write_operation({"type": "stock.receive", **row, "quantity": 40})
    wait_for_convergence([hub, tablet])
    tablet.set_connected(False)
    conflict_id = tablet.write_operation({"type": "stock.issue", **row, "quantity": 30})["id"]
    hub.write_operation({"type": "stock.issue", **row, "quantity": 20}, wait="confirmed")
    tablet.set_connected(True)
    wait_for_convergence([hub, tablet])
    hub.write_operation({"type": "stock.receive", **row, "quantity": 100})
    operations = [
        {"type": "conflict.correct", "id": conflict_id},
        {"type": "entry.amend", "id": conflict_id, "item": "rice", "quantity": 3},
    ]
    body = "\n".join(map(json.dumps, operations if IS_CONTROL else [{"type": "batch", "operations": operations}]))
    result = hub.run_command("write", "--wait", input=body, check=False)
    if result.returncode == 1 and not IS_CONTROL:
        print(f"the node refused the batch: {result.stderr}")
        return []
    [totals] = json.loads(hub.run_command("report", "--site", "north", "--json").stdout)["items"]
    card = [(line["type"], line["change"]) for line in hub.list_items("/v1/stock-card", **row)]
    if (totals["issued"], totals["adjusted"], totals["closing"]) == (23, 0, 117):
        return []
    return [
        f"the report is {totals}; expected issued 23 and adjusted 0. Card: {card}. Stock: {get_stock(hub, 'north')}"
    ]


run_scenario(run_test)
