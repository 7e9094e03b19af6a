"""I11: `--csv` must put an apostrophe before text that a spreadsheet would reformat, and the import must remove it.

Trigger: `lots` are names that a spreadsheet reads as dates or numbers. With `--control` they are CONTROL_LOTS.
"""

import csv
import io
import json

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario

# Gnumeric 1.12.55 saves these as 2027/01/12, 2027/12/01 and 27 March of the current year.
DEFAULT_INPUT = {"lots": ["12JAN27", "Dec 2027", "MAR-27"]}
CONTROL_LOTS = ["2027-01", "007"]


def run_test(root, test_input):
    hub, lots = start_hub(root), CONTROL_LOTS if IS_CONTROL else test_input["lots"]
    for lot in lots:
        hub.write_operation({"type": "stock.receive", "site": "north", "item": "insulin", "lot": lot, "quantity": 5})
    text = hub.run_command("stock", "--csv").stdout
    cells = [row["lot"] for row in csv.DictReader(io.StringIO(text.removeprefix("\ufeff")))]
    violations = [f"the lot {cell!r} is exported without an apostrophe" for cell in cells if not cell.startswith("'")]
    items = json.loads(hub.run_command("import", "stock", "-", "--dry-run", "--json", input=text).stdout)["items"]
    if (imported_lots := sorted(item["lot"] for item in items)) != sorted(lots):
        violations.append(f"the import reads the lots {imported_lots}; expected {sorted(lots)}")
    return violations


run_scenario(run_test, load_input(DEFAULT_INPUT))
