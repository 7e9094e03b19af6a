"""Withdrawing a receipt's loss changes no other loss.

The argument orders the steps: a and b book losses of 5 and 8, k acknowledges 5, r raises the rules, and p passes two periods.
The receipt of a is then reversed, or amended with --amend.
"""

import sys

from fault_tests.harness.aging import advance_short_periods
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import NEWEST_RULES_VERSION, OLD_BINARIES
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.shipments import ACKNOWLEDGMENT, book_loss
from fault_tests.harness.upgrades import upgrade_node
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub, receipts = fleet.hub, {}
    hub.write_confirmed(build_stock("receive", "depot", "rice", 100))
    for step in sys.argv[1]:
        if step in "ab":
            receipts[step] = book_loss(hub, 5 if step == "a" else 8)["id"]
        elif step == "k":
            hub.write_confirmed(ACKNOWLEDGMENT)
        elif step == "p":
            advance_short_periods(hub, 2)
        else:
            upgrade_node(hub)
            wait_until(lambda: hub.run_command("rules", "upgrade", check=False).returncode == 0, "the raise")
            wait_until(
                lambda: hub.get_json("/v1/status")["rules_version"] == NEWEST_RULES_VERSION, "the newest rules_version"
            )
    arguments = ["amend", receipts["a"], "--quantity", "20"] if "--amend" in sys.argv else ["reverse", receipts["a"]]
    print(hub.run_command(*arguments, check=False))
    hub.wait_for_confirmation()
    losses = [row["quantity"] for row in hub.list_items("/v1/losses")]
    check_condition(losses == [8], f"the losses are {losses}, and the row is {hub.get_stock_row('north', 'rice')}")


run_fleet_scenario(run_test, OLD_BINARIES["0.3.0"])
