"""Escrow: hubs that were restored to before a protection issue that item after `trust-disk`, or their status names a remedy.

With --three, there are three hubs. With --restart, the hub is killed right after the command.
"""

import signal
import sys
import time

from fault_tests.harness.deployment import start_proxied_hubs, wait_for_automatic_writes
from fault_tests.harness.operations import build_movement
from fault_tests.harness.recovery import back_up_hub, resume_hubs
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import CONNECTION_ERRORS, poll_until


def check_restore(root):
    hubs = start_proxied_hubs(root, 3 if "--three" in sys.argv else 1)
    hubs[0].confirm_operations(build_movement("receive", 100))
    for hub in hubs:
        back_up_hub(hub, root / f"{hub.name}-backup")
    hubs[0].confirm_operations({"type": "item.set", "item": "insulin", "protected": True})
    wait_for_automatic_writes(*hubs)
    for hub in hubs:
        hub.reboot_machine().restore_backup(root / f"{hub.name}-backup")
    for hub in hubs:
        hub.start_process()
    resume_hubs(hubs)
    if "--restart" in sys.argv:
        hubs[0].stop_process(signal.SIGKILL).start_process()
    violations = []
    for hub in hubs:
        can_issue = lambda: time.sleep(1) or hub.send_operations([build_movement("issue", 1)])[0] == 200
        if not poll_until(can_issue, 10, ignore=CONNECTION_ERRORS):
            print(status := hub.describe_status())
            if "trust-disk" in status:
                print(hub.run_command("confirmer", "trust-disk", "--accept-data-loss", check=False))
            if not poll_until(can_issue, 65, ignore=CONNECTION_ERRORS):
                violations.append(f"{hub.describe_status()} {hub.send_operations([build_movement('issue', 1)])}")
        print(hub.describe_status())
    return violations


run_scenario(check_restore)
