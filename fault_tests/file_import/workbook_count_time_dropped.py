"""A workbook's date-and-time cell in `counted_at` loses its time, and the refusal says that the cell has no time (C9)."""

import datetime

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.tables import convert_to_table, read_stocktake_sheet
from fault_tests.harness.workbook import write_workbook

DEFAULT_INPUT = {"format": "yyyy-mm-dd hh:mm:ss", "quantity": 100, "counted": 96}


def run_test(root, test_input):
    hub = start_hub(root)
    hub.environment["TZ"] = "UTC"
    hub.write_operation({"type": "stock.receive", "site": "camp", "item": "rice", "quantity": test_input["quantity"]})
    [record] = read_stocktake_sheet(hub, "camp")
    now = datetime.datetime.now(datetime.UTC).replace(microsecond=0)
    cell = (
        now.isoformat()
        if IS_CONTROL
        else {"date": now.replace(tzinfo=None).isoformat(), "format": test_input["format"]}
    )
    path = write_workbook(
        root / "sheet.xlsx",
        {"rows": convert_to_table([{**record, "counted": test_input["counted"], "counted_at": cell}])},
    )
    result = hub.run_command("stocktake", "import", path, "--confirm", check=IS_CONTROL)
    # The cell has no UTC offset, so a refusal that names that ambiguity is correct.
    if result.returncode == 0 or any(word in result.stderr.lower() for word in ("offset", "zone")):
        return []
    return [f"counted_at is {now:%Y-%m-%d %H:%M:%S} in the workbook, but the import says: {result.stderr.strip()}"]


run_scenario(run_test, load_input(DEFAULT_INPUT))
