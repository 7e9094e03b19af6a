"""The view's thread has the priority of local requests until the first view, which they all wait for, and then a lower one.

A device without a peer has no view. With --control, only the hub's thread is checked.
"""

import os
from pathlib import Path

from fault_tests.harness.deployment import start_proxied_hubs
from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import poll_until, wait_until


def find_view_niceness(node):
    """Returns by how much the niceness of the view's thread exceeds that of the process, or None before it starts."""
    process_id = node.process.pid
    for task in Path(f"/proc/{process_id}/task").iterdir():
        try:
            if (task / "comm").read_text() == "kumo-view\n":
                return os.getpriority(os.PRIO_PROCESS, int(task.name)) - os.getpriority(os.PRIO_PROCESS, process_id)
        except OSError:  # Another thread has ended.
            continue
    return None


def check_priorities(root):
    (hub,) = start_proxied_hubs(root)
    wait_until(lambda: find_view_niceness(hub), "a lower priority of the hub's view")
    if IS_CONTROL:
        return []
    device = Node(root, "tablet", uses_quic=False).initialize(hub).start_process()
    wait_until(lambda: find_view_niceness(device) is not None, "the view's thread")
    niceness = poll_until(lambda: find_view_niceness(device), 2)
    return [f"the thread of a node without a view has the niceness {niceness}"] if niceness else []


run_scenario(check_priorities)
