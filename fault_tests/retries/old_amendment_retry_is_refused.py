"""After a wipe, the retry of a saved `entry.amend` must not be refused as unsaved (G16, G17).

The key is the member's newest, and the amendment is two periods old. --control ends no period.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.retries import is_definite_refusal, send_lines, wipe_device
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    hub.call_api("PUT", "/v1/periods", {"period_entries": 1_000_000 if IS_CONTROL else 100})
    target = tablet.write_confirmed(build_stock("receive", "north", "rice", 400))
    operations = [
        {"type": "entry.amend", "id": target["id"], "item": "rice", "quantity": 40},
        build_stock("issue", "north", "rice", 10),
    ]
    receipts = send_lines(tablet, operations, "correction-1")["items"]
    fleet.connect(tablet, idle_seconds=0)
    for _ in range(4):
        hub.write_operations([{"type": "kv.put", "key": "filler", "value": 1}] * 110)
        hub.wait_for_confirmation()
    wipe_device(fleet, tablet)
    response = send_lines(tablet, operations, "correction-1")
    check_condition(not is_definite_refusal(response), f"the retry of {receipts[0]['id']} gets {response}")


run_fleet_scenario(run_test)
