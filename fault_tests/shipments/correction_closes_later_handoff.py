"""L24, L26: correcting a duplicate acceptance delivers a later shipment that has reused the waybill's name.

`--control` gives the later shipment another name.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock, build_transfer
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_offline_device("tablet")
    acceptance = build_transfer("handoff.accept", "depot", "camp", "rice", 10, handoff="weekly")
    hub.write_operations(
        [build_stock("receive", "depot", "rice", 100), {**acceptance, "type": "handoff.offer"}, acceptance]
    )
    tablet.write_operation(acceptance)
    fleet.synchronize(tablet)
    # The duplicate is a confirmed conflict before the next truck leaves.
    hub.write_operation(
        build_transfer("handoff.offer", "depot", "camp", "rice", 50, handoff="weekly-2" if IS_CONTROL else "weekly")
    )
    hub.correct_groups()
    fleet.check_stock("camp", "rice", 10)
    handoffs, losses = (hub.list_items(f"/v1/{route}", view="confirmed") for route in ("handoffs", "losses"))
    check_condition(len(handoffs) == 1 and not losses, f"in transit: {handoffs}; losses: {losses}")


run_fleet_scenario(run_test)
