"""O24: a member becomes an admin once a majority of hubs has run `recover admin` within one hour.

Trigger: the hubs restart one at a time between the two approvals.
Control: they do not restart.
"""

import time

from fault_tests.harness.deployment import start_device, start_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.waiting import CONNECTION_ERRORS, poll_until


def check_approvals(root):
    hubs = start_hubs(root, 3)
    start_device(root, "laptop", hubs)
    log_step(hubs[0].capture_command("recover", "admin", "laptop", "--yes")[1])
    for hub in [] if IS_CONTROL else hubs:
        hub.stop_process().start_process().wait_until_ready()
    time.sleep(2)
    log_step(hubs[1].wait_until_ready().capture_command("recover", "admin", "laptop", "--yes")[1])
    if poll_until(lambda: "admin" in hubs[0].get_member_roles()["laptop"], 15, ignore=CONNECTION_ERRORS):
        return []
    return [f"2 of 3 hubs have approved, and the roles are {hubs[0].get_member_roles()['laptop']}"]


run_scenario(check_approvals)
