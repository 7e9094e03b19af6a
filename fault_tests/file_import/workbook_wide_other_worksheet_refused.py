"""A workbook is refused if a worksheet that is not imported has over 256 columns, such as one column per day (C13)."""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import read_quantities
from fault_tests.harness.workbook import write_workbook

DEFAULT_INPUT = {"name": "Fridge log", "label": "Day", "column_count": 366}
CONTROL_COLUMN_COUNT = 32


def run_test(root, test_input):
    column_count = CONTROL_COLUMN_COUNT if IS_CONTROL else test_input["column_count"]
    path = write_workbook(
        root / "stock.xlsx",
        {"name": "Stock", "rows": [["site", "item", "quantity"], ["clinic", "vaccine", 30]]},
        {"name": test_input["name"], "rows": [[test_input["label"], *range(1, column_count)]]},
    )
    hub = start_hub(root)
    result = hub.run_command("import", "stock", path, check=IS_CONTROL)
    # The console offers its field for the worksheet only if the message names --sheet.
    if read_quantities(hub) == {("clinic", "vaccine", ""): 30} or "--sheet" in result.stderr:
        return []
    return [f"the only worksheet with the columns is not imported: {result.stderr.strip().replace(str(root), '')}"]


run_scenario(run_test, load_input(DEFAULT_INPUT))
