"""The precheck must accept an early receipt whose name has an earlier receipt of another item.

With --control, the second receipt has a new name.
"""

from fault_tests.harness.cluster import HUB, run_camps_scenario
from fault_tests.harness.options import IS_CONTROL

NAME_COUNT = 500


def build_receipt(name, item, quantity):
    return {
        "type": "shipment.receive",
        "shipment": name,
        "from": "north",
        "to": "south",
        "site": "south",
        "lines": [{"item": item, "expected": quantity, "quantity": quantity}],
    }


def check_precheck(cluster):
    violations = []
    for quantity in range(1, NAME_COUNT + 1):
        name = f"A{quantity}"
        cluster[HUB].write_applied(build_receipt(name, "rice", 30))
        status, body = cluster[HUB].send_request(
            "POST", "/v1/operations", build_receipt(f"B{quantity}" if IS_CONTROL else name, "soap", quantity)
        )
        if status != 200:
            violations.append(
                f"{quantity} soap after 30 rice: expected status 200, got {status}: {body['error']['message']}"
            )
    return violations


if __name__ == "__main__":
    run_camps_scenario(check_precheck)
