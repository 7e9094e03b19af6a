"""Amending a partial delivery books no loss (docs/console.md), also if the last part is concurrent.

Of 100 units, a part of 60 is typed as 6, and is amended. An offline tablet receives the last 40, and still expects 94.
With --control, the tablet has the amendment.
"""

from fault_tests.harness.parts_support import *


def run_test(fleet):
    hub = fleet.hub
    shipment, _ = start_shipment(hub, 100)
    part = receive_rice(hub, shipment, 6, 6)
    tablet = add_offline_device(fleet, "tablet")
    amend_entry(hub, part, 60)
    if IS_CONTROL:
        fleet.connect(tablet, idle_seconds=0)
    receive_rice(tablet, shipment, tablet.list_items("handoffs")[0]["quantity"], 40)
    fleet.connect(tablet, idle_seconds=0)
    check_figures(fleet, stock=100)


run_scenario(run_test)
