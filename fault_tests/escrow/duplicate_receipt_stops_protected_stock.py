"""A retry that the node recognizes as `duplicate` must not flag correct rows, and so stop their protected stock (G16).

--control does not wipe the tablet, so that its record of the key answers the retry.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.retries import send_lines, wipe_device
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet", sites=["camp"])
    hub.write_confirmed(build_protection("insulin"))
    hub.write_confirmed(build_stock("receive", "depot", "insulin", 1000))
    route = {"shipment": hub.call_api("POST", "/v1/shipment-codes")["shipment"], "from": "depot", "to": "camp"}
    hub.write_confirmed({"type": "shipment.dispatch", **route, "lines": [{"item": "insulin", "quantity": 40}]})
    fleet.connect(tablet)
    lines = [{"item": "insulin", "expected": 40, "quantity": 40}]
    operations = [{"type": "shipment.receive", **route, "site": "camp", "lines": lines}]
    send_lines(tablet, operations, "receipt-1")["items"]
    fleet.connect(tablet)
    if not IS_CONTROL:
        wipe_device(fleet, tablet)
    print(f"before the retry: {hub.get_stock_row('depot', 'insulin')}")
    print(f"the retry's reason: {send_lines(tablet, operations, 'receipt-1')['items'][0]['reason']}")
    fleet.connect(tablet)
    receipt = hub.try_operation(build_stock("issue", "depot", "insulin", 1))
    check_condition(receipt, f"the depot's issue gets {receipt}; row={hub.get_stock_row('depot', 'insulin')}")


run_fleet_scenario(run_test)
