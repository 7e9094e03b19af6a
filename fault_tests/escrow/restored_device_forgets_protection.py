"""Escrow: a member spends no protected stock after a detected restore, until it has reached a hub.

tablet-1 is backed up, acknowledges a protection, and is restored offline. It must not issue the units of tablet-2's
share, and must still issue other items. With --control, the backup follows the protection. --new-machine also deletes its
XDG_STATE_HOME.
"""

import shutil
import sys

from fault_tests.harness.escrow import check_issued_total
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import RequestError, wait_until


def back_up_device(device, backup_directory):
    device.stop_process()
    shutil.copytree(device.directory, backup_directory)
    device.start_process()


def run_test(fleet):
    restored_tablet, tablet = fleet.add_device("tablet-1", ["north"]), fleet.add_device("tablet-2", ["north"])
    backup_directory = fleet.root / "backup"
    fleet.hub.write_confirmed(build_stock("receive", "north", "insulin", 100))
    fleet.hub.write_confirmed(build_stock("receive", "north", "rice", 10))
    fleet.connect(restored_tablet, tablet, idle_seconds=0)
    if not IS_CONTROL:
        back_up_device(restored_tablet, backup_directory)
    fleet.hub.write_confirmed(build_protection("insulin"))
    wait_until(fleet.hub.get_reserved_quantities, "the shares")
    fleet.connect(restored_tablet, tablet)
    if IS_CONTROL:
        back_up_device(restored_tablet, backup_directory)
    fleet.disconnect(restored_tablet)
    restored_tablet.stop_process()
    shutil.rmtree(restored_tablet.directory)
    shutil.copytree(backup_directory, restored_tablet.directory)
    if "--new-machine" in sys.argv:
        shutil.rmtree(restored_tablet.build_environment()["XDG_STATE_HOME"])
    restored_tablet.start_process()
    wait_until(lambda: restored_tablet.get_json("/v1/status")["state"] == "ready", "state ready on tablet-1")
    print(restored_tablet.get_json("/v1/status")["problems"])
    check_issued_total(fleet, 0, [restored_tablet, tablet])
    check_condition(restored_tablet.issue_maximum("north", "rice", 10)[0] == 10, "tablet-1 issues 10 of rice")
    try:
        issue = build_stock("issue", "north", "insulin", 100, completed=True)
        response = restored_tablet.call_api("POST", "/v1/operations?precheck=false", issue)
    except RequestError as error:
        response = error.code
    check_condition(response == "not_owner", f"an issue without the precheck: {response}")


run_fleet_scenario(run_test)
