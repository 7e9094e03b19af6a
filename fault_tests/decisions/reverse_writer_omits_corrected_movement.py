"""`kumo reverse --writer --confirm` must undo each movement of that writer which is in effect, or name what it leaves.

The tablet's issue loses a merge, and the tablet corrects that conflict. In the control it is applied without a conflict.
"""

from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import get_stock


def run_test(root):
    hub = start_hub(root)
    tablet = add_device(root, hub, "tablet")
    row = {"site": "north", "item": "insulin"}
    hub.write_operation({"type": "stock.receive", **row, "quantity": 40})
    wait_for_convergence([hub, tablet])
    if not IS_CONTROL:
        tablet.set_connected(False)
    tablet.write_operation({"type": "stock.issue", "site": "north", "item": "insulin", "quantity": 30})
    issue_id = tablet.list_items("/v1/history", writer="tablet")[-1]["id"]
    tablet.write_operation({"type": "stock.receive", "site": "north", "item": "rice", "quantity": 1})
    operations = [{"type": "stock.issue", **row, "quantity": 20}, {"type": "stock.receive", **row, "quantity": 100}]
    if IS_CONTROL:
        hub.write_operations(operations[::-1], wait="confirmed")
    else:
        hub.write_operation(operations[0], wait="confirmed")
        tablet.set_connected(True)
        wait_for_convergence([hub, tablet])
        hub.write_operation(operations[1])
        wait_for_convergence([hub, tablet])
        tablet.run_command("conflicts", "correct", issue_id)
    wait_for_convergence([hub, tablet])
    if get_stock(hub, "north")["insulin", ""][0] != 90:
        raise RuntimeError(f"the stock before the reversal is {get_stock(hub, 'north')}; expected 90")
    result = hub.run_command("reverse", "--writer", "tablet", "--from", "0", "--confirm", check=False)
    stock = get_stock(hub, "north")["insulin", ""]
    card = [(line["writer"], line["change"]) for line in hub.list_items("/v1/stock-card", **row)]
    print(f"exit code {result.returncode}: {result.stdout}{result.stderr}card: {card}")
    if stock[0] == 120 or result.returncode or issue_id in result.stdout + result.stderr:
        return []
    single_result = hub.run_command("reverse", issue_id, check=False)
    return [
        (
            f"insulin has (quantity, needs_recount) {stock}; expected 120. `kumo reverse ID` then exits with "
            f"{single_result.returncode} and gives {get_stock(hub, 'north')['insulin', '']}"
        )
    ]


run_scenario(run_test)
