"""G21: of the columns `Actual qty` (100, the book quantity) and `Counted qty` (70), a stocktake saves the first.

A refusal passes. `--control` swaps the two columns.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, path = fleet.hub, fleet.root / "stocktake.csv"
    hub.write_confirmed(build_stock("receive", "camp", "rice", 90))
    columns = [("Actual qty", "100"), ("Counted qty", "70")][:: -1 if IS_CONTROL else 1]
    path.write_text("".join(";".join(cells) + "\n" for cells in zip(("item", "rice"), *columns, strict=True)))
    result = hub.run_command("stocktake", "import", str(path), "--site=camp", "--confirm", check=False)
    print(result.stdout, result.stderr)
    quantity = hub.get_stock_row("camp", "rice")["quantity"]
    check_condition(quantity == (90 if result.returncode else 70), f"quantity={quantity}, shelf=70")


run_fleet_scenario(run_test)
