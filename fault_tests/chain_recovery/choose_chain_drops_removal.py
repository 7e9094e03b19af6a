"""O21, G18: `recover choose-chain` must merge the removal of a member.

The abandoned chain enrols a tablet, and later removes it as stolen. Two devices have that chain. The bundle of the
first has its start, and the bundle of the second has the removal. They are merged in that order, as documented.
Trigger: the second device has pruned the enrolment.
Control: it has not.
With `--same-name`, the chosen chain has enrolled another key under the tablet's name, and that key gets removed.
"""

import sys

from fault_tests.harness.aging import wait_for_snapshot, write_filler_entries
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_device, start_hubs
from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hubs, restore_hubs
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.waiting import poll_until


def check_removal(root):
    hubs = start_hubs(root, 3)
    hub = hubs[0]
    first, second = start_device(root, "first", hubs), start_device(root, "second", hubs)
    back_up_hubs(hubs)
    first.wait_until_ready()
    second.wait_until_ready() if IS_CONTROL else second.stop_process()
    stolen = Node(root, "tablet-7").initialize(hub)
    hub.add_member(stolen, "writer")
    write_filler_entries(hub, 70_000, key_count=1000)
    wait_for_snapshot(hubs, 65_536)
    wait_until_synchronized([hub, first])
    first.run_command("bundle", "export", root / "first.kumo")
    first.stop_process()
    if not IS_CONTROL:
        second.start_process()
    hub.run_command("member", "remove", stolen.name)
    wait_until_synchronized([hub, second])
    second.run_command("bundle", "export", root / "second.kumo")
    second.stop_process()

    restore_hubs(hubs)
    expected_members = set(hub.get_member_roles())
    if "--same-name" in sys.argv:
        hub.add_member(Node(root, stolen.name, directory_name="other-tablet").initialize(hub), "writer")
        expected_members.add(stolen.name)
    for _ in range(40):
        hub.put_value("chosen", wait="confirmed", timeout_ms=40000)
    log_step(hub.capture_command("recover", "choose-chain", root / "first.kumo", root / "second.kumo", "--yes")[1])
    violations = []
    if set(hub.get_member_roles()) != expected_members:
        violations.append(f"members are {sorted(hub.get_member_roles())}; expected {sorted(expected_members)}")
    stolen.start_process(peers=hubs)
    if poll_until(lambda: stolen.get_status()["state"] == "ready", 10):
        violations.append(
            f"the removed key downloaded the ledger, and wrote {stolen.put_value('stolen', wait='confirmed', timeout_ms=40000)}"
        )
    return violations


run_scenario(check_removal)
