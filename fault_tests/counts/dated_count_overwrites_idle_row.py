"""L1, R7: a count with `occurred_at` and no `instance` sets no flag if its row has been idle for two periods.

A paper count finds 100, and 30 are issued the next day. Two periods later, the paper is imported with its true
`--counted-at`. `--control` leaves out those periods.
"""

from fault_tests.harness.goods_support import *


def run_test(fleet):
    hub = fleet.hub
    hub.send_request("PUT", "/v1/periods", {"period_entries": 1000})
    hub.write_operation(build_stock("receive", "camp", "rice", 100))
    fleet.advance_clocks(DAY_SECONDS)
    count_time = fleet.get_time()
    fleet.advance_clocks(DAY_SECONDS)
    hub.write_operation(build_stock("issue", "camp", "rice", 30))
    if not IS_CONTROL:
        fleet.end_periods(2)
    fleet.advance_clocks(14 * DAY_SECONDS)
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
    fleet.check_stock("camp", "rice", 70)


run_scenario(run_test)
