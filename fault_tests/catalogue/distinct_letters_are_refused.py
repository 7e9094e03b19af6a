"""Only a new name that looks like a name with stock is refused (docs/ledger.md).

Each pair differs visibly, and no word mixes alphabets. With --control, the first name of each pair has no stock.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition

NAME_PAIRS = [
    ("tocopherol a", "tocopherol \N{GREEK SMALL LETTER ALPHA}"),
    ("kit y", "kit \N{GREEK SMALL LETTER GAMMA}"),
    ("kit w", "kit \N{CYRILLIC SMALL LETTER SHA}"),
    ("kit r", "kit \N{CYRILLIC SMALL LETTER GHE}"),
]


def run_test(fleet):
    for first, second in NAME_PAIRS:
        if not IS_CONTROL:
            fleet.hub.write_operation(build_stock("receive", "north", first, 5))
        receipt = fleet.hub.try_operation(build_stock("receive", "north", second, 5))
        check_condition(receipt, f"expected a receipt for {second!r} beside {first!r}")


run_fleet_scenario(run_test)
