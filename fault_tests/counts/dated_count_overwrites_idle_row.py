"""L1, R7: a count with `occurred_at` and no `instance` sets no flag if its row has been idle for two periods.

A paper count finds 100, and 30 are issued the next day. Two periods later, the paper is imported with its true
`--counted-at`. `--control` leaves out those periods.
"""

import time

from fault_tests.harness.aging import advance_periods
from fault_tests.harness.clocks import DAY_SECONDS, format_time
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub = fleet.hub
    hub.call_api("PUT", "/v1/periods", {"period_entries": 1000})
    hub.write_operation(build_stock("receive", "camp", "rice", 100))
    fleet.advance_time(DAY_SECONDS)
    count_time = fleet.read_time()
    fleet.advance_time(DAY_SECONDS)
    hub.write_operation(build_stock("issue", "camp", "rice", 30))
    if not IS_CONTROL:
        advance_periods(fleet.hub, 2, batches_per_period=4)
    fleet.advance_time(14 * DAY_SECONDS)
    path = fleet.root / "count.csv"
    path.write_text("item,lot,counted\nrice,,100\n")
    result = hub.run_command(
        "stocktake",
        "import",
        str(path),
        "--site",
        "camp",
        "--counted-at",
        format_time(count_time),
        "--confirm",
        check=False,
    )
    print(result.stdout, result.stderr)
    if result.returncode not in (0, 1):
        raise RuntimeError(f"kumo stocktake import exited with {result.returncode}")
    # A reconcile starts 5 s after a flag.
    time.sleep(8)
    fleet.check_stock("camp", "rice", 70, accepts_early_receipt=True)


run_fleet_scenario(run_test)
