"""The distinct waybill names "2027~1" and "2027~2" are treated as one. `--control` uses "2027-1" and "2027-2"."""

from ledger_support import *


def run_test(fleet):
    hub, camp = fleet.hub, fleet.add_device("camp")
    separator = "-" if IS_CONTROL else "~"
    first_name, second_name = f"2027{separator}1", f"2027{separator}2"
    camp.write_operation(
        build_transfer("handoff.accept", "depot", "camp", "rice", 5, handoff=second_name)
    )
    fleet.synchronize(camp)
    hub.write_lines(
        [
            build_stock("receive", "depot", "rice", 100),
            build_transfer("handoff.offer", "depot", "camp", "rice", 50, handoff=first_name),
            build_transfer("handoff.offer", "depot", "camp", "rice", 5, handoff=second_name),
        ]
    )
    hub.wait_for_confirmation()
    handoffs = [
        (row["handoff"], row["quantity"]) for row in hub.list_items("handoffs", view="confirmed")
    ]
    fleet.check_condition(
        handoffs == [(first_name, 50)], f"in transit: {handoffs}, expected {first_name} with 50"
    )
    losses = hub.list_items("losses", view="confirmed")
    fleet.check_condition(not losses, f"losses: {losses}, expected none")


run_scenario(run_test)
