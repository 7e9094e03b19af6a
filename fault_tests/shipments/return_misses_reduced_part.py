"""A stock row equals its shelf, is flagged, or is named by a conflict or an early receipt (docs/ledger.md).

Of 100 units, the camp takes 30, types 40, and amends that offline. The other 70 come back, and the hub presses **Return**,
which takes no quantity. The depot then lacks 10. With --sequential, the hub amends the part after the return, which also
books a loss. With --control, the hub has the amendment before the return.
"""

import contextlib
import sys

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import amend_entry, receive_waybill, return_shipment, send_waybill
from fault_tests.harness.waiting import RECONCILE_SECONDS, RequestError


def run_test(fleet):
    hub = fleet.hub
    hub.write_operation(build_stock("receive", "depot", "rice", 1000))
    _, codes = send_waybill(hub, {"rice": 100})
    part = receive_waybill(hub, codes, {"rice": 40}, is_partial=True)
    tablet, is_sequential = (
        fleet.add_device("tablet", stays_connected=False),
        "--sequential" in sys.argv and not IS_CONTROL,
    )
    if not is_sequential:
        amend_entry(tablet, part, 30)
    if IS_CONTROL:
        fleet.connect(tablet)
    return_shipment(hub)
    if is_sequential:
        with contextlib.suppress(RequestError):
            amend_entry(hub, part, 30)
    fleet.connect(tablet, idle_seconds=RECONCILE_SECONDS)
    fleet.check_stock("depot", "rice", 970, accepts_early_receipt=True)


run_clock_scenario(run_test)
