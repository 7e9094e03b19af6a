"""Stock: a row equals its shelf or is flagged, also if an amendment of a delivery is contradicted.

A delivery of 20 is applied. An offline laptop amends it to the 19 that have arrived. The hub reverses it, and returns the goods to the
depot. With --late, two periods pass before the merge. With --control, the delivery is a conflict, which they correct and resolve.
"""

import sys

from fault_tests.harness.aging import advance_short_periods
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import PLANNING_SECONDS


def run_test(fleet):
    hub, tablet, is_amended = fleet.hub, fleet.add_device("tablet", ["north"]), not IS_CONTROL
    laptop = fleet.add_device("laptop", roles=("writer", "admin"))
    route = {"shipment": hub.call_api("POST", "/v1/shipment-codes")["shipment"], "from": "depot", "to": "north"}
    build_receipt = lambda site: {
        "type": "shipment.receive",
        **route,
        "site": site,
        "lines": [{"item": "rice", "expected": 20, "quantity": 20}],
    }
    hub.write_confirmed(build_stock("receive", "depot", "rice", 100))
    hub.write_confirmed({"type": "shipment.dispatch", **route, "lines": [{"item": "rice", "quantity": 20}]})
    fleet.connect(tablet, idle_seconds=0)
    fleet.disconnect(tablet)
    if not is_amended:
        hub.write_confirmed({"type": "member.set_sites", "member": "tablet", "sites": ["south"]})
    entry_id = tablet.write_operation(build_receipt("north"))["id"]
    fleet.connect(tablet, laptop, idle_seconds=1)
    print(hub.get_receipt({"id": entry_id}), hub.get_stock_row("depot", "rice"))
    fleet.disconnect(laptop)
    amendment = {"type": "entry.amend", "id": entry_id, "item": "rice", "quantity": 19}
    decision = laptop.write_operation(amendment if is_amended else {"type": "conflict.correct", "id": entry_id})
    hub.write_confirmed({"type": "entry.reverse" if is_amended else "conflict.resolve", "id": entry_id})
    hub.write_confirmed(build_receipt("depot"))
    if "--late" in sys.argv:
        advance_short_periods(hub, 2)
    fleet.connect(laptop, idle_seconds=PLANNING_SECONDS)
    print(hub.get_receipt(decision), hub.get_stock_row("north", "rice"), hub.list_items("/v1/conflicts"))
    row = hub.get_stock_row("depot", "rice")
    check_condition(row["quantity"] == 80 or row.get("needs_recount"), f"the depot has 80 units, and the row {row}")


run_fleet_scenario(run_test)
