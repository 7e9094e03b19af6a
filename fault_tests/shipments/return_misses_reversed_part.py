"""A stock row equals its shelf, is flagged, or is named by a conflict or an early receipt (docs/ledger.md).

Of 100 units, the camp takes 30, and records 25 of another truck as a second part. Return takes the other "45", and the camp's
offline tablet reverses that part. With --control, the tablet amends that entry to 0 instead.
"""

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import amend_entry, receive_waybill, return_shipment, send_waybill
from fault_tests.harness.waiting import RECONCILE_SECONDS


def run_test(fleet):
    hub = fleet.hub
    hub.write_operation(build_stock("receive", "depot", "rice", 1000))
    _, codes = send_waybill(hub, {"rice": 100})
    receive_waybill(hub, codes, {"rice": 30}, is_partial=True)
    part = receive_waybill(hub, codes, {"rice": 25}, is_partial=True)
    tablet = fleet.add_device("tablet", stays_connected=False)
    if IS_CONTROL:
        amend_entry(tablet, part, 0)
    else:
        tablet.write_operation({"type": "entry.reverse", "id": part["id"]})
    return_shipment(hub)
    fleet.connect(tablet, idle_seconds=RECONCILE_SECONDS)
    fleet.check_stock("depot", "rice", 970, accepts_early_receipt=True)


run_clock_scenario(run_test)
