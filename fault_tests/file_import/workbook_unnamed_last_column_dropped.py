"""A workbook's cells to the right of the last header cell are dropped with no warning. The same CSV file is refused (C14)."""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import read_quantities
from fault_tests.harness.tables import is_reported, write_csv
from fault_tests.harness.workbook import write_workbook

DEFAULT_INPUT = {
    "rows": [["site", "item", "quantity"], ["clinic", "insulin", 30, "A1"], ["clinic", "insulin", 70, "B2"]]
}


def run_test(root, test_input):
    rows = test_input["rows"]
    path = write_csv(root / "stock.csv", rows) if IS_CONTROL else write_workbook(root / "stock.xlsx", {"rows": rows})
    hub = start_hub(root)
    if is_reported(hub.run_command("import", "stock", path, check=False)):
        return []
    dropped_cells = [cell for row in rows[1:] for cell in row[len(rows[0]) :]]
    return [f"the cells {dropped_cells} are dropped without a refusal or a warning; stock is {read_quantities(hub)}"]


run_scenario(run_test, load_input(DEFAULT_INPUT))
