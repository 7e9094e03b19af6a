"""A formula without a stored result, as a program such as openpyxl saves it, is read as an empty cell with no warning (C13, C14)."""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.tables import is_reported
from fault_tests.harness.workbook import write_workbook

DEFAULT_INPUT = {
    "column": "expires_on",
    "cell": {"formula": "DATE(2038,3,31)", "format": "yyyy-mm-dd"},
    "displayed_text": "2038-03-31",
}


def run_test(root, test_input):
    expected = {
        "site": "clinic",
        "item": "insulin",
        "lot": "A1",
        "expires_on": "",
        "quantity": 30,
        test_input["column"]: test_input["displayed_text"],
    }
    record = expected if IS_CONTROL else {**expected, test_input["column"]: test_input["cell"]}
    hub = start_hub(root)
    path = write_workbook(root / "stock.xlsx", {"rows": [list(record), list(record.values())]})
    if is_reported(hub.run_command("import", "stock", path, check=IS_CONTROL)):
        return []
    stock = [{field: row.get(field) or "" for field in expected} for row in hub.list_items("/v1/stock")]
    return [] if stock == [expected] else [f"stock is {stock}, expected {[expected]}"]


run_scenario(run_test, load_input(DEFAULT_INPUT))
