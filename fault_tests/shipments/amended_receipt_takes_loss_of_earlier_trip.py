"""Amend replaces the quantity of one line, and changes no other (docs/console.md).

Two trips with one name are received whole. The first receipt is amended from 100 to 90, and then the second from 50 to
55. With --control, the second trip has another name.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import amend_entry, check_figures, dispatch_stock, receive_rice, start_shipment


def run_test(fleet):
    hub, second_name = fleet.hub, "truck-8" if IS_CONTROL else "truck-7"
    start_shipment(hub, 100, "truck-7")
    first_receipt = receive_rice(hub, "truck-7", 100, 100)
    dispatch_stock(hub, second_name, 50)
    second_receipt = receive_rice(hub, second_name, 50, 50)
    amend_entry(hub, first_receipt, 90)
    amend_entry(hub, second_receipt, 55)
    check_figures(fleet, stock=145, losses=10)


run_fleet_scenario(run_test)
