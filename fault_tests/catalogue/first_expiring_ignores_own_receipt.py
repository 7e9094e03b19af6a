"""`first_expiring` must take the earliest usable lot, also if an earlier line of the same write has received it.

--control sends the same lines as separate writes.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_batch, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub = fleet.hub
    for item, write in [
        ("insulin", hub.write_operations),
        ("saline", lambda lines: hub.write_operation(build_batch(*lines))),
    ]:
        hub.write_operations(
            [
                {"type": "lot.set", "item": item, "lot": "late", "expires_on": "2099-01-31"},
                {"type": "lot.set", "item": item, "lot": "early", "expires_on": "2098-01-31"},
                build_stock("receive", "north", item, 10, lot="late"),
            ]
        )
        lines = [
            build_stock("receive", "north", item, 10, lot="early"),
            build_stock("issue", "north", item, 4, first_expiring=True),
        ]
        for request_lines in [[line] for line in lines] if IS_CONTROL else [lines]:
            write(request_lines)
        quantities = {row["lot"]: row["quantity"] for row in hub.list_items("/v1/stock", item=item)}
        check_condition(quantities == {"early": 6, "late": 10}, f"{item}: {quantities}, expected early=6 and late=10")


run_fleet_scenario(run_test)
