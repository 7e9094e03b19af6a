"""`kumo reverse --writer --confirm` must fail if it leaves a listed movement in effect.

It runs on a device that does not store the old entries. The control runs it on the hub.
"""

import json

from fault_tests.harness.aging import wait_until_pruned
from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import get_stock


def run_test(root):
    hub = start_hub(root)
    tablet = add_device(root, hub, "tablet")
    hub.write_operation({"type": "stock.receive", "site": "north", "item": "insulin", "quantity": 40})
    wait_for_convergence([hub, tablet])
    tablet.write_operations(
        [{"type": "stock.issue", "site": "north", "item": "insulin", "quantity": 10}] * 3, wait="confirmed"
    )
    tablet.stop_process()
    laptop = wait_until_pruned(hub, add_device(root, hub, "laptop"))
    node = hub if IS_CONTROL else laptop
    result = node.run_command("reverse", "--writer", "tablet", "--from", "0", "--confirm", "--json", check=False)
    output = json.loads(result.stdout)
    stock = get_stock(node, "north")["insulin", ""]
    if result.returncode == 0 and stock[0] != 40:
        return [
            (
                f"exit code 0 with {len(output['items'])} items, reversed_count {output['reversed_count']}, members "
                f"{sorted(output)} and standard error {result.stderr!r}; insulin has {stock[0]}, expected 40"
            )
        ]
    return []


run_scenario(run_test)
