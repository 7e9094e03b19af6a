"""A site's second tablet must get a share of its protected stock while every node is connected.

--control enrols it before the delivery.
"""

from fault_tests.harness.rights_support import *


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
        hub.try_operation({"type": "stock.release", "reservation": hub.list_items("reservations")[0]["reservation"]})
    fleet.check_condition(receipt, f"issue of 1 of 100 units: {receipt}; shares: {hub.get_reserved_quantities()}")


run_scenario(run_test)
