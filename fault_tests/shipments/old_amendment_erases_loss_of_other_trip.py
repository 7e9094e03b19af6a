"""Withdrawing a receipt's loss changes no other loss (docs/ledger.md).

One node records three trips with one name, in sequence. The first was typed as 100 for 90, the second loses 5, and the
third is in transit when the first is amended. With --control, the third trip has another name.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import amend_entry, check_figures, dispatch_stock, receive_rice, start_shipment


def run_test(fleet):
    hub = fleet.hub
    shipment, dispatch = start_shipment(hub, 100, "truck-7")
    receive_rice(hub, shipment, 100, 90)
    dispatch_stock(hub, shipment, 60)
    receive_rice(hub, shipment, 60, 55)
    dispatch_stock(hub, "truck-8" if IS_CONTROL else shipment, 50)
    amend_entry(hub, dispatch, 90)
    check_figures(fleet, stock=145, transit=50, losses=5)


run_fleet_scenario(run_test)
