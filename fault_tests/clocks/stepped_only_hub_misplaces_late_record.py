"""A row equals its shelf or is flagged, with any wall clock (docs/guarantees.md).

A clerk counts on the only hub while its clock is 3 hours behind. That clock is then set, in the same boot. A tablet
with the right time enters an issue that preceded the count by an hour. With --control, the clock was always right.
"""

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.clocks import DAY_SECONDS, HOUR_SECONDS, format_time
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import RECONCILE_SECONDS


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    hub.write_confirmed(build_stock("receive", "north", "rice", 100))
    fleet.advance_time(DAY_SECONDS)
    hub.restart_process(0 if IS_CONTROL else -3 * HOUR_SECONDS)
    fleet.connect(tablet)
    issued_at = format_time(fleet.read_time())
    fleet.advance_time(HOUR_SECONDS)
    hub.write_count("north", "rice", 70)
    fleet.connect(tablet)
    fleet.advance_time(HOUR_SECONDS)
    hub.restart_process(0)
    fleet.connect(tablet)
    tablet.write_operation(build_stock("issue", "north", "rice", 30, occurred_at=issued_at))
    fleet.connect(tablet, idle_seconds=RECONCILE_SECONDS)
    fleet.check_stock("north", "rice", 70)


run_clock_scenario(run_test)
