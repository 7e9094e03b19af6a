"""Escrow: hubs that were restored to before a protection issue that item after `trust-disk`, or their status names a remedy.

With --three, there are three hubs. With --restart, the hub is killed right after the command.
"""

import sys

from fault_tests.harness.operators_support import *


def check_restore(root):
    hubs = start_hubs(root, 3 if "--three" in sys.argv else 1)
    write_confirmed(hubs[0], build_movement("receive", 100))
    for hub in hubs:
        back_up_hub(hub, root / f"{hub.name}-backup")
    write_confirmed(hubs[0], {"type": "item.set", "item": "insulin", "protected": True})
    wait_for_automatic_writes(*hubs)
    for hub in hubs:
        replace_directory(hub.reboot_machine(), root / f"{hub.name}-backup")
    for hub in hubs:
        hub.start_process()
    resume_hubs(hubs)
    if "--restart" in sys.argv:
        hubs[0].stop_process(signal.SIGKILL).start_process()
    violations = []
    for hub in hubs:
        can_issue = lambda: time.sleep(1) or hub.write_operations([build_movement("issue", 1)])[0] == 200
        if not poll_until(can_issue, 10):
            print(status := hub.describe_status())
            if "trust-disk" in status:
                print(hub.run_command("confirmer", "trust-disk", "--accept-data-loss", check=False))
            if not poll_until(can_issue, 65):
                violations.append(f"{hub.describe_status()} {hub.write_operations([build_movement('issue', 1)])}")
        print(hub.describe_status())
    return violations


run_scenario(check_restore)
