"""Reducing a dispatch removes its typo's loss, also if the receipt is concurrent (docs/ledger.md).

A dispatch of 90 was typed as 100, and an offline tablet amends it. Meanwhile it is received, and a second trip of 50
with the same name leaves. With --control, the second trip has another name.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import amend_entry, check_figures, dispatch_stock, receive_rice, start_shipment


def run_test(fleet):
    hub = fleet.hub
    shipment, dispatch = start_shipment(hub, 100, "truck-7")
    tablet = fleet.add_device("tablet", stays_connected=False)
    amend_entry(tablet, dispatch, 90)
    receive_rice(hub, shipment, 100, 90)
    dispatch_stock(hub, "truck-8" if IS_CONTROL else shipment, 50)
    fleet.connect(tablet, idle_seconds=0)
    check_figures(fleet, stock=90, transit=50)


run_fleet_scenario(run_test)
