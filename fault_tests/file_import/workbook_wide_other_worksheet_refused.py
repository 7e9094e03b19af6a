"""A workbook is refused if a worksheet that is not imported has over 256 columns, such as one column per day (C13)."""

from fault_tests.harness.files_support import run_scenario, start_hub, write_workbook

DEFAULT_INPUT = {"name": "Fridge log", "label": "Day", "column_count": 366}
CONTROL_COLUMN_COUNT = 32


def run_test(root, test_input, is_control):
    column_count = CONTROL_COLUMN_COUNT if is_control else test_input["column_count"]
    path = write_workbook(
        root / "stock.xlsx",
        {"name": "Stock", "rows": [["site", "item", "quantity"], ["clinic", "vaccine", 30]]},
        {"name": test_input["name"], "rows": [[test_input["label"], *range(1, column_count)]]},
    )
    hub = start_hub(root)
    result = hub.run_command("import", "stock", path, check=is_control)
    # The console offers its field for the worksheet only if the message names --sheet.
    if hub.read_quantities() == {("clinic", "vaccine", ""): 30} or "--sheet" in result.stderr:
        return []
    return [f"the only worksheet with the columns is not imported: {result.stderr.strip().replace(str(root), '')}"]


run_scenario(run_test, DEFAULT_INPUT)
