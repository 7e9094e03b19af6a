"""A stock row equals its shelf, is flagged, or is named by a conflict or an early receipt (docs/ledger.md).

A tablet that lacks the dispatch of 100 scans its waybill, types a part of 15 as 35, and amends it. After the merge, Return
takes 65 of the truck's 85. With --control, the tablet has the dispatch.
"""

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import amend_entry, receive_waybill, return_shipment, send_waybill
from fault_tests.harness.waiting import RECONCILE_SECONDS


def run_test(fleet):
    hub = fleet.hub
    hub.write_operation(build_stock("receive", "depot", "rice", 1000))
    tablet = fleet.add_device("tablet", stays_connected=False)
    _, codes = send_waybill(hub, {"rice": 100})
    if IS_CONTROL:
        fleet.connect(tablet, idle_seconds=0)
    amend_entry(tablet, receive_waybill(tablet, codes, {"rice": 35}, is_partial=True), 15)
    fleet.connect(tablet, idle_seconds=0)
    return_shipment(hub)
    fleet.connect(tablet, idle_seconds=RECONCILE_SECONDS)
    fleet.check_stock("depot", "rice", 985, accepts_early_receipt=True)


run_clock_scenario(run_test)
