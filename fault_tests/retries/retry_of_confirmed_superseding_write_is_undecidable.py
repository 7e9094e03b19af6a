"""After a wipe, the retry of a confirmed write with `;supersede` is recognized (docs/guarantees.md, Idempotency).

--control leaves out the wipe.
"""

from fault_tests.harness.restarts_support import *


def run_test(fleet):
    tablet = fleet.add_device("tablet")
    original_body, edited_body = ([build_stock("receive", "north", "rice", quantity)] for quantity in (40, 45))
    key = send_lines(tablet, original_body, path="/v1/idempotency-keys")["key"] + ";supersede"
    fleet.hub.write_confirmed({"type": "kv.put", "key": "key", "value": 1})
    send_keyed(tablet, edited_body[0], key)
    fleet.connect(tablet, idle_seconds=0)
    if not IS_CONTROL:
        wipe_device(fleet, tablet)
    response = send_lines(tablet, edited_body, key)
    fleet.check_condition("items" in response, f"the retry gets {response}; expected a receipt")


run_scenario(run_test)
