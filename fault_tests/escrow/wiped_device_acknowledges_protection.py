"""Escrow: after a wipe has destroyed a device's issues, the rows that it could spend need a recount.

An item becomes protected while tablet-1 is offline, so the owner waits. That tablet issues all 100 units, is wiped, and
reconnects. With --control, it is removed instead. With --restore, it is restored from a copy that precedes the issue.
"""

import shutil
import sys

from fault_tests.harness.escrow import check_issued_total, protect_existing_stock
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import PLANNING_SECONDS, wait_until


def run_test(fleet):
    offline_tablet, tablet = fleet.add_device("tablet-1", ["north"]), fleet.add_device("tablet-2", ["north"])
    protect_existing_stock(fleet, offline_tablet, tablet)
    backup_directory = fleet.root / "backup"
    offline_tablet.stop_process()
    shutil.copytree(offline_tablet.directory, backup_directory)
    offline_tablet.start_process()
    wait_until(lambda: offline_tablet.get_stock_row("north", "insulin")["quantity"], "the view of tablet-1")
    offline_tablet.write_operation(build_stock("issue", "north", "insulin", 100))
    offline_tablet.stop_process()
    if IS_CONTROL:
        fleet.hub.run_command("member", "remove", offline_tablet.name)
        devices = [tablet]
    else:
        if "--restore" in sys.argv:
            shutil.rmtree(offline_tablet.directory)
            shutil.copytree(backup_directory, offline_tablet.directory)
        else:
            shutil.rmtree(offline_tablet.directory / "data")
        offline_tablet.proxy.is_open = True
        offline_tablet.start_process()
        devices = [offline_tablet, tablet]
    fleet.connect(*devices, idle_seconds=PLANNING_SECONDS)
    check_issued_total(fleet, 100, devices)


run_fleet_scenario(run_test)
