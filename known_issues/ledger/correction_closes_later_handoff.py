"""Correcting a duplicate acceptance delivers a later shipment that has reused the waybill's name.

`--control` gives the later shipment another name.
"""

from ledger_support import *


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    acceptance = build_transfer("handoff.accept", "depot", "camp", "rice", 10, handoff="weekly")
    hub.write_lines(
        [
            build_stock("receive", "depot", "rice", 100),
            {**acceptance, "type": "handoff.offer"},
            acceptance,
        ]
    )
    tablet.write_operation(acceptance)
    fleet.synchronize(tablet)
    # The duplicate is a confirmed conflict before the next truck leaves.
    hub.write_operation(
        build_transfer(
            "handoff.offer",
            "depot",
            "camp",
            "rice",
            50,
            handoff="weekly-2" if IS_CONTROL else "weekly",
        )
    )
    hub.correct_groups()
    fleet.check_stock("camp", "rice", 10)
    handoffs, losses = (hub.list_items(route, view="confirmed") for route in ("handoffs", "losses"))
    fleet.check_condition(
        len(handoffs) == 1 and not losses, f"in transit: {handoffs}; losses: {losses}"
    )


run_scenario(run_test)
