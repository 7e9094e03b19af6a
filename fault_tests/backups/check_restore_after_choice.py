"""Confirmation: after `choose-chain`, a restored hub and a lagging one confirm no second history.

With --reboot, the restored hub also loses its boot marker.
"""

import signal
import sys

from fault_tests.harness.aging import add_checkpoints
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_proxied_hubs, wait_for_automatic_writes
from fault_tests.harness.operations import build_movement
from fault_tests.harness.recovery import back_up_hub, resume_hubs
from fault_tests.harness.scenario import run_scenario


def check_restore(root):
    first, second, third = hubs = start_proxied_hubs(root, 3)
    for hub in hubs:
        back_up_hub(hub, root / f"{hub.name}-backup")
    add_checkpoints(first.wait_until_ready(), 30)
    first.run_command("bundle", "export", bundle_path := str(root / "lost.kumo"))
    for hub in hubs:
        hub.reboot_machine().restore_backup(root / f"{hub.name}-backup")
    for hub in hubs:
        hub.start_process()
    resume_hubs(hubs)
    add_checkpoints(first, 3)
    first.run_command("recover", "choose-chain", bundle_path, "--yes")
    wait_for_automatic_writes(*hubs)
    back_up_hub(second, root / "backup")
    wait_for_automatic_writes(*hubs)
    third.set_connected(False)
    (receipt,) = first.wait_until_ready().confirm_operations(build_movement("receive", 100))
    first.process.send_signal(signal.SIGSTOP)
    second.reboot_machine() if "--reboot" in sys.argv else second.stop_process()
    second.restore_backup(root / "backup")
    second.start_process()
    third.set_connected(True)
    result = third.send_value("note", 1, wait="confirmed", timeout_ms=40000)
    print(result, second.describe_status())
    first.process.send_signal(signal.SIGCONT)
    violations = [f"two hubs confirmed {result}"] if result[1].get("status") == "confirmed" else []
    wait_until_synchronized(hubs)
    receipts = [hub.find_receipt(receipt["id"]) for hub in hubs]
    return violations + [str(actual) for actual in receipts if actual.get("position") != receipt["position"]]


run_scenario(check_restore)
