"""`--date-order ymd` is ignored for a date with a month name, so its day and year are swapped (C13, C14)."""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import read_expiry_dates
from fault_tests.harness.tables import is_reported, write_csv

DEFAULT_INPUT = {"text": "27-JUL-31", "numeric_text": "27-07-31", "expected": "2027-07-31"}


def run_test(root, test_input):
    text = test_input["numeric_text" if IS_CONTROL else "text"]
    path = write_csv(
        root / "stock.csv", [["site", "item", "lot", "expires_on", "quantity"], ["clinic", "insulin", "A1", text, 30]]
    )
    hub = start_hub(root)
    if is_reported(hub.run_command("import", "stock", path, "--date-order", "ymd", check=IS_CONTROL)):
        return []
    date = read_expiry_dates(hub).get(("insulin", "A1"))
    return (
        []
        if date == test_input["expected"]
        else [f"{text!r} with --date-order ymd is saved as {date}; expected {test_input['expected']}"]
    )


run_scenario(run_test, load_input(DEFAULT_INPUT))
