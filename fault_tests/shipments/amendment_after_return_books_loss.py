"""A stock row equals its shelf, is flagged, or is named by a conflict or an early receipt (docs/ledger.md).

A dispatch of 100 is typed as 90. The camp takes 30, and **Return** brings back the rest. Amending the dispatch then takes
10 more from the depot, and books them as a loss of the partial delivery. With --control, the camp takes nothing, so
the draft is refused.
"""

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import amend_entry, receive_waybill, return_shipment, send_waybill
from fault_tests.harness.waiting import RECONCILE_SECONDS, RequestError


def run_test(fleet):
    hub = fleet.hub
    hub.write_operation(build_stock("receive", "depot", "rice", 1000))
    dispatch, codes = send_waybill(hub, {"rice": 90})
    if not IS_CONTROL:
        receive_waybill(hub, codes, {"rice": 30}, is_partial=True)
    return_shipment(hub)
    try:
        amend_entry(hub, dispatch, 100)
    except RequestError as error:
        print(f"the amendment is refused: {error}")
    fleet.connect(idle_seconds=RECONCILE_SECONDS)
    fleet.check_stock("depot", "rice", 1000 if IS_CONTROL else 970, accepts_early_receipt=True)


run_clock_scenario(run_test)
