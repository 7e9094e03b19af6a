"""Idempotency: another body under a client's key is a 422, also after a wipe (docs/guarantees.md).

A tablet saves a receipt of 40 under rules 5, and is wiped. It then gets a receipt of 45 under the same key. With
--control, the database has rules 6.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.retries import send_lines, wipe_device
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    fleet.hub.stop_process()
    fleet.hub = hub = fleet.create_node("founder")
    hub.initialize(None, "--rules-version", "6" if IS_CONTROL else "5")
    if not IS_CONTROL:
        # A member that has never reported its release postpones the automatic raise.
        absent_device = fleet.create_node("absent")
        absent_device.initialize(hub)
    hub.start_process()
    wait_until(lambda: hub.get_json("/v1/status")["quorum"], "a quorum on the hub")
    if not IS_CONTROL:
        hub.run_command("member", "add", absent_device.public_key, "--name", "absent", "--role=writer")
    tablet = fleet.add_device("tablet")
    send_lines(tablet, [build_stock("receive", "north", "rice", 40)], "key-1")
    fleet.connect(tablet, idle_seconds=0)
    wipe_device(fleet, tablet)
    response = send_lines(tablet, [build_stock("receive", "north", "rice", 45)], "key-1")
    rules_version = hub.get_json("/v1/status")["rules_version"]
    check_condition("error" in response, f"expected an error under rules {rules_version}, got {response}")


run_fleet_scenario(run_test)
