"""G20: a tablet with a right clock takes the time of an only hub that is 3 hours ahead, and so confirms that clock.

The tablet counts 100. An hour later 30 leave, which it records after another hour with the right `occurred_at`.
`--control` gives the hub a right clock. `--hub-offset-hours=-3` lets 30 leave an hour before the count instead.
"""

from fault_tests.harness.reports_support import *


def run_test(fleet):
    offset_seconds = int(get_option("hub-offset-hours", 3)) * HOUR_SECONDS
    restart_with_clock_offset(fleet.hub, 0 if IS_CONTROL else offset_seconds)
    wait_until(lambda: fleet.hub.get_json("/v1/status")["quorum"], "a quorum on the hub")
    tablet = fleet.add_device("tablet")
    fleet.connect(tablet)
    tablet.write_confirmed(build_stock("receive", "camp", "rice", 100))
    advance_clocks(fleet, DAY_SECONDS)
    is_after_count = offset_seconds > 0
    occurred_at = format_time(get_true_time(fleet) + (HOUR_SECONDS if is_after_count else -HOUR_SECONDS))
    tablet.write_confirmed(build_stock("count", "camp", "rice", 100 if is_after_count else 70, observed_quantity=100))
    advance_clocks(fleet, 2 * HOUR_SECONDS)
    if tablet.try_operation(build_stock("issue", "camp", "rice", 30, occurred_at=occurred_at)):
        fleet.connect(tablet, idle_seconds=0)
        check_stock(fleet, "camp", "rice", 70)


run_scenario(run_test)
