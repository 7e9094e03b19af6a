"""Escrow: of more than 64 unlimited devices, each requests the shares of a site once it has refused an outflow there.

The sites are catalogued, and the `--site` of a truck's tablet names only its LAN. With --control, that name is catalogued too.
"""

import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parent.parent / name) for name in ("upgrades", "promise_check")]

from upgrades_support import *

# isort: split
from record_support import generate_public_key


def run_test(fleet):
    hub, truck = fleet.hub, fleet.add_device("truck")
    members = [
        {"name": f"idle-{index}", "public_key": generate_public_key(), "roles": ["writer"]} for index in range(70)
    ]
    hub.send_request("POST", "/v1/members", members)
    for site in ["north", "truck"] if IS_CONTROL else ["north"]:
        hub.write_confirmed({"type": "site.set", "site": site, "name": site.title()})
    hub.write_confirmed(build_protection("insulin"))
    hub.write_confirmed(build_stock("receive", "north", "insulin", 100))
    for _ in range(3):
        fleet.connect(truck, idle_seconds=PLANNING_SECONDS)
        receipt = truck.try_operation(build_stock("issue", "north", "insulin", 1))
    print(truck.get_json("/v1/status")["problems"], truck.get_reserved_quantities("confirmed"))
    fleet.check_condition(receipt, "the connected truck gets a share at the camp")


run_scenario(run_test)
