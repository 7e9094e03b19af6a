"""Cards and reports: a hub has all history, so it serves every card.

A delivery that is diverted to a third site becomes a conflict, and is corrected. Two short periods then pass. With --control,
none does.
"""

from fault_tests.harness.aging import advance_short_periods
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import poll_until


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    route = {"shipment": "trip-1", "from": "depot", "to": "north"}
    hub.write_confirmed(build_stock("receive", "depot", "rice", 100))
    hub.write_confirmed({"type": "shipment.dispatch", **route, "lines": [{"item": "rice", "quantity": 20}]})
    fleet.connect(tablet, idle_seconds=0)
    fleet.disconnect(tablet)
    for node, site, quantity in ((hub, "north", 12), (tablet, "south", 12)):
        line = {"item": "rice", "expected": quantity, "quantity": quantity}
        receipt = node.write_operation({"type": "shipment.receive", **route, "site": site, "lines": [line]})
    fleet.connect(tablet, idle_seconds=0)
    hub.write_confirmed({"type": "conflict.correct", "id": receipt["id"]})
    if not IS_CONTROL:
        advance_short_periods(hub, 2)
    card = poll_until(lambda: [hub.list_items("/v1/stock-card", site="south", item="rice")], 20)
    check_condition(card, "the hub serves the card of the third site")


run_fleet_scenario(run_test)
