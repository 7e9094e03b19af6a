"""The precheck refuses an expired lot, and a device whose clock is wrong dates its entries by the hubs' time.

An offline tablet reboots with a clock that is 400 days behind, and continues from its last known time. One NDJSON body
has a late record of rice, and an undated issue. With --control, the line of rice has no `occurred_at`.
"""

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.clocks import DAY_SECONDS, MINUTE_SECONDS, format_time
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.stock import read_report_line, receive_lot


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    receive_lot(fleet, "expired", -30)
    receive_lot(fleet, "usable", 300)
    hub.write_confirmed(build_stock("receive", "north", "rice", 100))
    fleet.connect(tablet, idle_seconds=4)
    fleet.disconnect(tablet)
    tablet.restart_process(-400 * DAY_SECONDS, is_reboot=True)
    date = {} if IS_CONTROL else {"occurred_at": format_time(fleet.read_time() - 20 * MINUTE_SECONDS)}
    issue = build_stock("issue", "north", "insulin", 7, first_expiring=True)
    tablet.write_operations([build_stock("issue", "north", "rice", 1, **date), issue])
    fleet.connect(tablet, idle_seconds=0)
    row, line = hub.get_stock_row("north", "insulin", "expired"), read_report_line(fleet, "insulin")
    check_condition(row["quantity"] == 100, f"the expired lot had 100 units, and is {row}")
    check_condition(line["issued"] == 7, f"7 units were issued today, and the report is {line}")


run_clock_scenario(run_test, hub_count=3)
