"""N10: an invitation is single-use, and void once any key has had its name.

A tablet joins with a token and is removed as lost. The inviting admin's laptop is restored from a directory copy.
Trigger: the token is presented again while the laptop still catches up, here during a pause of the hubs of 2 s.
Control: the laptop catches up first.
"""

import json
import signal
import time

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_device, start_hubs
from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import log_step, run_scenario


def check_token_reuse(root):
    hubs = start_hubs(root, 3)
    laptop = start_device(root, "laptop", hubs, roles=["admin", "writer"])
    laptop.stop_process().create_backup()
    laptop.start_process().wait_until_ready()
    token = json.loads(laptop.capture_command("invite", "--json", "--name", "tablet", "--expires-in", "7d")[1])["token"]
    tablet, other = Node(root, "tablet"), Node(root, "tablet", directory_name="other")
    tablet.run_command("join", token, *tablet.list_network_flags())
    laptop.run_command("member", "remove", "tablet")
    laptop.reboot_machine().restore_backup()
    if IS_CONTROL:
        wait_until_synchronized([hubs[0], laptop.start_process().wait_until_ready()])
        laptop.stop_process()
    for hub in hubs:
        hub.process.send_signal(signal.SIGSTOP)
    laptop.start_process().wait_until_ready(needs_quorum=False)
    command = other.spawn_command("join", token, *other.list_network_flags())
    time.sleep(2)
    for hub in hubs:
        hub.process.send_signal(signal.SIGCONT)
    log_step("second join:", command.communicate(timeout=90)[0].strip())
    members = hubs[0].get_member_roles()
    return [f"the used token enrolled a second key; members: {members}"] if "tablet" in members else []


run_scenario(check_token_reuse)
