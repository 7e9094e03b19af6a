"""runbooks2: The code of a second takeover is not enough for a new hub.

`--control` leaves the first takeover out.
"""

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_hubs, stop_nodes
from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import run_takeover
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.waiting import poll_until


def check_new_hub(root):
    hubs = start_hubs(root, 3)
    wait_until_synchronized(hubs)
    stop_nodes(hubs)
    if not IS_CONTROL:
        hubs[1].run_command("recover", "accept", run_takeover(hubs[0]), "--yes")
        hubs[1].start_process(peers=[hubs[0]]).wait_until_ready()
        wait_until_synchronized(hubs[:2])
        stop_nodes(hubs)
    code = run_takeover(hubs[1])

    new_hub = Node(root, "hub-03").initialize(hubs[1])
    new_hub.run_command("recover", "accept", code, "--yes")
    hubs[1].add_member(new_hub, "writer")
    new_hub.start_process(peers=[hubs[1]])
    is_ready = poll_until(lambda: new_hub.get_status()["quorum"] and new_hub.get_status()["state"] == "ready", 25)
    log_step(new_hub.describe_status())
    return [] if is_ready else ["the new hub accepted the printed code, and has no view after 25 s"]


run_scenario(check_new_hub)
