"""An offline camp cannot receive a waybill with an item that was catalogued after the camp's last synchronization (U6, C8)."""

import json
import re

from fault_tests.harness.files_support import add_device, run_scenario, start_hub, start_offline, wait_until, write_csv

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


def run_test(root, test_input, is_control):
    source, destination = test_input["source"], test_input["destination"]
    lines = test_input["known_lines"] + test_input["new_lines"]
    synchronized_lines = lines if is_control else test_input["known_lines"]
    hub = start_hub(root)
    import_items(root, hub, synchronized_lines)
    device = add_device(root, hub, destination).start_process().wait_until_ready()
    wait_until(lambda: len(device.list_items("/v1/items")) == len(synchronized_lines), "the catalogue on the device")
    device.stop_process()

    import_items(root, hub, lines)
    columns = ["item", "lot", "expires_on", "quantity"]
    path = write_csv(root / "lines.csv", [columns, *([line[column] for column in columns] for line in lines)])
    hub.run_command("import", "stock", path, "--site", source)
    dispatch = hub.run_command("waybill", "send", path, "--site", source, "--to", destination, "--completed")
    shipment = re.search(r"KS-[0-9A-Z-]+", dispatch.stderr)[0]
    codes = json.loads(hub.run_command("waybill", "print", shipment, "--json").stdout)["codes"]
    hub.stop_process()

    start_offline(device)
    result = device.run_command("waybill", "receive", *codes, check=False)
    quantities, violations = device.read_quantities(), []
    expected = {(destination, line["item"], line["lot"]): line["quantity"] for line in lines}
    if quantities != expected:
        violations.append(
            f"stock after the receipt is {quantities}, expected {expected}; exit code {result.returncode}: {result.stderr.strip()}"
        )
    if "nothing was saved" in result.stderr and (dates := device.read_expiry_dates()):
        violations.append(f"the command reports that nothing was saved, but it saved the expiry dates {dates}")
    return violations


run_scenario(run_test, DEFAULT_INPUT)
