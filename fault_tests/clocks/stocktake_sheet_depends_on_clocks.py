"""A stocktake sheet must count exactly once, although the clocks of two nodes differ.

Case 1: the tablet that prints the sheet is 2 minutes ahead, and the hub imports the sheet twice.
Case 2: the tablet, 2 days ahead, saves a count. The hub then prints a sheet, records an issue, and imports the sheet once.
The control leaves the tablet's clock right.
"""

import time

from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import get_stock
from fault_tests.harness.tables import fill_sheet


def run_test(root):
    hub = start_hub(root)
    tablet = add_device(root, hub, "tablet")

    def set_clock_offset(offset_seconds):
        if tablet.send_request("PUT", "/v1/clock", {"offset_seconds": 0 if IS_CONTROL else offset_seconds})[0] >= 300:
            raise RuntimeError("PUT /v1/clock failed")

    def import_sheet(sheet):
        result = hub.run_command("stocktake", "import", "-", "--confirm", input=sheet, check=False)
        print(f"the import exits with {result.returncode}: {result.stdout}{result.stderr}")
        return result

    hub.write_operations(
        [{"type": "stock.receive", "site": site, "item": "rice", "quantity": 100} for site in ("north", "south")]
    )
    wait_for_convergence([hub, tablet])
    set_clock_offset(120)
    sheet = fill_sheet(tablet.run_command("stocktake", "sheet", "--site", "north").stdout, {"rice": 70})
    north_results = [import_sheet(sheet), import_sheet(sheet)]

    set_clock_offset(2 * 86_400)
    tablet.write_operation({"type": "stock.count", "site": "south", "item": "rice", "counted": 100})
    wait_for_convergence([hub, tablet])
    time.sleep(2)
    sheet = fill_sheet(hub.run_command("stocktake", "sheet", "--site", "south").stdout, {"rice": 70})
    hub.write_operation({"type": "stock.issue", "site": "south", "item": "rice", "quantity": 5, "before_count": []})
    south_result = import_sheet(sheet)

    time.sleep(8)  # The leader reconciles after 5 s.
    violations = []
    for site, shelf_quantity, result in [("north", 70, north_results[0]), ("south", 65, south_result)]:
        row = get_stock(hub, site)["rice", ""]
        if row[0] != shelf_quantity and result.returncode == 0:
            violations.append(f"{site} has (quantity, needs_recount) {row}; the shelf has {shelf_quantity}")
    return violations


run_scenario(run_test)
