"""An amendment of an offer changes no other trip of its name (docs/ledger.md).

An offer of 90 is typed as 100, and accepted whole. An offline tablet amends it, while a second trip of 50 with the same
name leaves. With --control, the second trip has another name.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.shipments import accept_rice, amend_entry, offer_rice


def run_test(fleet):
    hub, second_name = fleet.hub, "truck-2" if IS_CONTROL else "truck-1"
    hub.write_operation(build_stock("receive", "depot", "rice", 1000))
    offer = offer_rice(hub, "truck-1", 100)
    tablet = fleet.add_device("tablet", stays_connected=False)
    amend_entry(tablet, offer, 90)
    accept_rice(hub, "truck-1", 100)
    offer_rice(hub, second_name, 50)
    fleet.connect(tablet, idle_seconds=0)
    quantities = [row["quantity"] for row in hub.list_items("/v1/handoffs") if row["handoff"] == second_name]
    check_condition(quantities == [50], f"expected the second trip to have [50] in transit, got {quantities}")


run_fleet_scenario(run_test)
