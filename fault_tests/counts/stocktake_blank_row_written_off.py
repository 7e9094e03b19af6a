"""If a lot has a counted row and a blank row, the stocktake writes off the goods of the blank row (C9, L1)."""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.tables import convert_to_table, is_reported, read_stocktake_sheet, write_csv

DEFAULT_INPUT = {
    "site": "depot",
    "item": "rice",
    "lot": "R1",
    "shelves": [
        {"note": "tent 1", "quantity": 60, "is_counted": True},
        {"note": "tent 2", "quantity": 40, "is_counted": False},
    ],
}


def run_test(root, test_input):
    stock, shelves = {field: test_input[field] for field in ("site", "item", "lot")}, test_input["shelves"]
    total = sum(shelf["quantity"] for shelf in shelves)
    hub = start_hub(root)
    hub.write_operation({"type": "stock.receive", **stock, "quantity": total})
    [record] = read_stocktake_sheet(hub, stock["site"])
    records = [
        {**record, "note": shelf["note"], "counted": shelf["quantity"] if shelf["is_counted"] or IS_CONTROL else ""}
        for shelf in shelves
    ]
    result = hub.run_command(
        "stocktake", "import", write_csv(root / "sheet.csv", convert_to_table(records)), "--confirm", check=IS_CONTROL
    )
    [row] = hub.list_items("/v1/stock")
    if row["quantity"] != total and not row.get("needs_recount") and not is_reported(result):
        return [
            f"the quantity is {row['quantity']} without a warning or needs_recount; the shelves have {total}. Output: {result.stdout!r}"
        ]
    return []


run_scenario(run_test, load_input(DEFAULT_INPUT))
