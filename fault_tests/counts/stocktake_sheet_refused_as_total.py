"""The node refuses its own stocktake sheet if an item's name has a word such as `total`, and its count equals the row above (C9)."""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import read_quantities
from fault_tests.harness.tables import convert_to_table, read_stocktake_sheet, write_csv

DEFAULT_INPUT = {
    "site": "laboratory",
    "items": [
        {"item": "L1", "name": "Bilirubin direct reagent", "counted": 4},
        {"item": "L2", "name": "Bilirubin total reagent", "counted": 4},
    ],
}


def run_test(root, test_input):
    site, counts = test_input["site"], {entry["item"]: entry["counted"] for entry in test_input["items"]}
    if IS_CONTROL:
        counts[test_input["items"][-1]["item"]] += 1
    hub = start_hub(root)
    for entry in test_input["items"]:
        hub.write_operation({"type": "item.set", "item": entry["item"], "name": entry["name"]})
        hub.write_operation(
            {"type": "stock.receive", "site": site, "item": entry["item"], "quantity": entry["counted"] + 2}
        )
    records = [{**record, "counted": counts[record["item"]]} for record in read_stocktake_sheet(hub, site)]
    result = hub.run_command(
        "stocktake", "import", write_csv(root / "sheet.csv", convert_to_table(records)), "--confirm", check=IS_CONTROL
    )
    quantities = {item: quantity for (_, item, _), quantity in read_quantities(hub).items()}
    return (
        [] if quantities == counts else [f"the quantities are {quantities}, expected {counts}: {result.stderr.strip()}"]
    )


run_scenario(run_test, load_input(DEFAULT_INPUT))
