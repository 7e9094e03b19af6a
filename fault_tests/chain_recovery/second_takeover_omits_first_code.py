"""runbooks2: The code of a second takeover is not enough for a new hub.

`--control` leaves the first takeover out.
"""

from fault_tests.harness.runbooks_support import (
    IS_CONTROL,
    Node,
    create_hubs,
    log_step,
    poll_until,
    run_scenario,
    run_takeover,
    stop_nodes,
    wait_until_synchronized,
)


def check_new_hub(root):
    hubs = create_hubs(root, 3)
    wait_until_synchronized(hubs)
    stop_nodes(hubs)
    if not IS_CONTROL:
        hubs[1].run_command("recover", "accept", run_takeover(hubs[0]), "--yes")
        hubs[1].start_process([hubs[0]]).wait_until_ready()
        wait_until_synchronized(hubs[:2])
        stop_nodes(hubs)
    code = run_takeover(hubs[1])

    new_hub = Node(root, "hub-03").initialize(hubs[1])
    new_hub.run_command("recover", "accept", code, "--yes")
    hubs[1].add_member(new_hub, "writer")
    new_hub.start_process([hubs[1]])
    is_ready = poll_until(lambda: new_hub.get_status()["quorum"] and new_hub.get_status()["state"] == "ready", 25)
    log_step(new_hub.describe_status())
    return [] if is_ready else ["the new hub accepted the printed code, and has no view after 25 s"]


run_scenario(check_new_hub)
