"""An offline camp cannot receive a waybill with an item that was catalogued after the camp's last synchronization (U6, C8)."""

import json
import re

from fault_tests.harness.deployment import enrol_device, start_hub, start_without_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import read_expiry_dates, read_quantities
from fault_tests.harness.tables import write_csv
from fault_tests.harness.waiting import CONNECTION_ERRORS, wait_until

DEFAULT_INPUT = {
    "source": "depot",
    "destination": "camp",
    "known_lines": [{"item": "rice", "lot": "R1", "expires_on": "2039-03-31", "quantity": 40}],
    "new_lines": [{"item": "oral-salts", "lot": "S7", "expires_on": "2038-06-30", "quantity": 90}],
}


def import_items(root, hub, lines):
    hub.run_command(
        "import", "items", write_csv(root / "items.csv", [["item", "name"], *([line["item"]] * 2 for line in lines)])
    )


def run_test(root, test_input):
    source, destination = test_input["source"], test_input["destination"]
    lines = test_input["known_lines"] + test_input["new_lines"]
    synchronized_lines = lines if IS_CONTROL else test_input["known_lines"]
    hub = start_hub(root)
    import_items(root, hub, synchronized_lines)
    device = enrol_device(root, hub, destination).start_process().wait_until_ready()
    wait_until(
        lambda: len(device.list_items("/v1/items")) == len(synchronized_lines),
        "the catalogue on the device",
        ignore=CONNECTION_ERRORS,
    )
    device.stop_process()

    import_items(root, hub, lines)
    columns = ["item", "lot", "expires_on", "quantity"]
    path = write_csv(root / "lines.csv", [columns, *([line[column] for column in columns] for line in lines)])
    hub.run_command("import", "stock", path, "--site", source)
    dispatch = hub.run_command("waybill", "send", path, "--site", source, "--to", destination, "--completed")
    shipment = re.search(r"KS-[0-9A-Z-]+", dispatch.stderr)[0]
    codes = json.loads(hub.run_command("waybill", "print", shipment, "--json").stdout)["codes"]
    hub.stop_process()

    start_without_hub(device)
    result = device.run_command("waybill", "receive", *codes, check=False)
    quantities, violations = read_quantities(device), []
    expected = {(destination, line["item"], line["lot"]): line["quantity"] for line in lines}
    if quantities != expected:
        violations.append(
            f"stock after the receipt is {quantities}, expected {expected}; exit code {result.returncode}: {result.stderr.strip()}"
        )
    if "nothing was saved" in result.stderr and (dates := read_expiry_dates(device)):
        violations.append(f"the command reports that nothing was saved, but it saved the expiry dates {dates}")
    return violations


run_scenario(run_test, load_input(DEFAULT_INPUT))
