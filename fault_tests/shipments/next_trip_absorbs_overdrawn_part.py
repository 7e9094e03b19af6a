"""A stock row equals its shelf, is flagged, or is named by a conflict or an early receipt (docs/ledger.md).

Of 100 units, a part of 20 is typed as 24, and the last receipt expects the true 80. The next trip of the name absorbs the
early receipt of 4. The part is amended, and Return then takes 46 of that trip's 50. With --control, that trip has another name.
"""

from fault_tests.harness.clerks_support import *


def run_test(fleet):
    hub = fleet.hub
    start_shipment(hub, 100, "truck-1")
    tablet = add_offline_device(fleet, "tablet")
    part = receive_rice(hub, "truck-1", 24, 24)
    fleet.connect(tablet, idle_seconds=0)
    receive_rice(tablet, "truck-1", 80, 80)
    fleet.connect(tablet, idle_seconds=0)
    dispatch_stock(hub, "truck-2" if IS_CONTROL else "truck-1", 50)
    amend_entry(hub, part, 20)
    return_shipment(hub)
    fleet.connect(tablet, idle_seconds=RECONCILE_SECONDS)
    check_shelf(fleet, "depot", "rice", 900)


run_scenario(run_test)
