"""A report's date with a two-digit year is read as a day of the first century, so the report is empty with exit code 0 (C7)."""

import datetime
import json

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.tables import is_reported

DEFAULT_INPUT = {"command": "report", "date_format": "%y-%m-%d", "quantity": 40}


def run_test(root, test_input):
    hub = start_hub(root)
    hub.write_operation({"type": "stock.receive", "site": "camp", "item": "rice", "quantity": test_input["quantity"]})
    tomorrow = datetime.date.today() + datetime.timedelta(days=1)
    text = tomorrow.strftime("%Y-%m-%d" if IS_CONTROL else test_input["date_format"])
    result = hub.run_command(test_input["command"], "--site", "camp", "--to", text, "--json", check=IS_CONTROL)
    if result.returncode == 2 or is_reported(result):
        return []
    balances = [line["closing"] for line in json.loads(result.stdout)["items"]]
    return (
        []
        if balances == [test_input["quantity"]]
        else [f"--to {text} gives the closing balances {balances}; expected {[test_input['quantity']]} or a refusal"]
    )


run_scenario(run_test, load_input(DEFAULT_INPUT))
