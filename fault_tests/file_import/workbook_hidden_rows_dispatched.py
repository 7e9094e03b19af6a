"""`waybill send` dispatches the hidden rows of a packing list, with no warning (C14)."""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.tables import is_reported
from fault_tests.harness.workbook import write_workbook

# A filter and the command "Hide rows" both set the attribute `hidden` of a row.
DEFAULT_INPUT = {
    "rows": [["item", "lot", "quantity"], ["rice", "R1", 40], ["insulin", "N2", 25], ["soap", "S3", 10]],
    "hidden_rows": [3],
}


def run_test(root, test_input):
    rows, hidden_rows = test_input["rows"], test_input["hidden_rows"]
    visible_rows = [row for number, row in enumerate(rows, 1) if number not in hidden_rows]
    hub = start_hub(root)
    for item, lot, quantity in rows[1:]:
        hub.write_operation({"type": "stock.receive", "site": "depot", "item": item, "lot": lot, "quantity": quantity})
    path = write_workbook(
        root / "lines.xlsx", {"rows": visible_rows} if IS_CONTROL else {"rows": rows, "hidden_rows": hidden_rows}
    )
    if is_reported(
        hub.run_command("waybill", "send", path, "--site", "depot", "--to", "camp", "--completed", check=IS_CONTROL)
    ):
        return []
    [shipment] = hub.list_items("/v1/shipments")
    lines, expected = (
        sorted([line["item"], line["lot"], line["quantity"]] for line in shipment["lines"]),
        sorted(visible_rows[1:]),
    )
    return [] if lines == expected else [f"the shipment has {lines}, but the worksheet shows {expected}"]


run_scenario(run_test, load_input(DEFAULT_INPUT))
