"""A device whose clock is wrong judges expiry and dates its entries by the hubs' time.

Three hubs correct a tablet that is 400 days ahead. One `batch` has a late record of rice, and an undated issue of the
lot that expires first. With --control, the operation of rice has no `occurred_at`.

--expiry: checks only the lot, and not the report.
--slow: the tablet is 2 days behind, and the late record is 3 days old.
"""

import sys

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.clocks import DAY_SECONDS, MINUTE_SECONDS, format_time, parse_time
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.stock import read_report_line, receive_lot

IS_SLOW = "--slow" in sys.argv


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    receive_lot(fleet, "first", 30)
    receive_lot(fleet, "last", 900)
    hub.write_confirmed(build_stock("receive", "north", "rice", 100))
    fleet.advance_time(5 * DAY_SECONDS)
    tablet.restart_process(-2 * DAY_SECONDS if IS_SLOW else 400 * DAY_SECONDS, is_reboot=True)
    fleet.connect(tablet, idle_seconds=4)
    node_time = tablet.get_json("/v1/stocktake-sheet", site="north")["time"]
    if abs(parse_time(node_time) - fleet.read_time()) > MINUTE_SECONDS:
        raise RuntimeError(f"expected a corrected clock, got {node_time}")
    date = {} if IS_CONTROL else {"occurred_at": format_time(fleet.read_time() - 3 * DAY_SECONDS)}
    issue = build_stock("issue", "north", "insulin", 7, first_expiring=True)
    tablet.write_operation({"type": "batch", "operations": [build_stock("issue", "north", "rice", 1, **date), issue]})
    fleet.connect(tablet, idle_seconds=0)
    row, line = hub.get_stock_row("north", "insulin", "first"), read_report_line(fleet, "insulin")
    check_condition(row["quantity"] == 93, f"the lot that expires first had 100 units, and is {row}")
    if "--expiry" not in sys.argv:
        check_condition(line["issued"] == 7, f"7 units were issued today, and the report is {line}")


run_clock_scenario(run_test, hub_count=3)
