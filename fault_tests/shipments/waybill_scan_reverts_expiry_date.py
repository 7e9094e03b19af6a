"""Receiving a waybill on an offline admin's node replaces a confirmed correction of a lot's expiry date by the printed date (U7, C8)."""

import json
import re

from fault_tests.harness.deployment import enrol_device, start_hub, start_without_hub, wait_until_merged
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import read_expiry_dates
from fault_tests.harness.tables import write_csv

DEFAULT_INPUT = {
    "item": "insulin",
    "lot": "A17",
    "quantity": 90,
    "printed_date": "2093-01-31",
    "corrected_date": "2039-01-31",
}


def run_test(root, test_input):
    item, lot, corrected_date = test_input["item"], test_input["lot"], test_input["corrected_date"]
    hub = start_hub(root)
    device = enrol_device(root, hub, "camp", ["writer"] if IS_CONTROL else ["writer", "admin"]).start_process()
    hub.write_operation({"type": "kv.put", "key": "setup", "value": True}, wait="confirmed")
    wait_until_merged(hub, device)
    device.stop_process()

    path = write_csv(
        root / "lines.csv",
        [["item", "lot", "expires_on", "quantity"], [item, lot, test_input["printed_date"], test_input["quantity"]]],
    )
    hub.run_command("import", "stock", path, "--site", "depot")
    shipment = re.search(
        r"KS-[0-9A-Z-]+", hub.run_command("waybill", "send", path, "--site", "depot", "--to", "camp").stderr
    )[0]
    codes = json.loads(hub.run_command("waybill", "print", shipment, "--json").stdout)["codes"]
    hub.write_operation({"type": "lot.set", "item": item, "lot": lot, "expires_on": corrected_date}, wait="confirmed")
    hub.stop_process()

    start_without_hub(device)
    device.run_command("waybill", "receive", *codes)
    hub.start_process()
    wait_until_merged(hub, device)
    date = read_expiry_dates(hub)[item, lot]
    if date != corrected_date and not hub.list_items("/v1/conflicts"):
        return [f"the confirmed expires_on is {date} with no conflict; an admin had corrected it to {corrected_date}"]
    return []


run_scenario(run_test, load_input(DEFAULT_INPUT))
