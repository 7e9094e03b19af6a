"""A stock row equals its shelf, is flagged, or is named by a conflict or an early receipt (docs/ledger.md).

An offer of 100 is typed as 90, and an offline tablet amends it. The truck comes back, and the hub cancels the handoff,
which takes no quantity. The depot then lacks 10, which stay in transit. With --control, the hub has the amendment.
"""

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import amend_entry, offer_rice
from fault_tests.harness.waiting import RECONCILE_SECONDS


def run_test(fleet):
    hub = fleet.hub
    hub.write_operation(build_stock("receive", "depot", "rice", 1000))
    handoff = hub.call_api("POST", "/v1/shipment-codes")["shipment"]
    offer = offer_rice(hub, handoff, 90)
    tablet = fleet.add_device("tablet", stays_connected=False)
    amend_entry(tablet, offer, 100)
    if IS_CONTROL:
        fleet.connect(tablet)
    hub.write_operation({"type": "handoff.cancel", "handoff": handoff})
    fleet.connect(tablet, idle_seconds=RECONCILE_SECONDS)
    fleet.check_stock("depot", "rice", 1000, accepts_early_receipt=True)


run_clock_scenario(run_test)
