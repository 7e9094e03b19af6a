"""A node with an absolute data directory must start, or give an error, whatever its working directory is.

A hub restarts in a working directory that has been deleted. With --control, that directory exists.
"""

import os

from fault_tests.harness.deployment import start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until


def check_restart(root):
    working_directory = root / "release"
    working_directory.mkdir()
    os.chdir(working_directory)
    (hub,) = start_proxied_hubs(root)
    hub.stop_process()
    if not IS_CONTROL:
        working_directory.rmdir()
    hub.spawn_process()
    wait_until(lambda: hub.process.poll() is not None or hub.get_status(), "the hub's API or exit")
    return [f"the restart panicked: {hub.read_log_end(4)}"] if "panicked" in hub.log_path.read_text() else []


run_scenario(check_restart)
