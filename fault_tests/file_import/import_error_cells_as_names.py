"""A spreadsheet's error value in a name column must give a refusal or a warning.

Trigger: `csv` has an error value, without the apostrophe of an export, in rows of different goods.
With `--control` the file is `control_csv`, which has their names.
"""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario

DEFAULT_INPUT = {
    "csv": "site,item,quantity\nnorth,soap,75\nnorth,#N/A,400\nnorth,#N/A,12\n",
    "control_csv": "site,item,quantity\nnorth,soap,75\nnorth,gauze,400\nnorth,insulin,12\n",
}


def run_test(root, test_input):
    hub = start_hub(root)
    result = hub.run_command(
        "import", "stock", "-", input=test_input["control_csv" if IS_CONTROL else "csv"], check=False
    )
    if result.stderr:
        return []
    return [
        f"an error value is saved as a name, with no warning: {row}"
        for row in hub.list_items("/v1/stock")
        if any(row[field].startswith("#") for field in ("site", "item", "lot"))
    ]


run_scenario(run_test, load_input(DEFAULT_INPUT))
