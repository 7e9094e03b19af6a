"""An acceptance is ambiguous only between two trips that are open at once (docs/ledger.md).

A handoff of 50 is accepted whole, and a tablet sees that. The acceptance is amended to 45, while the offline tablet
offers the next 45 with that name (--next=N offers N). With --control, the tablet has seen the amendment.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL, get_option
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.shipments import accept_rice, amend_entry, check_figures, offer_rice


def run_test(fleet):
    hub, quantity = fleet.hub, int(get_option("next", 45))
    hub.write_operation(build_stock("receive", "depot", "rice", 1000))
    offer_rice(hub, "truck-7", 50)
    acceptance = accept_rice(hub, "truck-7", 50)
    tablet = fleet.add_device("tablet", stays_connected=False)
    amend_entry(hub, acceptance, 45)
    if IS_CONTROL:
        fleet.connect(tablet, idle_seconds=0)
    offer_rice(tablet, "truck-7", quantity)
    fleet.connect(tablet, idle_seconds=0)
    check_figures(fleet, stock=45, transit=quantity, losses=5)
    row = hub.get_stock_row("north", "rice")
    check_condition(not row.get("needs_recount"), f"expected no flag, got {row}")


run_fleet_scenario(run_test)
