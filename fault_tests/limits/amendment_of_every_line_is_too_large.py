"""One `batch` can amend every line of a waybill that the node has accepted.

The waybill has 1,000 lines. With --control, it has 10.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_batch, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import RequestError

LINE_COUNT = 10 if IS_CONTROL else 1000


def run_test(fleet):
    hub, items = fleet.hub, [f"item-{index}" for index in range(LINE_COUNT)]
    hub.write_operations([build_stock("receive", "depot", item, 10) for item in items])
    lines = [{"item": item, "quantity": 2} for item in items]
    dispatch = hub.write_confirmed(
        {"type": "shipment.dispatch", "shipment": "first", "from": "depot", "to": "north", "lines": lines}
    )
    amendments = [{"type": "entry.amend", "id": dispatch["id"], "item": item, "quantity": 1} for item in items]
    try:
        hub.write_confirmed(build_batch(*amendments))
    except RequestError as error:
        if error.status != 413:
            raise
        check_condition(False, f"expected a receipt for {LINE_COUNT} amendments, got {error}")


run_fleet_scenario(run_test)
