"""A merged lot or expiry cell applies only to its first row. The other rows are saved without it, with no warning (C13, C14)."""

import re

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.tables import is_reported
from fault_tests.harness.workbook import write_workbook

# `rows` has the displayed value of each cell. A workbook stores it only in the first cell of a merged range.
DEFAULT_INPUT = {
    "rows": [
        ["site", "item", "lot", "expires_on", "quantity"],
        ["north", "insulin", "A1", "2038-03-31", 30],
        ["south", "insulin", "A1", "2038-03-31", 70],
    ],
    "merged_ranges": ["C2:C3", "D2:D3"],
}


def run_test(root, test_input):
    rows, merged_ranges = [list(row) for row in test_input["rows"]], [] if IS_CONTROL else test_input["merged_ranges"]
    for cell_range in merged_ranges:
        column, first_number, last_number = re.fullmatch(r"([A-Z])(\d+):\1(\d+)", cell_range).groups()
        for row in rows[int(first_number) : int(last_number)]:
            row[ord(column) - ord("A")] = None
    hub = start_hub(root)
    path = write_workbook(root / "stock.xlsx", {"rows": rows, "merged_ranges": merged_ranges})
    if is_reported(hub.run_command("import", "stock", path, check=IS_CONTROL)):
        return []
    stock = sorted(
        [row["site"], row["item"], row["lot"], row.get("expires_on") or "", row["quantity"]]
        for row in hub.list_items("/v1/stock")
    )
    expected = sorted(test_input["rows"][1:])
    return [] if stock == expected else [f"stock is {stock}, expected {expected}"]


run_scenario(run_test, load_input(DEFAULT_INPUT))
