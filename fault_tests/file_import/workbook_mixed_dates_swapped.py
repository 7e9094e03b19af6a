"""A workbook whose expiry column mixes date cells and text of the opposite order is imported with swapped dates (C14).

A spreadsheet converts each typed date that is valid in its own order, and leaves the others as text.
"""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import read_expiry_dates
from fault_tests.harness.tables import is_reported
from fault_tests.harness.workbook import write_workbook

DEFAULT_INPUT = {
    "date_order": "dmy",
    "lots": [
        {
            "lot": "A",
            "text": "01/12/2038",
            "expected": "2038-12-01",
            "cell": {"date": "2038-01-12", "format": "mm/dd/yyyy"},
        },
        {"lot": "B", "text": "31/03/2038", "expected": "2038-03-31"},
    ],
}


def run_test(root, test_input):
    rows = [["site", "item", "lot", "expires_on", "quantity"]]
    rows += [
        ["clinic", "insulin", lot["lot"], lot["text"] if IS_CONTROL else lot.get("cell", lot["text"]), 10]
        for lot in test_input["lots"]
    ]
    hub = start_hub(root)
    path = write_workbook(root / "stock.xlsx", {"rows": rows})
    if is_reported(
        hub.run_command("import", "stock", path, "--date-order", test_input["date_order"], check=IS_CONTROL)
    ):
        return []
    dates = read_expiry_dates(hub)
    return [
        f"lot {lot['lot']} shows {lot['text']}, and is saved as {dates['insulin', lot['lot']]} with --date-order {test_input['date_order']}"
        for lot in test_input["lots"]
        if dates["insulin", lot["lot"]] != lot["expected"]
    ]


run_scenario(run_test, load_input(DEFAULT_INPUT))
