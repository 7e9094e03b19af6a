"""An expiry cell that shows only a month is the month's first day in a workbook, but its last day in CSV (C13)."""

import calendar

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import read_expiry_dates
from fault_tests.harness.tables import is_reported
from fault_tests.harness.workbook import write_workbook

# A spreadsheet stores the typed text as the first day of the month, with a number format that has no day.
DEFAULT_INPUT = {"year": 2038, "month": 7, "format": "mmm-yy", "displayed_text": "Jul-38"}


def run_test(root, test_input):
    year, month = test_input["year"], test_input["month"]
    cell = (
        test_input["displayed_text"]
        if IS_CONTROL
        else {"date": f"{year}-{month:02}-01", "format": test_input["format"]}
    )
    rows = [["site", "item", "lot", "expires_on", "quantity"], ["clinic", "amoxicillin", "A1", cell, 50]]
    hub = start_hub(root)
    result = hub.run_command("import", "stock", write_workbook(root / "stock.xlsx", {"rows": rows}), check=IS_CONTROL)
    date, expected = (
        read_expiry_dates(hub).get(("amoxicillin", "A1")),
        f"{year}-{month:02}-{calendar.monthrange(year, month)[1]}",
    )
    if date != expected and not is_reported(result):
        return [f"the cell shows {test_input['displayed_text']!r}, and expires_on is {date}; expected {expected}"]
    return []


run_scenario(run_test, load_input(DEFAULT_INPUT))
