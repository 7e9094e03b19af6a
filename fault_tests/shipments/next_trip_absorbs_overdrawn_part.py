"""A stock row equals its shelf, is flagged, or is named by a conflict or an early receipt (docs/ledger.md).

Of 100 units, a part of 20 is typed as 24, and the last receipt expects the true 80. The next trip of the name absorbs the
early receipt of 4. The part is amended, and Return then takes 46 of that trip's 50. With --control, that trip has another name.
"""

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import amend_entry, dispatch_stock, receive_rice, return_shipment, start_shipment
from fault_tests.harness.waiting import RECONCILE_SECONDS


def run_test(fleet):
    hub = fleet.hub
    start_shipment(hub, 100, "truck-1")
    tablet = fleet.add_device("tablet", stays_connected=False)
    part = receive_rice(hub, "truck-1", 24, 24)
    fleet.connect(tablet, idle_seconds=0)
    receive_rice(tablet, "truck-1", 80, 80)
    fleet.connect(tablet, idle_seconds=0)
    dispatch_stock(hub, "truck-2" if IS_CONTROL else "truck-1", 50)
    amend_entry(hub, part, 20)
    return_shipment(hub)
    fleet.connect(tablet, idle_seconds=RECONCILE_SECONDS)
    fleet.check_stock("depot", "rice", 900, accepts_early_receipt=True)


run_clock_scenario(run_test)
