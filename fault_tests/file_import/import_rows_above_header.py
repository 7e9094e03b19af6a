"""I6: an import must save all rows or none, or at least warn of rows that it skips.

Trigger: the sheet was sorted together with its header, so data rows precede the header. With `--control` the header is first.
"""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario

LINES = ["site,item,quantity", "camp-1,insulin,20", "camp-2,nets,300", "depot,rice,40", "warehouse,salt,5"]


def run_test(root):
    hub = start_hub(root)
    result = hub.run_command(
        "import", "stock", "-", input="\n".join(LINES if IS_CONTROL else sorted(LINES)), check=False
    )
    row_count = len(hub.list_items("/v1/stock"))
    print(result.returncode, result.stdout.strip(), result.stderr.strip())
    return [] if result.stderr or row_count == 4 else [f"{row_count} of 4 rows are saved, with no error or warning"]


run_scenario(run_test)
