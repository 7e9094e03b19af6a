"""Amending a dispatch also amends a receipt that merges only later (docs/console.md).

A dispatch of 100 was typed as 10, and is amended. An offline tablet has received the 100. With --control, that
receipt merges before the amendment.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import amend_entry, check_figures, receive_rice, start_shipment


def run_test(fleet):
    shipment, dispatch = start_shipment(fleet.hub, 10)
    tablet = fleet.add_device("tablet", stays_connected=False)
    receive_rice(tablet, shipment, 10, 100)
    if IS_CONTROL:
        fleet.connect(tablet, idle_seconds=0)
    amend_entry(fleet.hub, dispatch, 100)
    fleet.connect(tablet, idle_seconds=0)
    check_figures(fleet, stock=100)


run_fleet_scenario(run_test)
