"""L10: the precheck refuses an early receipt only if it repeats the goods of a receipt of the last two periods.

A truck delivers under one name, five times in each of 26 periods. Its first load is then delivered again, before its
dispatch arrives. Forty other early receipts have quantities that the name never had. With --control, the name has only
the first period's trips.
"""

from fault_tests.harness.aging import pass_periods
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL

ROUTE = {"shipment": "water-truck", "from": "depot", "to": "north"}


def build_receipt(quantity):
    return {
        "type": "shipment.receive",
        **ROUTE,
        "site": "north",
        "lines": [{"item": "water", "expected": quantity, "quantity": quantity}],
    }


def check_early_receipts(cluster):
    hub = cluster.create_node("hub-0")
    cluster.start_database(hub, {}, "--period-entries", "200")
    hub.write_operation({"type": "stock.receive", "site": "depot", "item": "water", "quantity": 10**9})
    for period in range(26):
        for quantity in range(1000 + 5 * period, 1005 + 5 * period) if period == 0 or not IS_CONTROL else []:
            hub.write_operation(
                {"type": "shipment.dispatch", **ROUTE, "lines": [{"item": "water", "quantity": quantity}]}
            )
            hub.write_operation(build_receipt(quantity), wait="confirmed")
        pass_periods(hub, 1)

    def is_refused(quantity):
        # The second operation always fails, so nothing is saved, and the error names the first line only if that is refused.
        failing_operation = {"type": "task.claim", "task": "missing"}
        return hub.send_operations([build_receipt(quantity), failing_operation])[1]["error"]["line"] == 1

    violations = []
    if is_refused(1000):
        violations.append(
            f"goods of 26 periods ago are refused: {hub.send_request('POST', '/v1/operations', build_receipt(1000))[1]}"
        )
    refused_count = sum(map(is_refused, range(5000, 5040)))
    print(f"{refused_count} of 40 new quantities are refused")
    if refused_count > 8:
        violations.append(f"{refused_count} of 40 quantities that were never received are refused as repeated")
    return violations


run_mesh_scenario(check_early_receipts)
