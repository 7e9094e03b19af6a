"""`loss.acknowledge` subtracts from the losses that its writer saw (docs/ledger.md).

Two offline tablets each receive a short shipment of rice, and acknowledge their own loss. With --control, the second
tablet synchronizes before it receives its shipment.
"""

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.shipments import acknowledge_loss, dispatch_rice, receive_rice, sum_losses


def run_test(fleet):
    hub, first, second = fleet.hub, fleet.add_device("tablet-1"), fleet.add_device("tablet-2")
    dispatch_rice(hub, "trip-1", 100)
    dispatch_rice(hub, "trip-2", 50)
    fleet.connect(first, second, idle_seconds=0)
    fleet.disconnect(first, second)
    receive_rice(first, "trip-1", 100, 90)
    acknowledge_loss(first, 10)
    fleet.connect(first, *([second] if IS_CONTROL else []), idle_seconds=0)
    receive_rice(second, "trip-2", 50, 45)
    receipt = acknowledge_loss(second, 5)
    fleet.connect(first, second, idle_seconds=0)
    receipt = hub.get_receipt(receipt)
    check_condition(receipt["outcome"] == "applied", f"the acknowledgment of the open loss of 5 is {receipt}")
    for conflict in hub.list_items("/v1/conflicts"):
        hub.write_confirmed({"type": "conflict.correct", "id": conflict["id"]})
    check_condition(sum_losses(hub) == 0, f"after the corrections, the losses are {hub.list_items('/v1/losses')}")


run_clock_scenario(run_test)
