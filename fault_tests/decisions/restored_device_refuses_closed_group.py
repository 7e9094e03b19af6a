"""A keyed action on a closed conflict group must return no receipts, also on a restored, offline device.

--control: the device restarts without a restore.
"""

import shutil

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import RequestError, wait_until


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    hub.write_confirmed(build_stock("receive", "north", "rice", 10))
    fleet.connect(tablet, idle_seconds=0)
    fleet.disconnect(tablet)
    issue = tablet.write_operation(build_stock("issue", "north", "rice", 10))
    hub.write_confirmed(build_stock("issue", "north", "rice", 10))
    fleet.connect(tablet, idle_seconds=0)
    path = f"/v1/conflict-groups/{issue['id']}/correct"
    if not hub.call_api("POST", path)["items"]:
        raise RuntimeError(f"expected an open conflict for {issue}")
    fleet.connect(tablet, idle_seconds=0)
    fleet.disconnect(tablet)
    tablet.stop_process()
    data_directory, backup_directory = tablet.directory / "data", fleet.root / "backup"
    shutil.copytree(data_directory, backup_directory)
    tablet.start_process()
    wait_until(lambda: tablet.write_operation(build_stock("receive", "north", "salt", 1)), "a write after the backup")
    tablet.stop_process()
    if not IS_CONTROL:
        shutil.rmtree(data_directory)
        shutil.copytree(backup_directory, data_directory)
    tablet.start_process()
    wait_until(lambda: tablet.write_operation(build_stock("receive", "north", "soap", 1)), "an accepted write")

    try:
        response = tablet.call_api("POST", path, headers={"Idempotency-Key": "correction-1"})["items"]
    except RequestError as error:
        response = error
    check_condition(response == [], f"response to the correction of a closed group: {response}")


run_fleet_scenario(run_test)
