"""Ledger: with hundreds of open losses over several periods, each decision changes only its own loss, or flags the row.

Usage: python3 -m fault_tests.shipments.check_many_losses SEED OPEN_COUNT. It compares the loss row with a model after each random step.
"""

import random
import sys

from fault_tests.harness.aging import advance_short_periods
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.shipments import ACKNOWLEDGMENT

RANDOM, OPEN_COUNT = random.Random(int(sys.argv[1])), int(sys.argv[2])


def run_test(fleet):
    hub, open_losses, acknowledgments, steps = fleet.hub, {}, {}, []
    quantities = RANDOM.sample(range(1, 5000), 2000)
    hub.write_confirmed(build_stock("receive", "depot", "rice", 10**8))

    def add_loss():
        route = {"shipment": hub.call_api("POST", "/v1/shipment-codes")["shipment"], "from": "depot", "to": "north"}
        quantity = quantities.pop()
        line = {"item": "rice", "expected": 5000, "quantity": 5000 - quantity}
        dispatch = {"type": "shipment.dispatch", **route, "lines": [{"item": "rice", "quantity": 5000}]}
        receipts = hub.write_operations(
            [dispatch, {"type": "shipment.receive", **route, "site": "north", "lines": [line]}]
        )
        open_losses[receipts[1]["id"]] = quantity

    for _ in range(OPEN_COUNT):
        add_loss()
    for _ in range(150):
        kind, entry_id = RANDOM.randrange(9), None
        if kind < 2:
            add_loss()
        elif kind < 4 and open_losses:
            entry_id = RANDOM.choice(list(open_losses))
            if receipt := hub.try_operation(ACKNOWLEDGMENT | {"quantity": open_losses[entry_id]}):
                acknowledgments[entry_id] = receipt["id"], open_losses.pop(entry_id)
        elif kind < 7 and (candidates := list(RANDOM.choice([open_losses, acknowledgments]))):
            entry_id = RANDOM.choice(candidates)
            amendment = {"type": "entry.amend", "id": entry_id, "item": "rice", "quantity": 5000}
            if hub.try_operation(RANDOM.choice([amendment, {"type": "entry.reverse", "id": entry_id}])):
                open_losses.pop(entry_id, None)
                acknowledgments.pop(entry_id, None)
        elif kind == 7 and acknowledgments:
            entry_id = RANDOM.choice(list(acknowledgments))
            if hub.try_operation({"type": "entry.reverse", "id": acknowledgments[entry_id][0]}):
                open_losses[entry_id] = acknowledgments.pop(entry_id)[1]
        elif kind == 8 and RANDOM.random() < 0.5:
            advance_short_periods(hub, RANDOM.choice([1, 2]))
        steps.append((kind, entry_id))
        if (loss := sum(row["quantity"] for row in hub.list_items("/v1/losses"))) != sum(open_losses.values()):
            is_excused = OPEN_COUNT > 500 and hub.get_stock_row("north", "rice").get("needs_recount")
            return check_condition(is_excused, f"loss {loss}, expected {sum(open_losses.values())}: {steps[-8:]}")


run_fleet_scenario(run_test)
