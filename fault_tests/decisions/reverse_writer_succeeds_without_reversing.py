"""`kumo reverse --writer --confirm` must fail if it leaves a listed movement in effect.

It runs on a device that does not store the old entries. The control runs it on the hub.
"""

from fault_tests.harness.connectors_support import *


def run_test(root, is_control):
    hub = start_hub(root)
    tablet = add_device(root, hub, "tablet")
    hub.write_operation({"type": "stock.receive", "site": "north", "item": "insulin", "quantity": 40})
    wait_for_convergence([hub, tablet])
    tablet.write_operations(
        [{"type": "stock.issue", "site": "north", "item": "insulin", "quantity": 10}] * 3, wait="confirmed"
    )
    tablet.stop_process()
    laptop = wait_until_pruned(hub, add_device(root, hub, "laptop"))
    node = hub if is_control else laptop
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
