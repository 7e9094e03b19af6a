"""Withdrawing a receipt's loss changes no other loss, even if it was acknowledged (docs/ledger.md).

The hub books a loss of 10. An offline tablet books a loss of 5, acknowledges it, and later amends its receipt because
the 5 were found. The row had an acknowledged loss before. With --control, the tablet has seen the loss of 10.
"""

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.shipments import acknowledge_loss, dispatch_rice, receive_rice, sum_losses


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    for shipment, quantity in (("trip-0", 20), ("trip-1", 100), ("trip-2", 50)):
        dispatch_rice(hub, shipment, quantity)
    receive_rice(hub, "trip-0", 20, 19)
    acknowledge_loss(hub, 1)
    fleet.connect(tablet, idle_seconds=0)
    fleet.disconnect(tablet)
    receive_rice(hub, "trip-1", 100, 90)
    fleet.connect(*([tablet] if IS_CONTROL else []), idle_seconds=0)
    receipt = receive_rice(tablet, "trip-2", 50, 45)
    acknowledge_loss(tablet, 5)
    fleet.connect(tablet, idle_seconds=0)
    tablet.write_confirmed({"type": "entry.amend", "id": receipt["id"], "item": "rice", "quantity": 50})
    fleet.connect(tablet, idle_seconds=0)
    print("conflicts:", hub.list_items("/v1/conflicts"))
    check_condition(sum_losses(hub) == 10, f"nobody acknowledged the loss of 10: {hub.list_items('/v1/losses')}")


run_clock_scenario(run_test)
