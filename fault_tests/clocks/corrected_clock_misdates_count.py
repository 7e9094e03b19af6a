"""A device whose clock is wrong dates its entries by the hubs' time, and a count's `occurred_at` is its time.

A tablet's clock is reset by 400 days, and three hubs correct it. Its count has the node's own time as `occurred_at`, as
in the console after a slow form, and finds 20 units missing. With --control, the count has no `occurred_at`.
"""

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.clocks import DAY_SECONDS, HOUR_SECONDS, MINUTE_SECONDS, parse_time
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.stock import read_report_line
from fault_tests.harness.waiting import RECONCILE_SECONDS


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    hub.write_confirmed(build_stock("receive", "north", "rice", 100))
    fleet.advance_time(DAY_SECONDS)
    tablet.restart_process(-400 * DAY_SECONDS, is_reboot=True)
    fleet.connect(tablet, idle_seconds=4)
    node_time = tablet.get_json("/v1/stocktake-sheet", site="north")["time"]
    if abs(parse_time(node_time) - fleet.read_time()) > MINUTE_SECONDS:
        raise RuntimeError(f"expected a corrected clock, got {node_time}")
    tablet.write_count("north", "rice", 80, **({} if IS_CONTROL else {"occurred_at": node_time}))
    fleet.connect(tablet, idle_seconds=RECONCILE_SECONDS)
    row, line = hub.get_stock_row("north", "rice"), read_report_line(fleet, "rice")
    check_condition(abs(parse_time(row["counted_at"]) - parse_time(node_time)) < HOUR_SECONDS, f"at {node_time}: {row}")
    check_condition((line["opening"], line["adjusted"]) == (100, -20), f"today's report is {line}")


run_clock_scenario(run_test, hub_count=3)
