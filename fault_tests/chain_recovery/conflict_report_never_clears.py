"""O1, O20: after "Two confirmed chains" is completed, a device of the chosen chain must stop reporting a conflict.

Trigger: before the merge, that device shares a LAN with a tablet of the abandoned chain.
Control: the two devices do not meet.
"""

import json
import sys
import time

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_device, start_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hubs, restore_hubs
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.waiting import poll_until


def check_report(root):
    hubs = start_hubs(root, 3)
    hub = hubs[0]
    lost, chosen = start_device(root, "lost", hubs, "camp"), start_device(root, "chosen", hubs, "camp").stop_process()
    back_up_hubs(hubs)
    for _ in range(20):
        lost.wait_until_ready().put_value("lost", wait="confirmed", timeout_ms=40000)
    lost.run_command("bundle", "export", root / "lost.kumo")
    lost.stop_process()
    restore_hubs(hubs)
    chosen.start_process().wait_until_ready().put_value("chosen", wait="confirmed", timeout_ms=40000)
    if not IS_CONTROL:
        if "--bundle" in sys.argv:
            log_step(chosen.capture_command("bundle", "import", root / "lost.kumo", check=False))
        else:
            chosen.stop_process().start_process(peers=[lost])
            lost.start_process(peers=[chosen])
            time.sleep(8)
            lost.stop_process()
    log_step(chosen.describe_status())
    hub.run_command("recover", "choose-chain", root / "lost.kumo", "--yes")
    for device in lost, chosen:
        log_step(device.stop_process().capture_command("recover", "follow", "--peer", hub.address, "--yes")[1])
        device.start_process(peers=hubs).wait_until_ready()
    wait_until_synchronized([hub, lost, chosen])
    has_report = lambda: "two certificates conflict" in json.dumps(chosen.get_status())
    return [] if poll_until(lambda: not has_report(), 15) else [chosen.describe_status()]


run_scenario(check_report)
