"""G20: a late record that is dated by its tablet's slow wall clock is dropped, and the leader clears its flag.

All hubs have right clocks, and the tablet's is 3 hours behind. The tablet counts 100. An hour later 30 leave, which it
records after another hour, with the `occurred_at` that its wall clock showed. `--control` gives it a right clock.
"""

from fault_tests.harness.clocks import DAY_SECONDS, HOUR_SECONDS, add_hubs, format_time
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL, get_option


def run_test(fleet):
    add_hubs(fleet, int(get_option("hub-count", 3)))
    offset_seconds = 0 if IS_CONTROL else -3 * HOUR_SECONDS
    tablet = fleet.add_device("tablet", serve_arguments=[f"--clock-offset-seconds={offset_seconds}"])
    fleet.connect(tablet, idle_seconds=5)
    tablet.write_confirmed(build_stock("receive", "camp", "rice", 100))
    fleet.advance_time(DAY_SECONDS)
    tablet.write_confirmed(build_stock("count", "camp", "rice", 100, observed_quantity=100))
    occurred_at = format_time(fleet.read_time() + offset_seconds + HOUR_SECONDS)
    fleet.advance_time(2 * HOUR_SECONDS)
    if tablet.try_operation(build_stock("issue", "camp", "rice", 30, occurred_at=occurred_at)):
        fleet.connect(tablet, idle_seconds=0)
        fleet.check_reconciled_stock("camp", "rice", 70)


run_fleet_scenario(run_test)
