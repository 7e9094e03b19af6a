"""L2, L14: the distinct waybill names "2027~1" and "2027~2" are treated as one. `--control` uses "2027-1" and "2027-2"."""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock, build_transfer
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, camp = fleet.hub, fleet.add_offline_device("camp")
    separator = "-" if IS_CONTROL else "~"
    first_name, second_name = f"2027{separator}1", f"2027{separator}2"
    camp.write_operation(build_transfer("handoff.accept", "depot", "camp", "rice", 5, handoff=second_name))
    fleet.synchronize(camp)
    hub.write_operations(
        [
            build_stock("receive", "depot", "rice", 100),
            build_transfer("handoff.offer", "depot", "camp", "rice", 50, handoff=first_name),
            build_transfer("handoff.offer", "depot", "camp", "rice", 5, handoff=second_name),
        ]
    )
    hub.wait_for_confirmation()
    handoffs = [(row["handoff"], row["quantity"]) for row in hub.list_items("/v1/handoffs", view="confirmed")]
    check_condition(handoffs == [(first_name, 50)], f"in transit: {handoffs}, expected {first_name} with 50")
    losses = hub.list_items("/v1/losses", view="confirmed")
    check_condition(not losses, f"losses: {losses}, expected none")


run_fleet_scenario(run_test)
