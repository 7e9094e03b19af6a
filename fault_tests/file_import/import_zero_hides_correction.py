"""docs/cli.md: a file is refused if one of its lots was imported with another quantity.

`first_csv` is imported, and then `corrected_csv`.
Trigger: the corrected quantity of an imported lot is 0. With `--control` the second file is `control_csv`, where it is 1.
"""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario

DEFAULT_INPUT = {
    "first_csv": "site,item,lot,quantity\nnorth,ORS,A1,500\nnorth,ORS,A2,0\nnorth,soap,,80\n",
    "corrected_csv": "site,item,lot,quantity\nnorth,ORS,A1,0\nnorth,ORS,A2,500\nnorth,soap,,80\n",
    "control_csv": "site,item,lot,quantity\nnorth,ORS,A1,1\nnorth,ORS,A2,499\nnorth,soap,,80\n",
    "expected_total": 580,
}


def run_test(root, test_input):
    hub = start_hub(root)
    hub.run_command("import", "stock", "-", input=test_input["first_csv"])
    second_csv = test_input["control_csv" if IS_CONTROL else "corrected_csv"]
    result = hub.run_command("import", "stock", "-", input=second_csv, check=False)
    rows = hub.list_items("/v1/stock")
    total = sum(row["quantity"] for row in rows)
    if result.returncode or result.stderr or total == test_input["expected_total"]:
        return []
    return [
        (
            f"the import printed {result.stdout.strip()!r} and no warning; the total is {total}, "
            f"and the file has {test_input['expected_total']}: {rows}"
        )
    ]


run_scenario(run_test, load_input(DEFAULT_INPUT))
