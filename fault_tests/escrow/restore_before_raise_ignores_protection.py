"""Escrow: a restored device obeys the protections that followed its backup, whose names are in XDG_STATE_HOME.

tablet-1 is backed up on release 0.2.0. The fleet is upgraded, the rules are raised, and insulin is protected. tablet-1 is
then restored offline, and must not issue tablet-2's share. With --control, the backup follows the raise.
"""

import shutil
import time
from pathlib import Path

from fault_tests.harness.escrow import check_issued_total
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.waiting import PLANNING_SECONDS, wait_until

RELEASE_BINARY = OLD_BINARIES["0.2.0"]


def run_test(fleet):
    fleet.device_binary = RELEASE_BINARY
    restored_tablet, tablet = fleet.add_device("tablet-1"), fleet.add_device("tablet-2")
    backup_directory = fleet.root / "backup"
    fleet.hub.write_confirmed(build_stock("receive", "north", "insulin", 100))
    fleet.connect(restored_tablet, tablet, idle_seconds=0)
    for node in fleet.nodes:
        node.stop_process()
        if node is restored_tablet and not IS_CONTROL:
            shutil.copytree(node.directory, backup_directory)
        node.binary = BINARY
        node.start_process()
    wait_until(lambda: fleet.hub.run_command("rules", "upgrade", check=False).returncode == 0, "the raise")
    fleet.connect(restored_tablet, tablet)
    if IS_CONTROL:
        restored_tablet.stop_process()
        shutil.copytree(restored_tablet.directory, backup_directory)
        restored_tablet.start_process()
    fleet.hub.write_confirmed(build_protection("insulin"))
    wait_until(fleet.hub.get_reserved_quantities, "the shares")
    fleet.connect(restored_tablet, tablet)
    fleet.disconnect(restored_tablet)
    restored_tablet.stop_process()
    shutil.rmtree(restored_tablet.directory)
    shutil.copytree(backup_directory, restored_tablet.directory)
    restored_tablet.start_process()
    wait_until(lambda: restored_tablet.get_json("/v1/status")["state"] == "ready", "state ready on tablet-1")
    time.sleep(PLANNING_SECONDS)
    print(
        [
            path.read_text()
            for path in Path(restored_tablet.build_environment()["XDG_STATE_HOME"]).rglob("*restrictions*")
        ]
    )
    check_issued_total(fleet, 0, [restored_tablet, tablet])


run_fleet_scenario(run_test, RELEASE_BINARY)
