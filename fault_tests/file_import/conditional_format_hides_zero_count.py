"""A workbook's counts of 0 that look empty are refused (docs/cli.md).

A conditional format gives each 0 of `counted` the number format `;;;`. With --control, that is the cell's own format.
"""

import zipfile

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import read_quantities
from fault_tests.harness.tables import is_reported
from fault_tests.harness.workbook import write_workbook

# For each part of the workbook, an end tag and its replacement.
CONDITIONAL_FORMAT = {
    "xl/worksheets/sheet1.xml": (
        "</worksheet>",
        '<conditionalFormatting sqref="B2:B100"><cfRule type="cellIs" dxfId="0" priority="1" operator="equal">'
        + "<formula>0</formula></cfRule></conditionalFormatting></worksheet>",
    ),
    "xl/styles.xml": (
        "</styleSheet>",
        '<dxfs count="1"><dxf><numFmt numFmtId="200" formatCode=";;;"/></dxf></dxfs></styleSheet>',
    ),
}


def add_conditional_format(path):
    with zipfile.ZipFile(path) as archive:
        parts = {name: archive.read(name).decode() for name in archive.namelist()}
    with zipfile.ZipFile(path, "w") as archive:
        for name, text in parts.items():
            archive.writestr(name, text.replace(*CONDITIONAL_FORMAT.get(name, ("", ""))))


def run_test(root, _):
    hub = start_hub(root)
    hub.write_operation({"type": "stock.receive", "site": "clinic", "item": "rice", "quantity": 100})
    cell = {"formula": "SUM(C2:D2)", "number": 0, **({"format": ";;;"} if IS_CONTROL else {})}
    path = write_workbook(root / "counts.xlsx", {"rows": [["item", "counted"], ["rice", cell]]})
    if not IS_CONTROL:
        add_conditional_format(path)
    result = hub.run_command("stocktake", "import", path, "--site", "clinic", "--confirm", check=False)
    quantity = read_quantities(hub).get(("clinic", "rice", ""), 0)
    return [] if is_reported(result) or quantity == 100 else [f"the quantity is {quantity}; expected 100"]


run_scenario(run_test, load_input({}))
