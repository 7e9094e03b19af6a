"""A clerk's lockout of 30 s must outlast a restart of the node.

--control leaves the restart out.
"""

import functools
import operator
import time

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import RequestError


def try_pin(node, pin):
    try:
        node.open_session("amina", pin)
        return 200
    except RequestError as error:
        return error.status


def run_test(fleet):
    hub = fleet.hub
    hub.add_account("amina", "clerk", pin="1234")
    start, statuses = time.monotonic(), []
    for round_index in range(4):
        statuses.append([try_pin(hub, f"9{round_index}{index:02}") for index in range(6)])
        if not IS_CONTROL:
            hub.stop_process()
            hub.start_process()
    duration, checked_count = time.monotonic() - start, functools.reduce(operator.iadd, statuses, []).count(403)
    allowed_count = 5 + int(duration // 30)
    check_condition(
        checked_count <= allowed_count,
        f"{checked_count} wrong PINs were checked in {duration:.1f} s, expected at most {allowed_count}: {statuses}",
    )


run_fleet_scenario(run_test)
