"""Ledger: withdrawing a receipt's loss changes no other loss, even if it was acknowledged.

A loss of 8 from release 0.3.0 stays open. After the raise, another delivery loses 5, which is acknowledged. Two periods later,
its receipt is reversed, or amended by `kumo amend` (--amend) or an `entry.amend` (--raw). With --control, no period passes.
"""

import sys

from fault_tests.harness.aging import advance_short_periods
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL, NEWEST_RULES_VERSION, OLD_BINARIES
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.shipments import ACKNOWLEDGMENT, book_loss
from fault_tests.harness.upgrades import upgrade_node
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub = fleet.hub
    hub.write_confirmed(build_stock("receive", "depot", "rice", 100))
    book_loss(hub, 8)
    upgrade_node(hub)
    wait_until(
        lambda: (
            hub.run_command("rules", "upgrade", check=False)
            and hub.get_json("/v1/status")["rules_version"] == NEWEST_RULES_VERSION
        ),
        "the newest rules_version",
    )
    receipt = book_loss(hub, 5)
    hub.write_confirmed(ACKNOWLEDGMENT)
    if not IS_CONTROL:
        advance_short_periods(hub, 2)
    if "--raw" in sys.argv:
        hub.try_operation({"type": "entry.amend", "id": receipt["id"], "item": "rice", "quantity": 20})
    elif "--amend" in sys.argv:
        print(hub.run_command("amend", receipt["id"], "--quantity", "20", check=False))
    else:
        print(hub.run_command("reverse", receipt["id"], check=False))
    hub.wait_for_confirmation()
    print(hub.get_stock_row("north", "rice"))
    losses = [row["quantity"] for row in hub.list_items("/v1/losses")]
    check_condition(losses == [8], f"the first delivery has lost 8, and the losses are {losses}")


run_fleet_scenario(run_test, OLD_BINARIES["0.3.0"])
