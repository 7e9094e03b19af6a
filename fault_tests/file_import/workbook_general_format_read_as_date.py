"""A number with the Japanese, Chinese or Korean name of the General format is read as a date, also in a lot or an item (C13)."""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.tables import is_reported
from fault_tests.harness.workbook import write_workbook

DEFAULT_INPUT = {"column": "lot", "number": 24117, "format": "G/標準"}


def run_test(root, test_input):
    column, number = test_input["column"], test_input["number"]
    cell = {"number": number, "format": "General" if IS_CONTROL else test_input["format"]}
    record = {"site": "clinic", "item": "insulin", "lot": "A1", "quantity": 30, column: cell}
    hub = start_hub(root)
    path = write_workbook(root / "stock.xlsx", {"rows": [list(record), list(record.values())]})
    if is_reported(hub.run_command("import", "stock", path, check=IS_CONTROL)):
        return []
    names = [row[column] for row in hub.list_items("/v1/stock")]
    return [] if names == [str(number)] else [f"{column} is {names}, expected {[str(number)]}"]


run_scenario(run_test, load_input(DEFAULT_INPUT))
