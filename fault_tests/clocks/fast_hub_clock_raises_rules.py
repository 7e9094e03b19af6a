"""The automatic raise of the rules waits for an old device that has just written, whatever the hub's wall clock does.

The hub restarts with its clock a year ahead while the tablet is offline, and must not skip it. With --control, the clock
is right. It needs KUMO_BINARY_2DEE6307.
"""

import time

from fault_tests.harness.clocks import DAY_SECONDS
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import poll_until

# No status shows when the hub has stored a contact, or has evaluated the raise after a start.
SETTLING_SECONDS = 6


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    hub.upgrade_binary().start_process().wait_until_ready()
    tablet.put_value("work", wait="confirmed")
    fleet.connect(tablet)
    fleet.disconnect(tablet)
    time.sleep(SETTLING_SECONDS)
    offset_seconds = 0 if IS_CONTROL else 365 * DAY_SECONDS
    hub.stop_process().start_process(f"--clock-offset-seconds={offset_seconds}").wait_until_ready()
    time.sleep(SETTLING_SECONDS)
    is_awaited = poll_until(lambda: any('"tablet"' in notice for notice in hub.get_status()["notices"]), 15)
    check_condition(is_awaited, f"the raise waits for the tablet: {hub.get_status()['notices']}")


run_fleet_scenario(run_test, OLD_BINARIES["0.3.0"], OLD_BINARIES["0.3.0"])
