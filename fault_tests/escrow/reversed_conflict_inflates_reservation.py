"""ledger.md, Reservations: a void of a draw changes the reservation by the difference.

Of a reservation of 100, 50 are issued. The merge rejects a batch that draws another 40. That conflict is corrected, and
then reversed, so 50 must remain. With --control, the merge applies the batch, which is then reversed.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_batch, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    claim = {"type": "task.claim", "task": "deliver"}
    hub.write_confirmed(build_stock("receive", "north", "rice", 200))
    hub.write_confirmed(build_stock("reserve", "north", "rice", 100, reservation="order", holder=tablet.name))
    hub.write_confirmed({"type": "task.create", "task": "deliver", "site": "north", "title": "Deliver rice"})
    fleet.connect(tablet, idle_seconds=0)
    tablet.write_confirmed(build_stock("issue", "north", "rice", 50, reservation="order"))
    fleet.disconnect(tablet)
    if not IS_CONTROL:
        hub.write_confirmed(claim)
    receipt = tablet.write_operation(build_batch(build_stock("issue", "north", "rice", 40, reservation="order"), claim))
    fleet.connect(tablet, idle_seconds=0)
    if not IS_CONTROL:
        hub.write_confirmed({"type": "conflict.correct", "id": receipt["id"]})
    print(f"after draws of 50 and 40: {hub.get_reserved_quantities()}")
    hub.write_confirmed({"type": "entry.reverse", "id": receipt["id"]})
    quantity = hub.get_reserved_quantities()[tablet.name]
    check_condition(quantity <= 50, f"the reservation of 100 has {quantity} left after a draw of 50")


run_fleet_scenario(run_test)
