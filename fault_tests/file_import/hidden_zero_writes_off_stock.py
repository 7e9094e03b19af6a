"""console17: a `counted` cell that looks empty, because its format hides a 0, writes off the lot."""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import read_quantities
from fault_tests.harness.tables import is_reported
from fault_tests.harness.workbook import write_workbook

DEFAULT_INPUT = {"formats": ["#,###", "#", '[=0]"";General'], "control_formats": ["0;-0;;@"]}


def run_test(root, test_input):
    hub, violations = start_hub(root), []
    for index, number_format in enumerate(test_input["control_formats" if IS_CONTROL else "formats"]):
        item = f"item-{index}"
        hub.write_operation({"type": "stock.receive", "site": "clinic", "item": item, "quantity": 100})
        cell = {"formula": "SUM(C2:D2)", "number": 0, "format": number_format}
        path = write_workbook(root / "counts.xlsx", {"rows": [["item", "counted"], [item, cell]]})
        result = hub.run_command("stocktake", "import", path, "--site", "clinic", "--confirm", check=False)
        if not is_reported(result) and (quantity := read_quantities(hub).get(("clinic", item, ""), 0)) != 100:
            violations.append(f"with the format {number_format}, the quantity is {quantity}; expected 100")
    return violations


run_scenario(run_test, load_input(DEFAULT_INPUT))
