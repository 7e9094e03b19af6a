"""After a wipe, the retry of an NDJSON body whose movements have counted must not be refused as unsaved (G16, G17).

The merge has rejected one line, a reversal, because another node reversed the same entry. --control omits that node's reversal.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.retries import is_definite_refusal, send_lines, wipe_device
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    reversal = {"type": "entry.reverse", "id": tablet.write_confirmed(build_stock("receive", "north", "oil", 5))["id"]}
    hub.get_json(f"/v1/operations/{reversal['id']}", wait="confirmed")
    fleet.disconnect(tablet)
    if not IS_CONTROL:
        hub.write_confirmed(reversal)
    operations = [build_stock("receive", "north", "rice", 40), reversal]
    key = send_lines(tablet, operations, path="/v1/idempotency-keys")["key"]
    receipts = send_lines(tablet, operations, key)["items"]
    fleet.connect(tablet, idle_seconds=0)
    wipe_device(fleet, tablet)
    response = send_lines(tablet, operations, key)
    quantity = hub.get_stock_row("north", "rice", view="confirmed")["quantity"]
    check_condition(
        not is_definite_refusal(response),
        f"the retry of {receipts[0]['id']}, which has added {quantity} rice, gets {response}",
    )


run_fleet_scenario(run_test)
