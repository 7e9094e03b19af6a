"""A row that is labelled as a total, and equals the sum of the rows above it, must give a refusal or a warning.

Trigger: `csv` has such a row, with its site filled in. With `--control` the file is `control_csv`, which omits it.
"""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario

DEFAULT_INPUT = {
    "csv": "site,item,quantity\nnorth,soap,75\nnorth,gauze,400\nnorth,insulin,12\nnorth,Total,487\n",
    "control_csv": "site,item,quantity\nnorth,soap,75\nnorth,gauze,400\nnorth,insulin,12\n",
    "expected_total": 487,
}


def run_test(root, test_input):
    hub = start_hub(root)
    result = hub.run_command(
        "import", "stock", "-", input=test_input["control_csv" if IS_CONTROL else "csv"], check=False
    )
    rows = hub.list_items("/v1/stock")
    total = sum(row["quantity"] for row in rows)
    if result.stderr or total == test_input["expected_total"]:
        return []
    return [f"the total is {total}, with no warning; expected {test_input['expected_total']} or a refusal: {rows}"]


run_scenario(run_test, load_input(DEFAULT_INPUT))
