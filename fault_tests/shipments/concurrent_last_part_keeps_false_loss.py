"""Amending a partial delivery books no loss (docs/console.md), also if the last part is concurrent.

Of 100 units, a part of 60 is typed as 6, and is amended. An offline tablet receives the last 40, and still expects 94.
With --control, the tablet has the amendment.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import amend_entry, check_figures, receive_rice, start_shipment


def run_test(fleet):
    hub = fleet.hub
    shipment, _ = start_shipment(hub, 100)
    part = receive_rice(hub, shipment, 6, 6)
    tablet = fleet.add_device("tablet", stays_connected=False)
    amend_entry(hub, part, 60)
    if IS_CONTROL:
        fleet.connect(tablet, idle_seconds=0)
    receive_rice(tablet, shipment, tablet.list_items("/v1/handoffs")[0]["quantity"], 40)
    fleet.connect(tablet, idle_seconds=0)
    check_figures(fleet, stock=100)


run_fleet_scenario(run_test)
