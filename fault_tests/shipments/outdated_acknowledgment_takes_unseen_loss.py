"""Ledger: `loss.acknowledge` subtracts from the losses that its writer saw.

An offline tablet and the hub both acknowledge one loss of 5. Another delivery then loses 8, and the tablet returns two periods
later. With --control, it returns at once.
"""

from fault_tests.harness.aging import advance_short_periods
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.shipments import ACKNOWLEDGMENT, book_loss


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    hub.write_confirmed(build_stock("receive", "depot", "rice", 100))
    book_loss(hub, 5)
    fleet.connect(tablet, idle_seconds=0)
    fleet.disconnect(tablet)
    receipt = tablet.write_operation(ACKNOWLEDGMENT)
    hub.write_confirmed(ACKNOWLEDGMENT)
    book_loss(hub, 8)
    if not IS_CONTROL:
        advance_short_periods(hub, 2)
    fleet.connect(tablet, idle_seconds=0)
    print(hub.get_receipt(receipt), hub.get_stock_row("north", "rice"))
    losses = [row["quantity"] for row in hub.list_items("/v1/losses")]
    check_condition(losses == [8], f"nobody has acknowledged the loss of 8, and the losses are {losses}")


run_fleet_scenario(run_test)
