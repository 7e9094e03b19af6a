"""O19: a waiver of a log for which no entry waits is 409 log_not_missing.

The request goes to an admin's device. With --control, it goes to an admin's hub.
"""

from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario


def run_test(root):
    hub = Node(root, "hub-00").initialize(configured_peers_only=False).start_process().wait_until_ready()
    hub.add_member(
        device := Node(root, "office").initialize(hub, "--peer", hub.address, configured_peers_only=False), "admin"
    )
    device.start_process().wait_until_ready()
    status, body = (hub if IS_CONTROL else device).send_request("POST", "/v1/waivers", {"logs": ["12" * 16]})
    print(status, body)
    assert status in (200, 409)
    return [f"waivers of an unknown log that succeeded: {count}"] if (count := int(status == 200)) else []


run_scenario(run_test)
