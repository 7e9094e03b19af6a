"""One `batch` can amend every line of a waybill that the node has accepted.

The waybill has 1,000 lines. With --control, it has 10.
"""

from fault_tests.harness.parts_support import *

LINE_COUNT = 10 if IS_CONTROL else 1000


def run_test(fleet):
    hub, items = fleet.hub, [f"item-{index}" for index in range(LINE_COUNT)]
    hub.write_lines([build_stock("receive", "depot", item, 10) for item in items])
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
        fleet.check_condition(False, f"expected a receipt for {LINE_COUNT} amendments, got {error}")


run_scenario(run_test)
