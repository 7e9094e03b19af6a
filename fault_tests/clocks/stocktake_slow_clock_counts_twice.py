"""A second import of one stocktake sheet adds its variance again if the importing node's clock is behind that of the sheet (C9, R8)."""

import time

from fault_tests.harness.deployment import enrol_device, start_hub, wait_until_merged
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.tables import convert_to_table, read_stocktake_sheet, write_csv

DEFAULT_INPUT = {"quantity": 100, "counted": 90, "clock_offset_seconds": -300}
RECONCILE_DELAY_SECONDS = 12


def run_test(root, test_input):
    hub = start_hub(root)
    hub.write_operation(
        {"type": "stock.receive", "site": "camp", "item": "rice", "quantity": test_input["quantity"]}, wait="confirmed"
    )
    tablet = enrol_device(root, hub, "camp").start_process(
        f"--clock-offset-seconds={0 if IS_CONTROL else test_input['clock_offset_seconds']}"
    )
    wait_until_merged(hub, tablet)
    [record] = read_stocktake_sheet(hub, "camp")
    path = write_csv(root / "sheet.csv", convert_to_table([{**record, "counted": test_input["counted"]}]))
    time.sleep(2)
    if tablet.run_command("stocktake", "import", path, "--confirm", check=IS_CONTROL).returncode == 1:
        return []
    wait_until_merged(hub, tablet)
    tablet.run_command("stocktake", "import", path, "--confirm", check=False)
    time.sleep(RECONCILE_DELAY_SECONDS)
    [row] = hub.list_items("/v1/stock")
    if row["quantity"] != test_input["counted"]:
        return [
            f"after two imports of a count of {test_input['counted']}, the quantity is {row['quantity']}; needs_recount is {row.get('needs_recount')}"
        ]
    return []


run_scenario(run_test, load_input(DEFAULT_INPUT))
