"""If a dispatch is reduced, the receipt that ends its line expects less too, in either order (docs/ledger.md).

A dispatch of 90 was typed as 100, and is amended. An offline tablet mistypes its receipt, reverses it, and receives
the 90 again. With --control, its first receipt is right.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import amend_entry, check_figures, receive_rice, start_shipment


def run_test(fleet):
    shipment, dispatch = start_shipment(fleet.hub, 100)
    tablet = fleet.add_device("tablet", stays_connected=False)
    amend_entry(fleet.hub, dispatch, 90)
    if not IS_CONTROL:
        receipt = receive_rice(tablet, shipment, 100, 9)
        tablet.write_operation({"type": "entry.reverse", "id": receipt["id"]})
    receive_rice(tablet, shipment, 100, 90)
    fleet.connect(tablet, idle_seconds=0)
    check_figures(fleet, stock=90)


run_fleet_scenario(run_test)
