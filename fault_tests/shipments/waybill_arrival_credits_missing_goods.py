"""An `--arrived` value whose lot is misspelled leaves the waybill's line whole, with no warning, even for the quantity 0 (C8, L1)."""

import re

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.tables import is_reported, write_csv

DEFAULT_INPUT = {
    "item": "insulin",
    "lot": "A17",
    "sent_quantity": 40,
    "typed_goods": "insulin@a17",
    "arrived_quantity": 0,
}


def run_test(root, test_input):
    item, lot, arrived_quantity = test_input["item"], test_input["lot"], test_input["arrived_quantity"]
    hub = start_hub(root)
    path = write_csv(root / "lines.csv", [["item", "lot", "quantity"], [item, lot, test_input["sent_quantity"]]])
    hub.run_command("import", "stock", path, "--site", "depot")
    shipment = re.search(
        r"KS-[0-9A-Z-]+", hub.run_command("waybill", "send", path, "--site", "depot", "--to", "camp").stderr
    )[0]
    goods = f"{item}@{lot}" if IS_CONTROL else test_input["typed_goods"]
    if is_reported(
        hub.run_command("waybill", "receive", shipment, "--arrived", f"{goods}={arrived_quantity}", check=IS_CONTROL)
    ):
        return []
    rows = hub.list_items("/v1/stock", site="camp")
    total = sum(row["quantity"] for row in rows)
    if total != arrived_quantity and not any(row.get("needs_recount") for row in rows):
        return [
            f"--arrived {goods}={arrived_quantity} gives the camp {total} without a warning or needs_recount: {rows}"
        ]
    return []


run_scenario(run_test, load_input(DEFAULT_INPUT))
