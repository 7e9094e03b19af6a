"""Nodes of release 0.4.0 and of this one spend no unit twice, and stop writing, whichever of them are upgraded.

Two unlimited tablets are on the LAN `north`, and one is elsewhere. `--old=NAME,...` selects the nodes that run 0.4.0.
It needs KUMO_BINARY_98B94B5D.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import BINARY, OLD_BINARIES, get_option
from fault_tests.harness.scenario import check_condition

OLD_NAMES = get_option("old", "hub").split(",")
SITES = {"tablet-1": "north", "tablet-2": "north", "visitor": "south"}


def select_binary(name):
    return OLD_BINARIES["0.4.0"] if name in OLD_NAMES else BINARY


def run_test(fleet):
    hub, devices = fleet.hub, []
    for name, site in SITES.items():
        fleet.device_binary = select_binary(name)
        devices.append(fleet.add_device(name, serve_arguments=["--site", site]))
    hub.write_confirmed(build_protection("insulin"))
    fleet.connect(*devices)
    hub.write_confirmed(build_stock("receive", "north", "insulin", 120))
    remaining_quantity = 120
    for device, quantity in zip(devices * 2, [70, 7, 25, 3, 9, 1]):
        # This times out if the planners keep writing.
        fleet.connect(*devices)
        print(hub.get_reserved_quantities())
        if device.try_operation(build_stock("issue", "north", "insulin", quantity)):
            remaining_quantity -= quantity
    fleet.connect(*devices)
    fleet.disconnect(*devices)
    quantities = [node.issue_maximum("north", "insulin", remaining_quantity)[0] for node in (*devices, hub)]
    check_condition(
        sum(quantities) == remaining_quantity, f"the isolated nodes issued {quantities} of {remaining_quantity}"
    )


run_fleet_scenario(run_test, select_binary("hub"), init_arguments=["--rules-version", "6"])
