"""A second import of one stocktake sheet resets a lot that was added to the sheet, and undoes its later issues (C9, L1)."""

import time

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.tables import convert_to_table, read_stocktake_sheet, write_csv

DEFAULT_INPUT = {
    "site": "camp",
    "item": "amoxicillin",
    "listed_lot": "A1",
    "listed_quantity": 100,
    "added_lot": "B2",
    "added_quantity": 20,
    "issued_quantity": 15,
}


def run_test(root, test_input):
    site, item, added_lot = test_input["site"], test_input["item"], test_input["added_lot"]
    hub = start_hub(root)
    stock = {"site": site, "item": item}
    hub.write_operation(
        {"type": "stock.receive", **stock, "lot": test_input["listed_lot"], "quantity": test_input["listed_quantity"]}
    )
    if IS_CONTROL:
        # The sheet then lists the lot, with a stamp.
        hub.write_operation({"type": "stock.receive", **stock, "lot": added_lot, "quantity": 1})
    records = read_stocktake_sheet(hub, site)
    if not IS_CONTROL:
        records.append({**stock, "lot": added_lot})
    for record in records:
        record["counted"] = test_input["added_quantity" if record["lot"] == added_lot else "listed_quantity"]
    path = write_csv(root / "sheet.csv", convert_to_table(records))
    hub.run_command("stocktake", "import", path, "--confirm")
    time.sleep(2)
    hub.write_operation(
        {
            "type": "stock.issue",
            **stock,
            "lot": added_lot,
            "quantity": test_input["issued_quantity"],
            "before_count": [],
        }
    )
    time.sleep(2)
    hub.run_command("stocktake", "import", path, "--confirm", check=False)
    # The hub reconciles a flagged row after 5 s.
    time.sleep(8)
    row = next(row for row in hub.list_items("/v1/stock") if row["lot"] == added_lot)
    expected = test_input["added_quantity"] - test_input["issued_quantity"]
    if row["quantity"] != expected and not row.get("needs_recount"):
        return [f"lot {added_lot!r} has the quantity {row['quantity']} without needs_recount; its shelf has {expected}"]
    return []


run_scenario(run_test, load_input(DEFAULT_INPUT))
