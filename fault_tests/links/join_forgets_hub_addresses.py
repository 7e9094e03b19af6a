"""N7, N11, BR1: a device that has joined through one hub must reach the other hubs if that one is gone.

All nodes use the default settings, so they dial learned addresses.
Trigger: the inviting hub is lost between `kumo join` and the device's first `kumo serve`.
Control: the device runs `kumo serve` for 2 s before that.
"""

import json
import time

from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import poll_until


def check_joined_device(root):
    inviter, *others = [Node(root, f"hub-{index:02}") for index in range(3)]
    inviter.initialize(configured_peers_only=False).start_process(peers=[]).wait_until_ready()
    for hub in others:
        hub.initialize(inviter, f"--peer={inviter.site}={inviter.address}", configured_peers_only=False)
        inviter.add_member(hub, "writer")
        inviter.add_member(hub.start_process(peers=[]).wait_until_ready(), "writer", "confirmer", "admin")
    time.sleep(3)
    tablet = Node(root, "tablet", "camp")
    token = json.loads(inviter.capture_command("invite", "--json", "--name", tablet.name)[1])["token"]
    tablet.run_command("join", token, *tablet.list_network_flags())
    tablet.read_identity()
    if IS_CONTROL:
        tablet.start_process(peers=[]).wait_until_ready()
        time.sleep(2)
        tablet.stop_process()
    inviter.stop_process()
    receipt = tablet.start_process(peers=[]).wait_until_ready(needs_quorum=False).put_value("first")
    if poll_until(lambda: others[0].find_receipt(receipt["id"]).get("status") == "confirmed", 40):
        return []
    return [f"the write is unconfirmed after 40 s; {tablet.describe_status()}; {others[0].describe_status()}"]


run_scenario(check_joined_device)
