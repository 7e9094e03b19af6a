"""A filled stocktake sheet must count once, also the row that was added for a lot which the sheet does not list.

The import is repeated, as the command advises after exit code 4. The control imports the sheet once.
"""

import time

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import get_stock
from fault_tests.harness.tables import fill_sheet


def run_test(root):
    hub = start_hub(root)
    hub.write_operation({"type": "stock.receive", "site": "north", "item": "rice", "quantity": 100}, wait="confirmed")
    sheet = fill_sheet(hub.run_command("stocktake", "sheet", "--site", "north").stdout, {"rice": 100})
    sheet += "north,insulin,,,A17,,,20,\n"
    hub.run_command("stocktake", "import", "-", "--confirm", input=sheet)
    hub.write_operations(
        [
            {"type": "stock.issue", "site": "north", "item": "rice", "quantity": 15},
            {"type": "stock.issue", "site": "north", "item": "insulin", "lot": "A17", "quantity": 15},
        ]
    )
    if not IS_CONTROL:
        result = hub.run_command("stocktake", "import", "-", "--confirm", input=sheet, check=False)
        print(f"the repeated import exits with {result.returncode}: {result.stdout}{result.stderr}")
    time.sleep(8)  # The leader reconciles after 5 s.
    stock, shelf = get_stock(hub, "north"), {("rice", ""): 85, ("insulin", "A17"): 5}
    return [
        f"{key} has (quantity, needs_recount) {stock.get(key)}; the shelf has {quantity}"
        for key, quantity in shelf.items()
        if stock.get(key, (0, False))[0] != quantity
    ]


run_scenario(run_test)
