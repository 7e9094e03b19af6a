"""A stock row equals its shelf, is flagged, or is named by a conflict or an early receipt (docs/ledger.md).

An offer of 90 is typed as 100, and an offline tablet amends it, while the hub cancels the handoff. The depot then has 10
too many, and is flagged. The next offer of that name absorbs the early receipt, which ends the flag without a count.
With --control, the next offer has another name.
"""

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import amend_entry, offer_rice
from fault_tests.harness.waiting import RECONCILE_SECONDS


def run_test(fleet):
    hub = fleet.hub
    hub.write_operation(build_stock("receive", "depot", "rice", 1000))
    offer = offer_rice(hub, "truck-1", 100)
    tablet = fleet.add_device("tablet", stays_connected=False)
    amend_entry(tablet, offer, 90)
    hub.write_operation({"type": "handoff.cancel", "handoff": "truck-1"})
    fleet.connect(tablet, idle_seconds=0)
    fleet.check_stock("depot", "rice", 1000, accepts_early_receipt=True)
    offer_rice(hub, "truck-2" if IS_CONTROL else "truck-1", 50)
    fleet.connect(tablet, idle_seconds=RECONCILE_SECONDS)
    fleet.check_stock("depot", "rice", 950, accepts_early_receipt=True)


run_clock_scenario(run_test)
