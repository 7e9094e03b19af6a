"""runbooks4: A demoted hub's scheduled export replaces the backup with a file that cannot be restored.

`--control` leaves the demotion out.
"""

import time

from fault_tests.harness.aging import write_filler_entries
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_hubs, stop_nodes
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import replace_machine
from fault_tests.harness.scenario import log_step, run_scenario


def check_backup(root):
    hubs = start_hubs(root, 3)
    exporter, path = hubs[2], root / "backup.kumo"
    exporter.run_command("bundle", "export", path)
    if not IS_CONTROL:
        hubs[0].add_member(exporter, "writer", arguments=["--demote"])
    for _ in range(6):
        write_filler_entries(hubs[0], 150_000, value_bytes=40, key_count=1000)
        wait_until_synchronized(hubs)
        # A restart flushes the view, which pruning otherwise waits for.
        exporter.stop_process().start_process().wait_until_ready()
        time.sleep(2)
        previous_size = path.stat().st_size
        log_step(exporter.capture_command("bundle", "export", path, check=False))
        if path.stat().st_size < previous_size:
            break

    stop_nodes(hubs)
    exit_code, output = replace_machine(hubs[0]).capture_command("bundle", "import", path, check=False)
    return [f"the only backup cannot be restored: {output}"] if exit_code else []


run_scenario(check_backup)
