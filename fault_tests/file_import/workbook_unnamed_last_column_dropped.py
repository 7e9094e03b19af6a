"""A workbook's cells to the right of the last header cell are dropped with no warning. The same CSV file is refused (C14)."""

from fault_tests.harness.files_support import is_reported, run_scenario, start_hub, write_csv, write_workbook

DEFAULT_INPUT = {
    "rows": [["site", "item", "quantity"], ["clinic", "insulin", 30, "A1"], ["clinic", "insulin", 70, "B2"]]
}


def run_test(root, test_input, is_control):
    rows = test_input["rows"]
    path = write_csv(root / "stock.csv", rows) if is_control else write_workbook(root / "stock.xlsx", {"rows": rows})
    hub = start_hub(root)
    if is_reported(hub.run_command("import", "stock", path, check=False)):
        return []
    dropped_cells = [cell for row in rows[1:] for cell in row[len(rows[0]) :]]
    return [f"the cells {dropped_cells} are dropped without a refusal or a warning; stock is {hub.read_quantities()}"]


run_scenario(run_test, DEFAULT_INPUT)
