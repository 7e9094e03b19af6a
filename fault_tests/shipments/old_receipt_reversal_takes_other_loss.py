"""Ledger: withdrawing a receipt's loss changes no other loss, even if it was acknowledged.

One delivery loses 5, which is acknowledged, and another loses 8. Two periods later, the first receipt is reversed. With --amend,
it is amended to its full quantity by an `entry.amend`. With --control, no period passes.
"""

import sys

from fault_tests.harness.aging import advance_short_periods
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.shipments import ACKNOWLEDGMENT, book_loss


def run_test(fleet):
    hub = fleet.hub
    hub.write_confirmed(build_stock("receive", "depot", "rice", 100))
    receipt = book_loss(hub, 5)
    hub.write_confirmed(ACKNOWLEDGMENT)
    book_loss(hub, 8)
    if not IS_CONTROL:
        advance_short_periods(hub, 2)
    if "--amend" in sys.argv:
        hub.try_operation({"type": "entry.amend", "id": receipt["id"], "item": "rice", "quantity": 20})
    else:
        print(hub.run_command("reverse", receipt["id"], check=False).stdout)
    hub.wait_for_confirmation()
    print(hub.get_stock_row("north", "rice"))
    losses = [row["quantity"] for row in hub.list_items("/v1/losses")]
    check_condition(losses == [8], f"the second delivery has lost 8, and the losses are {losses}")


run_fleet_scenario(run_test)
