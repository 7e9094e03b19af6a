"""A site's second tablet must get a share of its protected stock while every node is connected.

--control enrols it before the delivery.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import poll_until


def run_test(fleet):
    hub = fleet.hub
    first = fleet.add_device("first", ["north"])
    second = fleet.add_device("second", ["north"]) if IS_CONTROL else None
    hub.write_confirmed(build_protection("insulin"))
    hub.write_confirmed(build_stock("receive", "north", "insulin", 100))
    fleet.connect(first)
    second = second or fleet.add_device("second", ["north"])
    poll_until(lambda: second.get_reserved_quantities().get("second"), 75)
    receipt = second.try_operation(build_stock("issue", "north", "insulin", 1))
    if not receipt:
        hub.try_operation(build_stock("reserve", "north", "insulin", 1, reservation="for-second", holder="second"))
        hub.try_operation(
            {"type": "stock.release", "reservation": hub.list_items("/v1/reservations")[0]["reservation"]}
        )
    check_condition(receipt, f"issue of 1 of 100 units: {receipt}; shares: {hub.get_reserved_quantities()}")


run_fleet_scenario(run_test)
