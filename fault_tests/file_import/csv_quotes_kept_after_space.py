"""A quoted CSV cell after a delimiter and a space keeps its quotes in the name, with no warning (C13, C14)."""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import read_quantities
from fault_tests.harness.tables import is_reported

DEFAULT_INPUT = {"delimiter": ",", "padding": " ", "site": "north", "item": "rice", "lot": "A1", "quantity": 5}


def run_test(root, test_input):
    separator = test_input["delimiter"] + ("" if IS_CONTROL else test_input["padding"])
    names = tuple(test_input[column] for column in ("site", "item", "lot"))
    lines = [["site", "item", "lot", "quantity"], [*(f'"{name}"' for name in names), str(test_input["quantity"])]]
    path = root / "stock.csv"
    path.write_text("".join(separator.join(cells) + "\n" for cells in lines), "utf-8")
    hub = start_hub(root)
    if is_reported(hub.run_command("import", "stock", path, check=IS_CONTROL)):
        return []
    quantities, expected = read_quantities(hub), {names: test_input["quantity"]}
    return [] if quantities == expected else [f"stock is {quantities}, expected {expected}"]


run_scenario(run_test, load_input(DEFAULT_INPUT))
