"""An admin's release of an offline member's named reservation must not give protected units a second spender.

--control leaves the release out.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_batch, build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub = fleet.hub
    first, second = fleet.add_device("first", ["depot"]), fleet.add_device("second", ["depot"])
    hub.write_confirmed(build_protection("insulin"))
    hub.write_confirmed(
        build_batch(
            build_stock("receive", "depot", "insulin", 1),
            build_stock("reserve", "depot", "insulin", 1, reservation="trip-7", holder="second"),
        )
    )
    fleet.connect(first, second)
    fleet.disconnect(second)
    if not IS_CONTROL:
        hub.try_operation({"type": "stock.release", "reservation": "trip-7"})
    fleet.connect(first)
    issues = [
        second.issue_maximum("depot", "insulin", 1, reservation="trip-7"),
        first.issue_maximum("depot", "insulin", 1),
        hub.issue_maximum("depot", "insulin", 1),
    ]
    print(f"issues of second, first and hub: {issues}")
    fleet.connect(first, second)
    print(f"merged row: {hub.get_stock_row('depot', 'insulin')}; conflicts: {hub.list_items('/v1/conflicts')}")
    total = sum(quantity for quantity, _ in issues)
    check_condition(total <= 1, f"the prechecks accepted issues of {total} of 1 protected unit")


run_fleet_scenario(run_test)
