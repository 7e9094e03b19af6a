"""L15: a waybill that was once cancelled and offered again can be accepted twice, on one connected node.

`--control` leaves out the cancelled first offer.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock, build_transfer
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import RequestError


def run_test(fleet):
    hub = fleet.hub
    offer, acceptance = (
        build_transfer(f"handoff.{verb}", "depot", "camp", "rice", 40, handoff="WB-1") for verb in ("offer", "accept")
    )
    hub.write_operation(build_stock("receive", "depot", "rice", 100))
    if not IS_CONTROL:
        hub.write_operations([offer, {"type": "handoff.cancel", "handoff": "WB-1"}])
    hub.write_operations([offer, acceptance])
    try:
        outcome = hub.write_operation(acceptance)["outcome"]
    except RequestError as error:
        outcome = error.code
    check_condition(outcome == "not_found", f"second acceptance: {outcome}")
    fleet.check_stock("depot", "rice", 60)
    fleet.check_stock("camp", "rice", 40)


run_fleet_scenario(run_test)
