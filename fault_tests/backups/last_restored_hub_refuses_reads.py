"""Convergence: after the documented restore of all hubs, every hub serves reads, or its status names a remedy.

Three hubs are restored from copies without a reboot. The operator runs `trust-disk --accept-data-loss` on each hub whose
status asks for it, a few seconds apart. With --each, the command runs on every hub. With --control, the hubs reboot.
"""

import sys
import time

from fault_tests.harness.aging import put_rows
from fault_tests.harness.deployment import start_proxied_hubs, wait_for_automatic_writes
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hub
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import poll_until


def check_restore(root):
    hubs = start_proxied_hubs(root, 3)
    for hub in hubs:
        back_up_hub(hub, root / f"{hub.name}-backup")
    put_rows(hubs[0], "lost", 1000)
    wait_for_automatic_writes(*hubs)
    for hub in hubs:
        hub.reboot_machine() if IS_CONTROL else hub.stop_process()
    for hub in hubs:
        hub.restore_backup(root / f"{hub.name}-backup")
        hub.start_process()
    time.sleep(8)
    for hub in hubs:
        print(status := hub.describe_status())
        if "trust-disk" in status or "--each" in sys.argv:
            print(hub.run_command("confirmer", "trust-disk", "--accept-data-loss", check=False))
        time.sleep(5)
    hubs[0].confirm_operations(build_movement("receive", 10))
    is_readable = lambda hub: hub.send_request("GET", "/v1/stock")[0] == 200
    if poll_until(lambda: all(map(is_readable, hubs)), 75):
        return []
    hub = next(hub for hub in hubs if not is_readable(hub))
    print(hub.run_command("status", check=False).stdout, hub.send_request("GET", "/v1/stock"))
    hub.stop_process().start_process()
    print("readable after a restart:", poll_until(lambda: is_readable(hub), 15))
    print(hub.run_command("confirmer", "trust-disk", "--accept-data-loss", check=False))
    print("readable after trust-disk:", poll_until(lambda: is_readable(hub), 10))
    return [f"{hub.name} refuses reads"]


run_scenario(check_restore)
