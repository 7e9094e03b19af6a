"""A `stock.adjust` of an unexpired protected lot must not take another tablet's share (G19).

The lot expires in 30 days. The adjustment's `occurred_at` has a mistyped year. --control omits `occurred_at`.
"""

from fault_tests.harness.clocks import format_date
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.stock import receive_dated_lot
from fault_tests.harness.waiting import RequestError, wait_until


def run_test(fleet):
    hub = fleet.hub
    first, second = (fleet.add_device(name, ["north"]) for name in ("first", "second"))
    hub.write_confirmed(build_protection("insulin"))
    receive_dated_lot(hub, "insulin", "L1", 100, 30)
    wait_until(lambda: hub.get_reserved_quantities() == {"first": 50, "second": 50}, "two shares of 50")
    fleet.connect(first, second)
    fleet.disconnect(first, second)
    fields = {} if IS_CONTROL else {"occurred_at": f"{format_date(365)}T00:00:00Z"}
    try:
        first.write_operation(build_stock("adjust", "north", "insulin", -80, lot="L1", **fields))
        adjusted_quantity = 80
    except RequestError as error:
        if error.status not in (400, 409):
            raise
        print(f"first refuses the adjustment: {error}")
        adjusted_quantity = 0
    issued_quantity, _ = second.issue_maximum("north", "insulin", 50, lot="L1")
    fleet.connect(first, second)
    print(f"merged row: {hub.get_stock_row('north', 'insulin', 'L1')}")
    total = adjusted_quantity + issued_quantity
    check_condition(total <= 100, f"the prechecks accepted outflows of {total} of 100 protected units")


run_fleet_scenario(run_test)
