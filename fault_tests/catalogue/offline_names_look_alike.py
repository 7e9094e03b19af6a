"""Two items with stock have names that a clerk can tell apart, or a flag or a conflict shows them (docs/ledger.md).

The hub receives `rice`. An offline tablet receives an item whose name has a Cyrillic letter of the same shape. With
--control, the tablet has the hub's receipt first.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet", stays_connected=False)
    hub.write_confirmed(build_stock("receive", "north", "rice", 5))
    if IS_CONTROL:
        fleet.connect(tablet, idle_seconds=0)
    tablet.try_operation(build_stock("receive", "north", "ri\N{CYRILLIC SMALL LETTER ES}e", 5))
    fleet.connect(tablet, idle_seconds=0)
    rows = hub.list_items("/v1/stock")
    is_reported = hub.list_items("/v1/conflicts") or any(row.get("needs_recount") for row in rows)
    check_condition(len(rows) == 1 or is_reported, f"expected one item, got {[row['item'] for row in rows]!a}")


run_fleet_scenario(run_test)
