"""A clerk's session must not save an issue that the stock card and the recall attribute to another clerk.

--control sends the same issue without the enclosing batch.
"""

import json

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_batch, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub = fleet.hub
    tablet = fleet.add_device("tablet")
    hub.write_confirmed(build_stock("receive", "north", "insulin", 10, lot="L1"))
    fleet.connect(tablet, idle_seconds=0)
    tablet.add_account("amina", "clerk", pin="1234")
    tablet.add_account("boris", "clerk", pin="9876")
    token = tablet.open_session("amina", "1234")
    issue = build_stock("issue", "north", "insulin", 4, lot="L1", operator="boris")
    tablet.try_operation(issue if IS_CONTROL else build_batch(issue, operator="amina"), token)
    fleet.connect(tablet, idle_seconds=0)
    lines = [line for line in hub.list_items("/v1/stock-card", site="north", item="insulin") if line["change"] < 0]
    outflows = hub.get_json("/v1/reports/recall", item="insulin", lot="L1")["outflows"]
    print(f"card: {lines}\nrecall: {outflows}")
    check_condition(
        all("amina" in json.dumps(line) for line in lines),
        f"operators of the card's outflows: {[line.get('operator') for line in lines]}; signed in: amina",
    )


run_fleet_scenario(run_test)
