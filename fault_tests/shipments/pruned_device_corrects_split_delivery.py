"""Equal entries give equal views (BR4), and a correction counts both parts of a delivery (docs/ledger.md).

Two members receive different parts of one shipment concurrently. A new device, which fast-forwards past both receipts,
previews and corrects the conflict. With --control, that device replays the history.
"""

import os

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import wait_until

ROUTE = {"shipment": "S", "from": "depot", "to": "camp"}


def build_receipt(expected, quantity):
    lines = [{"item": "rice", "expected": expected, "quantity": quantity}]
    return {"type": "shipment.receive", **ROUTE, "site": "camp", "lines": lines}


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    hub.write_confirmed(build_stock("receive", "depot", "rice", 100))
    hub.write_confirmed({"type": "shipment.dispatch", **ROUTE, "lines": [{"item": "rice", "quantity": 100}]})
    fleet.connect(tablet)
    fleet.disconnect(tablet)
    hub.write_confirmed(build_receipt(100, 37))
    tablet.write_operation(build_receipt(60, 60))
    fleet.connect(tablet)
    if not IS_CONTROL:
        for _ in range(7):
            hub.write_operations([{"type": "kv.put", "key": "k", "value": os.urandom(16).hex()} for _ in range(10000)])
        wait_until(lambda: hub.get_json("/v1/status")["snapshot_length"], "a snapshot")
    phone = fleet.add_device("phone")
    fleet.connect(phone)
    if bool(phone.get_json("/v1/status")["counters"]["snapshot_jumps"]) == IS_CONTROL:
        raise RuntimeError("expected a fast-forward exactly without --control")
    expected, actual = (node.list_items("/v1/conflict-groups") for node in (hub, phone))
    changes = [groups[0].get("other_changes") for groups in (actual, expected)]
    check_condition(actual == expected, f"the previews of the phone and the hub have {changes}")
    phone.call_api("POST", f"/v1/conflict-groups/{actual[0]['id']}/correct?wait=confirmed")
    fleet.connect(phone)
    figures = hub.get_stock_row("camp", "rice")["quantity"], [row["quantity"] for row in hub.list_items("/v1/losses")]
    check_condition(figures == (97, [3]), f"the stock and the losses are {figures}; expected 97 and [3]")


run_fleet_scenario(run_test)
