"""I6, I9: an import must refuse a quoted cell that spans rows, or else import every row with its own quantity.

Trigger: two adjacent rows have a quote (a ditto mark) in a column before `quantity`.
With `--control` that column is the last one.
"""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario

MIDDLE_COLUMN_CSV = 'site,item,unit,quantity\nnorth,rice,box,10\nnorth,insulin,",20\nnorth,nets,",3000\n'
LAST_COLUMN_CSV = 'site,item,quantity,unit\nnorth,rice,10,box\nnorth,insulin,20,"\nnorth,nets,3000,"\n'


def run_test(root):
    hub = start_hub(root)
    result = hub.run_command(
        "import", "stock", "-", input=LAST_COLUMN_CSV if IS_CONTROL else MIDDLE_COLUMN_CSV, check=False
    )
    quantities = {row["item"]: row["quantity"] for row in hub.list_items("/v1/stock")}
    print(result.returncode, result.stdout.strip(), result.stderr.strip(), quantities, sep="\n")
    expected = {} if result.returncode else {"rice": 10, "insulin": 20, "nets": 3000}
    return (
        []
        if quantities == expected
        else [f"exit code {result.returncode} with stock {quantities}; expected {expected}"]
    )


run_scenario(run_test)
