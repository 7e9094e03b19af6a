"""I9: the importer must warn of, or refuse, a column whose cells it ignores.

Trigger: a column with data has an empty header cell. With `--control` the file is `control_csv`, where it has an unknown name.
"""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario

DEFAULT_INPUT = {
    "csv": "site,item,,quantity\nnorth,insulin,A1,200\nnorth,insulin,B2,5\n",
    "control_csv": "site,item,batch,quantity\nnorth,insulin,A1,200\nnorth,insulin,B2,5\n",
}


def run_test(root, test_input):
    hub = start_hub(root)
    result = hub.run_command(
        "import", "stock", "-", input=test_input["control_csv" if IS_CONTROL else "csv"], check=False
    )
    return (
        [] if result.stderr else [f"cells were ignored with no warning, and the stock is {hub.list_items('/v1/stock')}"]
    )


run_scenario(run_test, load_input(DEFAULT_INPUT))
