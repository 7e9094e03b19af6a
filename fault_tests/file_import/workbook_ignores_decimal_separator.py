"""A workbook with a text quantity such as `1,200` is refused with the advice to pass --decimal-separator, which has no effect (C14)."""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import read_quantities
from fault_tests.harness.tables import write_csv
from fault_tests.harness.workbook import write_workbook

DEFAULT_INPUT = {"text": "1,200", "decimal_separator": ".", "expected": 1200}


def run_test(root, test_input):
    rows = [["site", "item", "quantity"], ["depot", "rice", test_input["text"]]]
    path = write_csv(root / "stock.csv", rows) if IS_CONTROL else write_workbook(root / "stock.xlsx", {"rows": rows})
    hub = start_hub(root)
    result = hub.run_command(
        "import", "stock", path, "--decimal-separator", test_input["decimal_separator"], check=IS_CONTROL
    )
    if "pass --decimal-separator" in result.stderr:
        return [f"--decimal-separator is given, but the import says: {result.stderr.strip().replace(str(root), '')}"]
    quantities = list(read_quantities(hub).values())
    return (
        [] if result.returncode == 1 or quantities == [test_input["expected"]] else [f"the quantities are {quantities}"]
    )


run_scenario(run_test, load_input(DEFAULT_INPUT))
