"""Idempotency: another body under a client's key is a 422, also after a wipe (docs/guarantees.md).

A tablet saves a receipt of 40 under rules 5, and is wiped. It then gets a receipt of 45 under the same key. With
--control, the database has rules 6.
"""

from fault_tests.harness.clients_support import *


def run_test(fleet):
    fleet.hub.stop_process()
    fleet.hub = hub = fleet.create_node("founder")
    hub.initialize("--name", "founder", "--rules-version", "6" if IS_CONTROL else "5")
    if not IS_CONTROL:
        # A member that has never reported its release postpones the automatic raise.
        absent_device = fleet.create_node("absent")
        absent_device.initialize("--database", hub.database_id)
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
    fleet.check_condition("error" in response, f"expected an error under rules {rules_version}, got {response}")


run_scenario(run_test)
