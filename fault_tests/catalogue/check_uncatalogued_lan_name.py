"""Escrow: of more than 64 unlimited devices, each requests the shares of a site once it has refused an outflow there.

The sites are catalogued, and the `--site` of a truck's tablet names only its LAN. With --control, that name is catalogued too.
--site=NAME selects another name.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL, get_option
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.signing import generate_public_key
from fault_tests.harness.waiting import PLANNING_SECONDS

# isort: split


def run_test(fleet):
    hub, truck = fleet.hub, fleet.add_device("truck", serve_arguments=("--site", get_option("site", "truck")))
    members = [
        {"name": f"idle-{index}", "public_key": generate_public_key(), "roles": ["writer"]} for index in range(70)
    ]
    hub.call_api("POST", "/v1/members", members)
    camps = "north", "south", "east"
    for site in [*camps, "truck"] if IS_CONTROL else camps:
        hub.write_confirmed({"type": "site.set", "site": site, "name": site.title()})
    hub.write_confirmed(build_protection("insulin"))
    for site in camps:
        hub.write_confirmed(build_stock("receive", site, "insulin", 100))
    for site in camps:
        fleet.connect(truck, idle_seconds=PLANNING_SECONDS)
        truck.try_operation(build_stock("issue", site, "insulin", 1))
    fleet.connect(truck, idle_seconds=PLANNING_SECONDS)
    print([item["operation"]["sites"] for item in hub.list_items("/v1/history") if "automatic request" in str(item)])
    for site in camps:
        receipt = truck.try_operation(build_stock("issue", site, "insulin", 1))
        check_condition(receipt, f"the connected truck has a share at {site}")


run_fleet_scenario(run_test)
