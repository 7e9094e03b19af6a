"""A handoff of 100 units that is accepted as 70 and 30 has no loss, in either order of the offer and the acceptances.

An offline tablet saves both acceptances without the offer, which is ordered first. With --control, it is ordered last.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    handoff = {"handoff": "pallet", "from": "depot", "to": "north", "item": "rice"}
    offer = {"type": "handoff.offer", "quantity": 100, **handoff}
    hub.write_confirmed(build_stock("receive", "depot", "rice", 100))
    fleet.connect(tablet, idle_seconds=0)
    fleet.disconnect(tablet)
    if not IS_CONTROL:
        hub.write_confirmed(offer)
    receipts = [
        tablet.try_operation({"type": "handoff.accept", "quantity": quantity, **handoff}) for quantity in (70, 30)
    ]
    fleet.connect(tablet, idle_seconds=0)
    if IS_CONTROL:
        hub.write_confirmed(offer)
    losses = hub.list_items("/v1/losses")
    print(hub.list_items("/v1/stock"), hub.list_items("/v1/early-receipts"), sep="\n")
    check_condition(not (all(receipts) and losses), f"all 100 units were accepted, and the losses are {losses}")


run_fleet_scenario(run_test)
