"""A waybill that was once cancelled and offered again can be accepted twice, on one connected node.

`--control` leaves out the cancelled first offer.
"""

from ledger_support import *


def run_test(fleet):
    hub = fleet.hub
    offer, acceptance = (
        build_transfer(f"handoff.{verb}", "depot", "camp", "rice", 40, handoff="WB-1")
        for verb in ("offer", "accept")
    )
    hub.write_operation(build_stock("receive", "depot", "rice", 100))
    if not IS_CONTROL:
        hub.write_lines([offer, {"type": "handoff.cancel", "handoff": "WB-1"}])
    hub.write_lines([offer, acceptance])
    try:
        outcome = hub.write_operation(acceptance)["outcome"]
    except RequestError as error:
        outcome = error.code
    fleet.check_condition(outcome == "not_found", f"second acceptance: {outcome}")
    fleet.check_stock("depot", "rice", 60)
    fleet.check_stock("camp", "rice", 40)


run_scenario(run_test)
