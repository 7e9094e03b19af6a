"""G20: a tablet with a right clock takes the time of an only hub that is 3 hours ahead, and so confirms that clock.

The tablet counts 100. An hour later 30 leave, which it records after another hour with the right `occurred_at`.
`--control` gives the hub a right clock. `--hub-offset-hours=-3` lets 30 leave an hour before the count instead.
"""

from fault_tests.harness.clocks import DAY_SECONDS, HOUR_SECONDS, format_time, restart_with_clock_offset
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL, get_option
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    offset_seconds = int(get_option("hub-offset-hours", 3)) * HOUR_SECONDS
    restart_with_clock_offset(fleet.hub, 0 if IS_CONTROL else offset_seconds)
    wait_until(lambda: fleet.hub.get_json("/v1/status")["quorum"], "a quorum on the hub")
    tablet = fleet.add_device("tablet")
    fleet.connect(tablet)
    tablet.write_confirmed(build_stock("receive", "camp", "rice", 100))
    fleet.advance_time(DAY_SECONDS)
    is_after_count = offset_seconds > 0
    occurred_at = format_time(fleet.read_time() + (HOUR_SECONDS if is_after_count else -HOUR_SECONDS))
    tablet.write_confirmed(build_stock("count", "camp", "rice", 100 if is_after_count else 70, observed_quantity=100))
    fleet.advance_time(2 * HOUR_SECONDS)
    if tablet.try_operation(build_stock("issue", "camp", "rice", 30, occurred_at=occurred_at)):
        fleet.connect(tablet, idle_seconds=0)
        fleet.check_reconciled_stock("camp", "rice", 70)


run_fleet_scenario(run_test)
