"""Escrow: of more than 64 unlimited devices, each keeps the shares of its `--site` and of up to four sites in all.

A truck's tablet has requested and received a share at a camp. Its own site then gets its first stock row. With --control, that site
has stock from the start.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.signing import generate_public_key
from fault_tests.harness.waiting import PLANNING_SECONDS, wait_until


def run_test(fleet):
    hub, truck = fleet.hub, fleet.add_device("truck")
    members = [
        {"name": f"idle-{index}", "public_key": generate_public_key(), "roles": ["writer"]} for index in range(70)
    ]
    hub.call_api("POST", "/v1/members", members)
    hub.write_confirmed(build_protection("insulin"))
    hub.write_confirmed(build_stock("receive", "north", "insulin", 100))
    if IS_CONTROL:
        hub.write_confirmed(build_stock("receive", "truck", "rice", 1))
    fleet.connect(truck, idle_seconds=PLANNING_SECONDS)
    truck.try_operation(build_stock("issue", "north", "insulin", 1))
    wait_until(lambda: truck.get_reserved_quantities("confirmed", site="north"), "the share at the camp")
    hub.write_confirmed(build_stock("receive", "truck", "rice", 1))
    fleet.connect(truck, idle_seconds=PLANNING_SECONDS)
    fleet.disconnect(truck)
    receipt = truck.try_operation(build_stock("issue", "north", "insulin", 1))
    check_condition(receipt, "the offline truck issues from its share at the camp")


run_fleet_scenario(run_test)
