"""Escrow: `acknowledge-loss` on a wiped, damaged device does not let it spend its share a second time.

A tablet issues its share offline, and is wiped. Its new write-ahead log is cut short before it has a genesis record. With
--restart, it restarts after the command. With --bundle, it gets the chain from a bundle.
"""

import os
import shutil
import signal
import sys
import time

from fault_tests.harness.deployment import (
    disconnect_device,
    start_proxied_hubs,
    start_site_device,
    wait_for_automatic_writes,
)
from fault_tests.harness.escrow import check_second_issue, grant_share, issue_guaranteed
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import PLANNING_SECONDS


def check_wipe(root):
    (hub,) = start_proxied_hubs(root)
    tablet = start_site_device(root, "tablet", hub)
    issue = grant_share(hub, tablet)
    wait_for_automatic_writes(hub, tablet)
    disconnect_device(tablet)
    receipt = issue_guaranteed(tablet, issue)
    shutil.rmtree(tablet.reboot_machine().data_directory)
    tablet.start_process()
    time.sleep(2)
    tablet.stop_process(signal.SIGKILL)
    os.truncate(next((tablet.data_directory / "wal").iterdir()), 31)
    tablet.start_process()
    time.sleep(2)
    print(tablet.describe_status())
    tablet.run_command("storage", "acknowledge-loss")
    if "--restart" in sys.argv:
        tablet.stop_process(signal.SIGKILL).start_process()
    if "--bundle" in sys.argv:
        hub.run_command("bundle", "export", str(root / "hub.kumo"))
        tablet.run_command("bundle", "import", str(root / "hub.kumo"))
        tablet.wait_until_ready(needs_quorum=False)
        time.sleep(PLANNING_SECONDS)
        if violations := check_second_issue(tablet, issue, receipt):
            return violations
    tablet.set_connected(True)
    wait_for_automatic_writes(hub, tablet)
    time.sleep(PLANNING_SECONDS)
    return check_second_issue(tablet, issue, receipt)


run_scenario(check_wipe)
