"""If concurrent receipts have different quantities that fit the dispatch, correcting the group counts both.

Two offline tablets receive 60 and 38 of 40 units of one shipment, whose depot is offline too. The second receipt becomes
a conflict, which is corrected before the dispatch of 100 is merged. With --control, it is corrected afterwards.
"""

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.shipments import receive_rice, sum_losses
from fault_tests.harness.waiting import RECONCILE_SECONDS


def run_test(fleet):
    hub, depot, *tablets = fleet.hub, *map(fleet.add_device, ("depot", "tablet-1", "tablet-2"))
    hub.write_confirmed(build_stock("receive", "depot", "rice", 100))
    fleet.connect(depot, *tablets, idle_seconds=0)
    fleet.disconnect(depot, *tablets)
    shipment, lines = depot.call_api("POST", "/v1/shipment-codes")["shipment"], [{"item": "rice", "quantity": 100}]
    depot.write_operation(
        {"type": "shipment.dispatch", "shipment": shipment, "from": "depot", "to": "north", "lines": lines}
    )
    receive_rice(tablets[0], shipment, 60, 60)
    receive_rice(tablets[1], shipment, 40, 38)
    for device in tablets + [depot] * IS_CONTROL:
        fleet.connect(device, idle_seconds=0)
    for group in hub.list_items("/v1/conflict-groups"):
        hub.call_api("POST", f"/v1/conflict-groups/{group['id']}/correct?wait=confirmed")
    fleet.connect(depot, *tablets, idle_seconds=RECONCILE_SECONDS)
    row, transit = hub.get_stock_row("north", "rice"), hub.list_items("/v1/handoffs")
    check_condition(row["quantity"] == 98, f"98 units have arrived, and the row is {row}")
    check_condition((transit, sum_losses(hub)) == ([], 2), f"in transit: {transit}; lost: {sum_losses(hub)}")


run_clock_scenario(run_test)
