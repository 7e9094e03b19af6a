"""After a wipe, the retry of a confirmed write with `;supersede` is recognized (docs/guarantees.md, Idempotency).

--control leaves out the wipe.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.retries import send_lines, wipe_device
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    tablet = fleet.add_device("tablet")
    original_body, edited_body = ([build_stock("receive", "north", "rice", quantity)] for quantity in (40, 45))
    key = send_lines(tablet, original_body, path="/v1/idempotency-keys")["key"] + ";supersede"
    fleet.hub.write_confirmed({"type": "kv.put", "key": "key", "value": 1})
    tablet.write_operation(edited_body[0], key=key)
    fleet.connect(tablet, idle_seconds=0)
    if not IS_CONTROL:
        wipe_device(fleet, tablet)
    response = send_lines(tablet, edited_body, key)
    check_condition("items" in response, f"the retry gets {response}; expected a receipt")


run_fleet_scenario(run_test)
