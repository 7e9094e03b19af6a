"""L1, R7, C9: a sheet's stamp matches another tablet's row that has a different movement of the same quantity.

Tablet `first` issues 10 and prints the sheet, and the count finds 90. Tablet `second` issues 10 two hours later, and
the sheet is entered there with `--counted-at`. `--control` makes the second issue 11.
"""

import csv

from fault_tests.harness.clocks import HOUR_SECONDS, format_time
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub, first, second = fleet.hub, fleet.add_offline_device("first"), fleet.add_offline_device("second")
    hub.write_operation(build_stock("receive", "camp", "rice", 100))
    fleet.synchronize(first, second)
    fleet.advance_time(HOUR_SECONDS)
    first.write_operation(build_stock("issue", "camp", "rice", 10))
    fleet.advance_time(HOUR_SECONDS)
    rows = list(
        csv.DictReader(first.run_command("stocktake", "sheet", "--site", "camp").stdout.lstrip("\ufeff").splitlines())
    )
    count_time = fleet.read_time()
    rows[0]["counted"] = "90"
    with open(fleet.root / "sheet.csv", "w", newline="") as file:
        writer = csv.DictWriter(file, rows[0].keys())
        writer.writeheader()
        writer.writerows(rows)
    fleet.advance_time(2 * HOUR_SECONDS)
    quantity = 11 if IS_CONTROL else 10
    second.write_operation(build_stock("issue", "camp", "rice", quantity))
    fleet.advance_time(2 * HOUR_SECONDS)
    result = second.run_command(
        "stocktake", "import", str(fleet.root / "sheet.csv"), "--counted-at", format_time(count_time), "--confirm"
    )
    print(result.stdout, result.stderr)
    fleet.synchronize(first, second)
    fleet.wait_for_reconciliation("camp", "rice", timeout=15)
    fleet.check_stock("camp", "rice", 90 - quantity, accepts_early_receipt=True)


run_fleet_scenario(run_test)
