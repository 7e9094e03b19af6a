"""L14: an offer's conflict is closed without a change, and the waybill is offered again. An acceptance by content
that precedes the new offer is not listed as an early receipt, and the delivered handoff stays in transit.

`--control` leaves out the first offer.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock, build_transfer
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, depot, camp = fleet.hub, fleet.add_offline_device("depot"), fleet.add_offline_device("camp")
    offer, acceptance = (
        build_transfer(f"handoff.{verb}", "depot", "camp", "rice", 40, handoff="WB-1") for verb in ("offer", "accept")
    )
    hub.write_operation(build_stock("receive", "depot", "rice", 40))
    fleet.synchronize(depot)
    hub.write_operation(build_stock("issue", "depot", "rice", 40))
    if not IS_CONTROL:
        conflict = depot.write_operation(offer)
        fleet.synchronize(depot)
        hub.run_command("conflicts", "resolve", conflict["id"])
    fleet.synchronize(depot, camp)
    depot.write_operations([build_stock("receive", "depot", "rice", 40), offer])
    camp.write_operation(acceptance)
    fleet.synchronize(camp)
    early_receipts = hub.list_items("/v1/early-receipts", view="confirmed")
    check_condition(len(early_receipts) == 1, f"early receipts before the offer: {early_receipts}")
    fleet.synchronize(depot)
    handoffs = hub.list_items("/v1/handoffs", view="confirmed")
    check_condition(not handoffs, f"in transit after the offer: {handoffs}")


run_fleet_scenario(run_test)
