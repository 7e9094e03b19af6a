"""Amending a partial delivery changes what is in transit, and books no loss (docs/console.md).

A tablet without the dispatch scans a waybill of 100, and saves a part of 15 as 35. It then amends that part. The missing
20 must stay in transit. With --control, the tablet has the dispatch.
"""

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import amend_entry, check_figures, receive_waybill, send_waybill


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet", stays_connected=False)
    hub.write_operation(build_stock("receive", "depot", "rice", 1000))
    _, codes = send_waybill(hub, {"rice": 100})
    if IS_CONTROL:
        fleet.connect(tablet, idle_seconds=0)
    amend_entry(tablet, receive_waybill(tablet, codes, {"rice": 35}, is_partial=True), 15)
    fleet.connect(tablet)
    check_figures(fleet, 15, transit=85)


run_clock_scenario(run_test)
