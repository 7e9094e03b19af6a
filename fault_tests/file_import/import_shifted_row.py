"""I6, I10: a row with more cells than the header and the other rows must not be saved with a wrong quantity and no warning.

One row has an unquoted delimiter in a cell.
Trigger: its last column is empty. With `--control` the file is `control_csv`, where that column has text.
"""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario

DEFAULT_INPUT = {
    "csv": "site,item,quantity,note\nnorth,soap,75,\nnorth,rice,1,200,\nnorth,salt,5,damp\n",
    "control_csv": "site,item,quantity,note\nnorth,soap,75,\nnorth,rice,1,200,dry\nnorth,salt,5,damp\n",
    "expected_total": 1280,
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
