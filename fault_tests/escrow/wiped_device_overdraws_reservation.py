"""A device guarantees no more issues than its reservation has units, also after a wipe.

A tablet issues its whole reservation offline, and a courier takes the bundle. The tablet is wiped, catches up with the hub,
and issues the reservation again. With --control, the hub imports the bundle before the wipe.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.retries import wipe_device
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    tablet.write_confirmed(build_stock("receive", "north", "rice", 10))
    tablet.write_confirmed(build_stock("reserve", "north", "rice", 10, reservation="clinic"))
    fleet.disconnect(tablet)
    issue = build_stock("issue", "north", "rice", 10, reservation="clinic")
    receipts = [tablet.write_operation(issue)]
    bundle = tablet.call_api("GET", "/v1/bundle")
    if IS_CONTROL:
        hub.call_api("POST", "/v1/bundle", bundle)
        hub.get_json(f"/v1/operations/{receipts[0]['id']}", wait="confirmed")
    wipe_device(fleet, tablet)
    receipts += filter(None, [tablet.try_operation(issue)])
    fleet.connect(tablet, idle_seconds=0)
    hub.call_api("POST", "/v1/bundle", bundle)
    outcomes = [
        hub.get_json(f"/v1/operations/{receipt['id']}", wait="confirmed")["outcome"]
        for receipt in receipts
        if receipt["guaranteed"]
    ]
    print(hub.get_stock_row("north", "rice"))
    check_condition(outcomes == ["applied"], f"expected one guaranteed, applied issue, got {outcomes}")


run_fleet_scenario(run_test)
