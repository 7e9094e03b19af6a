"""Amending a mistyped dispatch must remove its loss, and leave a later shipment of the same name as it is.

Trip 1 is dispatched as 40 instead of 4, and 4 arrive. Trip 2 has 10 in transit. The control names it differently.
"""

import json

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import get_stock


def run_test(root):
    hub = start_hub(root)
    hub.write_operation({"type": "stock.receive", "site": "depot", "item": "rice", "quantity": 100})
    offer = {"type": "handoff.offer", "handoff": "daily-truck", "from": "depot", "to": "north", "item": "rice"}
    offer_id = hub.write_operation({**offer, "quantity": 40})["id"]
    hub.write_operation({"type": "handoff.accept", "handoff": "daily-truck", "quantity": 4})
    hub.write_operation({**offer, "quantity": 10, **({"handoff": "second-truck"} if IS_CONTROL else {})})
    result = hub.run_command("amend", offer_id, "--quantity", "4", "--wait", check=False)
    if result.returncode == 1 and not IS_CONTROL:
        print(f"the amendment is refused: {result.stderr}")
        return []
    transit, losses = [[row["quantity"] for row in hub.list_items(path)] for path in ("/v1/handoffs", "/v1/losses")]
    if (transit, losses) == ([10], []):
        return []
    stock = [get_stock(hub, site) for site in ("depot", "north")]
    acceptance = hub.run_command("write", json.dumps({"type": "handoff.accept", "handoff": "daily-truck"}), check=False)
    return [
        (
            f"in transit: {transit}, losses: {losses}; expected [10] and none. (quantity, needs_recount): {stock}. "
            f"Accepting trip 2 exits with {acceptance.returncode}: {acceptance.stderr.strip()}"
        )
    ]


run_scenario(run_test)
