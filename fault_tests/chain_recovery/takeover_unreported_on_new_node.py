"""O23, O1: a node that lacks the code of a takeover must report `has not accepted the takeover`.

After a takeover, step 5 of "Most hubs are gone" adds a hub with `kumo init --database` and `kumo member add`.
Trigger: the node has no checkpoint yet. A wiped device behaves the same.
Control: the node had synchronized before the takeover.
"""

import json

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_device, start_hubs, stop_nodes
from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import poll_until


def check_takeover_report(root):
    hubs = start_hubs(root, 3)
    survivor = hubs[2]
    node = start_device(root, "hub-03", hubs).stop_process() if IS_CONTROL else None
    wait_until_synchronized(hubs)
    stop_nodes(hubs)
    survivor.run_command("recover", "takeover", "--confirmer", survivor.name, "--yes")
    [hub.trust_disk(False, True) and hub.wait_until_ready() for hub in [survivor.start_process(peers=[])]]
    if not IS_CONTROL:
        node = Node(root, "hub-03").initialize(survivor)
        survivor.add_member(node, "writer")
    node.start_process(peers=[survivor])
    causes = set()

    def has_report():
        status = node.get_status()
        causes.add(status["confirmation_wait"])
        return "has not accepted the takeover" in json.dumps(status)

    return (
        []
        if poll_until(has_report, 30)
        else [f"no report of the takeover within 30 s; the reported causes were {causes}"]
    )


run_scenario(check_takeover_report)
