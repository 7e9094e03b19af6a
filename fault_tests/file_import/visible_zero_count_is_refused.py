"""A count of 0 that its format shows as a dash or a word is imported (docs/cli.md refuses only those that look empty).

With --control, the formats show a dash without spaces.
"""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.workbook import write_workbook

DEFAULT_INPUT = {
    "formats": ['#,##0;-#,##0;"\u2013"', '#,##0;-#,##0;" - "', '0;-0;"nil"', '#;-#;"0"'],
    "control_formats": ['#,##0;-#,##0;"-"'],
}


def run_test(root, test_input):
    hub, violations = start_hub(root), []
    for index, number_format in enumerate(test_input["control_formats" if IS_CONTROL else "formats"]):
        item = f"item-{index}"
        hub.write_operation({"type": "stock.receive", "site": "clinic", "item": item, "quantity": 100})
        rows = [["item", "counted"], [item, {"number": 0, "format": number_format}]]
        path = write_workbook(root / "counts.xlsx", {"rows": rows})
        result = hub.run_command("stocktake", "import", path, "--site", "clinic", "--confirm", check=False)
        if result.returncode:
            violations.append(f"the format {number_format} is refused: {result.stderr.strip()}")
    return violations


run_scenario(run_test, load_input(DEFAULT_INPUT))
