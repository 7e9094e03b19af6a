"""A catalogue import saves `#N/A` as an escrow owner or a unit. Nobody can then issue that site's protected stock (C14)."""

import json

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.tables import convert_to_table, is_reported, write_csv

DEFAULT_INPUT = {
    "kind": "sites",
    "record": {"site": "camp", "name": "River camp", "escrow_owner": "hub"},
    "column": "escrow_owner",
    "error_value": "#N/A",
}


def run_test(root, test_input):
    kind, column, record = test_input["kind"], test_input["column"], dict(test_input["record"])
    if not IS_CONTROL:
        record[column] = test_input["error_value"]
    hub = start_hub(root)
    if is_reported(
        hub.run_command("import", kind, write_csv(root / "list.csv", convert_to_table([record])), check=IS_CONTROL)
    ):
        return []
    if hub.list_items(f"/v1/{kind}")[0][column] != test_input["error_value"]:
        return []
    violation = f"{column} is saved as {test_input['error_value']!r}"
    if kind == "sites":
        stock = {"site": record["site"], "item": "insulin", "quantity": 1}
        hub.write_operation({"type": "item.set", "item": "insulin", "protected": True}, wait="confirmed")
        hub.write_operation({"type": "stock.receive", **stock}, wait="confirmed")
        violation += (
            "; an issue then gives: "
            + hub.run_command("write", json.dumps({"type": "stock.issue", **stock}), check=False).stderr.strip()
        )
    return [violation]


run_scenario(run_test, load_input(DEFAULT_INPUT))
